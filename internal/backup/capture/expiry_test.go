package capture

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// A clock that steps forward advances the horizon, but not the version.
func TestNothingExpiresBeforeItsVersionIsAsOldAsTheRetention(t *testing.T) {
	status := Status{State: State{Horizon: 100, Retention: time.Hour}, version: kv.Version(time.Hour.Microseconds())}
	if hasOldExpired, hasRecentExpired := status.hasExpired(1, 0), status.hasExpired(1, 1); !hasOldExpired || hasRecentExpired {
		t.Errorf("hasExpired is %v for version 0 and %v for version 1, expected true and false", hasOldExpired, hasRecentExpired)
	}
}

func TestExpiredChainIsKeptUntilTheRunningOneHasASnapshot(t *testing.T) {
	location, closed := blob.NewDirectory(vfs.NewMem(), "/backup"), archive.Chain{ID: "closed", FirstTime: 1, LatestTime: 2}
	status := &Status{State: State{Horizon: 100, Chain: &archive.Chain{ID: "running"}}, closedChains: []*archive.Chain{&closed}}
	err := errors.Join(
		archive.InitializeLocation(t.Context(), location),
		archive.WriteCheckpoint(t.Context(), location, archive.Checkpoint{Chain: closed}),
		newAuditor(&Runner{config: Config{Location: location}}, nil).deleteExpiredFiles(t.Context(), status, nil),
	)
	if checkpoint, readError := archive.ReadCheckpoint(t.Context(), location, closed.ID); err != nil || !reflect.DeepEqual(checkpoint.Chain, closed) {
		t.Errorf("the checkpoint is %+v, error %v; expected the unchanged chain", checkpoint, errors.Join(err, readError))
	}
}
