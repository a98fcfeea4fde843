package kvtest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func checkFreshReadVersions(t, other *tester) {
	t.requireCommitsVisible(other.store.GetReadVersion)
}

func checkRecentVersionHasOwnWrites(t, _ *tester) {
	t.requireCommitsVisible(t.store.GetRecentReadVersion)
}

// requireCommitsVisible runs concurrent writers, so that getVersion fails if it
// shares a request that was sent before a commit was acknowledged.
func (t *tester) requireCommitsVisible(getVersion func(context.Context) (kv.ReadVersion, error)) {
	const writerCount, commitCount = 16, 20
	var group errgroup.Group
	for writerIndex := range byte(writerCount) {
		at := t.getReadVersion()
		group.Go(func() error {
			for commitIndex := range byte(commitCount) {
				key, expected := []byte{writerIndex}, []byte{commitIndex}
				_, err := t.commitAt(at, newWriteRequest(kv.Set(key, expected)))
				if err != nil {
					return err
				}
				at, err = getVersion(t.ctx)
				if err != nil {
					return err
				}
				values, err := t.store.Get(t.ctx, at.Version, [][]byte{key})
				if err != nil {
					return err
				}
				if !bytes.Equal(values[0], expected) {
					return fmt.Errorf("key %x is %x after %x was acknowledged", key, values[0], expected)
				}
			}
			return nil
		})
	}
	t.requireError("read after commit", group.Wait(), nil)
}

func checkRecentVersionHasConflicts(t, other *tester) {
	for _, value := range []string{"1", "2", "3", "4", "5"} {
		at := t.getRecentReadVersion()
		other.commitMutations(newSet("k", value))
		_, err := t.commitAt(at, kv.CommitRequest{ReadKeys: newKeys("k")})
		t.requireError("Commit of a stale read", err, kv.ErrConflict)
		t.requireContents(t.getRecentReadVersion(), "k", value)
	}
}

func checkMetadataVersion(t, other *tester) {
	requireMetadataVersion := func(event string, expected kv.Version) {
		t.Helper()
		for _, at := range []kv.ReadVersion{t.getRecentReadVersion(), t.getReadVersion(), other.getReadVersion()} {
			if at.MetadataVersion != expected || at.Version < expected {
				t.Fatalf("after %s: read version is %+v, expected metadata version %d", event, at, expected)
			}
		}
	}
	for range 3 {
		before := t.getReadVersion()
		expected := t.commitRequest(kv.CommitRequest{ChangesMetadata: true}).Version()
		requireMetadataVersion("a metadata change", expected)
		t.commitMutations(newSet("k", "1"))
		requireMetadataVersion("an ordinary commit", expected)
		_, err := t.commitAt(before, kv.CommitRequest{ChangesMetadata: true, ReadKeys: newKeys("k")})
		t.requireError("Commit of a stale read", err, kv.ErrConflict)
		requireMetadataVersion("an aborted metadata change", expected)
	}
}

func checkClocks(t, other *tester) {
	// The first sample's store time may lag by maxLag and catch up afterwards.
	const sampleCount, sampleInterval, maxLag = 50, 100 * time.Millisecond, time.Second
	startTime := time.Now()
	first := t.getReadVersion()
	samples := []kv.ReadVersion{first}
	for range sampleCount {
		time.Sleep(sampleInterval)
		other.commitMutations(newSet("k", "1"))
		samples = append(samples, t.getRecentReadVersion(), other.getRecentReadVersion(), t.getReadVersion())
	}
	elapsed := time.Since(startTime)
	slices.SortFunc(samples, func(a, b kv.ReadVersion) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.StoreTime, b.StoreTime))
	})
	for i, sample := range samples[1:] {
		if sample.StoreTime < samples[i].StoreTime {
			t.Fatalf("store time decreased from %+v to %+v", samples[i], sample)
		}
	}
	last := samples[len(samples)-1]
	if advance := last.StoreTime - first.StoreTime; advance <= 0 || advance > elapsed+maxLag {
		t.Fatalf("store time advanced by %v in %v", advance, elapsed)
	}
	if offset := time.Since(last.WallTime); offset.Abs() > time.Minute {
		t.Fatalf("wall time %v differs from the local clock by %v", last.WallTime, offset)
	}
}

func checkTransactionLifetime(t, other *tester) {
	const margin = 3 * time.Second
	t.commitMutations(newSet("k", "1"))
	at := t.getReadVersion()
	other.commitMutations(newSet("k", "2"))
	time.Sleep(time.Second)
	t.requireContents(at, "k", "1")
	_, err := t.commitAt(at, kv.CommitRequest{ReadKeys: newKeys("unwritten")})
	t.requireError("Commit within the lifetime", err, nil)

	for range (kv.TransactionLifetime + margin) / time.Second {
		time.Sleep(time.Second)
		other.commitMutations(newSet("k", "2"))
	}
	_, err = t.commitAt(t.getRecentReadVersion(), kv.CommitRequest{ReadKeys: newKeys("unwritten")})
	t.requireError("Commit at the recent version of an idle client", err, nil)
	_, err = t.commitAt(at, kv.CommitRequest{ReadKeys: newKeys("unwritten")})
	t.requireError("Commit after the lifetime", err, kv.ErrVersionTooOld)
	_, err = t.commitAt(at, newWriteRequest(newSet("k", "3")))
	t.requireError("Commit with an empty read set after the lifetime", err, kv.ErrVersionTooOld)
	t.requireContents(t.getReadVersion(), "k", "2")

	// A store may keep a snapshot for longer, but never answers from another one.
	if values, err := t.store.Get(t.ctx, at.Version, newKeys("k")); err != nil {
		t.requireError("Get after the lifetime", err, kv.ErrVersionTooOld)
	} else if string(values[0]) != "1" {
		t.Fatalf("Get after the lifetime returned %q, expected 1 or kv.ErrVersionTooOld", values[0])
	}
}
