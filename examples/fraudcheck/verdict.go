package main

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/dynamodb/attributevalue"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	streamtypes "github.com/aws/aws-sdk-go-v2/service/dynamodbstreams/types"
)

const (
	verdictTable = "fraud_verdicts"
	// A payment is suspicious if it exceeds this multiple of the payer's previous one.
	maxAmountRatio = 10
)

type verdict struct {
	PayerID string `dynamodbav:"payer_id"`
	// PaymentNumber counts the payer's payments from 1, in commit order.
	PaymentNumber int64  `dynamodbav:"payment_number"`
	PaymentID     string `dynamodbav:"payment_id"`
	Amount        int64  `dynamodbav:"amount"`
	IsSuspicious  bool   `dynamodbav:"is_suspicious"`
}

// checkPayment returns the write that stores the verdict on a new payment, and no
// write for any other record.
func (c *consumer) checkPayment(ctx context.Context, record streamtypes.Record) ([]types.TransactWriteItem, error) {
	if record.EventName != streamtypes.OperationTypeInsert {
		return nil, nil
	}
	payment, err := attributevalue.FromDynamoDBStreamsMap(record.Dynamodb.NewImage)
	if err != nil {
		return nil, err
	}
	var current verdict
	if err := attributevalue.UnmarshalMap(payment, &current); err != nil {
		return nil, err
	}
	previous, err := c.loadLastVerdict(ctx, current.PayerID)
	if err != nil {
		return nil, err
	}
	current.PaymentNumber = previous.PaymentNumber + 1
	current.IsSuspicious = previous.PaymentNumber > 0 && current.Amount > maxAmountRatio*previous.Amount
	item, err := attributevalue.MarshalMap(current)
	return []types.TransactWriteItem{{Put: &types.Put{TableName: aws.String(verdictTable), Item: item}}}, err
}

// loadLastVerdict returns the zero verdict for a new payer.
func (c *consumer) loadLastVerdict(ctx context.Context, payerID string) (last verdict, err error) {
	output, err := c.tables.Query(ctx, &dynamodb.QueryInput{
		TableName: aws.String(verdictTable), ScanIndexForward: aws.Bool(false), Limit: aws.Int32(1),
		KeyConditionExpression:    aws.String("payer_id = :payer"),
		ExpressionAttributeValues: attributeMap{":payer": encodeString(payerID)},
	})
	if err == nil && len(output.Items) > 0 {
		err = attributevalue.UnmarshalMap(output.Items[0], &last)
	}
	return last, err
}
