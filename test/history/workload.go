package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
)

const (
	payerCount      = 64
	hotAccountCount = 3
	// Documents are long-lived items of the payments table. Each update moves
	// their index entries, and some store a large payload.
	documentCount      = 8
	largeDocumentCount = 2
	documentPartition  = "documents"
	accountKind        = "account" // the sort key of every account

	pendingStatus  = "PENDING"
	settledStatus  = "SETTLED"
	documentStatus = "OPEN"

	// maxActionCount bounds the actions of a write, which makes ranks unique.
	maxActionCount = 8
	// replaySampleSize is the number of results that a client keeps for replays.
	replaySampleSize = 8
)

// client sends one call at a time. Its first attempts always go to the same
// node, so that a fault of one node does not block all clients.
type client struct {
	run        *Run
	random     *rand.Rand
	nodeIndex  int
	isReadOnly bool

	pendingPayments []Key
	lastPayment     Key
	// lastPositions holds a position that a query returned, by index.
	lastPositions map[string]string
	resultCount   int
	replaySample  []completedWrite
}

type completedWrite struct {
	call      Call
	startTime time.Time
}

func newClient(run *Run, index int) *client {
	return &client{
		run: run, random: rand.New(rand.NewPCG(run.seed, uint64(index))),
		nodeIndex: index % run.nodeCount, isReadOnly: index >= run.config.ClientCount, lastPayment: getDocumentKey(0),
		lastPositions: map[string]string{},
	}
}

func getAccountKey(kind string, index int) Key {
	return Key{accountsTable, kind + "-" + strconv.Itoa(index), accountKind}
}

func getDocumentKey(index int) Key { return Key{paymentsTable, documentPartition, strconv.Itoa(index)} }

func (c *client) drawChance(percent int) bool { return c.random.IntN(100) < percent }
func (c *client) drawAmount() int64           { return 1 + c.random.Int64N(100) }
func (c *client) drawPayer() Key              { return getAccountKey("payer", c.random.IntN(payerCount)) }
func (c *client) drawHotAccount() Key         { return getAccountKey("hot", c.random.IntN(hotAccountCount)) }

func drawElement[T any](c *client, values ...T) T { return values[c.random.IntN(len(values))] }

func (c *client) drawPause() time.Duration {
	interval := time.Duration(c.run.callInterval.Load())
	if c.run.config.AlignsCalls {
		return interval - c.run.GetElapsedTime()%interval
	}
	return time.Duration(c.random.Int64N(2 * int64(interval)))
}

func (c *client) sendCalls(ctx context.Context) {
	for wait.Sleep(ctx, c.drawPause()) {
		switch draw := c.random.IntN(100); {
		case c.isReadOnly || draw < 20:
			c.sendRead()
		case draw < 21:
			c.importPayments()
		case draw < 45:
			c.sendPayment()
		case draw < 70:
			c.settlePayment()
		case draw < 80:
			c.adjustBalance()
		case draw < 82:
			c.sendWritesWithSharedToken()
		case draw < 90:
			c.updateDocuments()
		case draw < 95:
			c.updateDocumentAfterRead()
		case len(c.replaySample) > 0:
			c.replayWrite(c.replaySample[c.random.IntN(len(c.replaySample))])
		}
	}
	for _, write := range c.replaySample {
		c.replayWrite(write)
	}
}

// sendWrite reports whether the write committed.
func (c *client) sendWrite(id int64, actions ...Action) bool {
	write := &Write{Token: ClientRequestToken, Actions: actions, ReturnsItems: c.drawChance(60)}
	if len(actions) == 1 {
		write.Token, write.ReturnValues = drawElement(c, IdempotencyKey, InvocationID), drawElement(c, "", "ALL_OLD")
		if actions[0].Kind == Update {
			write.ReturnValues = drawElement(c, "", "", "ALL_NEW", "ALL_NEW", "ALL_OLD", "UPDATED_NEW", "UPDATED_OLD")
		}
	}
	if c.drawChance(15) && !c.run.config.OmitsPartiQL {
		write.convertToStatements()
	}
	return c.executeWrite(id, write)
}

func (c *client) executeWrite(id int64, write *Write) (isCommitted bool) {
	operation, body := c.run.encodeWrite(id, write)
	completed := completedWrite{Call{ID: id, Operation: operation, Write: write}, time.Now()}
	plan := delivery{firstNode: c.nodeIndex, isDuplicated: c.drawChance(15), stopsOnRefusal: c.drawChance(50)}
	result, err := c.run.executeCall(completed.call, body, plan)
	if err != nil {
		return false // the history has the cause
	}
	// Reservoir sampling keeps writes from before each fault for the final replays.
	c.resultCount++
	if len(c.replaySample) < replaySampleSize {
		c.replaySample = append(c.replaySample, completed)
	} else if index := c.random.IntN(c.resultCount); index < replaySampleSize {
		c.replaySample[index] = completed
	}
	isCommitted = result.getOutcome() == succeeded
	if isCommitted {
		c.run.commitCount.Add(1)
	}
	if c.drawChance(5) {
		c.replayWrite(completed)
	}
	return isCommitted
}

func (c *client) replayWrite(write completedWrite) {
	if time.Since(write.startTime) < tokenWindow {
		_, body := c.run.encodeWrite(write.call.ID, write.call.Write)
		_, _ = c.run.executeCall(write.call, body, delivery{firstNode: c.random.IntN(c.run.nodeCount), replayedTime: write.startTime}) // recorded
	}
}

