// Package corruption defines the errors of stored table data that cannot be decoded.
//
// A decoder that sees only bytes returns one of them bare. The function that knows the
// row's key wraps it with keys.LocateError, so that the log says where the damage is.
package corruption

import (
	"errors"
	"fmt"
)

var (
	// ErrCorrupt means that stored bytes are malformed, or that a row which they refer to is missing.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrUnknownVersion means that a value has a format version that this release cannot
	// read. A newer release may have written it, so it is no proof of damage.
	ErrUnknownVersion = errors.New("stored data has an unknown format version")
)

// NewVersionError returns an error that matches ErrUnknownVersion.
func NewVersionError(version int) error { return fmt.Errorf("%w, %d", ErrUnknownVersion, version) }

// IsUndecodable reports whether err matches either error.
func IsUndecodable(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnknownVersion)
}
