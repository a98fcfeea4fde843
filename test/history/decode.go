package history

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	json "github.com/go-json-experiment/json/v1"
)

type stringValue struct{ S string }

type numberValue struct {
	N int64 `json:",string"`
}

// wireItem is an item in DynamoDB's JSON.
type wireItem struct {
	Partition stringValue        `json:"pk"`
	Sort      stringValue        `json:"sk"`
	Version   numberValue        `json:"version"`
	Writer    numberValue        `json:"writer"`
	Balance   numberValue        `json:"balance"`
	Status    stringValue        `json:"item_status"`
	Rank      numberValue        `json:"item_rank"`
	Payload   struct{ B []byte } `json:"payload"`
}

// convertItem returns the absent item at key if w is nil.
func convertItem(w *wireItem, key Key) Item {
	if w == nil {
		return Item{Key: key}
	}
	return Item{
		Key: Key{key.Table, w.Partition.S, w.Sort.S}, Version: w.Version.N, Writer: w.Writer.N,
		Balance: w.Balance.N, Status: w.Status.S, Rank: w.Rank.N, Payload: computeDigest(w.Payload.B),
	}
}

type wireShard struct{ ShardID, ParentShardID string }

// responseBody is the union of the responses that a run receives.
type responseBody struct {
	Type                              string `json:"__type"`
	Message                           string
	Item, Attributes                  *wireItem
	Items                             []*wireItem
	Responses                         json.RawMessage
	UnprocessedItems, UnprocessedKeys object
	CancellationReasons               []struct {
		Code string
		Item *wireItem
	}
	LastEvaluatedKey  object
	TableDescription  struct{ LatestStreamARN string }
	StreamDescription struct {
		Shards               []wireShard
		LastEvaluatedShardID string
	}
	ShardIterator, NextShardIterator string
	Records                          []wireRecord
}

type wireRecord struct {
	EventSourceARN string
	DynamoDB       struct {
		SequenceNumber           string
		Keys, OldImage, NewImage *wireItem
	}
}

func (w *wireRecord) convert(table string) StreamRecord {
	change := w.DynamoDB
	key := convertItem(change.Keys, Key{Table: table}).Key
	return StreamRecord{change.SequenceNumber, convertItem(change.OldImage, key), convertItem(change.NewImage, key)}
}

// decodeResponse stores response in a and returns its body.
func (a *Attempt) decodeResponse(response Response) *responseBody {
	a.Status, a.HasRetryAfter = response.Status, response.HasRetryAfter
	var body responseBody
	err := json.Unmarshal(response.Body, &body)
	if err == nil {
		a.ErrorCode, a.Message = body.Type[strings.LastIndexByte(body.Type, '#')+1:], body.Message
		a.HasMore = body.LastEvaluatedKey != nil || body.NextShardIterator != ""
		if len(body.UnprocessedItems)+len(body.UnprocessedKeys) > 0 {
			err = errors.New("a batch within all limits has an unprocessed part")
		} else if a.Write != nil {
			err = a.decodeWriteResult(&body)
		} else if a.Status == http.StatusOK {
			err = a.decodeReadResult(&body)
		}
	}
	if err != nil {
		a.ErrorCode, a.Message = malformedResponseCode, fmt.Sprintf("%v in %.200q", err, response.Body)
	}
	return &body
}

func (a *Attempt) decodeWriteResult(body *responseBody) error {
	if len(body.CancellationReasons) > len(a.Write.Actions) {
		return fmt.Errorf("%d cancellation reasons for %d actions", len(body.CancellationReasons), len(a.Write.Actions))
	}
	addItem := func(actionIndex int, item *wireItem) {
		a.Items = append(a.Items, convertItem(item, a.Write.Actions[actionIndex].Key))
	}
	addReason := func(actionIndex int, code string, item *wireItem) {
		a.Reasons = append(a.Reasons, code)
		if code == conditionFailedReason && a.Write.ReturnsItems {
			addItem(actionIndex, item)
		}
	}
	if a.Status == http.StatusOK && a.Write.ReturnValues != "" {
		if a.Write.IsPartiQL && len(body.Items) == 1 {
			body.Attributes = body.Items[0]
		}
		addItem(0, body.Attributes)
		if strings.HasPrefix(a.Write.ReturnValues, "UPDATED_") {
			a.Items[0].Key = a.Write.Actions[0].Key
		}
	}
	if a.ErrorCode == "ConditionalCheckFailedException" {
		addReason(0, conditionFailedReason, body.Item)
	}
	for i, reason := range body.CancellationReasons {
		addReason(i, reason.Code, reason.Item)
	}
	return nil
}

func (a *Attempt) decodeReadResult(body *responseBody) error {
	switch a.Operation {
	case "GetItem":
		a.Items = []Item{convertItem(body.Item, a.Keys[0])}
	case "TransactGetItems":
		var responses []struct{ Item *wireItem }
		if err := json.Unmarshal(body.Responses, &responses); err != nil {
			return err
		}
		if len(responses) != len(a.Keys) {
			return fmt.Errorf("%d responses for %d keys", len(responses), len(a.Keys))
		}
		for i, response := range responses {
			a.Items = append(a.Items, convertItem(response.Item, a.Keys[i]))
		}
	case "BatchGetItem":
		return a.decodeBatchGetResult(body)
	case "Query":
		a.addItems(a.Query.getTable(), body.Items)
	case "Scan":
		a.addItems(a.Scan.Table, body.Items)
	case "GetRecords":
		for _, record := range body.Records {
			a.Records = append(a.Records, record.convert(a.Shard.Table))
		}
	}
	return nil
}

func (a *Attempt) addItems(table string, items []*wireItem) {
	for _, item := range items {
		a.Items = append(a.Items, convertItem(item, Key{Table: table}))
	}
}

// decodeBatchGetResult stores one item, possibly absent, for each of a.Keys.
func (a *Attempt) decodeBatchGetResult(body *responseBody) error {
	var itemsByTable map[string][]*wireItem
	if err := json.Unmarshal(body.Responses, &itemsByTable); err != nil {
		return err
	}
	for _, key := range a.Keys {
		a.Items = append(a.Items, Item{Key: key})
	}
	for tableName, items := range itemsByTable {
		for _, encoded := range items {
			item := convertItem(encoded, Key{Table: tableName[strings.LastIndexByte(tableName, '-')+1:]})
			index := slices.Index(a.Keys, item.Key)
			if index < 0 || a.Items[index].exists() {
				return fmt.Errorf("%v is repeated or was not requested", item.Key)
			}
			a.Items[index] = item
		}
	}
	return nil
}
