package compatibility

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"
)

// transcript describes a data set.
type transcript struct {
	// Version, StoreTime and WallTime are those of the last snapshot. A cluster has only WallTime.
	Version   uint64        `json:"version,omitempty"`
	StoreTime time.Duration `json:"store_time,omitempty"`
	WallTime  time.Time     `json:"wall_time"`
	// Writes have the responses that the release gave to a retry.
	Writes []call `json:"writes"`
	// Reads have the responses after the last write.
	Reads []call `json:"reads"`
	// OpenIterators are at the end of each open shard of the table "accounts".
	OpenIterators []string `json:"open_iterators"`
	// LastSequenceNumber is the highest in that stream.
	LastSequenceNumber string `json:"last_sequence_number"`
	// FeedCursor is after the last transaction of the data set "ledger".
	FeedCursor string `json:"feed_cursor,omitempty"`
}

const (
	// sessionLifetime is the time after the scenario at which the item "later" expires.
	sessionLifetime = 3 * time.Minute
	orderCount      = 40
	hotPaymentCount = 25

	onDemand    = `"BillingMode":"PAY_PER_REQUEST"`
	keyedByID   = `"KeySchema":[{"AttributeName":"id","KeyType":"HASH"}]`
	idAttribute = `{"AttributeName":"id","AttributeType":"S"}`
)

// scenario writes every kind of row, and builds the transcript.
type scenario struct {
	client
	transcript
}

func formatStream(viewType string) string {
	return `"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"` + viewType + `"}`
}

// formatAdd returns the members of an update that can commit as an add.
func formatAdd(account string, amount int) string {
	return fmt.Sprintf(`"TableName":"accounts","Key":{"id":{"S":%q}},"UpdateExpression":"SET note = :note ADD balance :amount",
		"ConditionExpression":"balance >= :floor",
		"ExpressionAttributeValues":{":amount":{"N":"%d"},":floor":{"N":"%d"},":note":{"S":"changed by %d"}}`, account, amount, max(0, -amount), amount)
}

func formatPayment(members, paymentID string, amount int) string {
	return fmt.Sprintf(`{%s"TransactItems":[{"Update":{%s}},{"Update":{%s}},{"Put":{"TableName":"payments","Item":{"id":{"S":%q},
		"sequence":{"N":"-1.5"},"state":{"S":"SETTLED"},"created":{"N":"%d"},"merchant":{"B":"AAEC"},"amount":{"N":"%[5]d"}}}}]}`,
		members, formatAdd("payer", -amount), formatAdd("merchant", amount), paymentID, amount)
}

// recordWrite sends request, checks its status, and adds it to the transcript.
func (s *scenario) recordWrite(expectedStatus int, request call) {
	s.t.Helper()
	if request.IdempotencyKey == "" {
		request.InvocationID = fmt.Sprintf("00000000-0000-4000-8000-%012d", len(s.Writes))
	}
	if result := s.sendCall(request); result.Status != expectedStatus {
		s.t.Fatalf("%s %.300s: status %d, expected %d: %v", request.Operation, request.Body, result.Status, expectedStatus, result.Response)
	}
	s.Writes = append(s.Writes, request)
}

func (s *scenario) recordSuccess(operation, format string, arguments ...any) {
	s.t.Helper()
	s.recordWrite(http.StatusOK, newCall(operation, format, arguments...))
}

func withKey(idempotencyKey string, request call) call {
	request.IdempotencyKey = idempotencyKey
	return request
}

