package storage

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"syscall"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// methodCopy takes a copyRequest as JSON. It returns the payload of engine.Rows.EncodeCopy,
	// its end key, and the length of that key (2 bytes, little-endian).
	methodCopy rpc.Method = 98

	endLengthSize = 2
	copyTimeout   = time.Minute
	// A source builds pages on 1 / copyThreadDivisor of its threads, whatever the count of learners.
	copyThreadDivisor = 4
	maxQueuedCopies   = 2 * maxPagesPerSource
)

var errSourceBusy = errors.New("the node cannot build a page now")

type copyRequest struct {
	Version   kv.Version
	Span      kv.Range
	ByteLimit int
	// IsProbe asks for no rows. The call succeeds if the node has all of Span,
	// at Version or later, and knows of no damage there.
	IsProbe bool
}

type copyCall struct {
	request copyRequest
	reply   rpc.Reply
}

// fetchCopy returns the rows from the start of request.Span up to end.
func (s *Storage) fetchCopy(ctx context.Context, source *wire.Node, request copyRequest) (payload, end []byte, err error) {
	response, err := s.callCopy(ctx, source, request)
	if err != nil {
		return nil, nil, err
	}
	size := len(response) - endLengthSize
	if size < 0 || size < int(binary.LittleEndian.Uint16(response[size:])) {
		return nil, nil, wire.ErrMalformed
	}
	endOffset := size - int(binary.LittleEndian.Uint16(response[size:]))
	return response[:endOffset], append([]byte(nil), response[endOffset:size]...), nil
}

func (s *Storage) callCopy(ctx context.Context, source *wire.Node, request copyRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	encoded, _ := json.Marshal(request) // no field can fail
	return s.bulkClient.Call(ctx, source.Address, methodCopy, encoded)
}

func (s *Storage) handleCopy(payload []byte, reply rpc.Reply) {
	call := copyCall{reply: reply}
	if err := json.Unmarshal(payload, &call.request); err != nil {
		reply.Fail(err)
	} else if s.reader.Load() == nil || !trySend(s.copyCalls, call) {
		reply.Fail(errSourceBusy)
	}
}

// startCopyWorkers serves methodCopy until ctx ends.
func (a *applier) startCopyWorkers(ctx context.Context, r *reader) {
	for range max(1, runtime.GOMAXPROCS(0)/copyThreadDivisor) {
		a.workers.Go(func() {
			for {
				select {
				case call := <-a.role.copyCalls:
					a.serveCopy(r, call)
				case <-ctx.Done():
					return
				}
			}
		})
	}
}

func (a *applier) serveCopy(r *reader, call copyCall) {
	r.waitForVersion(call.request.Version)
	response, err := a.buildCopy(call.request)
	if errors.Is(err, syscall.EIO) {
		a.fail(err)
	}
	if err != nil {
		call.reply.Fail(err)
	} else {
		call.reply.Send(response)
	}
}

func (a *applier) buildCopy(request copyRequest) ([]byte, error) {
	if request.IsProbe {
		request.Version = max(request.Version, a.role.getProgress().AppliedVersion)
	}
	at, refusal := a.history.acquireSnapshot(request.Version)
	if at == nil {
		return nil, fmt.Errorf("a copy at version %d was refused with read status %d", request.Version, refusal)
	}
	defer at.releaseReference()
	index, isFound := at.readable.FindKey(request.Span.Begin)
	if !isFound || request.Span.IsEmpty() {
		return nil, fmt.Errorf("the node lacks key prefix %.6x at version %d", request.Span.Begin, request.Version)
	}
	if request.IsProbe {
		if !at.readable.ContainsRange(request.Span) || len(spanset.Set(a.role.getProgress().Incomplete).GetOverlapping(request.Span)) > 0 {
			return nil, fmt.Errorf("the node lacks keys between the prefixes %.6x and %.6x", request.Span.Begin, request.Span.End)
		}
		return nil, nil
	}
	// A source that lacks a later part of the span still sends what precedes it.
	payload, end, err := at.rows.EncodeCopy(request.Span.Intersect(at.readable[index]), min(request.ByteLimit, maxPageBytes))
	return binary.LittleEndian.AppendUint16(append(payload, end...), uint16(len(end))), err
}
