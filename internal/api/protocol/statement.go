package protocol

import (
	"cmp"
	"context"
	"strings"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/partiql"
	"github.com/beacon-ledger/lamina/internal/table"
)

// This file has the PartiQL calls.

func (c *call) authorizeStatement(statement *partiql.Statement) error {
	if statement.Kind.ChangesItem() {
		return c.checkRight(auth.Write, statement.TableName)
	}
	return c.checkRight(auth.Read, statement.TableName)
}

func (c *call) executeStatement(ctx context.Context, dst []byte) ([]byte, error) {
	request, err := c.decodeStatementRequest("", 0)
	if err != nil {
		return nil, err
	}
	statement, err := request.statements[0].parse(&c.statements.Parser)
	if err == nil {
		err = c.authorizeStatement(statement)
	}
	if err != nil {
		return nil, err
	}
	result, err := c.statements.Execute(ctx, statement, request.options)
	if err != nil {
		return nil, err
	}
	dst = appendItemsMember(append(growForItems(dst, result.JSONSize+len(result.Items)), '{'), "Items", result.Items)
	if result.NextToken != "" {
		dst = appendItemMember(appendStringMember(dst, "NextToken", result.NextToken), "LastEvaluatedKey", result.LastEvaluatedKey)
	}
	return append(c.appendCapacity(dst, result.Capacity, singleCapacity), '}'), nil
}

func (c *call) executeTransaction(ctx context.Context, dst []byte) ([]byte, error) {
	request, err := c.decodeStatementRequest("TransactStatements", maxTransactionActions)
	if err != nil {
		return nil, err
	}
	statements := make([]*partiql.Statement, len(request.statements))
	for i, input := range request.statements {
		if input.parameterError != nil {
			return nil, input.parameterError
		}
		statements[i], err = input.parse(&c.statements.Parser)
		if err != nil {
			return nil, partiql.NewStatementError(i, err)
		}
		if err := c.authorizeStatement(statements[i]); err != nil {
			return nil, err
		}
	}
	request.options.Identity.IsReadOnly = c.isReadOnly()
	result, err := c.statements.ExecuteTransaction(ctx, statements, request.options)
	if err != nil {
		return nil, err
	}
	dst = append(growForItems(dst, result.JSONSize), `{"Responses":[`...)
	for _, row := range result.Items {
		dst = append(appendSeparator(dst), '{')
		if row != nil { // Unlike TransactGetItems, this call returns an item that has no selected attribute.
			dst = item.AppendJSON(appendMemberName(dst, "Item"), row)
		}
		dst = append(dst, '}')
	}
	return append(c.appendCapacity(append(dst, ']'), result.Capacity, transactionCapacity), '}'), nil
}

func (c *call) batchExecuteStatement(ctx context.Context, dst []byte) ([]byte, error) {
	request, err := c.decodeStatementRequest("Statements", maxBatchWrites)
	if err != nil {
		return nil, err
	}
	members := make([]partiql.BatchMember, len(request.statements))
	for i, input := range request.statements {
		member := &members[i]
		member.Statement, member.Err = input.parse(&c.statements.Parser)
		if member.Err != nil {
			continue
		}
		if err := c.authorizeStatement(member.Statement); err != nil {
			return nil, err
		}
	}
	capacity, err := c.statements.ExecuteBatch(ctx, members, request.options)
	if err != nil {
		return nil, err
	}
	dst = append(dst, `{"Responses":[`...)
	for i := range members {
		dst = appendBatchMember(appendSeparator(dst), &members[i])
	}
	return append(c.appendCapacity(append(dst, ']'), capacity, batchCapacity), '}'), nil
}

func appendBatchMember(dst []byte, member *partiql.BatchMember) []byte {
	dst = append(dst, '{')
	if member.HasRun {
		dst = appendStringMember(dst, "TableName", member.Statement.TableName)
	}
	switch {
	case member.Err != nil:
		dst = appendMemberError(dst, classifyError(member.Err).Error)
	case !fitsInResponse(dst, member.Item):
		dst = appendMemberError(dst, &table.Error{Code: codeInternal, Message: "The statement succeeded" + omittedItemSuffix})
	case member.Item != nil:
		dst = item.AppendJSON(appendMemberName(dst, "Item"), member.Item)
	}
	return append(dst, '}')
}

// memberErrorCodes has the codes of a batch's members that are not those of a call
// without the suffix "Exception".
var memberErrorCodes = map[table.ErrorCode]string{
	table.CodeValidation:    string(table.ReasonValidation),
	table.CodeTokenMismatch: string(table.ReasonValidation),
	table.CodeThrottling:    "ThrottlingError",
}

func appendMemberError(dst []byte, refusal *table.Error) []byte {
	code := cmp.Or(memberErrorCodes[refusal.Code], strings.TrimSuffix(string(refusal.Code), "Exception"))
	return appendReason(appendMemberName(dst, "Error"), table.CancellationReason{Code: table.ReasonCode(code), Message: refusal.Message, Item: refusal.Item})
}
