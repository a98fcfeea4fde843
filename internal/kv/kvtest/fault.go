package kvtest

import (
	"context"
	"sync"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Fault selects how a FaultStore treats one commit.
type Fault uint8

const (
	// NoFault passes the commit to the wrapped store.
	NoFault Fault = iota
	// UnknownCommitted passes the commit on and reports kv.ErrUnknownOutcome in
	// place of success. If the wrapped store fails, its error is returned, and a
	// queued fault stays queued.
	UnknownCommitted
	// UnknownNotCommitted drops the commit and reports kv.ErrUnknownOutcome.
	UnknownNotCommitted
	// UnknownDelayed reports kv.ErrUnknownOutcome and holds the request until
	// CommitDelayed is called.
	UnknownDelayed
	// Overloaded drops the commit and reports kv.ErrOverloaded.
	Overloaded
	// Unavailable drops the commit and reports kv.ErrUnavailable.
	Unavailable
)

// CommitHook runs before a commit, on its goroutine and with no lock held, so it
// may block or use the store. A result other than NoFault overrides the queue.
type CommitHook func(ctx context.Context, request *kv.CommitRequest) Fault

// FaultStore injects errors into the calls to another kv.Store.
type FaultStore struct {
	store kv.Store

	mutex           sync.Mutex
	callError       error
	commitHook      CommitHook
	queuedFaults    []Fault
	delayedRequests []kv.CommitRequest
}

// NewFaultStore returns a wrapper of store that injects nothing yet.
func NewFaultStore(store kv.Store) *FaultStore {
	return &FaultStore{store: store}
}

// QueueFaults applies one of faults to each of the next commits, in order.
func (s *FaultStore) QueueFaults(faults ...Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queuedFaults = append(s.queuedFaults, faults...)
}

// SetCommitHook replaces the hook. A nil hook removes it.
func (s *FaultStore) SetCommitHook(hook CommitHook) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commitHook = hook
}

// SetError makes every call, reads included, fail with err until err is nil.
func (s *FaultStore) SetError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callError = err
}

// CommitDelayed submits the requests held by UnknownDelayed, in order, and
// returns the result of each.
func (s *FaultStore) CommitDelayed(ctx context.Context) []error {
	s.mutex.Lock()
	requests := s.delayedRequests
	s.delayedRequests = nil
	s.mutex.Unlock()
	results := make([]error, len(requests))
	for i := range requests {
		_, results[i] = s.store.Commit(ctx, &requests[i])
	}
	return results
}

// GetCapabilities implements kv.Store. It offers what the wrapped store does.
func (s *FaultStore) GetCapabilities() kv.Capabilities {
	offered := s.store.GetCapabilities()
	forwarder := faultForwarder{s, offered}
	if offered.FreshReader != nil {
		offered.FreshReader = forwarder
	}
	if offered.BulkReader != nil {
		offered.BulkReader = forwarder
	}
	if offered.Splitter != nil {
		offered.Splitter = forwarder
	}
	return offered
}

// faultForwarder applies SetError to the optional interfaces of the wrapped store.
type faultForwarder struct {
	faults  *FaultStore
	wrapped kv.Capabilities
}

func (f faultForwarder) GetFresh(ctx context.Context, keys [][]byte) ([][]byte, kv.ReadVersion, error) {
	if err := f.faults.getError(); err != nil {
		return nil, kv.ReadVersion{}, err
	}
	return f.wrapped.FreshReader.GetFresh(ctx, keys)
}

func (f faultForwarder) GetFreshRanges(ctx context.Context, reads []kv.RangeRead) ([]kv.RangeResult, kv.ReadVersion, error) {
	if err := f.faults.getError(); err != nil {
		return nil, kv.ReadVersion{}, err
	}
	return f.wrapped.FreshReader.GetFreshRanges(ctx, reads)
}

func (f faultForwarder) GetLargeValues(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	if err := f.faults.getError(); err != nil {
		return nil, err
	}
	return f.wrapped.BulkReader.GetLargeValues(ctx, version, keys)
}

func (f faultForwarder) SplitAt(ctx context.Context, keys [][]byte) error {
	if err := f.faults.getError(); err != nil {
		return err
	}
	return f.wrapped.Splitter.SplitAt(ctx, keys)
}

func (f faultForwarder) WaitUntilSpread(ctx context.Context, keys [][]byte) {
	f.wrapped.Splitter.WaitUntilSpread(ctx, keys)
}

// GetReadVersion implements kv.Store.
func (s *FaultStore) GetReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	if err := s.getError(); err != nil {
		return kv.ReadVersion{}, err
	}
	return s.store.GetReadVersion(ctx)
}

// GetRecentReadVersion implements kv.Store.
func (s *FaultStore) GetRecentReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	if err := s.getError(); err != nil {
		return kv.ReadVersion{}, err
	}
	return s.store.GetRecentReadVersion(ctx)
}

// Get implements kv.Store.
func (s *FaultStore) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	if err := s.getError(); err != nil {
		return nil, err
	}
	return s.store.Get(ctx, version, keys)
}

// GetRanges implements kv.Store.
func (s *FaultStore) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	if err := s.getError(); err != nil {
		return nil, err
	}
	return s.store.GetRanges(ctx, version, reads)
}

// Commit implements kv.Store.
func (s *FaultStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	if err := s.getError(); err != nil {
		return kv.Versionstamp{}, err
	}
	fault, wasQueued := s.selectFault(ctx, request)
	switch fault {
	case NoFault:
		return s.store.Commit(ctx, request)
	case Overloaded:
		return kv.Versionstamp{}, kv.ErrOverloaded
	case Unavailable:
		return kv.Versionstamp{}, kv.ErrUnavailable
	case UnknownDelayed:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.delayedRequests = append(s.delayedRequests, *request)
	case UnknownCommitted:
		if _, err := s.store.Commit(ctx, request); err != nil {
			if wasQueued {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.queuedFaults = append([]Fault{fault}, s.queuedFaults...)
			}
			return kv.Versionstamp{}, err
		}
	}
	return kv.Versionstamp{}, kv.ErrUnknownOutcome
}

func (s *FaultStore) selectFault(ctx context.Context, request *kv.CommitRequest) (fault Fault, wasQueued bool) {
	s.mutex.Lock()
	hook := s.commitHook
	s.mutex.Unlock()
	if hook != nil {
		fault = hook(ctx, request)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if fault != NoFault || len(s.queuedFaults) == 0 {
		return fault, false
	}
	fault, s.queuedFaults = s.queuedFaults[0], s.queuedFaults[1:]
	return fault, true
}

func (s *FaultStore) getError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.callError
}

// ListClockResets implements kv.Store.
func (s *FaultStore) ListClockResets(ctx context.Context, version kv.Version) ([]kv.ClockReset, error) {
	return s.store.ListClockResets(ctx, version)
}

// ListRestarts implements kv.Store.
func (s *FaultStore) ListRestarts(ctx context.Context, version kv.Version) ([]kv.Restart, error) {
	return s.store.ListRestarts(ctx, version)
}

// ListIncarnations implements kv.Store.
func (s *FaultStore) ListIncarnations(ctx context.Context, version kv.Version) ([]kv.Incarnation, error) {
	return s.store.ListIncarnations(ctx, version)
}

// EstimateSize implements kv.Store.
func (s *FaultStore) EstimateSize(ctx context.Context, keyRange kv.Range) (int64, error) {
	if err := s.getError(); err != nil {
		return 0, err
	}
	return s.store.EstimateSize(ctx, keyRange)
}
