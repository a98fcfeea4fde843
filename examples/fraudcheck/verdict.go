package main

import (
	"context"
	"math/big"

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
	// Amount is an exact decimal. It is 0 if the payment has no numeric amount, which is suspicious.
	Amount       attributevalue.Number `dynamodbav:"amount"`
	IsSuspicious bool                  `dynamodbav:"is_suspicious"`
}

// checkPayment returns the write that stores the verdict on a new payment, and no
// write for any other record.
func (c *consumer) checkPayment(ctx context.Context, record streamtypes.Record) ([]types.TransactWriteItem, error) {
	image := record.Dynamodb.NewImage
	if !isCharge(image) || isCharge(record.Dynamodb.OldImage) {
		return nil, nil
	}
	current := verdict{PayerID: getString(image, "payer_id"), PaymentID: getString(image, "payment_id"), Amount: "0"}
	amount, hasAmount := image["amount"].(*streamtypes.AttributeValueMemberN)
	if hasAmount {
		current.Amount = attributevalue.Number(amount.Value)
	}
	previous, err := c.loadLastVerdict(ctx, current.PayerID)
	if err != nil {
		return nil, err
	}
	current.PaymentNumber = previous.PaymentNumber + 1
	current.IsSuspicious = !hasAmount || (previous.PaymentNumber > 0 && exceedsMaxRatio(current.Amount, previous.Amount))
	item, err := attributevalue.MarshalMap(current)
	return []types.TransactWriteItem{{Put: &types.Put{TableName: aws.String(verdictTable), Item: item}}}, err
}

// isCharge reports whether image is a payment that moved money.
func isCharge(image map[string]streamtypes.AttributeValue) bool {
	return len(image) > 0 && getString(image, "status") != "DECLINED"
}

func getString(image map[string]streamtypes.AttributeValue, name string) string {
	if value, isString := image[name].(*streamtypes.AttributeValueMemberS); isString {
		return value.Value
	}
	return ""
}

func exceedsMaxRatio(amount, previous attributevalue.Number) bool {
	// The protocol's numbers always parse.
	exactAmount, _ := new(big.Rat).SetString(amount.String())
	limit, _ := new(big.Rat).SetString(previous.String())
	return exactAmount.Cmp(limit.Mul(limit, big.NewRat(maxAmountRatio, 1))) > 0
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
