package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	// A pass over all files takes scrubPeriod, or less if minScrubBytesPerSecond allows it.
	scrubPeriod            = 24 * time.Hour
	minScrubBytesPerSecond = 1 << 20
	minScrubInterval       = time.Hour
	// firstScrubDelay leaves the disk to the catch-up after a start.
	firstScrubDelay = time.Minute
)

// runScrub verifies the checksums of all files, slowly and without end, until ctx ends. Most
// rows are rarely read, so damage would otherwise stay unnoticed until a rebuild needs them.
func (a *applier) runScrub(ctx context.Context) {
	for delay := firstScrubDelay; wait.Sleep(ctx, delay); {
		startTime := time.Now()
		if err := a.scrubFiles(ctx); err != nil {
			a.role.config.Logger.Error("the scrub could not read a file; check the disk", "error", err)
		}
		delay = minScrubInterval - time.Since(startTime)
	}
}

// scrubFiles makes one pass. It returns the first error that is no proof of damage.
func (a *applier) scrubFiles(ctx context.Context) (firstError error) {
	parts, err := a.database.ListFiles()
	if err != nil {
		return err
	}
	files, totalBytes := joinFileParts(parts)
	// A random order covers every file in the end, also on a node that restarts often.
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	bytesPerSecond := max(int(totalBytes/int64(scrubPeriod.Seconds())), minScrubBytesPerSecond)
	for _, file := range files {
		err := a.database.VerifyFile(file)
		a.role.metrics.scrubbedBytes.Add(float64(file.Bytes))
		switch damage, isDamage := errors.AsType[*engine.DamageError](err); {
		case !isDamage:
			firstError = cmp.Or(firstError, err)
		case !damage.IsConfined():
			a.fail(damage)
		default:
			select {
			case a.role.damage <- damage:
			case <-ctx.Done():
			}
		}
		if !wait.Sleep(ctx, getTransferTime(int(file.Bytes), bytesPerSecond)) {
			break
		}
	}
	return firstError
}

// joinFileParts returns one entry for each path, which spans all its parts.
func joinFileParts(parts []engine.File) (files []engine.File, totalBytes int64) {
	filesByPath := map[string]engine.File{}
	for _, part := range parts {
		totalBytes += part.Bytes
		if file, isKnown := filesByPath[part.Path]; isKnown {
			part.Bytes += file.Bytes
			part.Span.Begin = slices.MinFunc([][]byte{part.Span.Begin, file.Span.Begin}, bytes.Compare)
			part.Span.End = slices.MaxFunc([][]byte{part.Span.End, file.Span.End}, bytes.Compare)
		}
		filesByPath[part.Path] = part
	}
	return slices.Collect(maps.Values(filesByPath)), totalBytes
}
