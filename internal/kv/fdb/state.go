//go:build fdb

package fdb

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// clusterMetadataKey arrives with every read version. All users of a cluster
	// share it, so a change only signals that metadataKey may have changed.
	clusterMetadataKey = "\xff/metadataVersion"

	formatVersion = 1
	// headerSize covers the format version and the versionstamp that begin each value.
	headerSize = 1 + kv.VersionstampSize
)

// errDataReplaced is permanent, because the process caches tables and streams by ids that
// the new data may assign again.
var errDataReplaced = fmt.Errorf("%w: store time went back, so FoundationDB's data was cleared or restored; restart this process", kv.ErrUnavailable)

// state is an immutable copy of the adapter's own keys.
type state struct {
	loadedAt        clusterVersion
	metadataVersion kv.Version
	clock           clockStep
}

// isValidAt reports whether s determines the metadata version and the store time
// at a version. A clock step that s has not seen committed after s.loadedAt, so
// it takes effect more than clockStepDelay after that.
func (s *state) isValidAt(at clusterVersion) bool {
	return bytes.Equal(at.metadataStamp, s.loadedAt.metadataStamp) &&
		s.clock.commitVersion <= at.version && at.version <= s.loadedAt.version+clockStepDelay
}

// loadState reads the adapter's keys at a version and caches the newest result.
func (s *Store) loadState(ctx context.Context, at clusterVersion) (*state, error) {
	values, err := s.readKeys(ctx, at.version, [][]byte{[]byte(metadataKey), []byte(clockKey)})
	if err != nil {
		return nil, err
	}
	metadata, clock := values[0], values[1]
	if err := cmp.Or(checkFormat(metadataKey, metadata, headerSize), checkFormat(clockKey, clock, clockValueSize)); err != nil {
		return nil, err
	}
	loaded := &state{loadedAt: at}
	if metadata != nil {
		loaded.metadataVersion = decodeCommitVersion(metadata)
	}
	if clock != nil {
		loaded.clock = decodeClockStep(clock)
	}
	if loaded.clock.next < at.knownStoreTime {
		s.isDataReplaced.Store(true)
		return nil, errDataReplaced
	}
	if cached := s.state.Load(); cached == nil || cached.loadedAt.version < at.version {
		s.state.CompareAndSwap(cached, loaded)
	}
	return loaded, nil
}

func (s *Store) addMetadataChange(transaction foundationdb.Transaction) {
	transaction.SetVersionstampedValue(foundationdb.Key(clusterMetadataKey), appendStampOffset(make([]byte, kv.VersionstampSize), 0))
	s.setStateKey(transaction, metadataKey, nil)
}

// setStateKey stores the header and payload under one of the adapter's own keys.
func (s *Store) setStateKey(transaction foundationdb.Transaction, key string, payload []byte) {
	header := [headerSize]byte{formatVersion}
	transaction.SetVersionstampedValue(s.encodeKey([]byte(key)), appendStampOffset(append(header[:], payload...), 1))
}

func decodeCommitVersion(value []byte) kv.Version {
	return kv.Versionstamp(value[1:headerSize]).Version()
}

func checkFormat(key string, value []byte, expectedSize int) error {
	if value != nil && (len(value) != expectedSize || value[0] != formatVersion) {
		return fmt.Errorf("%w: FoundationDB key %q does not hold a %d-byte value of format version %d",
			kv.ErrUnavailable, key, expectedSize, formatVersion)
	}
	return nil
}
