package wire

import "slices"

// IsSafePlacement reports whether holders are at least copyCount nodes, and
// survive the loss of any one failure domain if the cluster has log nodes in two.
func (t *Topology) IsSafePlacement(holders []*Node, copyCount int) bool {
	return t.isSafePlacement(holders, copyCount, t.hasLogNodeOutside)
}

func (t *Topology) isSafePlacement(holders []*Node, copyCount int, hasLogNodeOutside func(domain string) bool) bool {
	if len(holders) < copyCount {
		return false
	}
	domain := t.GetDomain(holders[0])
	return copyCount == 1 ||
		slices.ContainsFunc(holders, func(holder *Node) bool { return t.GetDomain(holder) != domain }) ||
		!hasLogNodeOutside(domain)
}

func (t *Topology) hasLogNodeOutside(domain string) bool {
	return slices.ContainsFunc(t.Nodes, func(node Node) bool {
		return node.AcceptsBatches() && t.GetDomain(&node) != domain
	})
}

// HolderRule checks the holders of batches against one topology, without a scan of its nodes for each.
type HolderRule struct {
	Topology          *Topology
	minCopyCount      int
	hasSeveralDomains bool // among the nodes that accept batches
}

// NewHolderRule returns the rule of topology.
func NewHolderRule(topology *Topology) HolderRule {
	first := slices.IndexFunc(topology.Nodes, func(node Node) bool { return node.AcceptsBatches() })
	hasSeveralDomains := first >= 0 && topology.hasLogNodeOutside(topology.GetDomain(&topology.Nodes[first]))
	return HolderRule{topology, topology.GetMinBatchCopies(), hasSeveralDomains}
}

// AcceptsHolders reports whether a batch that is durable on ids may commit. A draining
// node does not count, because its removal waits only for the batches from before its drain.
func (r HolderRule) AcceptsHolders(ids []NodeID) bool {
	holders := make([]*Node, 0, 4)
	for _, id := range ids {
		if node := r.Topology.FindNode(id); node != nil && node.AcceptsBatches() {
			holders = append(holders, node)
		}
	}
	return len(holders) > 0 &&
		r.Topology.isSafePlacement(holders, r.minCopyCount, func(string) bool { return r.hasSeveralDomains })
}

// SelectCurrentHolders appends to current those of request.Holders whose copy was confirmed by the registered process.
// A process that another has superseded has the same node id, but nobody reads its disk.
func (t *Topology) SelectCurrentHolders(current []NodeID, request *SubmitRequest) []NodeID {
	for index, id := range request.Holders {
		var epoch Epoch
		if index < len(request.HolderEpochs) {
			epoch = request.HolderEpochs[index]
		}
		if node := t.FindNode(id); node != nil && epoch >= node.RegisteredEpoch {
			current = append(current, id)
		}
	}
	return current
}

// DurableNotice tells a voter that a holder has synced the batch with ID.
type DurableNotice struct {
	ID BatchID
	AppendResponse
}

// Append adds n to an encoded list of notices.
func (n *DurableNotice) Append(buffer []byte) []byte {
	return n.appendFields(appendBatchID(buffer, n.ID))
}

// DecodeDurableNotices decodes a list built with DurableNotice.Append.
func DecodeDurableNotices(input []byte) ([]DurableNotice, error) {
	d := decoder{input: input}
	var notices []DurableNotice
	for d.hasMore() {
		notices = append(notices, DurableNotice{d.readBatchID(), d.readAppendResponse()})
	}
	return notices, d.finish()
}
