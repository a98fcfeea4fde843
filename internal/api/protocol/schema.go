package protocol

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// maxSchemaRequestBytes is several times the largest valid CreateTable request.
// It bounds the memory that encoding/json allocates.
const maxSchemaRequestBytes = 512 << 10

// defineSchemaCall adapts a Service method whose input and output have the
// protocol's JSON shape, and which needs right on the table that its input names.
func defineSchemaCall[Input, Output any](method func(*table.Service, context.Context, table.Caller, *Input) (*Output, error), right auth.Right) operation {
	return operation{isWrite: right == auth.Admin || right == auth.Export, execute: func(c *call, ctx context.Context, dst []byte) ([]byte, error) {
		var input Input
		if err := c.unmarshalBodyWithLists(ctx, &input); err != nil {
			return nil, err
		}
		caller := c.getCaller()
		tableName, err := resolveInputTable(caller.Account, &input)
		if err != nil {
			return nil, err
		}
		if err := c.checkRight(right, tableName); err != nil {
			return nil, err
		}
		output, err := method(c.service, ctx, caller, &input)
		if err != nil {
			return nil, err
		}
		return appendMarshaled(dst, output)
	}}
}

// defineMetadataRead is defineSchemaCall for a method of classMetadata.
func defineMetadataRead[Input, Output any](method func(*table.Service, context.Context, table.Caller, *Input) (*Output, error), right auth.Right) operation {
	defined := defineSchemaCall(method, right)
	defined.class = classMetadata
	return defined
}

// tableResolver is an input that finds the name of the table that it refers to.
type tableResolver interface {
	ResolveTable(schema.Account) (tableName string, err error)
}

// resolveInputTable returns the name of the table that a schema call's input
// refers to. It uses the service's own parsers, so both see the same table.
func resolveInputTable(account schema.Account, input any) (tableName string, err error) {
	switch input := input.(type) {
	case tableResolver:
		return input.ResolveTable(account)
	case *schema.TableRequest:
		return account.ResolveTableName(input.TableName)
	case *schema.CreateTableRequest:
		return account.ResolveTableName(input.TableName)
	case *schema.UpdateTableRequest:
		return account.ResolveTableName(input.TableName)
	case *schema.UpdateTimeToLiveRequest:
		return account.ResolveTableName(input.TableName)
	case *schema.TagResourceRequest:
		return account.ResolveResourceARN(input.ResourceArn)
	case *schema.UntagResourceRequest:
		return account.ResolveResourceARN(input.ResourceArn)
	case *schema.ListTagsOfResourceRequest:
		return account.ResolveResourceARN(input.ResourceArn)
	case *schema.DescribeStreamRequest:
		tableName, _, err = schema.ParseStreamARN(input.StreamArn)
	case *schema.GetShardIteratorRequest:
		tableName, _, err = schema.ParseStreamARN(input.StreamArn)
	default:
		err = fmt.Errorf("the input type %T has no table reference", input)
	}
	return tableName, err
}

func (c *call) getCaller() table.Caller {
	return table.Caller{Account: schema.Account{Region: c.request.Region, ID: AccountID}, Token: c.getIdentity()}
}

// schemaElementCost is the memory that decoding and validating a list's element takes, however short its text is.
const schemaElementCost = 256

// unmarshalBodyWithLists is unmarshalBody for an input that may have lists.
func (c *call) unmarshalBodyWithLists(ctx context.Context, input any) error {
	body := c.request.Body[:min(len(c.request.Body), maxSchemaRequestBytes)]
	if err := admission.Prepay(ctx, schemaElementCost*bytes.Count(body, []byte(","))); err != nil {
		return err
	}
	return c.unmarshalBody(input)
}

func (c *call) unmarshalBody(input any) error {
	if size := len(c.request.Body); size > maxSchemaRequestBytes {
		return item.ValidationErrorf("The body of this %s request has %d bytes; the limit is %d", c.request.Operation, size, maxSchemaRequestBytes)
	}
	err := json.Unmarshal(c.request.Body, input)
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok { // Its own message names Go types.
		return describeTypeMismatch(mismatch)
	}
	return item.TranslateJSONError(err)
}

func appendMarshaled(dst []byte, output any) ([]byte, error) {
	encoded, err := json.Marshal(output)
	return append(dst, encoded...), err
}

// listVisible returns the first page with an element that the caller may
// describe, without its other elements. The service's cursor could name a hidden
// table, so if more pages follow, it also returns the last visible element.
func listVisible[T any](c *call, getTableName func(T) string, listPage func() (page []T, hasMore bool, err error)) (visible []T, last T, err error) {
	for {
		page, hasMore, err := listPage()
		page = slices.DeleteFunc(page, func(element T) bool { return !c.request.Rights.Allows(auth.Describe, getTableName(element)) })
		if err != nil || !hasMore {
			return page, last, err
		}
		if len(page) > 0 {
			return page, page[len(page)-1], nil
		}
	}
}

func (c *call) listTables(ctx context.Context, dst []byte) ([]byte, error) {
	var input schema.ListTablesRequest
	if err := c.unmarshalBody(&input); err != nil {
		return nil, err
	}
	names, cursor, err := listVisible(c, func(name string) string { return name }, func() ([]string, bool, error) {
		page, err := c.service.ListTables(ctx, c.getCaller(), &input)
		if err != nil {
			return nil, false, err
		}
		input.ExclusiveStartTableName = &page.LastEvaluatedTableName
		return page.TableNames, page.LastEvaluatedTableName != "", nil
	})
	if err != nil {
		return nil, err
	}
	return appendMarshaled(dst, schema.ListTablesResponse{TableNames: names, LastEvaluatedTableName: cursor})
}

func (c *call) listStreams(ctx context.Context, dst []byte) ([]byte, error) {
	var input schema.ListStreamsRequest
	if err := c.unmarshalBody(&input); err != nil {
		return nil, err
	}
	getTableName := func(summary schema.StreamSummary) string { return summary.TableName }
	streams, last, err := listVisible(c, getTableName, func() ([]schema.StreamSummary, bool, error) {
		page, err := c.service.ListStreams(ctx, c.getCaller(), &input)
		if err != nil {
			return nil, false, err
		}
		input.ExclusiveStartStreamArn = page.LastEvaluatedStreamArn
		return page.Streams, page.LastEvaluatedStreamArn != "", nil
	})
	if err != nil {
		return nil, err
	}
	return appendMarshaled(dst, schema.ListStreamsResponse{Streams: streams, LastEvaluatedStreamArn: last.StreamArn})
}

// describeLimits reports the largest 32-bit integer, because capacity is not limited.
func (c *call) describeLimits(_ context.Context, dst []byte) ([]byte, error) {
	dst = append(dst, '{')
	for _, name := range []string{"AccountMaxRead", "AccountMaxWrite", "TableMaxRead", "TableMaxWrite"} {
		dst = appendIntegerMember(dst, name+"CapacityUnits", math.MaxInt32)
	}
	return append(dst, '}'), c.unmarshalBody(&struct{}{})
}

// describeEndpoints returns the address that the client called.
func (c *call) describeEndpoints(_ context.Context, dst []byte) ([]byte, error) {
	dst = appendStringMember(append(dst, `{"Endpoints":[{"CachePeriodInMinutes":1440`...), "Address", strings.ToValidUTF8(string(c.request.Host), ""))
	return append(dst, "}]}"...), c.unmarshalBody(&struct{}{})
}
