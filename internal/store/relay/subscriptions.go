package relay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// ErrTrimmed ends a subscription with wire.SubscribeEnd.IsTrimmed. Only a voter can know that.
var ErrTrimmed = errors.New("the order record is trimmed")

// Part is an encoded list of consecutive committed order records.
type Part struct {
	Records *rpc.SharedPayload
	// Version is that of the last record.
	Version kv.Version
}

// FindPartFunc returns a Part that has the successor of the record at version after, or the
// zero Part if there is none yet.
type FindPartFunc func(after kv.Version) (Part, error)

// Subscriptions holds the order streams that a voter or a relay serves. Its zero value is empty.
// It is not safe for concurrent use.
type Subscriptions struct {
	open []*subscription
	// sendCount increases whenever a subscription is added or is sent records.
	sendCount uint64
}

type subscription struct {
	reply rpc.Reply
	// after is the version of the last record that the subscriber has.
	after         kv.Version
	sentByteCount int
	endTime       time.Time
	// lastSendNumber is Subscriptions.sendCount when it was last sent records, or else at its start.
	lastSendNumber uint64
}

// Add opens a subscription. Serve must follow.
func (s *Subscriptions) Add(request wire.SubscribeRequest, reply rpc.Reply) {
	duration := wire.SubscriptionDuration
	if request.IsHedge {
		duration = wire.HedgeSubscriptionDuration
	}
	s.sendCount++
	s.open = append(s.open, &subscription{reply: reply, after: request.After, endTime: time.Now().Add(duration), lastSendNumber: s.sendCount})
}

// Count returns the number of open subscriptions.
func (s *Subscriptions) Count() int { return len(s.open) }

// Serve sends each subscriber the records that it lacks, and ends the subscriptions that are over.
// Subscribers at the same version share one Part, which is compressed once.
//
// It stops after about maxBytes. It then returns true, and must be called again. Half of maxBytes goes to the most current
// subscribers, so that a backlog of others hardly delays them. The rest goes to those that have waited longest, so that none starves.
func (s *Subscriptions) Serve(findPart FindPartFunc, maxBytes int) (hasBacklog bool) {
	slices.SortFunc(s.open, func(x, y *subscription) int { return cmp.Compare(y.after, x.after) })
	if len(s.open) == 0 || !s.serveInOrder(findPart, maxBytes/2) {
		return false
	}
	slices.SortFunc(s.open, func(x, y *subscription) int { return cmp.Compare(x.lastSendNumber, y.lastSendNumber) })
	return s.serveInOrder(findPart, maxBytes/2)
}

// serveInOrder follows the order of s.open, and reports whether it has stopped at maxBytes.
func (s *Subscriptions) serveInOrder(findPart FindPartFunc, maxBytes int) (hasBacklog bool) {
	var last Part
	var lastAfter kv.Version
	findSharedPart := func(after kv.Version) (Part, error) {
		if last.Records != nil && after == lastAfter {
			return last, nil
		}
		part, err := findPart(after)
		if part.Records != nil {
			last, lastAfter = part, after
		}
		return part, err
	}
	now := time.Now()
	s.open = slices.DeleteFunc(s.open, func(open *subscription) bool {
		previousVersion := open.after
		hasEnded := open.sendParts(findSharedPart, now, &maxBytes)
		if open.after != previousVersion {
			s.sendCount++
			open.lastSendNumber = s.sendCount
		}
		return hasEnded
	})
	return maxBytes <= 0
}

// sendParts subtracts what it sends from remainingBytes.
func (s *subscription) sendParts(findPart FindPartFunc, now time.Time, remainingBytes *int) (hasEnded bool) {
	for s.sentByteCount < wire.SubscriptionBytes {
		if *remainingBytes <= 0 {
			return false
		}
		part, err := findPart(s.after)
		switch {
		case errors.Is(err, ErrTrimmed):
			s.reply.Send(wire.SubscribeEnd{IsTrimmed: true}.Encode())
			return true
		case err != nil:
			s.reply.Fail(err)
			return true
		case part.Records == nil && now.Before(s.endTime):
			return false
		case part.Records == nil:
			s.reply.Send(wire.SubscribeEnd{}.Encode())
			return true
		case !s.reply.SendSharedPartial(part.Records):
			return true
		}
		s.after, s.sentByteCount = part.Version, s.sentByteCount+part.Records.GetSize()
		*remainingBytes -= part.Records.GetSize()
	}
	s.reply.Send(wire.SubscribeEnd{}.Encode())
	return true
}
