package backup

import (
	"context"
	"regexp"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// interceptedLocation passes the first replacement of a name that matches namePattern to intercept.
type interceptedLocation struct {
	blob.Location
	namePattern atomic.Pointer[regexp.Regexp]
	intercept   func(write func() error) error
}

func (l *interceptedLocation) Replace(ctx context.Context, name string, content []byte) error {
	write := func() error { return l.Location.Replace(context.WithoutCancel(ctx), name, content) }
	if pattern := l.namePattern.Load(); pattern != nil && pattern.MatchString(name) {
		l.namePattern.Store(nil)
		return l.intercept(write)
	}
	return write()
}

// All three files of the checkpoint's path are written in the first round of a period of the second file.
func TestFaultAtACheckpointPeriodBoundaryLosesNoSecond(t *testing.T) {
	const boundary archive.Second = 226 << 22 // the first one after the start of synctest's clock
	namePatterns := map[string]string{"first file": `^[^.]*$`, "second file": `\.1-226$`, "third file": `\.2-462848$`}
	faults := map[string]func(s *system, mount *mountPoint, write func() error) error{
		"error": func(*system, *mountPoint, func() error) error { return errLocationDown },
		"crash after the write": func(s *system, _ *mountPoint, write func() error) error {
			go s.killAPINode()
			_ = write()
			return errLocationDown
		},
		"write after a takeover": func(s *system, _ *mountPoint, write func() error) error {
			go s.killAPINode()
			time.AfterFunc(20*time.Second, func() { _ = write() })
			return errLocationDown
		},
		"unmount": func(_ *system, mount *mountPoint, write func() error) error {
			mount.isUnmounted.Store(true)
			time.AfterFunc(3*time.Second, func() { mount.isUnmounted.Store(false) })
			return write()
		},
	}
	for fileName, namePattern := range namePatterns {
		for faultName, injectFault := range faults {
			t.Run(fileName+"/"+faultName, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					time.Sleep(time.Until((boundary - 20).Time()))
					s := startStore(t, 1, 0, backup.Options{})
					peer := s.newPeer()
					mount := mountLocation(s.location, s.location.Location)
					location := &interceptedLocation{Location: mount}
					location.intercept = func(write func() error) error { return injectFault(s, mount, write) }
					s.location.Location = location
					s.startAPINode()
					s.createTable("accounts")
					s.waitForHealth(noProblems)
					peer.startAPINode()
					time.Sleep(time.Until((boundary - 3).Time()))
					location.namePattern.Store(regexp.MustCompile(namePattern))
					itemCounts := peer.saveEachSecond(6)
					time.Sleep(25 * time.Second)
					if location.namePattern.Load() != nil {
						t.Fatalf("the coordinator has written no file that matches %s", namePattern)
					}
					peer.waitForHealth(noProblems)
					peer.requireItemCounts(itemCounts)
					chains, err := archive.FindChains(t.Context(), peer.location)
					if err != nil || len(chains) != 1 || chains[0].CheckpointDamage != nil {
						t.Fatalf("the chains are %+v with the error %v, expected one without damage", chains, err)
					}
					stored, err := archive.ReadCheckpoint(t.Context(), peer.location, chains[0].ID)
					if err != nil || stored.LatestTime < boundary+20 {
						t.Errorf("the checkpoint is %+v with the error %v, expected a current one", stored, err)
					}
				})
			})
		}
	}
}
