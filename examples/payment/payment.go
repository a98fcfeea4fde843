package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/dynamodb/attributevalue"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
)

const maxTokenLength = 36

// The indexes of the transaction's actions, and so of its cancellation reasons.
const (
	insertIndex = iota
	debitIndex
	creditIndex
)

// Payment determines the whole request. The caller stores it before the first
// attempt, because a retry with any other value, such as a later CreatedAt, is a
// different request.
type Payment struct {
	ID         string `dynamodbav:"payment_id"`
	PayerID    string `dynamodbav:"payer_id"`
	MerchantID string `dynamodbav:"merchant_id"`
	Amount     int64  `dynamodbav:"amount"`
	CreatedAt  string `dynamodbav:"created_at"`
}

func (p Payment) validateFields() error {
	switch {
	case p.ID == "" || len(p.ID) > maxTokenLength:
		return fmt.Errorf("id %q must have 1 to %d bytes", p.ID, maxTokenLength)
	case p.PayerID == "" || p.MerchantID == "" || p.PayerID == p.MerchantID:
		return fmt.Errorf("payer %q and merchant %q must be two different accounts", p.PayerID, p.MerchantID)
	case p.Amount <= 0:
		return fmt.Errorf("amount %d must be positive", p.Amount)
	}
	if _, err := time.Parse(time.RFC3339, p.CreatedAt); err != nil {
		return fmt.Errorf("created-at %q must be an RFC 3339 time, such as 2027-01-08T12:00:00Z", p.CreatedAt)
	}
	return nil
}

func (p Payment) buildTransaction() (*dynamodb.TransactWriteItemsInput, error) {
	if err := p.validateFields(); err != nil {
		return nil, err
	}
	item, err := attributevalue.MarshalMap(p)
	if err != nil {
		return nil, err
	}
	item["status"] = &types.AttributeValueMemberS{Value: "PENDING"}
	debit := p.buildAccountUpdate(p.PayerID, "SET balance = balance - :amount")
	debit.ConditionExpression = aws.String("balance >= :amount")
	return &dynamodb.TransactWriteItemsInput{
		// For ten minutes, the token replays the first result, even a decline.
		ClientRequestToken: aws.String(p.ID),
		TransactItems: []types.TransactWriteItem{
			// After that, this condition prevents a second charge.
			insertIndex: {Put: &types.Put{
				TableName: aws.String("payments"), Item: item,
				ConditionExpression:                 aws.String("attribute_not_exists(payment_id)"),
				ReturnValuesOnConditionCheckFailure: types.ReturnValuesOnConditionCheckFailureAllOld,
			}},
			debitIndex:  {Update: debit},
			creditIndex: {Update: p.buildAccountUpdate(p.MerchantID, "ADD balance :amount")},
		},
	}, nil
}

func (p Payment) buildAccountUpdate(accountID, expression string) *types.Update {
	return &types.Update{
		TableName:                 aws.String("accounts"),
		Key:                       map[string]types.AttributeValue{"account_id": &types.AttributeValueMemberS{Value: accountID}},
		UpdateExpression:          aws.String(expression),
		ExpressionAttributeValues: map[string]types.AttributeValue{":amount": &types.AttributeValueMemberN{Value: strconv.FormatInt(p.Amount, 10)}},
	}
}
