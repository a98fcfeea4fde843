package sequencer

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
)

// This file keeps two processes from counting as one voter.
//
// A process takes over the vote of an earlier one with its name, in a cold start or through the
// leader. The earlier one may still run: the new one can be its clone, and a partition can hide it.
// So the takeover first stores a claim, and every Raft message carries the claims of its sender.
//
// Invariant: after a takeover, every majority with the earlier process includes a node that has
// the claim. That node, and each that hears from it, discards that process's votes and acknowledgements.

// maxClaimCount bounds the size of a message. It is several times the count of voters.
const maxClaimCount = 16

type process struct{ NameHash, ID uint64 }

func newProcess(name string, id uint64) process { return process{xxh3.HashString(name), id} }

// claim excludes all other processes with the name of Owner, until a higher claim replaces it.
type claim struct {
	Generation uint64
	Owner      process
}

// claimSet is the little-endian encoding of one claim per name, the highest first. It is immutable.
type claimSet []byte

func (s claimSet) decodeClaims() []claim {
	claims := make([]claim, len(s)/binary.Size(claim{}))
	_, _ = binary.Decode(s, binary.LittleEndian, claims) // fails only for a shorter input
	return claims
}

// addClaims returns the highest claims among s and added.
func (s claimSet) addClaims(added ...claim) claimSet {
	claims := append(s.decodeClaims(), added...)
	slices.SortFunc(claims, func(a, b claim) int {
		return cmp.Or(cmp.Compare(b.Generation, a.Generation), cmp.Compare(b.Owner.ID, a.Owner.ID), cmp.Compare(b.Owner.NameHash, a.Owner.NameHash))
	})
	var kept []claim
	for _, candidate := range claims {
		isReplaced := slices.ContainsFunc(kept, func(higher claim) bool { return higher.Owner.NameHash == candidate.Owner.NameHash })
		if !isReplaced && len(kept) < maxClaimCount {
			kept = append(kept, candidate)
		}
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, kept) // cannot fail
	return encoded
}

// assignName returns s if owner has a claim in it, and otherwise adds one. That is higher
// than those of earlier terms, which s may lack, as after a forced recovery.
func (s claimSet) assignName(owner process, term uint64) claimSet {
	if s.findClaim(owner.NameHash).Owner == owner {
		return s
	}
	const generationsPerTerm = 1 << 16
	added := claim{Generation: term * generationsPerTerm, Owner: owner}
	if claims := s.decodeClaims(); len(claims) > 0 {
		added.Generation = max(added.Generation, claims[0].Generation+1)
	}
	return s.addClaims(added)
}

// findClaim returns the zero claim if there is none for nameHash.
func (s claimSet) findClaim(nameHash uint64) claim {
	for _, known := range s.decodeClaims() {
		if known.Owner.NameHash == nameHash {
			return known
		}
	}
	return claim{}
}

func (s claimSet) excludesProcess(candidate process) bool {
	found := s.findClaim(candidate.NameHash)
	return found.Generation != 0 && found.Owner != candidate
}

// storeClaims reports whether claims differ from the previous ones.
func (r *raftMember) storeClaims(claims claimSet) bool {
	if slices.Equal(claims, r.claims) {
		return false
	}
	r.claims = claims
	if r.state.GroupID != 0 {
		r.writer.addClaims(claims)
	}
	return true
}

// mergeClaims adds received to the claims of r. The Raft node must have no unprocessed output.
func (r *raftMember) mergeClaims(received claimSet) {
	previous := r.claims.findClaim(r.process.NameHash)
	hasChanged := r.storeClaims(r.claims.addClaims(received.decodeClaims()...))
	if !hasChanged {
		return
	}
	raftID, role := r.self.RaftID, r.node.GetStatus().RaftState
	if r.claims.excludesProcess(r.process) && r.claims.findClaim(r.process.NameHash) != previous {
		r.config.Logger.Warn("sequencer does not vote, because another process has run under its name; if both still run, stop one of them")
		raftID = generateID()
	} else if role != raft.StateLeader && role != raft.StateCandidate {
		return
	}
	// A new Raft node has counted no vote or acknowledgement of an excluded process.
	r.setLeader(0)
	r.startNode(raftID)
	r.publishView()
}

// assignNames excludes the predecessors of learners. Every node that stores a promotion then has its claim.
func (l *leader) assignNames(learners membership.Set) {
	for _, learner := range learners {
		if known := l.peers[learner.Name]; known != nil && known.member.RaftID == learner.RaftID {
			l.storeClaims(l.claims.assignName(newProcess(learner.Name, known.processID), l.term))
		}
	}
}
