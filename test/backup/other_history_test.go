package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func (s *system) readCurrentCheckpoint() archive.Checkpoint {
	chains, err := archive.FindChains(s.t.Context(), s.location)
	requireNoError(s.t, err)
	checkpoint, err := archive.ReadCheckpoint(s.t.Context(), s.location, chains[len(chains)-1].ID)
	requireNoError(s.t, err)
	return checkpoint
}

// A copy of the cluster that started at the same time has slightly lower versions, and writes its checkpoint last.
func TestCheckpointOfACopyWithLowerVersionsChangesTheSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.waitForHealth(noProblems)
		sleepToNextSecond()
		time.Sleep(500 * time.Millisecond)
		own := s.readCurrentCheckpoint()
		other := own
		other.Version--
		requireNoError(t, archive.AdvanceCheckpoint(t.Context(), s.location, own, other))
		s.waitUntil("the source changes", func() bool { return s.getStatus().Source != own.Source })
	})
}

// Release 0.3.0 reads only that file, and must notice that an older copy of the data directories lacks its version.
func TestFirstCheckpointFileHasACommitFromAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.waitForHealth(noProblems)
		s.killAPINode()
		stopped, err := s.Admin.GetReadVersion(t.Context())
		requireNoError(t, err)
		s.startAPINode()
		time.Sleep(20 * time.Second)
		s.putItems("accounts", 1, "a")
		time.Sleep(3 * time.Second)
		first, err := archive.ReadDocument[archive.Checkpoint](t.Context(), s.location, archive.GetCheckpointName(s.readCurrentCheckpoint().ID))
		if err != nil || first.Version <= stopped.Version {
			t.Errorf("the first file has version %d and the error %v, expected a version above %d", first.Version, err, stopped.Version)
		}
	})
}
