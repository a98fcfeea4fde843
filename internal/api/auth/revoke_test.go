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

func TestMistakeInAnotherSectionKeepsRightRemoved(t *testing.T) {
	const (
		identity = "[[key]]\naccess_key_id = 'contractor'\nsecret_access_key = '0123456789abcdef'\n"
		reduced  = identity + "read = [\n  'payments',\n]\n\n"
		nextID   = "access_key_id = 'next'\n"
		secret   = "secret_access_key = 'fedcba9876543210'\n"
		nextKey  = nextID + secret + "write = ['payments']\n"
	)
	previous, err := ParseCredentials([]byte(identity + "write = ['pay*']"))
	checkError(t, err, "")
	for name, content := range map[string]string{
		"misspelled header":               reduced + "[[keys]]\n" + nextKey,
		"misspelled header alone":         reduced + "[[keys]]\n",
		"unclosed header":                 reduced + "[[key\n" + nextKey,
		"unopened header":                 reduced + "key]]\n" + nextKey,
		"byte order mark before header":   reduced + "\ufeff[[key]]\n" + nextKey,
		"header commented out":            reduced + "# [[key]]\n" + nextKey,
		"no header":                       reduced + nextKey,
		"no header, CRLF":                 strings.ReplaceAll(reduced+nextKey, "\n", "\r\n"),
		"no header, secret first":         reduced + secret + nextID,
		"no header, rights first":         reduced + "write = ['*']\nadmin = ['payments']\n" + nextID + secret,
		"byte order mark at the start":    "\ufeff" + reduced + "[[key]]\nwirte = []\n",
		"quoted header":                   strings.Replace(reduced, "[[key]]", `[["key"]]`, 1) + "[[key]]\nwirte = []\n",
		"stray bracket after the header":  strings.Replace(reduced, "]]\n", "]]\n[\n", 1),
		"stray bracket in a list, CRLF":   strings.ReplaceAll(strings.Replace(reduced, "[\n", "[\n[\n", 1), "\n", "\r\n"),
		"stray bracket, added right":      strings.Replace(reduced, "]]\n", "]]\n[\n", 1) + "admin = ['payments']\n",
		"invalid copy before the section": identity + "wirte = ['other']\n" + reduced,
	} {
		if _, err := ParseCredentials([]byte(content)); err == nil {
			t.Fatalf("%s: the content is valid", name)
		}
		keys := previous.ApplyInvalidFile([]byte(content)).keys
		if key := keys["contractor"]; len(keys) != 1 || key == nil {
			t.Errorf("%s: the keys are %v, expected only contractor", name, keys)
		} else if rights := key.Rights; !rights.Allows(Read, "payments") || rights.Allows(Write, "payments") || rights.Allows(Admin, "payments") {
			t.Errorf("%s: the rights are %+v, expected only read", name, rights)
		}
	}
}
