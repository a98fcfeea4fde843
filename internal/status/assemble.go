package status

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// maxErrorShare is the share of an API node's calls that it may refuse or fail.
	maxErrorShare = 0.01
	// Up to maxThrottledShare, throttling is only a warning, since it is how one client's limit is enforced.
	maxThrottledShare = 0.1

	stateUp          = "up"
	stateDown        = "down"
	stateSilent      = "no answer"
	stateUnreachable = "unreachable"
	stateNotReady    = "not ready"
	stateMismatch    = "other protocol"
)

// The next step for each kind of problem. docs/operate/operations.md has the details.
const (
	actionStartStore = "Start the store nodes that do not answer, on their existing directories; that loses nothing. " +
		"If their disks are gone, follow the runbook in docs/operate/operations.md."
	actionStartVoters = "Start a store node under each of these names, at its former address or one in the recovered node's --join. " +
		"Give a node that was lost before the recovery an empty directory, never its old disk. Start the others on their existing directories."
	actionStartAbsent = "Start a store node under each of these names, on its existing directory, or on an empty one if its disk is gone. A node with another name cannot vote in its place."
	actionNoLeader    = "Read the store nodes' logs, and check the network between them. A new cluster needs `lamina init`. If this one has held data, check instead that its volumes are mounted."
	actionReachable   = "Check that the store nodes run, and that --join and --certs-dir are those of this cluster."
	actionReadFails   = "Fix the store's other problems first. If it has none, check the network from this machine to the storage nodes."
	actionCheckFDB    = "Run `fdbcli --exec status`, and fix the problems that it lists."
	actionNotReady    = "Fix the store's problems first. Then read these nodes' logs, and check their network to the store nodes and their credentials files."
	actionUpgrade     = "Run one release on every node, and use it for this command; see docs/operate/upgrades.md."
	actionStartAPI    = "Restart or replace it; it has no state. The audit entries of its last calls may be missing. A node that was removed leaves this list after some minutes."
	actionOpenPort    = "They ran a moment ago. If this lasts, let this machine reach their --peer-listen ports."
	actionRefused     = "If the store has a problem or throttles, fix that first. Otherwise add API nodes, or limit the busiest client."
	actionFailed      = "Fix the store's problems first, then read that API node's log. Clients must retry with the same token."
)

func (r *Report) addProblem(action, format string, arguments ...any) {
	r.Details = append(r.Details, health.Problem{Message: fmt.Sprintf(format, arguments...), Action: action})
}

func (r *Report) addWarning(action, format string, arguments ...any) {
	r.Details = append(r.Details, health.Problem{Message: fmt.Sprintf(format, arguments...), Action: action, IsWarning: true})
}

func assembleReport(seen *observation) *Report {
	report := &Report{HasStoreStatus: seen.store != nil, IsUnavailable: seen.store == nil && seen.readError != nil}
	if seen.store != nil {
		report.ClusterStatus = *seen.store
	} else if seen.storeError != nil || seen.readError != nil {
		report.FailureTolerance = -1
	}
	report.addMismatches(seen)
	report.addStoreNodes(seen)
	report.addDownRegions(seen)
	report.addStoreFailure(seen)
	activities := report.addAPINodes(seen)
	report.addAPIRegionWarnings()
	report.addNodeProblems(seen)
	report.addTables(seen, activities)
	report.HotItems = findHotItems(seen.lastSchema, report.ClusterStatus.HotRanges, activities)
	report.HotRanges = nameRanges(seen.lastSchema, report.ClusterStatus.HotRanges)
	report.UnavailableRanges = nameRanges(seen.lastSchema, report.ClusterStatus.UnavailableRanges)
	for _, findings := range seen.findings {
		report.Details = append(report.Details, findings.Problems...)
		report.Facts = append(report.Facts, findings.Facts...)
	}

	var warnings []health.Problem
	details := report.Details
	report.Problems, report.Details = []string{}, []health.Problem{}
	for _, problem := range details {
		if problem.IsWarning {
			warnings = append(warnings, problem)
			continue
		}
		report.Problems = append(report.Problems, problem.Message)
		report.Details = append(report.Details, problem)
	}
	report.Details = append(report.Details, warnings...)
	report.IsHealthy = len(report.Problems) == 0
	return report
}

