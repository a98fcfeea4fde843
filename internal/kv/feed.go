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

// Step is a point of the commit order. Every read version is the Version of a Step.
type Step struct {
	Version Version
	// WallTime follows the start of each commit of the step, and precedes its acknowledgement.
	WallTime time.Time
	// CommitCount counts the committed transactions that have mutations.
	CommitCount int
	// FollowsOutage means that the store may have been down since the previous step. Versions do not count that time.
	FollowsOutage bool
}

// A change of the wall time between two consecutive steps is a ClockJump if it exceeds the bound for its direction.
const (
	MinBackwardClockJump = 100 * time.Millisecond
	MinForwardClockJump  = 5 * time.Second
)

// ClockJump is a pair of consecutive steps between which the clock was stepped, or the store was paused or down.
// Stored format: the sequencer's snapshot holds its JSON.
type ClockJump struct {
	PreviousVersion    Version `json:"previous_version"`
	Version            Version `json:"version"`
	PreviousTimeMicros int64   `json:"previous_time_micros"`
	TimeMicros         int64   `json:"time_micros"`
	// FollowsOutage is Step.FollowsOutage of the second step.
	FollowsOutage bool `json:"follows_outage,omitempty"`
}

// IsBackward reports whether the second step has the earlier wall time.
func (j ClockJump) IsBackward() bool { return j.TimeMicros < j.PreviousTimeMicros }

// ChangeFeed reads the recent commits of a store in order. Its methods do not
// retry for long: after any error but ErrHistoryLost, the caller tries again.
type ChangeFeed interface {
	// ListSteps returns the next steps after a step's version, if there are any yet.
	ListSteps(ctx context.Context, after Version) ([]Step, error)

	// ListClockJumps returns the most recent jumps, oldest first, even if their steps are no longer in the log.
	ListClockJumps(ctx context.Context) ([]ClockJump, error)

	// IsForcedRecovery reports whether an operator's recovery may have lost commits between two steps.
	// The store's rows may still have their writes.
	IsForcedRecovery(ctx context.Context, previous, next Version) (bool, error)

	// ReadChanges calls visit, in order, for each step in (after, until] that has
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
