package api

import (
	"crypto/sha256"
	"errors"
	"io"

	"github.com/beacon-ledger/lamina/internal/api/auth"
)

// Senders with no secret can fill the budget of untrusted uploads. Verifying a refused upload needs
// no memory, and lets its retry on the same connection bypass that budget.

// refusedUploadError is the refusal of an untrusted upload whose whole body was read and discarded.
type refusedUploadError struct {
	error
	bodyDigest [sha256.Size]byte
}

func (e *refusedUploadError) Unwrap() error { return e.error }

// digestRefusedUpload returns refusal, as a *refusedUploadError if source has length bytes.
func (c *connection) digestRefusedUpload(refusal error, source io.Reader, length int) error {
	c.task.Detach()
	hash := sha256.New()
	if _, err := io.CopyN(hash, source, int64(length)); err != nil {
		return refusal
	}
	return &refusedUploadError{refusal, [sha256.Size]byte(hash.Sum(nil))}
}

// authenticateRefusedUpload marks c as authenticated if err is the refusal of a correctly signed upload.
// key is nil on a node with no credentials.
func (c *connection) authenticateRefusedUpload(err error, key *auth.AccessKey, signature *auth.Signature) {
	refused, isRefused := errors.AsType[*refusedUploadError](err)
	if !isRefused {
		return
	}
	if key != nil {
		if _, err := key.VerifyWithBodyDigest(signature, c.requestSource, refused.bodyDigest, c.startTime); err != nil {
			return
		}
	}
	c.lastCallTime.Store(c.startTime.UnixNano())
}