func (s *scenario) createTables() {
	s.recordSuccess("CreateTable", `{"TableName":"accounts",%s,%s,"AttributeDefinitions":[%s],%s,"Tags":[{"Key":"team","Value":"ledger"}]}`,
		onDemand, keyedByID, idAttribute, formatStream("NEW_AND_OLD_IMAGES"))
	s.recordWrite(http.StatusOK, withKey("create-payments", newCall("CreateTable", `{"TableName":"payments",%s,
		"KeySchema":[{"AttributeName":"id","KeyType":"HASH"},{"AttributeName":"sequence","KeyType":"RANGE"}],
		"AttributeDefinitions":[%s,{"AttributeName":"sequence","AttributeType":"N"},{"AttributeName":"state","AttributeType":"S"},
			{"AttributeName":"created","AttributeType":"N"},{"AttributeName":"merchant","AttributeType":"B"}],
		"LocalSecondaryIndexes":[{"IndexName":"by-created","Projection":{"ProjectionType":"KEYS_ONLY"},
			"KeySchema":[{"AttributeName":"id","KeyType":"HASH"},{"AttributeName":"created","KeyType":"RANGE"}]}],
		"GlobalSecondaryIndexes":[{"IndexName":"by-state","Projection":{"ProjectionType":"INCLUDE","NonKeyAttributes":["amount"]},
			"KeySchema":[{"AttributeName":"state","KeyType":"HASH"},{"AttributeName":"created","KeyType":"RANGE"}]},
			{"IndexName":"by-merchant","Projection":{"ProjectionType":"ALL"},
			"KeySchema":[{"AttributeName":"merchant","KeyType":"HASH"},{"AttributeName":"state","KeyType":"RANGE"}]}]}`, onDemand, idAttribute)))
	for _, table := range [][2]string{{"sessions", "OLD_IMAGE"}, {"documents", "NEW_IMAGE"}, {"dropped", "KEYS_ONLY"}} {
		s.recordSuccess("CreateTable", `{"TableName":%q,%s,%s,"AttributeDefinitions":[%s],%s}`, table[0], onDemand, keyedByID, idAttribute, formatStream(table[1]))
	}
	s.recordSuccess("CreateTable", `{"TableName":"orders","ProvisionedThroughput":{"ReadCapacityUnits":5,"WriteCapacityUnits":7},%s,"AttributeDefinitions":[%s]}`, keyedByID, idAttribute)
	s.recordSuccess("UpdateTimeToLive", `{"TableName":"sessions","TimeToLiveSpecification":{"AttributeName":"expires","Enabled":true}}`)
	for _, account := range []string{"payer", "merchant", "fees"} {
		s.recordSuccess("PutItem", `{"TableName":"accounts","Item":{"id":{"S":%q},"balance":{"N":"1000"},"note":{"S":"opened"}}}`, account)
	}
	for index := range orderCount {
		s.requireSuccess("PutItem", `{"TableName":"orders","Item":{"id":{"S":"order-%d"},"buyer":{"S":"buyer-%d"}}}`, index, index%2)
	}
}

// writeHotIndexValue moves the index entries of one partition value until it has several buckets.
func (s *scenario) writeHotIndexValue(duration time.Duration) {
	for round, start := 0, time.Now(); time.Since(start) < duration; round++ {
		var puts []string
		for index := range hotPaymentCount {
			puts = append(puts, fmt.Sprintf(`{"PutRequest":{"Item":{"id":{"S":"hot-%d"},"sequence":{"N":"0"},"state":{"S":"PENDING"},"created":{"N":"%d"}}}}`, index, round*100+index))
		}
		s.requireSuccess("BatchWriteItem", `{"RequestItems":{"payments":[%s]}}`, strings.Join(puts, ","))
		time.Sleep(15 * time.Millisecond)
	}
}

// addConcurrently makes adds commit between each other's reads and commits, so that storage appends corrections.
func (s *scenario) addConcurrently() {
	requests := make([]call, 3)
	var running sync.WaitGroup
	for index := range requests {
		request := withKey(fmt.Sprint("fee-", index), newCall("UpdateItem", `{%s}`, formatAdd("fees", index+1)))
		running.Go(func() { requests[index] = s.sendCall(request) })
	}
	running.Wait()
	s.Writes = append(s.Writes, requests...)
}

