package main

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/dynamodb/attributevalue"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
)

// isOpen is the condition of every write to an order's item: the order is not paid,
// and this attempt was not declined. It needs no token, so it holds at any delay.
const isOpen = "attribute_not_exists(payment_id) OR declined_attempt < :attempt"

// guardPrefix starts the key of an order's guard item in the table accounts. The order's
// own item is keyed by its payer too, so only the guard stops a second payer.
const guardPrefix = "order#"

// The protocol's limits on key values.
const (
	maxPartitionKeyBytes = 2048
	maxSortKeyBytes      = 1024
)

// The indexes of the transaction's actions, and so of its cancellation reasons.
const (
	orderIndex = iota
	debitIndex
	creditIndex
	guardIndex
)

// Payment determines the whole request. The caller stores it before it sends
// anything, because a retry with any other value, such as a later CreatedAt, is a
// different request.
type Payment struct {
	// ID is the id of the order, unique among all payers. It stays the same after a decline.
	ID         string `dynamodbav:"payment_id"`
	PayerID    string `dynamodbav:"payer_id"`
	MerchantID string `dynamodbav:"merchant_id"`
	Amount     int64  `dynamodbav:"amount"`
	CreatedAt  string `dynamodbav:"created_at"`
	// Attempt counts from 1. It rises only after the outcome Declined, never for a retry.
	Attempt int64 `dynamodbav:"-"`
}

// storedPayment is an order's item. DeclinedAttempt is set until the order is paid.
type storedPayment struct {
	Payment
	Status          string `dynamodbav:"status"`
	DeclinedAttempt int64  `dynamodbav:"declined_attempt,omitempty"`
}

func (p Payment) validateFields() error {
	switch {
	case p.Attempt < 1:
		return fmt.Errorf("attempt %d must be at least 1", p.Attempt)
	case p.PayerID == p.MerchantID:
		return fmt.Errorf("payer %q and merchant %q must be two different accounts", p.PayerID, p.MerchantID)
	case strings.HasPrefix(p.PayerID, guardPrefix) || strings.HasPrefix(p.MerchantID, guardPrefix):
		return fmt.Errorf("payer %q and merchant %q must not start with %q", p.PayerID, p.MerchantID, guardPrefix)
	case p.Amount <= 0:
		return fmt.Errorf("amount %d must be positive", p.Amount)
	}
	if _, err := time.Parse(time.RFC3339, p.CreatedAt); err != nil {
		return fmt.Errorf("created-at %q must be an RFC 3339 time, such as 2027-01-08T12:00:00Z", p.CreatedAt)
	}
	return errors.Join(
		validateKey("id", p.ID, maxSortKeyBytes), validateKey("created-at", p.CreatedAt, maxSortKeyBytes),
		validateKey("payer", p.PayerID, maxPartitionKeyBytes), validateKey("merchant", p.MerchantID, maxPartitionKeyBytes))
}

// validateKey requires UTF-8 because the SDK replaces other bytes, which makes different keys equal.
func validateKey(name, value string, maxBytes int) error {
	if value == "" || len(value) > maxBytes || !utf8.ValidString(value) {
		return fmt.Errorf("%s %.40q must be 1 to %d bytes of UTF-8", name, value, maxBytes)
	}
	return nil
}

// buildCharge returns the transaction that pays the order.
func (p Payment) buildCharge() *dynamodb.TransactWriteItemsInput {
	debit := p.buildAccountUpdate(p.PayerID, "SET balance = balance - :amount")
	debit.ConditionExpression = aws.String("balance >= :amount")
	return &dynamodb.TransactWriteItemsInput{
		ClientRequestToken: p.buildToken("guarded charge"),
		TransactItems: []types.TransactWriteItem{
			orderIndex:  {Put: p.buildOrderPut(storedPayment{Payment: p, Status: "PENDING"})},
			debitIndex:  {Update: debit},
			creditIndex: {Update: p.buildAccountUpdate(p.MerchantID, "ADD balance :amount")},
			guardIndex:  {Put: p.buildGuardPut()},
		},
	}
}

// buildDecline returns the transaction that makes a decline final. Without it, a late
// retry could charge the payer after the balance has grown.
func (p Payment) buildDecline() *dynamodb.TransactWriteItemsInput {
	put := p.buildOrderPut(storedPayment{Payment: p, Status: "DECLINED", DeclinedAttempt: p.Attempt})
	return &dynamodb.TransactWriteItemsInput{
		ClientRequestToken: p.buildToken("decline"),
		TransactItems:      []types.TransactWriteItem{orderIndex: {Put: put}},
	}
}

// buildToken returns the same token for all retries of one step of one attempt.
func (p Payment) buildToken(step string) *string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %d %s", p.PayerID, p.ID, p.Attempt, step))
	return aws.String(hex.EncodeToString(digest[:16]))
}

func (p Payment) buildOrderPut(order storedPayment) *types.Put {
	item, _ := attributevalue.MarshalMap(order) // Strings and integers always encode.
	return &types.Put{
		TableName:                           aws.String("payments"),
		Item:                                item,
		ConditionExpression:                 aws.String(isOpen),
		ExpressionAttributeValues:           map[string]types.AttributeValue{":attempt": encodeInteger(p.Attempt)},
		ReturnValuesOnConditionCheckFailure: types.ReturnValuesOnConditionCheckFailureAllOld,
	}
}

func (p Payment) buildGuardPut() *types.Put {
	return &types.Put{
		TableName:           aws.String("accounts"),
		Item:                map[string]types.AttributeValue{"account_id": &types.AttributeValueMemberS{Value: guardPrefix + p.ID}},
		ConditionExpression: aws.String("attribute_not_exists(account_id)"),
	}
}

func (p Payment) buildAccountUpdate(accountID, expression string) *types.Update {
	return &types.Update{
		TableName:                 aws.String("accounts"),
		Key:                       map[string]types.AttributeValue{"account_id": &types.AttributeValueMemberS{Value: accountID}},
		UpdateExpression:          aws.String(expression),
		ExpressionAttributeValues: map[string]types.AttributeValue{":amount": encodeInteger(p.Amount)},
	}
}

func encodeInteger(value int64) types.AttributeValue {
	return &types.AttributeValueMemberN{Value: strconv.FormatInt(value, 10)}
}
