package auth

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

var (
	keyHeaderLine      = regexp.MustCompile(`(?im)^[ \t]*\[+[ \t"']*key[ \t"']*\]+`)
	strayBracketLine   = regexp.MustCompile(`(?m)^[ \t]*\[[ \t\[\]]*\r?$`)
	anyHeaderLine      = regexp.MustCompile(`(?m)^[ \t]*\[`)
	commentLine        = regexp.MustCompile(`(?m)^[ \t]*#.*$`)
	accessKeyIDSetting = regexp.MustCompile(`(?i)access_key_id[\s="']+([A-Za-z0-9_.-]+)`)
)

// ApplyInvalidFile returns the keys that hold after the file behind c was changed
// to content, which ParseCredentials refuses. A mistake in one [[key]] section must
// not undo a revocation in another, so each valid section applies by itself. An
// invalid section keeps its previous key, provided that it still has that key's id
// and secret. Every other key of c is revoked.
func (c *Credentials) ApplyInvalidFile(content []byte) *Credentials {
	keys, validKeys := map[string]*AccessKey{}, map[string]*AccessKey{}
	withoutComments := commentLine.ReplaceAllString(strings.TrimPrefix(string(content), "\ufeff"), "")
	// The order is reversed so that the first of two sections with one id applies.
	for _, text := range slices.Backward(keyHeaderLine.Split(withoutComments, -1)) {
		// After its own section, text has those whose header is misspelled or missing.
		maps.Copy(keys, c.listUnchangedKeys(text))
		section := anyHeaderLine.Split(text, 2)[0]
		if parsed := parseSection(section); parsed != nil {
			maps.Copy(validKeys, parsed)
		} else {
			section = anyHeaderLine.Split(strayBracketLine.ReplaceAllString(text, ""), 2)[0]
			maps.Copy(keys, c.parseFirstMergedSection(section))
		}
	}
	maps.Copy(keys, validKeys)
	return &Credentials{keys: keys}
}

// parseSection returns the one key of a section without its header, or nil if the section is invalid.
func parseSection(section string) map[string]*AccessKey {
	parsed, err := ParseCredentials([]byte("[[key]]" + section))
	if err != nil {
		return nil
	}
	return parsed.keys
}

// parseFirstMergedSection returns the first key of one or more sections with no header between them, or nil.
// The last valid lines may belong to the second key, so the first can lose rights but gains none.
func (c *Credentials) parseFirstMergedSection(text string) map[string]*AccessKey {
	idOffsets := accessKeyIDSetting.FindAllStringIndex(text, 2)
	if len(idOffsets) < 2 {
		return c.restrictToPreviousKey(parseSection(text))
	}
	for end := idOffsets[1][0]; end > 0; end = strings.LastIndexAny(text[:end], "\r\n") {
		if parsed := parseSection(text[:end]); parsed != nil {
			return c.restrictToPreviousKey(parsed)
		}
	}
	return nil
}

// restrictToPreviousKey returns the one key of parsed without the rights that it lacks in c, or nil if c has no such key.
func (c *Credentials) restrictToPreviousKey(parsed map[string]*AccessKey) map[string]*AccessKey {
	for id, key := range parsed {
		previous := c.keys[id]
		if previous == nil || previous.secret != key.secret {
			return nil
		}
		key.Caller = previous.Caller
		key.Rights.restrictTo(&previous.Rights)
	}
	return parsed
}

// listUnchangedKeys returns the keys of c whose id and secret are in text.
func (c *Credentials) listUnchangedKeys(text string) map[string]*AccessKey {
	keys := map[string]*AccessKey{}
	for _, match := range accessKeyIDSetting.FindAllStringSubmatch(text, -1) {
		if previous := c.keys[match[1]]; previous != nil && strings.Contains(text, previous.secret) {
			keys[match[1]] = previous
		}
	}
	return keys
}