func (s *scenario) writeWithEachTokenSource() {
	s.recordSuccess("TransactWriteItems", "%s", formatPayment(`"ClientRequestToken":"payment-explicit",`, "explicit", 25))
	s.recordWrite(http.StatusOK, withKey("payment-header", newCall("TransactWriteItems", "%s", formatPayment("", "header", 10))))
	s.recordWrite(http.StatusOK, withKey("payment-both", newCall("TransactWriteItems", "%s", formatPayment(`"ClientRequestToken":"generated-by-sdk",`, "both", 7))))
	s.recordSuccess("TransactWriteItems", "%s", formatPayment(`"ReturnConsumedCapacity":"INDEXES","ReturnItemCollectionMetrics":"SIZE",`, "sdk", 5))
	s.recordSuccess("UpdateItem", `{%s}`, formatAdd("payer", -3))
	s.recordWrite(http.StatusOK, withKey("returns-values", newCall("UpdateItem", `{%s,"ReturnValues":"ALL_NEW","ReturnConsumedCapacity":"TOTAL"}`, formatAdd("payer", -2))))
	// These two are declined, and would succeed after the deposit.
	s.recordWrite(http.StatusBadRequest, newCall("TransactWriteItems", "%s", formatPayment(`"ClientRequestToken":"payment-declined",`, "declined", 2000)))
	s.recordWrite(http.StatusBadRequest, newCall("UpdateItem", `{%s,"ReturnValuesOnConditionCheckFailure":"ALL_OLD"}`, formatAdd("payer", -3000)))
	s.recordSuccess("UpdateItem", `{%s}`, formatAdd("payer", 9000))
}

