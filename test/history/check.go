package history

import (
	"math"
	"slices"
	"time"
)

const never = time.Duration(math.MaxInt64)

// transaction is a call with all its attempts, and a vertex of the dependency graph.
type transaction struct {
	Call
	// result is the first definite attempt, or nil.
	result *Attempt
	// The call took effect, if at all, between startTime and endTime. Refused
	// attempts do not count, so startTime is never if there are no others.
	startTime, endTime time.Duration
	// produced maps each key that the call changed to an index in its chain.
	produced map[Key]int
	vertex   int
}

func (t *transaction) hasOutcome(expected outcome) bool {
	return t.result != nil && t.result.getOutcome() == expected
}

type checker struct {
	Report
	history      *History
	transactions []*transaction
	writes       map[int64]*transaction
	deleters     map[Key]*transaction
	chains       map[Key]chain
	keys         []Key // of chains, in order of first appearance
	graph        graph
	exclusions   []exclusion
}

// Check verifies h against every promise. An incomplete history violates
// Recovery, and is checked only for Replay and RetryableErrors.
func Check(h *History) *Report {
	c := &checker{history: h, writes: map[int64]*transaction{}, deleters: map[Key]*transaction{}, chains: map[Key]chain{}}
	c.checkErrors()
	c.groupAttempts()
	c.Report[Recovery].CheckCount++
	if !h.IsComplete {
		c.addViolation(Recovery, "open calls or final reads did not succeed after the load ended at %v", h.LoadEnd)
		return &c.Report
	}
	c.checkStreams()
	c.checkFeed()
	c.checkEffects()
	c.checkSharedTokens()
	c.checkFinalScans()
	c.checkSerializability()
	return &c.Report
}

func (c *checker) checkErrors() {
	for _, attempt := range c.history.Attempts {
		c.Report[RetryableErrors].CheckCount++
		switch outcome := attempt.getOutcome(); {
		case outcome == invalid:
			c.addViolation(RetryableErrors, "%v returned status %d %s %v %q", attempt, attempt.Status, attempt.ErrorCode, attempt.Reasons, attempt.Message)
		case outcome.isRetryable() && attempt.Status != 0 && !attempt.HasRetryAfter:
			c.addViolation(RetryableErrors, "%v returned %s without x-amz-retry-after", attempt, attempt.ErrorCode)
		case outcome == refused && attempt.Write != nil && attempt.IsRetry:
			c.addViolation(Refusal, "%v is a retry and returned %s, although an earlier attempt may commit", attempt, attempt.ErrorCode)
		case c.history.Deadline > 0 && attempt.ReturnTime-attempt.InvokeTime > c.history.Deadline:
			c.addViolation(RetryableErrors, "%v exceeded the deadline of %v", attempt, c.history.Deadline)
		}
	}
}

// groupAttempts builds the transactions, and compares the results of each write's attempts.
func (c *checker) groupAttempts() {
	for _, attempt := range c.history.Attempts {
		outcome := attempt.getOutcome()
		if attempt.Write == nil && (outcome != succeeded || attempt.Keys == nil && attempt.Query == nil && (attempt.Scan == nil || !attempt.Scan.IsLive)) {
			continue
		}
		t := c.writes[attempt.ID] // each attempt of a read is its own transaction
		if t == nil {
			t = c.addTransaction(attempt.Call)
		}
		if outcome != refused && outcome != mismatched {
			t.startTime = min(t.startTime, attempt.InvokeTime)
		}
		if !outcome.isDefinite() {
			continue
		}
		if t.result == nil {
			t.result, t.endTime = attempt, attempt.ReturnTime
			continue
		}
		c.Report[Replay].CheckCount++
		if first := t.result; !slices.Equal(first.Reasons, attempt.Reasons) || !slices.Equal(first.Items, attempt.Items) {
			c.addViolation(Replay, "%v returned status %d %v %+v, but %v returned status %d %v %+v",
				first, first.Status, first.Reasons, first.Items, attempt, attempt.Status, attempt.Reasons, attempt.Items)
		}
	}
}

