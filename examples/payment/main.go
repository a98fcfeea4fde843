// Payment makes one payment exactly once, on the README's tables, and prints its
// outcome. After "unknown", run it again with the same flags, at any later time.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"

	"github.com/beacon-ledger/lamina/examples/endpoint"
)

// Every other failure, such as a panic (2) or any failure under `go run` (1), reads as unknown.
var exitCodes = map[Outcome]int{Paid: 0, Unknown: 1, Declined: 3, Invalid: 4}

func main() {
	outcome, err := runCommand(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	fmt.Println(outcome)
	os.Exit(exitCodes[outcome])
}

func runCommand(arguments []string) (Outcome, error) {
	payment := Payment{Attempt: 1}
	flags := flag.NewFlagSet("payment", flag.ContinueOnError) // ExitOnError exits with 0, which means paid, after -h.
	flags.StringVar(&payment.ID, "id", "", "id of the order")
	flags.Func("attempt", "raise this `integer` by one to try again after a decline (default 1)", newDecimalParser(&payment.Attempt))
	flags.StringVar(&payment.PayerID, "payer", "", "account to debit")
	flags.StringVar(&payment.MerchantID, "merchant", "", "account to credit")
	flags.Func("amount", "`integer` amount in minor currency units", newDecimalParser(&payment.Amount))
	flags.StringVar(&payment.CreatedAt, "created-at", "", "time of the order, such as 2027-01-08T12:00:00Z")
	timeout := flags.Duration("timeout", time.Minute, "time after which the outcome is reported as unknown")
	switch err := flags.Parse(arguments); {
	case err != nil:
		return Invalid, nil // Parse has printed err.
	case flags.NArg() > 0:
		return Invalid, fmt.Errorf("argument %q belongs to no flag", flags.Arg(0))
	case *timeout <= 0:
		return Invalid, fmt.Errorf("timeout %v must be positive", *timeout)
	}
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	return SubmitPayment(ctx, dynamodb.NewFromConfig(endpoint.LoadConfig()), payment)
}

// newDecimalParser replaces flag.Int64Var, which reads a zero-padded number as octal.
func newDecimalParser(target *int64) func(string) error {
	return func(text string) (err error) {
		*target, err = strconv.ParseInt(text, 10, 64)
		return err
	}
}
