package auth

import (
	"fmt"
	"strings"
	"testing"
)

func TestInvalidFileStillRevokes(t *testing.T) {
	const secret = "0123456789abcdef"
	formatKey := func(id, secret, rights string) string {
		return fmt.Sprintf("[[key]]\naccess_key_id = %q\nsecret_access_key = %q\n%s\n", id, secret, rights)
	}
	leaked, other := formatKey("app", secret, `write = ["*"]`), formatKey("app-2", secret, `write = ["*"]`)
	misspelled := strings.Replace(other, "write", "wirte", 1)
	previous, err := ParseCredentials([]byte(leaked + other))
	checkError(t, err, "")
	canWrite := func(credentials *Credentials, id string) bool {
		key := credentials.keys[id]
		return key != nil && key.secret == secret && key.Rights.Allows(Write, "payments")
	}
	for name, test := range map[string]struct {
		content                 string
		keepsLeaked, keepsOther bool
	}{
		"misspelled setting":        {leaked + misspelled, true, true},
		"unclosed quote":            {leaked + strings.Replace(other, `"app-2"`, `"app-2`, 1), true, true},
		"missing section header":    {leaked + strings.TrimPrefix(other, "[[key]]"), true, true},
		"key removed":               {misspelled, false, true},
		"key removed, CRLF":         {strings.ReplaceAll(misspelled, "\n", "\r\n"), false, true},
		"key commented out":         {misspelled + "# " + strings.ReplaceAll(leaked, "\n", "\n# "), false, true},
		"secret changed":            {formatKey("app", "fedcba9876543210", `write = ["*"]`) + misspelled, false, true},
		"secret changed, too short": {formatKey("app", "short", `write = ["*"]`) + other, false, true},
		"right removed":             {formatKey("app", secret, `read = ["*"]`) + misspelled, false, true},
		"every key removed":         {"", false, false},
	} {
		if _, err := ParseCredentials([]byte(test.content)); err == nil {
			t.Fatalf("%s: the content is valid", name)
		}
		current := previous.ApplyInvalidFile([]byte(test.content))
		if canWrite(current, "app") != test.keepsLeaked || canWrite(current, "app-2") != test.keepsOther {
			t.Errorf("%s: the keys can write: %t and %t, expected %t and %t", name,
				canWrite(current, "app"), canWrite(current, "app-2"), test.keepsLeaked, test.keepsOther)
		}
	}
}
