package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strconv"
)

// object is a JSON object of a request.
type object = map[string]any

func encodeString(value string) object { return object{"S": value} }
func encodeNumber(value int64) object  { return object{"N": strconv.FormatInt(value, 10)} }

func encodeKey(key Key) object {
	return object{"pk": encodeString(key.Partition), "sk": encodeString(key.Sort)}
}

// generatePayload returns the incompressible payload of write writerID.
func generatePayload(writerID int64, size int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(writerID))
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(payload) // never fails
	return payload
}

func computeDigest(data []byte) Digest { return Digest{len(data), crc32.ChecksumIEEE(data)} }

// encoder builds the request bodies of one run.
type encoder struct{ seed uint64 }

func (e encoder) getTableName(table string) string {
	return fmt.Sprintf("history-%d-%s", e.seed, table)
}

func (e encoder) getToken(callID int64) string { return fmt.Sprintf("%x-%d", e.seed, callID) }

func (e encoder) encodeCreateTable(table string, config *Config) object {
	encodeSchema := func(partition, sort string) []object {
		return []object{{"AttributeName": partition, "KeyType": "HASH"}, {"AttributeName": sort, "KeyType": "RANGE"}}
	}
	defineAttribute := func(name, kind string) object { return object{"AttributeName": name, "AttributeType": kind} }
	attributes := []object{defineAttribute("pk", "S"), defineAttribute("sk", "S")}
	body := object{
		"TableName": e.getTableName(table), "BillingMode": "PAY_PER_REQUEST", "KeySchema": encodeSchema("pk", "sk"),
		"StreamSpecification": object{"StreamEnabled": true, "StreamViewType": "NEW_AND_OLD_IMAGES"},
	}
	if config.WarmWriteUnits > 0 {
		body["WarmThroughput"] = object{"WriteUnitsPerSecond": config.WarmWriteUnits}
	}
	if table == accountsTable && config.HasKindIndex {
		body["GlobalSecondaryIndexes"] = []object{{
			"IndexName": kindIndex, "KeySchema": encodeSchema("sk", "pk"), "Projection": object{"ProjectionType": "ALL"},
		}}
	}
	if table == paymentsTable {
		attributes = append(attributes, defineAttribute("item_status", "S"), defineAttribute("item_rank", "N"))
		body["GlobalSecondaryIndexes"] = []object{{
			"IndexName": statusIndex, "KeySchema": encodeSchema("item_status", "item_rank"), "Projection": object{"ProjectionType": "ALL"},
		}}
		body["LocalSecondaryIndexes"] = []object{{
			"IndexName": rankIndex, "KeySchema": encodeSchema("pk", "item_rank"),
			"Projection": object{"ProjectionType": "INCLUDE", "NonKeyAttributes": []string{"version", "writer"}},
		}}
	}
	body["AttributeDefinitions"] = attributes
	return body
}

func (e encoder) encodeWrite(id int64, write *Write) (operation string, body object) {
	if write.IsPartiQL {
		return e.encodeStatements(id, write)
	}
	if write.Token != ClientRequestToken && len(write.Actions) > 1 {
		return "BatchWriteItem", e.encodeBatchWrite(id, write)
	}
	actions := make([]object, len(write.Actions))
	for i := range write.Actions {
		body = e.encodeAction(id, &write.Actions[i])
		if write.ReturnsItems {
			body["ReturnValuesOnConditionCheckFailure"] = "ALL_OLD"
		}
		actions[i] = object{string(write.Actions[i].Kind): body}
	}
	if write.Token == ClientRequestToken {
		return "TransactWriteItems", object{"ClientRequestToken": e.getToken(cmp.Or(write.SharedTokenID, id)), "TransactItems": actions}
	}
	if write.ReturnValues != "" {
		body["ReturnValues"] = write.ReturnValues
	}
	return string(write.Actions[0].Kind) + "Item", body
}

// encodeBatchWrite requires unconditional Put and Delete actions.
func (e encoder) encodeBatchWrite(id int64, write *Write) object {
	requests := map[string][]object{}
	for _, action := range write.Actions {
		body, tableName := e.encodeAction(id, &action), e.getTableName(action.Key.Table)
		delete(body, "TableName")
		requests[tableName] = append(requests[tableName], object{string(action.Kind) + "Request": body})
	}
	return object{"RequestItems": requests}
}