// sendPayment records a payment, debits its payer and credits one or two hot
// accounts. Some payments have no condition, so that only the token protects them.
func (c *client) sendPayment() {
	id, amount, hotIndexes := c.run.lastCallID.Add(1), c.drawAmount(), c.random.Perm(hotAccountCount)
	payer := c.drawPayer()
	if c.drawChance(15) {
		payer = getAccountKey("hot", hotIndexes[2])
	}
	payment := Key{paymentsTable, payer.Partition, strconv.FormatInt(id, 10)}
	actions := []Action{
		{Kind: Put, Key: payment, Delta: amount, Status: pendingStatus, Rank: id * maxActionCount},
		{Kind: Update, Key: payer, Delta: -amount},
		{Kind: Update, Key: getAccountKey("hot", hotIndexes[0]), Delta: amount},
	}
	if c.drawChance(70) {
		actions[0].Condition.IsAbsent, actions[1].Condition.MinBalance = true, amount
	}
	if c.drawChance(30) {
		actions[2].Delta--
		actions = append(actions, Action{Kind: Update, Key: getAccountKey("hot", hotIndexes[1]), Delta: 1})
	}
	c.lastPayment = payment
	if c.sendWrite(id, actions...) {
		c.pendingPayments = append(c.pendingPayments, payment)
	}
}

// importPayments puts several payments with BatchWriteItem. One may be large, so
// that the call travels as bulk traffic.
func (c *client) importPayments() {
	id := c.run.lastCallID.Add(1)
	write := &Write{Token: drawElement(c, IdempotencyKey, InvocationID)}
	for i := range 2 + c.random.Int64N(maxActionCount-1) {
		key := Key{paymentsTable, c.drawPayer().Partition, fmt.Sprintf("%d-%d", id, i)}
		write.Actions = append(write.Actions, Action{Kind: Put, Key: key, Delta: c.drawAmount(), Status: pendingStatus, Rank: id*maxActionCount + i})
	}
	if c.drawChance(10) {
		write.Actions[0].Payload = computeDigest(generatePayload(id, 1+c.random.IntN(c.run.config.MaxPayloadBytes)))
	}
	if c.executeWrite(id, write) {
		for _, action := range write.Actions {
			c.pendingPayments = append(c.pendingPayments, action.Key)
		}
	}
}

// settlePayment settles or deletes the client's oldest pending payment. No key
// is deleted by two writes or written after its deletion, so the writer of a
// deletion is known although its stream record has no new image.
func (c *client) settlePayment() {
	if len(c.pendingPayments) == 0 {
		c.sendPayment()
		return
	}
	action := Action{Kind: Delete, Key: c.pendingPayments[0], Condition: Condition{Status: pendingStatus}}
	if c.drawChance(80) {
		action.Kind, action.Status = Update, settledStatus
	}
	c.pendingPayments, c.lastPayment = c.pendingPayments[1:], action.Key
	c.sendWrite(c.run.lastCallID.Add(1), action)
}

// adjustBalance sends a non-idempotent UpdateItem. The amounts keep balances
// near zero, where concurrent writes decide whether a debit is declined.
func (c *client) adjustBalance() {
	action := Action{Kind: Update, Key: c.drawPayer(), Delta: 3 * c.drawAmount()}
	if c.drawChance(45) {
		amount := 8 * c.drawAmount()
		action = Action{Kind: Update, Key: c.drawHotAccount(), Delta: -amount, Condition: Condition{MinBalance: amount}}
	}
	c.sendWrite(c.run.lastCallID.Add(1), action)
}

// sendWritesWithSharedToken sends two different writes at once. They share no
// item, so only their token can make them conflict.
func (c *client) sendWritesWithSharedToken() {
	tokenID := c.run.lastCallID.Add(1)
	var senders sync.WaitGroup
	defer senders.Wait()
	for i, payerIndex := range c.random.Perm(payerCount)[:2] {
		call := c.run.newCall("TransactWriteItems")
		credit := Action{Kind: Update, Key: getAccountKey("payer", payerIndex), Delta: 1}
		call.Write = &Write{Token: ClientRequestToken, SharedTokenID: tokenID, Actions: []Action{credit}}
		_, body := c.run.encodeWrite(call.ID, call.Write)
		senders.Go(func() { _, _ = c.run.executeCall(call, body, delivery{firstNode: c.nodeIndex + i}) }) // recorded
	}
}

func (c *client) buildDocumentUpdate(id int64, documentIndex, actionIndex int) Action {
	action := Action{Kind: Update, Key: getDocumentKey(documentIndex), Status: documentStatus, Rank: id*maxActionCount + int64(actionIndex)}
	if documentIndex < largeDocumentCount && c.drawChance(40) {
		size := 1 + c.random.IntN(100)
		if c.drawChance(25) {
			size = 1 + c.random.IntN(c.run.config.MaxPayloadBytes)
		}
		action.Payload = computeDigest(generatePayload(id, size))
	}
	return action
}

func (c *client) updateDocuments() {
	id := c.run.lastCallID.Add(1)
	var actions []Action
	for i, documentIndex := range c.random.Perm(documentCount)[:1+c.random.IntN(3)] {
		actions = append(actions, c.buildDocumentUpdate(id, documentIndex, i))
	}
	c.sendWrite(id, actions...)
}

// updateDocumentAfterRead updates one document of a pair if the other is
// unchanged since a read. Snapshot isolation would show write skew here.
func (c *client) updateDocumentAfterRead() {
	index := c.random.IntN(documentCount)
	if items := c.getItems(getDocumentKey(index)); len(items) == 1 && items[0].exists() {
		id := c.run.lastCallID.Add(1)
		check := Action{Kind: ConditionCheck, Key: getDocumentKey(index), Condition: Condition{Version: items[0].Version}}
		c.sendWrite(id, check, c.buildDocumentUpdate(id, index^1, 0))
	}
}