// writeEachOperation uses every operation and expression, since a token record holds a hash of them.
// Later writes change each item again, so a retry that runs a second time is visible.
func (s *scenario) writeEachOperation() {
	const target = `"TableName":"accounts","Key":{"id":{"S":"types"}}`
	s.recordWrite(http.StatusOK, withKey("put", newCall("PutItem", `{"TableName":"accounts","ConditionExpression":"attribute_not_exists(id)","Item":{"id":{"S":"types"},
		"s":{"S":"naïve \u0000"},"n":{"N":"-12345678901234567890.123456789012345678"},"tiny":{"N":"1E-130"},"b":{"B":"AAH/"},"yes":{"BOOL":true},"no":{"BOOL":false},
		"nothing":{"NULL":true},"ss":{"SS":["b","a"]},"ns":{"NS":["10","2"]},"bs":{"BS":["AQ==","AA=="]},"l":{"L":[{"N":"0"},{"L":[]}]},"m":{"M":{"k":{"M":{}},"e":{"S":""}}}}}`)))
	s.recordWrite(http.StatusOK, withKey("expressions", newCall("UpdateItem", `{%s,"ReturnValues":"UPDATED_OLD",
		"UpdateExpression":"SET l = list_append(l, :l), m.k.x = if_not_exists(m.k.x, :n) + :n, y = :n - :n REMOVE m.e ADD ns :ns DELETE ss :ss",
		"ConditionExpression":"attribute_exists(l[1]) AND NOT attribute_type(s, :type) AND (begins_with(s, :s) OR contains(ss, :s)) AND size(l) BETWEEN :n AND :m AND l[0] IN (:z, :n) AND n < :n AND n <= :n AND n <> :n AND tiny > :z AND tiny >= :z AND yes = :yes",
		"ExpressionAttributeValues":{":l":{"L":[{"S":"x"}]},":n":{"N":"1"},":m":{"N":"9"},":z":{"N":"0"},":ns":{"NS":["3"]},":ss":{"SS":["a"]},":s":{"S":"na"},":type":{"S":"N"},":yes":{"BOOL":true}}}`, target)))
	s.recordSuccess("UpdateItem", `{%s,"ReturnValues":"UPDATED_NEW","AttributeUpdates":{"y":{"Action":"ADD","Value":{"N":"4"}}},"Expected":{"s":{"ComparisonOperator":"NOT_NULL"}}}`, target)
	s.recordWrite(http.StatusBadRequest, newCall("UpdateItem", `{%s,"UpdateExpression":"SET y = absent + :n","ExpressionAttributeValues":{":n":{"N":"1"}}}`, target))
	s.recordSuccess("UpdateItem", `{%s,"UpdateExpression":"SET absent = :n","ExpressionAttributeValues":{":n":{"N":"1"}}}`, target)

	const first, second = `{"id":{"S":"first"}}`, `{"id":{"S":"second"}}`
	s.recordSuccess("PutItem", `{"TableName":"accounts","Item":%s}`, first)
	s.recordWrite(http.StatusOK, withKey("batch", newCall("BatchWriteItem", `{"RequestItems":{"accounts":[{"DeleteRequest":{"Key":%s}},{"PutRequest":{"Item":%s}}]}}`, first, second)))
	s.recordWrite(http.StatusOK, withKey("delete", newCall("DeleteItem", `{"TableName":"accounts","Key":%s,"ReturnValues":"ALL_OLD"}`, second)))
	s.recordSuccess("TransactWriteItems", `{"ClientRequestToken":"check-and-delete","TransactItems":[{"Delete":{"TableName":"accounts","Key":%s}},
		{"ConditionCheck":{"TableName":"accounts","Key":%s,"ConditionExpression":"attribute_not_exists(id)"}}]}`, second, first)
	s.recordSuccess("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"first"},"last":{"BOOL":true}}}`)
}

func (s *scenario) writeLargeItems() {
	const key = `"id":{"S":"large"},"sequence":{"N":"1"}`
	s.recordSuccess("PutItem", `{"TableName":"payments","Item":{%s,"state":{"S":"HELD"},"created":{"N":"1"},"merchant":{"B":"AAEC"},"receipt":{"S":"@filler:a:20000@"}}}`, key)
	s.recordSuccess("UpdateItem", `{"TableName":"payments","Key":{%s},"ReturnValues":"ALL_OLD","UpdateExpression":"SET receipt = :r","ExpressionAttributeValues":{":r":{"S":"@filler:b:18000@"}}}`, key)
	s.recordSuccess("PutItem", `{"TableName":"documents","Item":{"id":{"S":"contract"},"body":{"S":"@filler:a:17000@"}}}`)
	s.recordSuccess("PutItem", `{"TableName":"documents","Item":{"id":{"S":"contract"},"body":{"S":"@filler:b:9000@"}}}`)
	s.recordSuccess("PutItem", `{"TableName":"dropped","Item":{"id":{"S":"contract"},"body":{"S":"@filler:a:9000@"}}}`)

	// The old images exceed one store value, so the token record has parts.
	var checks []string
	for index := range 14 {
		s.requireSuccess("PutItem", `{"TableName":"orders","Item":{"id":{"S":"wide-%d"},"body":{"S":"@filler:a:7900@"}}}`, index)
		checks = append(checks, fmt.Sprintf(`{"ConditionCheck":{"TableName":"orders","Key":{"id":{"S":"wide-%d"}},"ConditionExpression":"attribute_not_exists(id)","ReturnValuesOnConditionCheckFailure":"ALL_OLD"}}`, index))
	}
	s.recordWrite(http.StatusBadRequest, newCall("TransactWriteItems", `{"ClientRequestToken":"large-result","TransactItems":[%s]}`, strings.Join(checks, ",")))
	for index := range checks {
		s.requireSuccess("DeleteItem", `{"TableName":"orders","Key":{"id":{"S":"wide-%d"}}}`, index)
	}
}

func (s *scenario) writeSession(id string, lifetime time.Duration) {
	s.requireSuccess("PutItem", `{"TableName":"sessions","Item":{"id":{"S":%q},"expires":{"N":"%d"}}}`, id, time.Now().Add(lifetime).Unix())
}

const accountsARN = "arn:aws:dynamodb:" + region + ":000000000000:table/accounts"

func (s *scenario) changeSchemas() {
	s.recordSuccess("TagResource", `{"ResourceArn":%q,"Tags":[{"Key":"stage","Value":"test"},{"Key":"temporary","Value":"yes"}]}`, accountsARN)
	s.recordSuccess("UntagResource", `{"ResourceArn":%q,"TagKeys":["temporary","team"]}`, accountsARN)
	s.recordSuccess("TagResource", `{"ResourceArn":%q,"Tags":[{"Key":"team","Value":"payments"}]}`, accountsARN)
	s.recordSuccess("UpdateTable", `{"TableName":"accounts","DeletionProtectionEnabled":true}`)
	s.recordWrite(http.StatusBadRequest, newCall("DeleteTable", `{"TableName":"accounts"}`))
	s.recordSuccess("UpdateTable", `{"TableName":"accounts","DeletionProtectionEnabled":false}`)
	s.recordSuccess("DeleteTable", `{"TableName":"dropped"}`)
}

// writeLastPart makes the writes that a cluster has not flushed when it is killed.
func (s *scenario) writeLastPart() {
	s.writeWithEachTokenSource()
	s.writeEachOperation()
	s.writeLargeItems()
	s.changeSchemas()
	s.addConcurrently()
	s.writeSession("later", sessionLifetime)
	for index, request := range s.Writes {
		s.Writes[index] = s.sendCall(request)
	}
	s.recordReads()
}

// startBackfill leaves jobs for the build that opens the data.
func (s *scenario) startBackfill() {
	s.recordSuccess("UpdateTable", `{"TableName":"orders","AttributeDefinitions":[{"AttributeName":"buyer","AttributeType":"S"}],
		"GlobalSecondaryIndexUpdates":[{"Create":{"IndexName":"by-buyer","KeySchema":[{"AttributeName":"buyer","KeyType":"HASH"}],
		"Projection":{"ProjectionType":"KEYS_ONLY"},"ProvisionedThroughput":{"ReadCapacityUnits":1,"WriteCapacityUnits":1}}}]}`)
	last := &s.Writes[len(s.Writes)-1]
	*last = s.sendCall(*last)
}

func (s *scenario) recordRead(operation, format string, arguments ...any) map[string]any {
	s.t.Helper()
	s.Reads = append(s.Reads, s.requireSuccess(operation, format, arguments...))
	return s.Reads[len(s.Reads)-1].Response
}

func (s *scenario) recordReads() {
	for _, name := range s.recordRead("ListTables", `{}`)["TableNames"].([]any) {
		s.recordRead("Scan", `{"TableName":%q}`, name)
		if name != "orders" { // Its backfill changes the description.
			s.recordRead("DescribeTable", `{"TableName":%q}`, name)
		}
	}
	s.recordRead("DescribeTimeToLive", `{"TableName":"sessions"}`)
	s.recordRead("ListTagsOfResource", `{"ResourceArn":%q}`, accountsARN)
	s.recordRead("GetItem", `{"TableName":"accounts","Key":{"id":{"S":"payer"}}}`)
	s.recordRead("GetItem", `{"TableName":"payments","Key":{"id":{"S":"large"},"sequence":{"N":"1"}},"ProjectionExpression":"receipt"}`)
	s.recordRead("Query", `{"TableName":"payments","IndexName":"by-state","KeyConditions":{"state":{"ComparisonOperator":"EQ","AttributeValueList":[{"S":"PENDING"}]}}}`)
	s.recordRead("Query", `{"TableName":"payments","IndexName":"by-merchant","KeyConditions":{"merchant":{"ComparisonOperator":"EQ","AttributeValueList":[{"B":"AAEC"}]}}}`)
	s.recordRead("Query", `{"TableName":"payments","IndexName":"by-created","KeyConditions":{"id":{"ComparisonOperator":"EQ","AttributeValueList":[{"S":"sdk"}]}}}`)
	for _, stream := range s.recordRead("ListStreams", `{}`)["Streams"].([]any) {
		arn := getMember(stream, "StreamArn")
		for _, shard := range getMember(s.recordRead("DescribeStream", `{"StreamArn":%q}`, arn), "StreamDescription", "Shards").([]any) {
			iterator := s.requireSuccess("GetShardIterator", `{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":"TRIM_HORIZON"}`, arn, getMember(shard, "ShardId"))
			page := s.recordRead("GetRecords", `{"ShardIterator":%q}`, iterator.Response["ShardIterator"])
			if getMember(stream, "TableName") == "accounts" {
				s.recordStreamPosition(page)
			}
		}
	}
}

func (s *scenario) recordStreamPosition(page map[string]any) {
	if next, isOpen := page["NextShardIterator"].(string); isOpen {
		s.OpenIterators = append(s.OpenIterators, next)
	}
	for _, record := range page["Records"].([]any) {
		s.LastSequenceNumber = max(s.LastSequenceNumber, getMember(record, "dynamodb", "SequenceNumber").(string))
	}
}
