package protocol

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
)

// member identifies a member of a JSON object in an item call.
type member uint8

const (
	// Strings.
	memberTableName member = iota
	memberIndexName
	memberClientRequestToken
	memberConditionExpression
	memberFilterExpression
	memberUpdateExpression
	memberProjectionExpression
	memberKeyConditionExpression
	memberReturnValues
	memberReturnValuesOnFailure
	memberReturnCapacity
	memberReturnCollectionMetrics
	memberSelect
	memberConditionalOperator

	// Integers.
	memberLimit
	memberSegment
	memberTotalSegments

	memberConsistentRead
	memberScanIndexForward
	memberItem
	memberKey
	memberKeys
	memberExclusiveStartKey
	memberNames
	memberValues
	memberRequestItems
	memberTransactItems

	// Legacy parameters.
	memberAttributesToGet
	memberAttributeUpdates
	memberExpected
	memberKeyConditions
	memberQueryFilter
	memberScanFilter

	memberCount
	stringMemberCount = memberLimit
)

var jsonNames = [memberCount]string{
	memberTableName:               "TableName",
	memberIndexName:               "IndexName",
	memberClientRequestToken:      "ClientRequestToken",
	memberConditionExpression:     "ConditionExpression",
	memberFilterExpression:        "FilterExpression",
	memberUpdateExpression:        "UpdateExpression",
	memberProjectionExpression:    "ProjectionExpression",
	memberKeyConditionExpression:  "KeyConditionExpression",
	memberReturnValues:            "ReturnValues",
	memberReturnValuesOnFailure:   "ReturnValuesOnConditionCheckFailure",
	memberReturnCapacity:          "ReturnConsumedCapacity",
	memberReturnCollectionMetrics: "ReturnItemCollectionMetrics",
	memberSelect:                  "Select",
	memberConditionalOperator:     "ConditionalOperator",
	memberLimit:                   "Limit",
	memberSegment:                 "Segment",
	memberTotalSegments:           "TotalSegments",
	memberConsistentRead:          "ConsistentRead",
	memberScanIndexForward:        "ScanIndexForward",
	memberItem:                    "Item",
	memberKey:                     "Key",
	memberKeys:                    "Keys",
	memberExclusiveStartKey:       "ExclusiveStartKey",
	memberNames:                   "ExpressionAttributeNames",
	memberValues:                  "ExpressionAttributeValues",
	memberRequestItems:            "RequestItems",
	memberTransactItems:           "TransactItems",
	memberAttributesToGet:         "AttributesToGet",
	memberAttributeUpdates:        "AttributeUpdates",
	memberExpected:                "Expected",
	memberKeyConditions:           "KeyConditions",
	memberQueryFilter:             "QueryFilter",
	memberScanFilter:              "ScanFilter",
}

// enumValues lists each enum's values in the order of DynamoDB's error messages.
var enumValues = [memberCount][]string{
	memberReturnValues:            {"ALL_NEW", "UPDATED_OLD", "ALL_OLD", "NONE", "UPDATED_NEW"},
	memberReturnValuesOnFailure:   {"ALL_OLD", "NONE"},
	memberReturnCapacity:          {"INDEXES", "TOTAL", "NONE"},
	memberReturnCollectionMetrics: {"SIZE", "NONE"},
	memberSelect:                  {"SPECIFIC_ATTRIBUTES", "COUNT", "ALL_ATTRIBUTES", "ALL_PROJECTED_ATTRIBUTES"},
	memberConditionalOperator:     {"OR", "AND"},
}

// memberSet has the bit 1<<m for each member m.
type memberSet uint64

func (s memberSet) contains(m member) bool { return s&(1<<m) != 0 }

// shape describes one kind of JSON object. Other members are ignored.
type shape struct {
	members  []member // In the order in which DynamoDB lists constraint violations.
	required memberSet
	// decodeEntries reads RequestItems or TransactItems into call.entries.
	decodeEntries func(*call) error

	// For an entry: its name in the enclosing union, and the action that it stands for.
	name       string
	actionKind table.ActionKind
}

// parameters is a decoded object: a whole request, or one entry of a batch or
// transaction. A member that is JSON null counts as absent.
type parameters struct {
	shape   *shape
	present memberSet

	// strings and names may refer to the request body. Whatever passes them to
	// the table service copies them first.
	strings [stringMemberCount]string
	names   []expr.Name

	limit, segment, totalSegments    int
	consistentRead, scanIndexForward bool

	item   item.Item // Item, Key or ExclusiveStartKey.
	keys   []item.Item
	values item.Item
	legacy *expr.Legacy

	// valueError and keyError are the first invalid attribute values, outside and
	// inside Key. They are reported only if no constraint is violated.
	valueError, keyError error
	invalidPlaceholder   string // Set if valueError is in ExpressionAttributeValues.

	// tableName and accountID are what TableName, which may be an ARN, resolves to.
	tableName, accountID string
}

func (p *parameters) getOptionalString(m member) *string {
	if !p.present.contains(m) {
		return nil
	}
	return &p.strings[m]
}

// convertEnum returns the element of results at the index of m's value in
// enumValues, or zero if m is absent.
func convertEnum[T any](p *parameters, m member, results ...T) (result T) {
	if index := slices.Index(enumValues[m], p.strings[m]); index >= 0 {
		return results[index]
	}
	return result
}

func (p *parameters) getReturnValues() table.ReturnValues {
	return convertEnum(p, memberReturnValues, table.ReturnAllNew, table.ReturnUpdatedOld, table.ReturnAllOld, table.ReturnNone, table.ReturnUpdatedNew)
}

func (p *parameters) getCapacityDetail() table.CapacityDetail {
	return convertEnum(p, memberReturnCapacity, table.CapacityIndexes, table.CapacityTotal, table.CapacityNone)
}

func (p *parameters) returnsCollectionMetrics() bool {
	return p.strings[memberReturnCollectionMetrics] == "SIZE"
}

func (p *parameters) getSelection() table.Selection {
	return convertEnum(p, memberSelect, table.SelectSpecific, table.SelectCount, table.SelectAllAttributes, table.SelectAllProjected)
}

// compileExpressions also reports the invalid attribute values found in decoding.
func (c *call) compileExpressions(p *parameters) (expr.Expressions, error) {
	if p.valueError != nil {
		return expr.Expressions{}, c.describeValueError(p)
	}
	if p.present.contains(memberConditionalOperator) {
		p.ensureLegacy().ConditionalOperator = p.strings[memberConditionalOperator]
	}
	compiled, err := c.expressions.Compile(&expr.Input{
		Condition:    p.getOptionalString(memberConditionExpression),
		Filter:       p.getOptionalString(memberFilterExpression),
		Update:       p.getOptionalString(memberUpdateExpression),
		Projection:   p.getOptionalString(memberProjectionExpression),
		KeyCondition: p.getOptionalString(memberKeyConditionExpression),
		Names:        p.names,
		Values:       p.values,
		Legacy:       p.legacy,
	})
	if err != nil {
		return compiled, err
	}
	return compiled, p.keyError
}

func (p *parameters) ensureLegacy() *expr.Legacy {
	if p.legacy == nil {
		p.legacy = &expr.Legacy{}
	}
	return p.legacy
}