func isMismatch(err error) bool {
	_, found := errors.AsType[*rpc.ProtocolError](err)
	return found
}

// addMismatches adds one problem for each other protocol version.
func (r *Report) addMismatches(seen *observation) {
	namesByError := map[string][]string{}
	addNode := func(name, address string) {
		if mismatch, found := errors.AsType[*rpc.ProtocolError](seen.answers[address].err); found {
			namesByError[mismatch.Error()] = append(namesByError[mismatch.Error()], name)
		}
	}
	for _, node := range seen.directory.StoreNodes {
		addNode("store node "+node.Name, node.Address)
	}
	for _, address := range seen.directory.listAPIAddresses() {
		addNode("API node "+cmp.Or(seen.directory.APINodes[address].Name, address), address)
	}
	for _, message := range slices.Sorted(maps.Keys(namesByError)) {
		r.addProblem(actionUpgrade, "%s: %s", joinNames(namesByError[message]), message)
	}
}

func (r *Report) addStoreNodes(seen *observation) {
	for index, node := range seen.directory.StoreNodes {
		answered := seen.answers[node.Address]
		described := StoreNode{NodeStatus: wire.NodeStatus{Node: node}, State: stateUp, Version: answered.report.Version}
		if seen.store != nil {
			described.NodeStatus = seen.store.Nodes[index]
			described.State = describeStoreState(&described.NodeStatus, seen.store.Leader)
		} else if answered.err != nil {
			described.State = stateSilent
		}
		if isMismatch(answered.err) {
			described.State = stateMismatch
		}
		r.Nodes = append(r.Nodes, described)
	}
}

func describeStoreState(node *wire.NodeStatus, leader string) string {
	switch {
	case node.IsDown:
		return stateDown
	case !node.IsReporting:
		return stateSilent
	case node.NeedsReset:
		return "resetting"
	case node.IsDraining:
		return "draining"
	case node.Name == leader:
		return "up, leader"
	case node.IsVoter:
		return "up, voter"
	default:
		return stateUp
	}
}

// addStoreFailure explains a store that did not answer. The error of the call itself
// names only a symptom, such as a node that is not the leader.
func (r *Report) addStoreFailure(seen *observation) {
	var silentNames, missingVoters []string
	var firstFailure error
	for _, node := range r.Nodes {
		if names := seen.answers[node.Address].description.MissingFormerVoters; len(names) > 0 {
			missingVoters = names
		}
		if node.State == stateSilent {
			silentNames = append(silentNames, node.Name)
			firstFailure = cmp.Or(firstFailure, seen.answers[node.Address].err)
		}
	}
	absentVoters := seen.listAbsentVoters()
	hasMismatch := slices.ContainsFunc(r.Nodes, func(node StoreNode) bool { return node.State == stateMismatch })
	switch {
	case seen.storeError == nil && seen.readError != nil && seen.store == nil:
		r.addProblem(actionCheckFDB, "reads from the store fail: %v", seen.readError)
	case seen.storeError == nil && seen.readError != nil:
		r.addProblem(actionReadFails, "reads from the store fail: %v", seen.readError)
	case seen.storeError == nil:
	case seen.readError == nil:
		r.addProblem(actionNoLeader, "the store serves reads, but its leader did not report its status in time")
	case len(missingVoters) > 0:
		r.addProblem(actionStartVoters, "every call fails, because after a forced recovery the store waits for its former voters (%s)", joinNames(missingVoters))
	case len(silentNames) == len(r.Nodes):
		r.addProblem(actionReachable, "the cluster is unavailable or not running, since no store node answers: %v", cmp.Or(firstFailure, seen.storeError))
	case len(silentNames) > 0:
		r.addProblem(actionStartStore, "every call fails, because the store has no leader: %d of %d store nodes do not answer (%s)",
			len(silentNames), len(r.Nodes), joinNames(silentNames))
	case !hasMismatch && len(absentVoters) > 0:
		r.addProblem(actionStartAbsent, "every call fails, because the store has no leader: no node answers under the name of a voter (%s)", joinNames(absentVoters))
	case !hasMismatch:
		r.addProblem(actionNoLeader, "every call fails, because the store nodes run but have elected no leader")
	}
}

