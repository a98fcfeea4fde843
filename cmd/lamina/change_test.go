package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

var errNoReply = errors.New("the mock leader does not reply")

// connectToMockLeader returns a connection to a leader that answers successive change
// requests with replies, and repeats the last one. A nil reply is an empty response.
func connectToMockLeader(t *testing.T, replies []error) *store.Connection {
	const address = "leader:7000"
	network := simnet.New(1)
	server := rpc.NewServer(network.NewHost("leader").Listen(address))
	t.Cleanup(func() { server.Close() })
	var callCount atomic.Int64
	for _, method := range []rpc.Method{rpc.Method(wire.Drain), rpc.Method(wire.DiscardRanges), rpc.Method(wire.AcceptOutdated)} {
		server.HandleBlocking(method, func(ctx context.Context, _ []byte) ([]byte, error) {
			err := replies[min(int(callCount.Add(1)), len(replies))-1]
			if errors.Is(err, errNoReply) {
				<-ctx.Done()
			}
			return []byte("null"), err
		})
	}
	connection := store.Connect(network.NewHost("operator").Dial, []string{address}, wire.Location{})
	t.Cleanup(connection.Close)
	connection.Locator.ObserveLeader(1, address, nil)
	return connection
}

func TestChangeCommandsReportAnUnknownOutcome(t *testing.T) {
	// No attempt starts just before this timeout, which is no multiple of the retry interval.
	const timeout = 30 * time.Millisecond
	rejection, refusal := rpc.Reject(errors.New("log nodes are down")), rpc.Refusef("no such node")
	proposalError := errors.New("leadership was lost")
	command := &cobra.Command{}
	command.SetOut(io.Discard)
	for _, test := range []struct {
		name      string
		replies   []error
		isUnknown bool
	}{
		{"rejections", []error{rejection}, false},
		{"rejection, then refusal", []error{rejection, refusal}, false},
		{"rejection, then empty response", []error{rejection, nil}, false},
		{"no reply", []error{errNoReply}, true},
		{"rejection, then no reply", []error{rejection, errNoReply}, true},
		{"proposal error, then rejection", []error{proposalError, rejection}, true},
		{"proposal error, then refusal", []error{proposalError, refusal}, true},
		{"proposal error, then empty response", []error{proposalError, nil}, true},
	} {
		for _, name := range []string{"drain", "discard-ranges", "discard-ranges --yes", "accept-outdated", "accept-outdated --yes"} {
			t.Run(fmt.Sprintf("%s/%s", test.name, name), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					connection := connectToMockLeader(t, test.replies)
					var err error
					name, isConfirmed := strings.CutSuffix(name, " --yes")
					switch name {
					case "drain":
						err, isConfirmed = startDrain(t.Context(), connection, "store-0", timeout), true
						if err == nil && test.replies[len(test.replies)-1] == nil {
							return // An empty response confirms a drain.
						}
					case "discard-ranges":
						err = discardRanges(t.Context(), command, connection, wire.DiscardRequest{IsConfirmed: isConfirmed}, timeout)
					default:
						err = acceptOutdated(t.Context(), command, connection, wire.AcceptRequest{IsConfirmed: isConfirmed}, timeout)
					}
					expected := "nothing was changed"
					if test.isUnknown && isConfirmed {
						expected = "the outcome is unknown"
					}
					if err == nil || !strings.HasPrefix(err.Error(), expected) {
						t.Errorf("error %v, expected the prefix %q", err, expected)
					}
				})
			})
		}
	}
}
