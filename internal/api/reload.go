package api

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/table/apierror"
)

const (
	reloadInterval = 500 * time.Millisecond
	// maxCredentialsAge bounds how long an unreadable file hides a revocation. It leaves time to act on the alert.
	maxCredentialsAge = 15 * time.Minute
)

var errCredentialsExpired = apierror.Errorf(apierror.CodeUnavailable, "The node has not been able to read its credentials file for %v", maxCredentialsAge)

// parseFunc derives a value from the contents of files. previous is nil at the first
// call. With an error, it returns the value that is to be used despite that error.
type parseFunc[T any] func(previous *T, contents [][]byte) (*T, error)

// reloader keeps a value current with some files. While a file is unreadable, the value stays.
type reloader[T any] struct {
	paths    []string
	parse    parseFunc[T]
	current  atomic.Pointer[T]
	failure  atomic.Pointer[error]     // The result of the last reload, or nil before the first.
	readTime atomic.Pointer[time.Time] // When current last matched the files.
	examined [][]byte                  // The contents last given to parse.
}

func newReloader[T any](parse parseFunc[T], paths ...string) (*reloader[T], error) {
	r := &reloader[T]{paths: paths, parse: parse}
	contents, err := r.readFiles()
	if err != nil {
		return nil, err
	}
	return r, r.applyContents(contents)
}

func (r *reloader[T]) readFiles() (contents [][]byte, err error) {
	contents = make([][]byte, len(r.paths))
	for index, path := range r.paths {
		contents[index], err = os.ReadFile(path)
		if err != nil {
			return nil, err
		}
	}
	return contents, nil
}

func (r *reloader[T]) applyContents(contents [][]byte) error {
	r.examined = contents
	value, err := r.parse(r.current.Load(), contents)
	r.current.Store(value)
	r.readTime.Store(new(time.Now()))
	if err != nil {
		return fmt.Errorf("%s: %w", strings.Join(r.paths, ", "), err)
	}
	return nil
}

// getFailure returns the error of the last reload. r may be nil.
func (r *reloader[T]) getFailure() error {
	if r == nil || r.failure.Load() == nil {
		return nil
	}
	return *r.failure.Load()
}

// watchFiles reloads changed files until ctx ends. A change counts once two
// consecutive reads agree, so that a partly written file is not applied.
func (r *reloader[T]) watchFiles(ctx context.Context, logger *slog.Logger) {
	previous := r.examined
	for ticks := time.Tick(reloadInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		contents, err := r.readFiles()
		isStable := slices.EqualFunc(contents, previous, bytes.Equal)
		previous = contents
		isUnchanged := slices.EqualFunc(contents, r.examined, bytes.Equal)
		if isUnchanged && err == nil {
			r.readTime.Store(new(time.Now()))
		}
		if !isStable || isUnchanged {
			continue
		}
		r.examined = contents
		if err == nil {
			err = r.applyContents(contents)
		}
		r.failure.Store(&err)
		if err != nil {
			logger.Error("reload failed", "error", err)
		} else {
			logger.Info("reloaded", "files", r.paths)
		}
	}
}

// hasExpiredCredentials reports whether the keys in use may have been revoked over maxCredentialsAge before now.
func (s *Server) hasExpiredCredentials(now time.Time) bool {
	return s.credentials != nil && now.Sub(*s.credentials.readTime.Load()) > maxCredentialsAge
}
