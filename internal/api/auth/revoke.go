package auth

import (
	"regexp"
	"strings"
)

var (
	keyHeaderLine      = regexp.MustCompile(`(?im)^[ \t]*\[+[ \t]*key[ \t]*\]+`)
	commentLine        = regexp.MustCompile(`(?m)^[ \t]*#.*$`)
	accessKeyIDSetting = regexp.MustCompile(`(?i)access_key_id[\s="']+([A-Za-z0-9_.-]+)`)
)

// ApplyInvalidFile returns the keys that hold after the file behind c was changed
// to content, which ParseCredentials refuses. A mistake in one [[key]] section must
// not undo a revocation in another, so each valid section applies by itself. An
// invalid section keeps its previous key, provided that it still has that key's id
// and secret. Every other key of c is revoked.
func (c *Credentials) ApplyInvalidFile(content []byte) *Credentials {
	result := &Credentials{keys: map[string]*AccessKey{}}
	for _, section := range keyHeaderLine.Split(commentLine.ReplaceAllString(string(content), ""), -1) {
		for id, key := range c.listSectionKeys(section) {
			if result.keys[id] == nil {
				result.keys[id] = key
			}
		}
	}
	return result
}

func (c *Credentials) listSectionKeys(section string) map[string]*AccessKey {
	if parsed, err := ParseCredentials([]byte("[[key]]" + section)); err == nil {
		return parsed.keys
	}
	keys := map[string]*AccessKey{}
	for _, match := range accessKeyIDSetting.FindAllStringSubmatch(section, -1) {
		if previous := c.keys[match[1]]; previous != nil && strings.Contains(section, previous.secret) {
			keys[match[1]] = previous
		}
	}
	return keys
}
