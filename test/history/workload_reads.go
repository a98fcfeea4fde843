package history

import "strconv"

// recentCallCount is how far back the rank bounds of a query reach, in calls.
const recentCallCount = 500

func (c *client) sendRead() {
	switch draw := c.random.IntN(100); {
	case draw < 20:
		c.getItems(c.drawHotAccount())
	case draw < 28:
		c.getItems(c.drawPayer())
	case draw < 38:
		c.getItems(c.lastPayment)
	case draw < 56:
		keys := []Key{c.drawPayer(), c.lastPayment, getDocumentKey(1 + c.random.IntN(documentCount-1))}
		for index := range hotAccountCount {
			keys = append(keys, getAccountKey("hot", index))
		}
		c.getItems(keys...)
	case draw < 58:
		c.scanPage()
	case draw < 64 && c.run.config.HasKindIndex:
		c.sendQuery(kindIndex, accountKind)
	case draw < 80:
		c.sendQuery(statusIndex, drawElement(c, pendingStatus, pendingStatus, settledStatus, documentStatus))
	case draw < 90:
		c.sendQuery(rankIndex, drawElement(c, c.drawPayer(), c.drawHotAccount()).Partition)
	default:
		c.sendQuery(drawElement(c, "", rankIndex), documentPartition)
	}
}

func (c *client) getItems(keys ...Key) []Item {
	operation, body := c.run.encodeGet(keys)
	if len(keys) > 1 && c.drawChance(25) {
		operation, body = "BatchGetItem", c.run.encodeBatchGet(keys)
	}
	call := c.run.newCall(operation)
	call.Keys = keys
	result, err := c.run.executeCall(call, body, delivery{firstNode: c.nodeIndex})
	if err != nil {
		return nil // the history has the cause
	}
	return result.Items
}

// scanPage reads the first page of one segment, which must be a snapshot.
func (c *client) scanPage() {
	const segmentCount, limit = 4, 100
	call := c.run.newCall("Scan")
	call.Scan = &Scan{Table: accountsTable, IsLive: true}
	if c.drawChance(50) {
		call.Scan.Table, call.Scan.Index = paymentsTable, drawElement(c, "", statusIndex, rankIndex)
	}
	body := c.run.encodeScan(call.Scan)
	body["Segment"], body["TotalSegments"], body["Limit"] = c.random.IntN(segmentCount), segmentCount, limit
	_, _ = c.run.executeCall(call, body, delivery{firstNode: c.nodeIndex}) // recorded
}

// sendQuery reads one or more pages, each through another node.
func (c *client) sendQuery(index, partition string) {
	query := Query{Index: index, Partition: partition, Limit: 1 + c.random.IntN(25), IsDescending: c.drawChance(50)}
	if c.drawChance(50) {
		first, second := c.drawPosition(index), c.drawPosition(index)
		query.Operator, query.Low = drawElement(c, "=", "<", "<=", ">", ">=", "BETWEEN", "BETWEEN"), first
		if query.Operator == "BETWEEN" {
			query.Low, query.High = min(first, second), max(first, second)
		}
	}
	body := c.run.encodeQuery(&query)
	for nodeIndex := c.nodeIndex; ; nodeIndex++ {
		call := c.run.newCall("Query")
		call.Query = new(query)
		page, err := c.run.executeCall(call, body, delivery{firstNode: nodeIndex})
		if err != nil || len(page.Items) == 0 {
			return // the history has the cause
		}
		_, c.lastPositions[index] = drawElement(c, page.Items...).getIndexKey(index)
		if !page.HasMore || c.drawChance(60) {
			return
		}
		_, query.Cursor = page.Items[len(page.Items)-1].getIndexKey(index)
		body["ExclusiveStartKey"] = page.body.LastEvaluatedKey
	}
}

// drawPosition returns a sort key bound, which often equals the key of an entry.
func (c *client) drawPosition(index string) string {
	switch {
	case c.lastPositions[index] != "" && c.drawChance(50):
		return c.lastPositions[index]
	case index == kindIndex:
		return drawElement(c, c.drawPayer(), c.drawHotAccount()).Partition
	case index == "":
		return strconv.Itoa(c.random.IntN(documentCount))
	}
	return formatRank(max(c.run.lastCallID.Load()-c.random.Int64N(recentCallCount), 1) * maxActionCount)
}
