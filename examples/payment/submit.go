package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/dynamodb/attributevalue"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"github.com/beacon-ledger/lamina/examples/endpoint"
)

// Outcome is what the caller may tell the payer.
type Outcome string

const (
	// Paid means that the payer was charged once, by this call or an earlier one.
	Paid Outcome = "paid"
	// Declined means that the balance was insufficient. To try again, raise Attempt.
	Declined Outcome = "declined"
	// Invalid means that the payment is malformed, or that another payment has its id.
	Invalid Outcome = "invalid"
	// Unknown means that the payer may have been charged, or may yet be. Submit the
	// same Payment again. Never report a failure, and never use a new id.
	Unknown Outcome = "unknown"
)

const (
	// requestTimeout exceeds the server's 5 s deadline, so that its answer normally arrives.
	requestTimeout = 7 * time.Second
	minBackoff     = 50 * time.Millisecond
	maxBackoff     = 2 * time.Second
)

// errInsufficientBalance is not yet a decline: that is final only once it is stored.
var errInsufficientBalance = errors.New("the balance is insufficient")

// SubmitPayment pays an order, or records its decline. The error is the cause of an
// Invalid or Unknown outcome.
func SubmitPayment(ctx context.Context, client *dynamodb.Client, payment Payment) (Outcome, error) {
	if err := payment.validateFields(); err != nil {
		return Invalid, err
	}
	outcome, err := runTransaction(ctx, client, payment, payment.buildCharge(), Paid)
	if !errors.Is(err, errInsufficientBalance) {
		return outcome, err
	}
	return runTransaction(ctx, client, payment, payment.buildDecline(), Declined)
}

// runTransaction sends the same request until it has a result or ctx ends. It returns
// onSuccess if the transaction commits.
func runTransaction(ctx context.Context, client *dynamodb.Client, payment Payment, transaction *dynamodb.TransactWriteItemsInput, onSuccess Outcome) (Outcome, error) {
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		err := sendRequest(ctx, client, transaction)
		if err == nil {
			return onSuccess, nil
		}
		if !endpoint.IsTransient(err) {
			return classifyFailure(payment, err)
		}
		select {
		case <-ctx.Done():
			return Unknown, err
		case <-time.After(rand.N(backoff)):
		}
	}
}

func sendRequest(ctx context.Context, client *dynamodb.Client, transaction *dynamodb.TransactWriteItemsInput) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := client.TransactWriteItems(ctx, transaction, func(options *dynamodb.Options) { options.Retryer = aws.NopRetryer{} })
	return err
}

// classifyFailure accepts only the transaction's own result as final. Any other
// error, even a throttle or a bad signature, says nothing about earlier requests.
func classifyFailure(payment Payment, err error) (Outcome, error) {
	if _, isMismatch := errors.AsType[*types.IdempotentParameterMismatchException](err); isMismatch {
		return Invalid, fmt.Errorf("id %q belongs to another payment: %w", payment.ID, err)
	}
	canceled, isCanceled := errors.AsType[*types.TransactionCanceledException](err)
	if !isCanceled {
		return Unknown, err
	}
	reasons := canceled.CancellationReasons
	if item := reasons[orderIndex].Item; item != nil {
		return classifyOrder(payment, item)
	}
	hasFailedCondition := func(index int) bool {
		return index < len(reasons) && aws.ToString(reasons[index].Code) == "ConditionalCheckFailed"
	}
	switch {
	case hasFailedCondition(guardIndex):
		return Invalid, fmt.Errorf("id %q was paid by another payer", payment.ID)
	case hasFailedCondition(debitIndex):
		return Unknown, errInsufficientBalance
	}
	return Unknown, err
}

// classifyOrder returns the outcome that an earlier request stored in the order's item.
func classifyOrder(payment Payment, item map[string]types.AttributeValue) (Outcome, error) {
	order := storedPayment{Payment: Payment{Attempt: payment.Attempt}}
	switch err := attributevalue.UnmarshalMap(item, &order); {
	case err != nil:
		return Unknown, err
	case order.DeclinedAttempt > 0:
		return Declined, nil
	case order.Payment != payment:
		return Invalid, fmt.Errorf("id %q belongs to another payment", payment.ID)
	}
	return Paid, nil
}
