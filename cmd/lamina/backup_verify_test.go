package main

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// deletingLocation deletes each file just before it is opened.
type deletingLocation struct{ blob.Location }

func (l deletingLocation) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if err := l.Delete(ctx, name); err != nil {
		return nil, err
	}
	return l.Location.Open(ctx, name, offset, length)
}

func TestBackupThatIsDeletedDuringVerificationIsNoDamage(t *testing.T) {
	t.Parallel()
	var output strings.Builder
	command, location := &cobra.Command{}, blob.NewDirectory(vfs.Default, t.TempDir())
	command.SetContext(t.Context())
	command.SetOut(&output)
	laminatest.RequireNoError(t, location.Write(t.Context(), "manifests/01800000000000-0000000a", []byte("no manifest")))
	if _, err := verifyTableBackups(command, location); !errors.Is(err, archive.ErrDamaged) {
		t.Errorf("an invalid manifest gave the error %v, expected damage", err)
	}
	_, err := verifyTableBackups(command, deletingLocation{location})
	laminatest.RequireNoError(t, err)
	requireContains(t, output.String(), "was deleted meanwhile")
}
