// Payment makes one payment exactly once, on the README's tables, and prints its
// outcome. After "unknown", run it again with the same flags, at any later time.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"

	"github.com/beacon-ledger/lamina/examples/endpoint"
)

// Every other failure, such as a panic (2) or any failure under `go run` (1), reads as unknown.
var exitCodes = map[Outcome]int{Paid: 0, Unknown: 1, Declined: 3, Invalid: 4}

func main() {
	var payment Payment
	flag.StringVar(&payment.ID, "id", "", "id of the order")
	flag.Int64Var(&payment.Attempt, "attempt", 1, "raise this by one to try again after a decline")
	flag.StringVar(&payment.PayerID, "payer", "", "account to debit")
	flag.StringVar(&payment.MerchantID, "merchant", "", "account to credit")
	flag.Int64Var(&payment.Amount, "amount", 0, "amount in minor currency units")
	flag.StringVar(&payment.CreatedAt, "created-at", "", "time of the order, such as 2027-01-08T12:00:00Z")
	timeout := flag.Duration("timeout", time.Minute, "time after which the outcome is reported as unknown")
	flag.Parse()

	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	outcome, err := SubmitPayment(ctx, dynamodb.NewFromConfig(endpoint.LoadConfig()), payment)
	cancel()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	fmt.Println(outcome)
	os.Exit(exitCodes[outcome])
}
