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
)

const reloadInterval = 500 * time.Millisecond

// reloader keeps the value that was last parsed successfully from some files.
type reloader[T any] struct {
	paths    []string
	parse    func(contents [][]byte) (*T, error)
	current  atomic.Pointer[T]
	examined [][]byte // The contents last given to parse.
}

func newReloader[T any](parse func(contents [][]byte) (*T, error), paths ...string) (*reloader[T], error) {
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
		if contents[index], err = os.ReadFile(path); err != nil {
			return nil, err
		}
	}
	return contents, nil
}

func (r *reloader[T]) applyContents(contents [][]byte) error {
	r.examined = contents
	value, err := r.parse(contents)
	if err != nil {
		return fmt.Errorf("%s: %w", strings.Join(r.paths, ", "), err)
	}
	r.current.Store(value)
	return nil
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
		if !isStable || slices.EqualFunc(contents, r.examined, bytes.Equal) {
			continue
		}
		if r.examined = contents; err == nil {
			err = r.applyContents(contents)
		}
		if err != nil {
			logger.Error("reload failed; the previous content stays in use", "error", err)
		} else {
			logger.Info("reloaded", "files", r.paths)
		}
	}
}
