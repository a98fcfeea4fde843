package auth

import (
	"strings"
	"testing"
)

const sampleFile = `# The payment service.
[[key]]
access_key_id = "PAYMENTS"
secret_access_key = "secretsecretsecret"
read = ["rates-*"]
write = ["payments"]
admin = ["scratch-?"]
`

func TestRightsFromFile(t *testing.T) {
	for name, content := range map[string]string{
		"plain":           sampleFile,
		"CRLF":            strings.ReplaceAll(sampleFile, "\n", "\r\n\r\n"),
		"byte order mark": "\ufeff" + sampleFile,
		"upper case":      strings.NewReplacer("[key]", "[Key]", "access_key_id", "ACCESS_KEY_ID", "write", "Write").Replace(sampleFile),
		"version":         "version = 1\n" + sampleFile,
	} {
		t.Run(name, func(t *testing.T) {
			credentials, err := ParseCredentials([]byte(content))
			checkError(t, err, "")
			_, err = credentials.FindKey("payments")
			checkError(t, err, "UnrecognizedClientException")
			key, err := credentials.FindKey("PAYMENTS")
			checkError(t, err, "")
			for tableName, expected := range map[string]string{
				"payments": "describe read write", "rates-eur": "describe read", "scratch-1": "describe admin",
				"Payments": "", "payments2": "", "scratch-10": "", "": "",
			} {
				var actual []string
				for _, right := range []Right{Describe, Read, Write, Admin} {
					if key.Rights.Allows(right, tableName) {
						actual = append(actual, string(right))
					}
				}
				if strings.Join(actual, " ") != expected {
					t.Errorf("rights on %q are %v, expected %q", tableName, actual, expected)
				}
			}
		})
	}
}

func TestInvalidFileNamesTheCauseButNoSecret(t *testing.T) {
	for _, testCase := range []struct{ old, replacement, expected string }{
		{`"secretsecretsecret"`, `secretsecretsecret`, "line 4"},
		{`"secretsecretsecret"`, `"secretsecret"`, "at least 16 characters"},
		{`"secretsecretsecret"`, `"secretsecretsecret "`, "whitespace"},
		{`"PAYMENTS"`, `"PAY/MENTS"`, "access_key_id must be"},
		{`write =`, `writes =`, `unknown setting "key.writes"`},
		{`["payments"]`, `"payments"`, "line 6"},
		{`"payments"`, `"payments, accounts"`, "not a table name"},
		{`"payments"`, `"pay["`, "not a table name"},
		{`# The`, "version = 2\n#", "only version 1"},
		{`# The`, sampleFile + "#", "appears twice"},
		{sampleFile, "", "no [[key]] section"},
	} {
		_, err := ParseCredentials([]byte(strings.Replace(sampleFile, testCase.old, testCase.replacement, 1)))
		checkError(t, err, testCase.expected)
		if strings.Contains(err.Error(), "secretsecret") {
			t.Errorf("error contains the secret: %v", err)
		}
	}
}