func (e encoder) encodeAction(id int64, action *Action) object {
	body := object{"TableName": e.getTableName(action.Key.Table)}
	item, values := encodeKey(action.Key), object{}
	switch action.Kind {
	case Put:
		item["version"], item["balance"], item["writer"] = encodeNumber(1), encodeNumber(action.Delta), encodeNumber(id)
		visitOptionalAttributes(id, action, func(name string, value object) { item[name] = value })
		body["Item"] = item
	case Update:
		expression := "ADD version :one, balance :delta SET writer = :writer"
		values[":one"], values[":delta"], values[":writer"] = encodeNumber(1), encodeNumber(action.Delta), encodeNumber(id)
		visitOptionalAttributes(id, action, func(name string, value object) {
			expression += ", " + name + " = :" + name
			values[":"+name] = value
		})
		body["Key"], body["UpdateExpression"] = item, expression
	default:
		body["Key"] = item
	}
	switch condition := action.Condition; {
	case condition.IsAbsent:
		body["ConditionExpression"] = "attribute_not_exists(pk)"
	case condition.MinBalance != 0:
		body["ConditionExpression"], values[":expected"] = "balance >= :expected", encodeNumber(condition.MinBalance)
	case condition.Status != "":
		body["ConditionExpression"], values[":expected"] = "item_status = :expected", encodeString(condition.Status)
	case condition.Version != 0:
		body["ConditionExpression"], values[":expected"] = "version = :expected", encodeNumber(condition.Version)
	}
	if len(values) > 0 {
		body["ExpressionAttributeValues"] = values
	}
	return body
}

func visitOptionalAttributes(id int64, action *Action, visit func(name string, value object)) {
	if action.Status != "" {
		visit("item_status", encodeString(action.Status))
	}
	if action.Rank != 0 {
		visit("item_rank", encodeNumber(action.Rank))
	}
	if action.Payload.Size != 0 {
		visit("payload", object{"B": generatePayload(id, action.Payload.Size)})
	}
}

// encodeGet and encodeQuery omit ConsistentRead, because every read must be
// consistent without it.
func (e encoder) encodeGet(keys []Key) (operation string, body object) {
	gets := make([]object, len(keys))
	for i, key := range keys {
		body = object{"TableName": e.getTableName(key.Table), "Key": encodeKey(key)}
		gets[i] = object{"Get": body}
	}
	if len(keys) == 1 {
		return "GetItem", body
	}
	return "TransactGetItems", object{"TransactItems": gets}
}

func (e encoder) encodeBatchGet(keys []Key) object {
	requests := map[string]map[string][]object{}
	for _, key := range keys {
		tableName := e.getTableName(key.Table)
		requests[tableName] = map[string][]object{"Keys": append(requests[tableName]["Keys"], encodeKey(key))}
	}
	return object{"RequestItems": requests}
}

func (e encoder) encodeQuery(query *Query) object {
	partitionName, sortName, sortType := "pk", "sk", "S"
	switch query.Index {
	case statusIndex:
		partitionName, sortName, sortType = "item_status", "item_rank", "N"
	case rankIndex:
		sortName, sortType = "item_rank", "N"
	case kindIndex:
		partitionName, sortName = "sk", "pk"
	}
	condition, values := partitionName+" = :partition", object{":partition": encodeString(query.Partition)}
	if query.Operator != "" {
		condition += fmt.Sprintf(" AND %s %s :low", sortName, query.Operator)
		values[":low"] = object{sortType: query.Low}
	}
	if query.Operator == "BETWEEN" {
		condition += " AND :high"
		values[":high"] = object{sortType: query.High}
	}
	body := e.encodeScan(&Scan{Table: query.getTable(), Index: query.Index})
	body["KeyConditionExpression"], body["ExpressionAttributeValues"] = condition, values
	body["Limit"], body["ScanIndexForward"] = query.Limit, !query.IsDescending
	return body
}

func (e encoder) encodeScan(scan *Scan) object {
	body := object{"TableName": e.getTableName(scan.Table)}
	if scan.Index != "" {
		body["IndexName"] = scan.Index
	}
	return body
}
