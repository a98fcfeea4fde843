package sequencer

// The applied topology is the only source of a node's region. A membership.Member outlives
// its process in a cold start, so it has none. The region "" is unknown: it is neither
// equal to nor different from any region, itself included.

// getRegion returns the region in which the node with name has registered.
func (s *state) getRegion(name string) string {
	if node := s.Topology.FindNodeByName(name); node != nil {
		return node.Region
	}
	return ""
}

// getVoterRegion returns the region of the voter with raftID in the applied configuration.
func (s *state) getVoterRegion(raftID uint64) string {
	if index := s.Configuration.Voters.FindID(raftID); index >= 0 {
		return s.getRegion(s.Configuration.Voters[index].Name)
	}
	return ""
}

// getConfirmedRegion returns this node's region, which is unknown while its configuration contradicts the topology.
func (r *raftMember) getConfirmedRegion() string {
	if region := r.state.getRegion(r.self.Name); region == r.config.Self.Region {
		return region
	}
	return ""
}

func areSameRegion(first, second string) bool { return first != "" && first == second }

func areDifferentRegions(first, second string) bool {
	return first != "" && second != "" && first != second
}
