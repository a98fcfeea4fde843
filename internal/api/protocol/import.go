package protocol

import (
	"context"
	"slices"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// importTable needs the rights of the calls that it replaces: CreateTable and BatchWriteItem.
func (c *call) importTable(ctx context.Context, dst []byte) ([]byte, error) {
	var input schema.ImportTableRequest
	if err := c.unmarshalBodyWithLists(ctx, &input); err != nil {
		return nil, err
	}
	caller := c.getCaller()
	tableName, err := input.ResolveTable(caller.Account)
	if err != nil {
		return nil, err
	}
	for _, right := range []auth.Right{auth.Admin, auth.Write} {
		if err := c.checkRight(right, tableName); err != nil {
			return nil, err
		}
	}
	output, err := c.service.ImportTable(ctx, caller, &input, slices.Concat(c.request.Rights.Read, c.request.Rights.Write))
	if err != nil {
		return nil, err
	}
	return appendMarshaled(dst, output)
}

func (c *call) listImports(ctx context.Context, dst []byte) ([]byte, error) {
	var input schema.ListImportsRequest
	if err := c.unmarshalBody(&input); err != nil {
		return nil, err
	}
	getTableName := func(summary schema.ImportSummary) string { return summary.TableName }
	imports, last, err := listVisible(c, getTableName, func() ([]schema.ImportSummary, bool, error) {
		page, err := c.service.ListImports(ctx, c.getCaller(), &input)
		if err != nil {
			return nil, false, err
		}
		input.NextToken = page.NextToken
		return page.ImportSummaryList, page.NextToken != "", nil
	})
	if err != nil {
		return nil, err
	}
	return appendMarshaled(dst, schema.ListImportsResponse{ImportSummaryList: imports, NextToken: last.ImportArn})
}
