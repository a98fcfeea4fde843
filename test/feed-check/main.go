// Command feed-check reads the output of `lamina feed` for the tables of the benchmark's `peak` workload.
// It checks that the cursors rise and that each line is one whole payment or settlement, and prints their counts.
//
// It searches the text instead of parsing it, so that one core follows the benchmark's full rate.
package main

import (
	"bufio"
	"bytes"
	"fmt"
	"log"
	"os"
	"strconv"

	"github.com/beacon-ledger/lamina/internal/follower"
)

const maxLineBytes int = 16 << 20

type totals struct {
	paymentCount, settlementCount, amountSum int64
	cursor                                   string
}

// appendNumbers appends the value of each number attribute that starts with prefix.
func appendNumbers(numbers []int64, line []byte, prefix string) ([]int64, error) {
	for {
		_, rest, isFound := bytes.Cut(line, []byte(prefix))
		if !isFound {
			return numbers, nil
		}
		digits, rest, _ := bytes.Cut(rest, []byte(`"`))
		number, err := strconv.ParseInt(string(digits), 10, 64)
		if err != nil {
			return nil, err
		}
		numbers, line = append(numbers, number), rest
	}
}

func (t *totals) addLine(line []byte) error {
	cursor, isValid := follower.FindCursor(line)
	if !isValid || cursor <= t.cursor {
		return fmt.Errorf("the cursor does not follow %s", t.cursor)
	}
	t.cursor = cursor
	// Each record has its new image before its old one.
	balances, err := appendNumbers(make([]int64, 0, 4), line, `balance":{"N":"`)
	if err != nil {
		return err
	}
	amounts, err := appendNumbers(make([]int64, 0, 2), line, `amount":{"N":"`)
	switch {
	case err != nil:
		return err
	case len(balances) == 0 && len(amounts) == 2 && amounts[0] == amounts[1]:
		t.settlementCount++
	case len(balances) != 4 || len(amounts) != 1:
		return fmt.Errorf("%d balances and %d amounts are neither a payment nor a settlement", len(balances), len(amounts))
	default:
		first, second := balances[0]-balances[1], balances[2]-balances[3]
		if first+second != 0 || max(first, second) != amounts[0] {
			return fmt.Errorf("a payment of %d changes balances by %d and %d", amounts[0], first, second)
		}
		t.paymentCount, t.amountSum = t.paymentCount+1, t.amountSum+amounts[0]
	}
	return nil
}

func main() {
	var sums totals
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(make([]byte, maxLineBytes), maxLineBytes)
	for lines.Scan() {
		if err := sums.addLine(lines.Bytes()); err != nil {
			log.Fatalf("%v: %s", err, lines.Bytes())
		}
	}
	if err := lines.Err(); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("payments=%d settlements=%d amount_sum=%d cursor=%s\n",
		sums.paymentCount, sums.settlementCount, sums.amountSum, sums.cursor)
}
