package wire

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
)

const pollInterval = 50 * time.Millisecond

// ownerTag marks the tables that a benchmark created. It changes and deletes no others.
var ownerTag = tag{Key: "created-by", Value: "lamina-bench"}

type tag struct{ Key, Value string }

// TableDescription is the part of a DescribeTable response that the benchmarks use.
type TableDescription struct {
	TableArn               string
	TableID                string
	TableStatus            string
	LatestStreamArn        string
	StreamSpecification    struct{ StreamEnabled bool }
	GlobalSecondaryIndexes []struct{ IndexStatus string }
}

// NewKeySchema returns the KeySchema for a partition key and an optional sort key.
func NewKeySchema(attributes ...string) []Object {
	var schema []Object
	for index, name := range attributes {
		schema = append(schema, Object{"AttributeName": name, "KeyType": []string{"HASH", "RANGE"}[index]})
	}
	return schema
}

// DefineStringAttributes returns AttributeDefinitions of type S.
func DefineStringAttributes(attributes ...string) []Object {
	var definitions []Object
	for _, name := range attributes {
		definitions = append(definitions, Object{"AttributeName": name, "AttributeType": "S"})
	}
	return definitions
}

// NewTableDefinition returns the CreateTable input for an on-demand table with string keys.
func NewTableDefinition(name string, keyAttributes ...string) Object {
	return Object{
		"TableName":            name,
		"BillingMode":          "PAY_PER_REQUEST",
		"KeySchema":            NewKeySchema(keyAttributes...),
		"AttributeDefinitions": DefineStringAttributes(keyAttributes...),
		"Tags":                 []tag{ownerTag},
	}
}

// WaitUntil polls condition until it is true or fails.
func WaitUntil(ctx context.Context, condition func() (bool, error)) error {
	for {
		if done, err := condition(); done || err != nil {
			return err
		}
		if !wait.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
}

// DescribeTable returns the description of a table.
func (c *Client) DescribeTable(ctx context.Context, name string) (TableDescription, error) {
	var output struct{ Table TableDescription }
	err := c.CallJSON(ctx, DescribeTable, Object{"TableName": name}, &output)
	return output.Table, err
}

// CheckOwnership returns an error if the named table exists and no benchmark created it.
func (c *Client) CheckOwnership(ctx context.Context, name string) error {
	var output struct{ Tags []tag }
	table, err := c.DescribeTable(ctx, name)
	if err == nil {
		err = c.CallJSON(ctx, ListTagsOfResource, Object{"ResourceArn": table.TableArn}, &output)
	}
	switch {
	case HasErrorCode(err, "ResourceNotFoundException"):
		return nil
	case err == nil && !slices.Contains(output.Tags, ownerTag):
		return fmt.Errorf("table %s exists and lacks the tag %s=%s, so it may hold real data: choose another --table-prefix, or delete the table yourself",
			name, ownerTag.Key, ownerTag.Value)
	}
	return err
}

// EnsureTable creates a table unless an earlier benchmark has, and waits until it is active.
func (c *Client) EnsureTable(ctx context.Context, definition Object) error {
	if err := c.CheckOwnership(ctx, definition["TableName"].(string)); err != nil {
		return err
	}
	if err := c.CallJSON(ctx, CreateTable, definition, nil); err != nil && !HasErrorCode(err, "ResourceInUseException") {
		return err
	}
	return WaitUntil(ctx, func() (bool, error) {
		table, err := c.DescribeTable(ctx, definition["TableName"].(string))
		return table.TableStatus == "ACTIVE", err
	})
}

// DropTable deletes a benchmark's table if it exists, and waits until it no longer exists.
func (c *Client) DropTable(ctx context.Context, name string) error {
	if err := c.CheckOwnership(ctx, name); err != nil {
		return err
	}
	err := c.CallJSON(ctx, DeleteTable, Object{"TableName": name}, nil)
	if err == nil {
		err = WaitUntil(ctx, func() (bool, error) {
			_, err := c.DescribeTable(ctx, name)
			return false, err
		})
	}
	if HasErrorCode(err, "ResourceNotFoundException") {
		return nil
	}
	return err
}

// RecreateTable replaces a table with an empty one.
func (c *Client) RecreateTable(ctx context.Context, definition Object) error {
	if err := c.DropTable(ctx, definition["TableName"].(string)); err != nil {
		return err
	}
	return c.EnsureTable(ctx, definition)
}

// WriteBatch sends a BatchWriteItem body and resends unprocessed items until none remain.
func (c *Caller) WriteBatch(ctx context.Context, body []byte) error {
	return WaitUntil(ctx, func() (bool, error) {
		response, err := c.Call(ctx, NewRequest(BatchWriteItem, body))
		if err != nil {
			return false, err
		}
		decoder := NewDecoder(response.Body)
		decoder.FindMember("UnprocessedItems")
		unprocessed := string(decoder.SkipValue())
		body = Append(nil, `{"RequestItems":`, unprocessed, "}")
		return unprocessed == "{}", decoder.Err()
	})
}