// listAbsentVoters returns the voters that some store node misses, and under whose name no node has answered.
func (o *observation) listAbsentVoters() []string {
	names := map[string]bool{}
	for _, answered := range o.answers {
		for _, name := range answered.description.MissingVoters {
			names[name] = true
		}
	}
	for _, answered := range o.answers {
		delete(names, answered.description.Node.Name)
	}
	return slices.Sorted(maps.Keys(names))
}

// listReports returns the report of each process that answered, by its address or else under "".
func (o *observation) listReports() map[string]nodeReport {
	reports := map[string]nodeReport{}
	hasLocal := false
	for address, answered := range o.answers {
		if answered.err == nil {
			reports[address] = answered.report
			hasLocal = hasLocal || (o.local != nil && o.local.ProcessID == answered.report.ProcessID)
		}
	}
	if o.local != nil && !hasLocal {
		reports[""] = *o.local
	}
	return reports
}

func (r *Report) addAPINodes(seen *observation) (activities []*activity) {
	for address, node := range seen.listReports() {
		if node.Activity != nil {
			activities = append(activities, node.Activity)
			state := stateUp
			if node.NotReadyReason != "" {
				state = stateNotReady
			}
			r.APINodes = append(r.APINodes, APINode{
				node.Name, node.Region, node.Zone, address, state, node.NotReadyReason, node.Version, sumTraffic(node.Activity),
			})
		}
	}
	slices.SortFunc(r.APINodes, func(a, b APINode) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Zone, b.Zone),
			cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	r.Traffic = sumTraffic(activities...)
	r.addErrorRate(actionRefused, "are throttled", maxThrottledShare, func(traffic *Traffic) float64 { return traffic.Refused })
	r.addErrorRate(actionFailed, "fail", maxErrorShare, func(traffic *Traffic) float64 { return traffic.Failed })

	var unreachable []string
	for _, address := range seen.directory.listAPIAddresses() {
		identity := seen.directory.APINodes[address]
		node := APINode{
			Name: identity.Name, Region: identity.Region, Zone: identity.Zone, Address: address, State: stateSilent,
		}
		heartbeat, hasHeartbeat := seen.heartbeats[address]
		switch err := seen.answers[address].err; {
		case err == nil:
			continue
		case isMismatch(err):
			node.State = stateMismatch
		case hasHeartbeat && heartbeat.IsLive():
			node.State = stateUnreachable
			unreachable = append(unreachable, cmp.Or(node.Name, address))
		}
		r.APINodes = append(r.APINodes, node)
	}
	for _, node := range r.APINodes {
		if node.State == stateSilent {
			r.addWarning(actionStartAPI, "%s", describeSilentNode(node, r.APINodes))
		}
	}
	r.addUnreadyNodes()
	if len(unreachable) > 0 {
		r.addWarning(actionOpenPort, "the calls of %d API nodes are missing here, since they cannot be reached: %s", len(unreachable), joinNames(unreachable))
	} else if len(activities) == 0 && (len(r.APINodes) > 0 || seen.needsAPINode()) {
		r.addProblem("Start an API node.", "no API node answers")
	}
	return activities
}

// addUnreadyNodes reports the API nodes that run but cannot serve, once for each reason.
func (r *Report) addUnreadyNodes() {
	namesByReason := map[string][]string{}
	for _, node := range r.APINodes {
		if node.State == stateNotReady {
			namesByReason[node.NotReadyReason] = append(namesByReason[node.NotReadyReason], node.Name)
		}
	}
	servingCount := len(listServingNodes(r.APINodes))
	for _, reason := range slices.Sorted(maps.Keys(namesByReason)) {
		names := joinNames(namesByReason[reason])
		if servingCount == 0 {
			r.addProblem(actionNotReady, "no API node can serve calls; not ready: %s (%s)", names, reason)
		} else {
			r.addWarning(actionNotReady, "API nodes that are not ready: %s (%s); API nodes that still serve: %d of %d",
				names, reason, servingCount, len(r.APINodes))
		}
	}
}

