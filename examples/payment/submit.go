package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/feature/dynamodb/attributevalue"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/smithy-go"
)

// Outcome is what the caller may tell the payer.
type Outcome string

const (
	// Paid means that the payer was charged once, by this call or an earlier one.
	Paid Outcome = "paid"
	// Declined means that the balance was insufficient. Use a new id to try again.
	Declined Outcome = "declined"
	// Invalid means that the payment is malformed, or that another payment has its id.
	Invalid Outcome = "invalid"
	// Unknown means that the payer may have been charged, or may yet be. Submit the
	// same Payment again. Never report a failure, and never use a new id.
	Unknown Outcome = "unknown"
)

const (
	// attemptTimeout exceeds the server's 5 s deadline, so that its answer normally arrives.
	attemptTimeout = 7 * time.Second
	minBackoff     = 50 * time.Millisecond
	maxBackoff     = 2 * time.Second
)

// SubmitPayment sends the same request until it has a result or ctx ends. The
// error is the cause of an Invalid or Unknown outcome.
func SubmitPayment(ctx context.Context, client *dynamodb.Client, payment Payment) (Outcome, error) {
	transaction, err := payment.buildTransaction()
	if err != nil {
		return Invalid, err
	}
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		outcome, err := classifyResult(payment, sendAttempt(ctx, client, transaction))
		if outcome != Unknown || !isTransient(err) {
			return outcome, err
		}
		select {
		case <-ctx.Done():
			return Unknown, err
		case <-time.After(rand.N(backoff)):
		}
	}
}

func sendAttempt(ctx context.Context, client *dynamodb.Client, transaction *dynamodb.TransactWriteItemsInput) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	_, err := client.TransactWriteItems(ctx, transaction, func(options *dynamodb.Options) { options.Retryer = aws.NopRetryer{} })
	return err
}

// classifyResult accepts only the transaction's own result as final. Any other
// error, even a throttle or a bad signature, says nothing about earlier attempts.
func classifyResult(payment Payment, err error) (Outcome, error) {
	if err == nil {
		return Paid, nil
	}
	if _, isMismatch := errors.AsType[*types.IdempotentParameterMismatchException](err); isMismatch {
		return Invalid, fmt.Errorf("id %q belongs to another payment: %w", payment.ID, err)
	}
	canceled, isCanceled := errors.AsType[*types.TransactionCanceledException](err)
	if !isCanceled {
		return Unknown, err
	}
	if item := canceled.CancellationReasons[insertIndex].Item; item != nil {
		var existing Payment
		if err := attributevalue.UnmarshalMap(item, &existing); err != nil {
			return Unknown, err
		}
		if existing != payment {
			return Invalid, fmt.Errorf("id %q belongs to another payment", payment.ID)
		}
		return Paid, nil
	}
	if aws.ToString(canceled.CancellationReasons[debitIndex].Code) == "ConditionalCheckFailed" {
		return Declined, nil
	}
	return Unknown, err
}

// isTransient excludes the errors that need an operator, such as a missing table.
func isTransient(err error) bool {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok && apiError.ErrorCode() == "ThrottlingException" {
		return true
	}
	response, hasResponse := errors.AsType[*awshttp.ResponseError](err)
	return !hasResponse || response.HTTPStatusCode() != http.StatusBadRequest
}
