package status

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// createTables creates audit, carts and orders, each with the indexes by-buyer and by-state.
func (c *testCluster) createTables() {
	for _, name := range []string{"audit", "carts", "orders"} {
		c.requireSuccess("CreateTable", `{"TableName":"`+name+`","BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
			"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"buyer","AttributeType":"S"},{"AttributeName":"state","AttributeType":"S"}],
			"GlobalSecondaryIndexes":[{"IndexName":"by-buyer","KeySchema":[{"AttributeName":"buyer","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}},
				{"IndexName":"by-state","KeySchema":[{"AttributeName":"state","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}}]}`)
	}
}

func TestTablesAndIndexesAreRankedByTheirLoad(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.createTables()
		c.startRepeating(func() {
			c.apiNodes[1].tableCalls.WithLabelValues("orders").Add(300)
			for index := range 60 {
				key := fmt.Sprintf(`"id":{"S":"%d-%d"}`, time.Now().Unix(), index)
				c.requireSuccess("PutItem", `{"TableName":"orders","Item":{`+key+`,"state":{"S":"open"}}}`)
				for range 4 {
					c.requireSuccess("GetItem", `{"TableName":"orders","Key":{`+key+`}}`)
				}
			}
		})()
		report := c.collect()
		laminatest.RequireEqual(c.t, "first table", report.Tables[0].Name, "orders")
		laminatest.RequireEqual(c.t, "its first index", report.Tables[0].Indexes[0].Name, "by-state")
		laminatest.RequireEqual(c.t, "hot item count", len(report.HotItems), 0)
		requireText(c.t, report, "table orders (")
		for _, hot := range report.HotRanges {
			if strings.Contains(hot.Content, "audit") || strings.Contains(hot.Content, "by-buyer") {
				c.t.Errorf("the hot range %q is named after a table or index without load", hot.Content)
			}
		}
	})
}

func TestIndexThatIsOnlyReadHasLoad(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.createTables()
		c.startRepeating(func() {
			for range 3 {
				c.requireSuccess("Query", `{"TableName":"audit","IndexName":"by-state",
					"KeyConditionExpression":"#s = :s","ExpressionAttributeNames":{"#s":"state"},
					"ExpressionAttributeValues":{":s":{"S":"open"}}}`)
			}
		})()
		indexes := c.collect().Tables[0].Indexes
		if indexes[0].Name != "by-state" || indexes[0].Reads == 0 || indexes[1].Reads != 0 {
			c.t.Errorf("the indexes are %+v, expected by-state first, and reads only in it", indexes)
		}
	})
}

func TestItemWithManyFailedConditionsIsHot(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.createTables()
		c.startRepeating(func() {
			for range 50 {
				c.sendCall("PutItem", `{"TableName":"orders","Item":{"id":{"S":"absent"}},"ConditionExpression":"attribute_exists(id)"}`)
			}
		})()
		report := c.collect()
		if len(report.HotItems) != 1 || report.HotItems[0].FailedConditions < minHotItemRate {
			c.t.Fatalf("expected one item with failed conditions in:\n%s", report.BuildView())
		}
		requireText(c.t, report, "FAILED CONDITIONS/S")
	})
}

func TestHotItemIsFoundByItsScanSegment(t *testing.T) {
	const item = `{"id":{"S":"secret"}}`
	for operation, body := range map[string]string{
		"GetItem": `{"TableName":"orders","Key":` + item + `}`,
		"PutItem": `{"TableName":"orders","Item":` + item + `,"ConditionExpression":"attribute_exists(id)"}`,
	} {
		t.Run(operation, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				c.createTables()
				c.requireSuccess("PutItem", `{"TableName":"orders","Item":`+item+`}`)
				c.startRepeating(func() {
					var calls sync.WaitGroup
					for index := range 300 {
						if operation == "GetItem" {
							time.Sleep(time.Millisecond) // Simultaneous reads of one key reach the store as one.
						}
						calls.Go(func() {
							c.requireSuccess(operation, strings.Replace(body, `"Item":{`, fmt.Sprintf(`"Item":{"total":{"N":"%d"},`, index), 1))
						})
					}
					calls.Wait()
				})()
				report := c.collect()
				if len(report.HotItems) != 1 {
					c.t.Fatalf("expected one hot item in:\n%s", report.BuildView())
				}
				hot := report.HotItems[0]
				found := c.requireSuccess("Scan", fmt.Sprintf(`{"TableName":%q,"Segment":%d,"TotalSegments":%d}`, hot.Table, hot.Segment, hot.TotalSegments))
				laminatest.RequireEqual(c.t, "items in the segment", found["Count"], any(1.0))
				if encoded, _ := json.Marshal(report); strings.Contains(string(encoded), "secret") || strings.Contains(string(encoded), fmt.Sprintf("%x", "secret")) {
					c.t.Errorf("the report holds item data: %s", encoded)
				}
			})
		})
	}
}