func (n APINode) isOutOfService() bool { return n.State == stateSilent || n.State == stateNotReady }

func listServingNodes(nodes []APINode) []APINode {
	return slices.DeleteFunc(slices.Clone(nodes), APINode.isOutOfService)
}

// describeSilentNode names an API node that does not answer, and says what is left of all nodes.
func describeSilentNode(silent APINode, nodes []APINode) string {
	serving := listServingNodes(nodes)
	text := "API node " + cmp.Or(silent.Name, silent.Address)
	if silent.Zone != "" {
		text += " in zone " + silent.Zone
	}
	text += fmt.Sprintf(" does not answer; API nodes that still serve: %d of %d", len(serving), len(nodes))
	isInOtherZone := func(node APINode) bool { return node.Zone != serving[0].Zone }
	switch {
	case len(serving) == 1:
		text += ", so one more failure stops every call"
	case len(serving) > 1 && serving[0].Zone != "" && !slices.ContainsFunc(serving, isInOtherZone):
		text += ", so the loss of zone " + serving[0].Zone + " stops every call"
	}
	return text
}

// needsAPINode reports whether an empty list of API nodes is a problem, since a node that stops
// gracefully leaves the list. A new store has no tables yet, and on FoundationDB a node
// without --certs-dir is never listed.
func (o *observation) needsAPINode() bool {
	return o.reachesPeers && o.schema != nil && len(o.schema.tables) > 0
}

// addErrorRate adds one problem for all the API nodes on which getRate is above maxErrorShare of the calls.
// It is a warning unless some node is above maxHealthyShare.
func (r *Report) addErrorRate(action, predicate string, maxHealthyShare float64, getRate func(*Traffic) float64) {
	var worstName string
	var worstShare float64
	nodeCount := 0
	for _, node := range r.APINodes {
		if share := getShare(getRate(node.Traffic), node.Traffic); share > maxErrorShare {
			nodeCount++
			if share > worstShare {
				worstName, worstShare = node.Name, share
			}
		}
	}
	if nodeCount > 0 {
		r.addProblem(action, "%s of all calls %s, on %d of %d API nodes; the worst is %s with %s",
			formatPercent(getShare(getRate(r.Traffic), r.Traffic)), predicate, nodeCount, len(r.APINodes), worstName, formatPercent(worstShare))
		r.Details[len(r.Details)-1].IsWarning = worstShare <= maxHealthyShare
	}
}

func getShare(rate float64, traffic *Traffic) float64 {
	if rate == 0 {
		return 0
	}
	return rate / traffic.getTotal()
}

// addNodeProblems lists once a problem that several nodes have, such as an expiring certificate.
func (r *Report) addNodeProblems(seen *observation) {
	namesByProblem := map[health.Problem][]string{}
	for _, node := range seen.listReports() {
		for _, problem := range node.Problems {
			namesByProblem[problem] = append(namesByProblem[problem], node.Name)
		}
	}
	for _, problem := range slices.SortedFunc(maps.Keys(namesByProblem), func(a, b health.Problem) int { return cmp.Compare(a.Message, b.Message) }) {
		names := namesByProblem[problem]
		slices.Sort(names)
		problem.Message = fmt.Sprintf("on %s: %s", joinNames(names), problem.Message)
		r.Details = append(r.Details, problem)
	}
}

// addTables keeps the consumers' last warnings while the catalog or the consumers cannot be read.
func (r *Report) addTables(seen *observation, activities []*activity) {
	known := cmp.Or(seen.schema, seen.lastSchema)
	if known == nil {
		return
	}
	for _, table := range rankTables(known.tables, activities) {
		consumer := seen.consumers[table.id]
		if consumer != nil {
			r.addConsumerWarnings(table.Name, consumer)
		}
		table.IsConsumerUnknown = seen.consumerError != nil
		if !table.IsConsumerUnknown {
			table.Consumer = consumer
		}
		if seen.schema != nil {
			r.Tables = append(r.Tables, table)
		}
	}
}