func (c *checker) addTransaction(call Call) *transaction {
	t := &transaction{Call: call, startTime: never, endTime: never, vertex: c.graph.addVertex()}
	c.transactions = append(c.transactions, t)
	if call.Write != nil {
		c.writes[call.ID], t.produced = t, map[Key]int{}
		for _, action := range call.Write.Actions {
			if action.Kind == Delete {
				c.deleters[action.Key] = t
			}
		}
	}
	return t
}

// checkEffects compares each write's outcome with the versions that it produced.
func (c *checker) checkEffects() {
	for _, t := range c.transactions {
		if t.Write == nil {
			continue
		}
		switch {
		case t.hasOutcome(succeeded):
			c.Report[Durability].CheckCount++
			if len(t.produced) == 0 {
				c.addViolation(Durability, "%v was acknowledged, but no item has a version from it", t.result)
			}
		case t.hasOutcome(declined), t.startTime == never:
			c.Report[Refusal].CheckCount++
			if len(t.produced) > 0 {
				c.addViolation(Refusal, "write %d was declined or refused, but produced the versions %v", t.ID, t.produced)
			}
		}
		if len(t.produced) == 0 {
			continue
		}
		c.Report[Atomicity].CheckCount++
		for _, action := range t.Write.Actions {
			if action.Kind != ConditionCheck && t.produced[action.Key] == 0 {
				c.addViolation(Atomicity, "write %d produced the versions %v, but none of %v", t.ID, t.produced, action.Key)
			}
		}
	}
}

// checkSharedTokens requires that at most one of the writes with a token executed.
func (c *checker) checkSharedTokens() {
	holders := map[int64]*transaction{}
	for _, t := range c.transactions {
		if t.Write == nil || t.Write.SharedTokenID == 0 || t.result == nil && len(t.produced) == 0 {
			continue
		}
		c.Report[ExactlyOnce].CheckCount++
		if holder := holders[t.Write.SharedTokenID]; holder != nil {
			c.addViolation(ExactlyOnce, "writes %d and %d share a token, and both executed", holder.ID, t.ID)
		}
		holders[t.Write.SharedTokenID] = t
	}
}

// checkFinalScans compares the tables with the streams, and the indexes with their table.
func (c *checker) checkFinalScans() {
	scanned := map[string]map[Key]Item{"": {}, statusIndex: {}, rankIndex: {}, kindIndex: {}}
	keys := slices.Clone(c.keys)
	for _, attempt := range c.listAcceptedPages("Scan") {
		if attempt.Scan.IsLive {
			continue
		}
		for _, item := range attempt.Items {
			if previous, isRepeated := scanned[attempt.Scan.Index][item.Key]; isRepeated {
				c.addViolation(Atomicity, "the final scan of %v returned both %+v and %+v", *attempt.Scan, previous, item)
			}
			scanned[attempt.Scan.Index][item.Key] = item
			if c.chains[item.Key] == nil {
				keys = append(keys, item.Key)
			}
		}
	}
	getScanned := func(index string, key Key) Item {
		item := scanned[index][key]
		item.Key = key
		return item
	}
	for _, key := range keys {
		c.Report[Durability].CheckCount++
		versions, actual := c.getChain(key), getScanned("", key)
		if expected := versions[len(versions)-1].item; actual.Version >= int64(len(versions)) {
			c.addViolation(StreamOrder, "the final scan has %+v, but the stream ends at %+v", actual, expected)
		} else if actual != expected {
			c.addViolation(Durability, "the final scan has %+v, but the last committed state is %+v", actual, expected)
		}
		for _, index := range c.history.listIndexes(key.Table) {
			c.Report[Atomicity].CheckCount++
			if entry := getScanned(index, key); entry != actual.projectInto(index) {
				c.addViolation(Atomicity, "index %s has %+v, but its table has %+v", index, entry, actual)
			}
		}
	}
}

// listAcceptedPages returns, for each call of a paginated operation, the
// successful attempt from which the client continued.
func (c *checker) listAcceptedPages(operation string) []*Attempt {
	var results []*Attempt
	for _, attempt := range c.history.Attempts {
		if attempt.Operation == operation && attempt.IsAccepted {
			results = append(results, attempt)
		}
	}
	return results
}
