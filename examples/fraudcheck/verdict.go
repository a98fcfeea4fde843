package main

import (
	"cmp"
	"context"
	"fmt"
	"math/big"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/dynamodb/attributevalue"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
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

func (c *consumer) checkPage(ctx context.Context, page *feedPage) error {
	for _, transaction := range page.Transactions {
		for _, record := range transaction.Records {
			if err := c.checkPayment(ctx, record.DynamoDB); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkPayment stores the verdict on a new payment, and ignores any other record.
func (c *consumer) checkPayment(ctx context.Context, record change) error {
	if record.StreamViewType != "NEW_AND_OLD_IMAGES" {
		return fmt.Errorf("%w: the stream has %s, not NEW_AND_OLD_IMAGES", errPermanent, record.StreamViewType)
	}
	payment := record.NewImage
	if !isCharge(payment) || isCharge(record.OldImage) {
		return nil
	}
	amount := payment["amount"].N
	current := verdict{
		PayerID: payment["payer_id"].S, PaymentID: payment["payment_id"].S,
		Amount: attributevalue.Number(cmp.Or(amount, "0")),
	}
	previous, err := c.loadLastVerdict(ctx, current.PayerID)
	if err != nil {
		return err
	}
	current.PaymentNumber = previous.PaymentNumber + 1
	current.IsSuspicious = amount == "" ||
		(previous.PaymentNumber > 0 && exceedsMaxRatio(current.Amount, previous.Amount))
	item, err := attributevalue.MarshalMap(current)
	if err != nil {
		return err
	}
	return c.storeVerdict(ctx, record.SequenceNumber, item)
}

// isCharge reports whether payment has moved money.
func isCharge(payment image) bool { return len(payment) > 0 && payment["status"].S != "DECLINED" }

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
