package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file keeps concurrent bootstraps from creating two groups that wait for each other's voters.

const (
	// reserveVoter takes the name of the node that is about to create a group.
	reserveVoter rpc.JSONMethod[string, reserveResponse] = 66

	firstContactTimeout = 3 * time.Second
	// reservationTimeout lets another node create the group if the first has failed before it did.
	reservationTimeout = 10 * time.Second
)

var errReserved = errors.New("another node is creating a cluster")

type voterReservation struct {
	ownerName string
	expiry    time.Time
}

type reserveResponse struct {
	Name      string `json:"name"`
	HasState  bool   `json:"has_state"`
	IsGranted bool   `json:"granted"`
}

func (s *Sequencer) handleReserve(ctx context.Context, ownerName string) (reserveResponse, error) {
	response := reserveResponse{Name: s.config.Self.Name}
	err := s.runTask(ctx, func(r *raftMember, finish func(error)) {
		// The probes of a group that was created extend its reservation.
		isFree := time.Now().After(r.reservation.expiry) && s.GetContactAddress() == ""
		response.HasState, response.IsGranted = r.HasState(), isFree || r.reservation.ownerName == ownerName
		if response.IsGranted {
			r.reservation = voterReservation{ownerName, time.Now().Add(reservationTimeout)}
		}
		finish(nil)
	})
	if err != nil {
		return reserveResponse{}, err
	}
	return response, nil
}

// reserveFirstVoters waits while another bootstrap holds one of voters. It returns ErrHasState if that one succeeds.
func (s *Sequencer) reserveFirstVoters(ctx context.Context, voters []wire.Node) error {
	if !slices.ContainsFunc(voters, func(voter wire.Node) bool { return voter.Name == s.config.Self.Name }) {
		return fmt.Errorf("this node, %q, is not one of the voters", s.config.Self.Name)
	}
	// All bootstraps reserve in one order, so one of them gets all its voters.
	voters = slices.SortedFunc(slices.Values(voters), func(a, b wire.Node) int { return strings.Compare(a.Name, b.Name) })
	deadline := time.Now().Add(2 * reservationTimeout)
	for {
		var err error
		for i := 0; err == nil && i < len(voters); i++ {
			if i > 0 && voters[i].Name == voters[i-1].Name {
				return fmt.Errorf("voter %q is listed twice", voters[i].Name)
			}
			err = s.requestReservation(ctx, &voters[i])
		}
		if !errors.Is(err, errReserved) || time.Now().After(deadline) || !wait.Sleep(ctx, coldStartInterval) {
			return err
		}
	}
}

func (s *Sequencer) requestReservation(ctx context.Context, voter *wire.Node) error {
	call := func() (reserveResponse, error) {
		if voter.Name == s.config.Self.Name {
			return s.handleReserve(ctx, voter.Name)
		}
		return reserveVoter.Call(ctx, s.config.Client, voter.Address, s.config.Self.Name)
	}
	deadline := time.Now().Add(firstContactTimeout)
	response, err := call()
	// A call fails at once for a short time after a dial that preceded the voter's start.
	for err != nil && time.Now().Before(deadline) && wait.Sleep(ctx, coldStartInterval) {
		response, err = call()
	}
	switch {
	case err != nil:
	case response.Name != voter.Name:
		return fmt.Errorf("the node at %s is named %q, not %q", voter.Address, response.Name, voter.Name)
	case response.HasState:
		err = ErrHasState
	case !response.IsGranted:
		err = errReserved
	default:
		return nil
	}
	return fmt.Errorf("voter %q: %w", voter.Name, err)
}
