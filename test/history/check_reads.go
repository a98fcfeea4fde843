package history

import (
	"fmt"
	"slices"
	"sort"
	"strings"
)

// exclusion says that reader did not see an entry that creator added and
// remover removed, so it precedes creator or follows remover.
type exclusion struct {
	key                      Key
	reader, creator, remover *transaction
}

func (c *checker) checkSerializability() {
	for _, key := range c.keys {
		versions := c.chains[key]
		for i := 2; i < len(versions); i++ {
			c.addDependency(versions[i-1].writer, versions[i].writer)
		}
	}
	for _, t := range c.transactions {
		c.Report[Serializability].CheckCount++
		switch {
		case t.Keys != nil:
			c.checkGet(t)
		case t.Scan != nil:
			for _, item := range t.result.Items {
				c.observeItem(t, item, t.Scan.Index)
			}
		case t.hasOutcome(declined):
			c.checkDecline(t)
		case len(t.produced) > 0:
			c.checkCommit(t)
		}
	}
	c.checkQueries()
	c.addRealTimeEdges()
	if cycle := c.graph.sortTopologically(); cycle != nil {
		c.addViolation(Serializability, "each call must precede the next, and the last the first: %s", c.describePath(cycle))
		return
	}
	for _, e := range c.exclusions {
		if c.graph.hasPath(e.creator.vertex, e.reader.vertex) && c.graph.hasPath(e.reader.vertex, e.remover.vertex) {
			c.addViolation(Serializability, "%v lacks %v, but follows write %d and precedes write %d", e.reader.result, e.key, e.creator.ID, e.remover.ID)
		}
	}
}

func (c *checker) addDependency(before, after *transaction) {
	if before != nil && after != nil && before != after {
		c.graph.addEdge(before.vertex, after.vertex)
	}
}

func (c *checker) checkGet(t *transaction) {
	if !slices.EqualFunc(t.result.Items, t.Keys, func(item Item, key Key) bool { return item.Key == key }) {
		c.addViolation(Serializability, "%v asked for %v and returned %+v", t.result, t.Keys, t.result.Items)
	}
	for _, item := range t.result.Items {
		c.observeItem(t, item, "")
	}
}

// checkCommit checks what a committed write read and returned.
func (c *checker) checkCommit(t *transaction) {
	for _, action := range t.Write.Actions {
		if action.Kind != ConditionCheck {
			continue
		}
		if versions := c.getChain(action.Key); action.Condition.Version < int64(len(versions)) {
			c.observeVersions(t, versions, int(action.Condition.Version), int(action.Condition.Version))
		} else {
			c.addViolation(Serializability, "write %d committed, but %v never had version %d", t.ID, action.Key, action.Condition.Version)
		}
	}
	if t.result == nil {
		return
	}
	for _, actual := range t.result.Items {
		versions, index := c.getChain(actual.Key), t.produced[actual.Key]
		if expected := t.Write.getReturnedItem(versions[max(index-1, 0)].item, versions[index].item); actual != expected {
			c.addViolation(Serializability, "%v returned %+v, but wrote a change whose %s is %+v", t.result, actual, t.Write.ReturnValues, expected)
		}
	}
}

// checkDecline checks that each failed condition was false during the call.
func (c *checker) checkDecline(t *transaction) {
	for _, item := range t.result.Items {
		if action := t.Write.findAction(item.Key); action == nil || action.Condition.matchesItem(item) {
			c.addViolation(Serializability, "%v was declined on %+v, which fails no condition", t.result, item)
		}
		c.observeItem(t, item, "")
	}
	for i, action := range t.Write.Actions {
		hasFailed := t.result.Reasons[i] == conditionFailedReason
		versions := c.getChain(action.Key)
		first, last := -1, -1
		start := sort.Search(len(versions)-1, func(index int) bool { return versions[index+1].latestTime >= t.startTime })
		for index := start; index < len(versions) && versions[index].earliestTime <= t.endTime; index++ {
			if action.Condition.matchesItem(versions[index].item) != hasFailed {
				last = index
				if first < 0 {
					first = index
				}
			}
		}
		if first < 0 {
			c.addViolation(Serializability, "%v reported %s for condition %+v, which fits no state of %v during the call", t.result, t.result.Reasons[i], action.Condition, action.Key)
			continue
		}
		c.observeVersions(t, versions, first, last)
	}
}

// observeVersions records that reader saw one of versions[first:last+1].
func (c *checker) observeVersions(reader *transaction, versions chain, first, last int) {
	c.addDependency(versions[first].writer, reader)
	if last+1 < len(versions) {
		c.addDependency(reader, versions[last+1].writer)
	}
}

// observeItem records that reader saw item through index ("" is the table).
func (c *checker) observeItem(reader *transaction, item Item, index string) {
	versions := c.getChain(item.Key)
	switch last := versions[len(versions)-1]; {
	case item.Version < 0 || item.Version >= int64(len(versions)) || versions[item.Version].item.projectInto(index) != item:
		c.addViolation(Serializability, "%v returned %+v, which is not a committed state", reader.result, item)
	case !item.exists() && len(versions) > 1 && !last.item.exists():
		c.addExclusion(exclusion{item.Key, reader, versions[1].writer, last.writer})
	default:
		c.observeVersions(reader, versions, int(item.Version), int(item.Version))
	}
}

// addExclusion adds an edge if real time rules out one of e's alternatives.
// Otherwise e is checked against the finished graph. e.remover may be nil.
func (c *checker) addExclusion(e exclusion) {
	switch {
	case e.creator == nil: // already reported
	case e.remover == nil || e.reader.endTime < e.remover.startTime:
		c.addDependency(e.reader, e.creator)
	case e.creator.endTime < e.reader.startTime:
		c.addDependency(e.remover, e.reader)
	default:
		c.exclusions = append(c.exclusions, e)
	}
}

// addRealTimeEdges orders each call after all calls that ended before it
// started. A path of vertices, one per end time, keeps the edge count linear.
func (c *checker) addRealTimeEdges() {
	byEndTime := slices.Clone(c.transactions)
	sort.SliceStable(byEndTime, func(i, j int) bool { return byEndTime[i].endTime < byEndTime[j].endTime })
	firstTimeVertex := len(c.transactions)
	for i, t := range byEndTime {
		vertex := c.graph.addVertex()
		c.graph.addEdge(t.vertex, vertex)
		if i > 0 {
			c.graph.addEdge(vertex-1, vertex)
		}
	}
	for _, t := range c.transactions {
		endedCount := sort.Search(len(byEndTime), func(i int) bool { return byEndTime[i].endTime >= t.startTime })
		if endedCount > 0 && t.startTime != never {
			c.graph.addEdge(firstTimeVertex+endedCount-1, t.vertex)
		}
	}
}

func (c *checker) describePath(vertices []int) string {
	var steps []string
	for _, vertex := range vertices {
		step := "(real time)"
		if vertex < len(c.transactions) {
			t := c.transactions[vertex]
			step = fmt.Sprintf("%s %d (%v to %v)", t.Operation, t.ID, t.startTime, t.endTime)
		}
		steps = append(steps, step)
	}
	return strings.Join(slices.Compact(steps), " -> ")
}
