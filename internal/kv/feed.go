package kv

import (
	"context"
	"errors"
	"time"
)

// ErrHistoryLost means that a ChangeFeed no longer has some of the requested commits.
var ErrHistoryLost = errors.New("kv: the commits are no longer in the log")

// ErrDisputed means that replicas differ without a majority, so that only an operator can say which are right.
var ErrDisputed = errors.New("kv: no replica has a majority")

// OrderRecordHeader describes one record of the commit order. Every read version is the Version of a record.
type OrderRecordHeader struct {
	Version Version
	// WallTime follows the start of each commit of the record, and precedes its
	// acknowledgement. It increases from record to record, except at a ClockReset.
	WallTime time.Time
	// ClockOffset is WallTimeLead.OverClock.
	ClockOffset time.Duration
	// CommitCount counts the committed transactions that have mutations.
	CommitCount int
}

// ChangeFeed reads the recent commits of a store in order. Its methods do not
// retry for long: after any error but ErrHistoryLost, the caller tries again.
type ChangeFeed interface {
	// ListOrderRecordHeaders returns the records after a record's version, if there are any yet.
	// Their commits add up to the rows only within one Incarnation.
	ListOrderRecordHeaders(ctx context.Context, after Version) ([]OrderRecordHeader, error)

	// ReadChanges calls visit, in order, for each record in (after, until] that has
	// commits. The mutations are as applied: none has a versionstamp or a
	// correction left to fill in. visit may keep their keys and values.
	ReadChanges(ctx context.Context, after, until Version, visit func(Version, []Mutation) error) error

	// HoldChanges asks the store to keep the commits after version, in place of any
	// earlier request; version 0 keeps none. The store bounds their age and size.
	// It does not wait, so the caller repeats it.
	HoldChanges(version Version)

	// ConfirmRows fails unless most live replicas have exactly rows in keyRange at version, which must be recent.
	// After any error but ErrDisputed, another read may return rows that they confirm.
	ConfirmRows(ctx context.Context, version Version, keyRange Range, rows []Row) error

	// CountOutvotedSpans returns, by the name of a node, a count that rises whenever its replica turns out to have
	// had wrong rows, which reads may have returned. It omits the counts of 0. A restart of a node resets its count.
	CountOutvotedSpans(ctx context.Context) (map[string]int64, error)

	// ListBoundaries returns ascending keys that divide the data into parts of bounded size.
	ListBoundaries() [][]byte
}
