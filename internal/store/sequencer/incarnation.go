package sequencer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func newIncarnation(version kv.Version) kv.Incarnation {
	return kv.Incarnation{Version: version, StoreTime: time.Duration(version) * time.Microsecond}
}

// startsIncarnation takes the kind of record's clock reading.
func startsIncarnation(record *wire.OrderRecord, kind readingKind) bool {
	return kind == readingRecovery || slices.ContainsFunc(record.Changes, wire.Change.RevertsRows)
}

// recordIncarnation adds to s.Incarnations if record starts one. expiresPositions is its entry's expiresPositionsFlag.
func (s *state) recordIncarnation(record *wire.OrderRecord, kind readingKind, expiresPositions bool) {
	if !startsIncarnation(record, kind) {
		return
	}
	started := newIncarnation(record.Version)
	acceptsDivergedStorage := s.Recovery.getAcceptedLossVersion() == record.Version
	started.RevertsRanges = expiresPositions && (acceptsDivergedStorage || slices.ContainsFunc(record.Changes, wire.Change.RevertsRows))
	started.ExpiresPositions = expiresPositions
	if kind == readingRecovery {
		started.SkippedTime = time.Duration(record.Version-record.PreviousVersion) * time.Microsecond
	}
	s.Incarnations = append(slices.Clip(s.Incarnations), started)
}

// listIncarnations adds those that have no element in s.Incarnations: the first
// one of a restored cluster, and that of a recovery by a release up to 0.3.0.
func (s *state) listIncarnations() []kv.Incarnation {
	incarnations := slices.Clone(s.Incarnations)
	for _, version := range []kv.Version{s.Topology.FirstVersion, s.Recovery.Version} {
		index, isListed := slices.BinarySearchFunc(incarnations, version, func(listed kv.Incarnation, version kv.Version) int {
			return cmp.Compare(listed.Version, version)
		})
		if version != 0 && !isListed {
			incarnations = slices.Insert(incarnations, index, newIncarnation(version))
		}
	}
	return incarnations
}

func (s *Sequencer) handleListIncarnations(context.Context, struct{}) (wire.IncarnationList, error) {
	v := s.view.Load()
	if !v.isLeader {
		return wire.IncarnationList{}, errNotLeader
	}
	return wire.IncarnationList{Version: v.state.Version, Incarnations: v.state.listIncarnations(), Restarts: v.state.Restarts}, nil
}
