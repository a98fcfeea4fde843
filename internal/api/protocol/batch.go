package protocol

import (
	"slices"

	"github.com/go-faster/jx"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/resource"
)

const (
	maxBatchWrites  = 25
	maxBatchGetKeys = 100
)

var (
	batchWriteVariants = []*shape{
		{name: "PutRequest", actionKind: table.ActionPut, members: []member{memberItem}, required: 1 << memberItem},
		{name: "DeleteRequest", actionKind: table.ActionDelete, members: []member{memberKey}, required: 1 << memberKey},
	}
	keysAndAttributesShape = shape{
		members: []member{memberKeys, memberConsistentRead, memberProjectionExpression, memberNames, memberAttributesToGet},
	}
)

// batchTable is one member of RequestItems.
type batchTable struct {
	reference    string // A name or an ARN; may refer to the request body.
	requestCount int    // Of writes or keys.
	entryCount   int    // Of consecutive elements in call.entries.
}

// decodeBatch reads RequestItems. decodeTable reads one table's value and appends to c.entries.
func (c *call) decodeBatch(decodeTable func() (requestCount int, err error)) error {
	return c.input.ObjBytes(func(input *jx.Decoder, key []byte) (err error) {
		if len(c.batchTables) > maxBatchGetKeys { // Enough to report the excess.
			return input.Skip()
		}
		var decoded batchTable
		decoded.reference, err = viewText(key)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(c.batchTables, func(other batchTable) bool { return other.reference == decoded.reference }) {
			return newRepeatedMemberError(decoded.reference)
		}
		previousEntryCount := len(c.entries)
		decoded.requestCount, err = decodeTable()
		decoded.entryCount = len(c.entries) - previousEntryCount
		c.batchTables = append(c.batchTables, decoded)
		return err
	})
}

func (c *call) decodeBatchWrites() error {
	return c.decodeBatch(func() (requestCount int, err error) {
		err = c.input.Arr(func(*jx.Decoder) error {
			requestCount++
			return c.decodeUnion(batchWriteVariants)
		})
		return requestCount, err
	})
}

func (c *call) decodeBatchGets() error {
	return c.decodeBatch(func() (int, error) {
		c.entries = append(c.entries, parameters{})
		entry := &c.entries[len(c.entries)-1]
		err := c.decodeParameters(entry, &keysAndAttributesShape)
		return len(entry.keys), err
	})
}

func (c *call) validateBatch(v *validator) error {
	maxRequests, pathSuffix := maxBatchWrites, ""
	if c.root.shape == &batchGetShape {
		maxRequests, pathSuffix = maxBatchGetKeys, ".Keys"
	}
	v.checkRange(jsonNames[memberRequestItems], "length", len(c.batchTables), 1, maxRequests)
	entries := c.entries
	for _, batch := range c.batchTables {
		resolved, violation := c.resolveTable(batch.reference)
		if violation != "" {
			v.Add(c.findRequestItemsText(), "requestItems", describeBatchKeyConstraint(batch.reference))
			break
		}
		for index := range entries[:batch.entryCount] {
			entry := &entries[index]
			entry.strings[memberTableName], entry.tableName, entry.accountID = batch.reference, resolved.Name, resolved.AccountID
		}
		if violation := describeRangeViolation("length", batch.requestCount, 1, maxRequests); violation != "" {
			v.AddWithoutValue("RequestItems."+batch.reference+".member"+pathSuffix, violation)
		}
		entries = entries[batch.entryCount:]
	}
	v.checkMembers(&c.root)
	if v.Violations != nil {
		return v.Err()
	}
	for index := range c.entries {
		if c.entries[index].shape == nil {
			return item.ValidationErrorf("A WriteRequest must contain exactly one of PutRequest and DeleteRequest")
		}
		v.checkMembers(&c.entries[index])
	}
	return v.Err()
}

// checkRequestCount applies a batch's limit to the sum over its tables.
func (c *call) checkRequestCount(requestCount, maxRequests int) error {
	if requestCount > maxRequests {
		return item.ValidationErrorf("Too many items requested for the %s call", c.request.Operation)
	}
	return nil
}

// findRequestItemsText returns the JSON text of RequestItems, which DynamoDB's message echoes.
func (c *call) findRequestItemsText() (text string) {
	_ = jx.DecodeBytes(c.request.Body).ObjBytes(func(input *jx.Decoder, name []byte) error { // The body has been decoded once.
		raw, err := input.Raw()
		if string(name) == jsonNames[memberRequestItems] {
			text = raw.String()
		}
		return err
	})
	return text
}

func describeBatchKeyConstraint(reference string) string {
	constraint := "Member must " + resource.NameTooLong + ", Member must " + resource.NameTooShort + ", Member must " + resource.NamePattern
	if resource.IsARN(reference) {
		constraint = "Valid resource name or resource arn must be given. Valid resource arn " + resource.ARNFormat
	}
	return "Map keys must satisfy constraint: [" + constraint + "]"
}
