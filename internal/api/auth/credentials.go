// Package auth verifies AWS Signature Version 4 and decides which tables an
// access key may use. It does no I/O, and its types are safe for concurrent use.
// No error that it returns contains a secret.
package auth

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"

	"github.com/beacon-ledger/lamina/internal/admission"
)

const (
	credentialsFormatVersion = 1
	minSecretLength          = 16
)

var (
	accessKeyIDSyntax  = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,128}$`)
	tablePatternSyntax = regexp.MustCompile(`^[A-Za-z0-9_.*?\[\]^-]+$`)
)

// Credentials is an immutable set of access keys.
type Credentials struct {
	keys map[string]*AccessKey
}

// AccessKey is one client identity.
type AccessKey struct {
	Rights      Rights
	Caller      admission.Caller
	secret      string
	signingKeys signingKeyCache
}

type credentialsFile struct {
	Version int        `toml:"version"`
	Keys    []keyEntry `toml:"key"`
}

type keyEntry struct {
	AccessKeyID       string `toml:"access_key_id"`
	SecretAccessKey   string `toml:"secret_access_key"`
	Priority          string `toml:"priority"`
	MaxCallsPerSecond *int   `toml:"max_calls_per_second"`
	Rights
}

// ParseCredentials reads a credentials file in the TOML format of docs/operate/access.md.
func ParseCredentials(content []byte) (*Credentials, error) {
	file := credentialsFile{Version: credentialsFormatVersion}
	metadata, err := toml.Decode(string(content), &file)
	if syntaxError, ok := errors.AsType[toml.ParseError](err); ok {
		// The library's message quotes the input, which may be a secret.
		return nil, fmt.Errorf(`line %d, column %d is not valid TOML: expected UTF-8 text, `+
			`a [[key]] line before each access key, and each of its settings once, as name = "value" or name = ["value"]`,
			syntaxError.Position.Line, syntaxError.Position.Col)
	}
	switch unknown := metadata.Undecoded(); {
	case err != nil:
		return nil, err
	case file.Version != credentialsFormatVersion:
		return nil, fmt.Errorf("version is %d, but only version %d is supported", file.Version, credentialsFormatVersion)
	case len(unknown) > 0:
		return nil, fmt.Errorf("unknown setting %q: a [[key]] section has access_key_id, secret_access_key, read, write, admin, export, priority and max_calls_per_second", unknown[0].String())
	case len(file.Keys) == 0:
		return nil, errors.New("no [[key]] section: at least one access key is required")
	}
	credentials := &Credentials{keys: make(map[string]*AccessKey, len(file.Keys))}
	for index, entry := range file.Keys {
		if err := entry.validate(); err != nil {
			return nil, fmt.Errorf("[[key]] number %d: %w", index+1, err)
		}
		if credentials.keys[entry.AccessKeyID] != nil {
			return nil, fmt.Errorf("[[key]] number %d: access_key_id %q appears twice", index+1, entry.AccessKeyID)
		}
		credentials.keys[entry.AccessKeyID] = entry.buildKey()
	}
	return credentials, nil
}

var priorities = map[string]admission.Priority{
	"": admission.PriorityNormal, "normal": admission.PriorityNormal, "low": admission.PriorityLow, "high": admission.PriorityHigh,
}

func (e *keyEntry) buildKey() *AccessKey {
	caller := admission.Caller{AccessKeyID: e.AccessKeyID, Priority: priorities[strings.ToLower(e.Priority)]}
	if e.MaxCallsPerSecond != nil {
		caller.MaxCallsPerSecond = *e.MaxCallsPerSecond
	}
	return &AccessKey{Rights: e.Rights, Caller: caller, secret: e.SecretAccessKey}
}

func (e *keyEntry) validate() error {
	switch {
	case !accessKeyIDSyntax.MatchString(e.AccessKeyID):
		return errors.New("access_key_id must be 1 to 128 letters, digits, '_', '.' or '-'")
	case len(e.SecretAccessKey) < minSecretLength:
		return fmt.Errorf("secret_access_key must have at least %d characters", minSecretLength)
	case strings.TrimSpace(e.SecretAccessKey) != e.SecretAccessKey:
		return errors.New("secret_access_key must not start or end with whitespace")
	case e.MaxCallsPerSecond != nil && *e.MaxCallsPerSecond < 1:
		return errors.New("max_calls_per_second must be at least 1; omit it for no limit")
	}
	if _, isKnown := priorities[strings.ToLower(e.Priority)]; !isKnown {
		return errors.New(`priority must be "low", "normal" or "high"`)
	}
	for _, pattern := range slices.Concat(e.Read, e.Write, e.Admin, e.Export) {
		if _, err := path.Match(pattern, ""); err != nil || !tablePatternSyntax.MatchString(pattern) {
			return fmt.Errorf(`%q is not a table name or a pattern such as "payments-*"`, pattern)
		}
	}
	return nil
}

// FindKey returns the access key with the given id, or an *Error.
func (c *Credentials) FindKey(accessKeyID string) (*AccessKey, error) {
	if key := c.keys[accessKeyID]; key != nil {
		return key, nil
	}
	return nil, &Error{"UnrecognizedClientException", "The security token included in the request is invalid: the access key id is unknown."}
}
