package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/blob"
)

// documentFormatVersion does not rise for a new optional member.
const documentFormatVersion = 1

const documentHeader = magic + " %d %016x"

// WriteDocument stores value as JSON with a checksum.
func WriteDocument(ctx context.Context, location blob.Location, name string, value any) error {
	return storeDocument(ctx, location.Write, name, value)
}

func storeDocument(ctx context.Context, write func(context.Context, string, []byte) error, name string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return write(ctx, name, fmt.Appendf(nil, documentHeader+"\n%s", documentFormatVersion, xxh3.Hash(body), body))
}

// ReadDocument reverses WriteDocument. If the file is absent, the error matches
// both ErrDamaged and blob.ErrNotFound.
func ReadDocument[T any](ctx context.Context, location blob.Location, name string) (value T, err error) {
	content, err := blob.Read(ctx, location, name, 0, 0)
	if err != nil {
		return value, markMissingAsDamage(name, err)
	}
	header, body, _ := bytes.Cut(content, []byte("\n"))
	var version int
	var checksum uint64
	if _, err := fmt.Sscanf(string(header), documentHeader, &version, &checksum); err != nil {
		return value, newDamageError(location, name, "the first line is not a backup header")
	}
	if err := checkFormatVersion(location, name, version, documentFormatVersion); err != nil {
		return value, err
	}
	if checksum != xxh3.Hash(body) {
		return value, newDamageError(location, name, "the checksum of its %d bytes does not match", len(content))
	}
	if err := json.Unmarshal(body, &value); err != nil {
		return value, newDamageError(location, name, "%v", err)
	}
	return value, nil
}
