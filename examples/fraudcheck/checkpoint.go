package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/smithy-go"
)

// The one item of checkpointTable has two sequence numbers. Every payment up to feed_position has a
// verdict, and a restart reads from there. last_verdict is that of the last payment with a verdict.
const checkpointTable = "fraud_checkpoints"

type attributeMap = map[string]types.AttributeValue

func encodeString(value string) types.AttributeValue {
	return &types.AttributeValueMemberS{Value: value}
}

var checkpointKey = attributeMap{"table_name": encodeString("payments")}

// loadPosition stores the start of the first run, so that no run skips trimmed records silently.
func (c *consumer) loadPosition(ctx context.Context) (string, error) {
	output, err := c.tables.GetItem(ctx,
		&dynamodb.GetItemInput{TableName: aws.String(checkpointTable), Key: checkpointKey})
	if failure, isAnswer := errors.AsType[smithy.APIError](err); isAnswer &&
		failure.ErrorCode() == "ValidationException" {
		return "", fmt.Errorf("%w: %s is from release 0.3.0 or earlier; follow the upgrade step in "+
			"docs/guide/clients.md#fraud-check-consumer: %w", errPermanent, checkpointTable, err)
	} else if err != nil {
		return "", err
	}
	if position, isStored := output.Item["feed_position"].(*types.AttributeValueMemberS); isStored {
		return position.Value, nil
	}
	page, err := c.fetchPage(ctx, c.firstStart, 0)
	if err != nil {
		return "", err
	}
	return page.Cursor, c.savePosition(ctx, page.Cursor)
}

// savePosition stores only the cursor's sequence number. That stays valid after
// a restore of the cluster, which rolls the checkpoint back with the payments.
func (c *consumer) savePosition(ctx context.Context, cursor string) error {
	position, _, _ := strings.Cut(cursor, "-")
	_, err := c.tables.UpdateItem(ctx, &dynamodb.UpdateItemInput{
		TableName: aws.String(checkpointTable), Key: checkpointKey,
		UpdateExpression:          aws.String("SET feed_position = :position"),
		ExpressionAttributeValues: attributeMap{":position": encodeString(position)},
	})
	return err
}

// storeVerdict commits a verdict with its record's sequence number, unless an
// earlier attempt or another instance has. So a crash can neither skip nor repeat one.
func (c *consumer) storeVerdict(ctx context.Context, sequenceNumber string, item attributeMap) error {
	_, err := c.tables.TransactWriteItems(
		ctx,
		&dynamodb.TransactWriteItemsInput{TransactItems: []types.TransactWriteItem{
			{Update: &types.Update{
				TableName: aws.String(checkpointTable), Key: checkpointKey,
				UpdateExpression:          aws.String("SET last_verdict = :number"),
				ConditionExpression:       aws.String("attribute_not_exists(last_verdict) OR last_verdict < :number"),
				ExpressionAttributeValues: attributeMap{":number": encodeString(sequenceNumber)},
			}},
			{Put: &types.Put{TableName: aws.String(verdictTable), Item: item}},
		}},
	)
	canceled, isCanceled := errors.AsType[*types.TransactionCanceledException](err)
	if isCanceled && aws.ToString(canceled.CancellationReasons[0].Code) == "ConditionalCheckFailed" {
		return nil
	}
	return err
}
