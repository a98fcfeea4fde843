// Command feed-check reads the output of `lamina feed` for the tables of the benchmark's `peak` workload.
// With -kafka or -webhook it reads what such a sink gets.
// It checks that the cursors rise and that each line is one whole payment or settlement, and prints their counts.
//
// It searches the text instead of parsing it, so that a few cores follow the benchmark's full rate.
package main

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"strconv"
	"sync"

	"github.com/beacon-ledger/lamina/internal/follower"
)

const blockBytes int = 1 << 20

type totals struct {
	paymentCount, settlementCount, amountSum int64
	firstCursor, cursor                      string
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
	t.firstCursor, t.cursor = cmp.Or(t.firstCursor, cursor), cursor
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
		return fmt.Errorf("%d balances and %d amounts are neither a payment nor a settlement", len(balances),
			len(amounts))
	default:
		first, second := balances[0]-balances[1], balances[2]-balances[3]
		if first+second != 0 || max(first, second) != amounts[0] {
			return fmt.Errorf("a payment of %d changes balances by %d and %d", amounts[0], first, second)
		}
		t.paymentCount, t.amountSum = t.paymentCount+1, t.amountSum+amounts[0]
	}
	return nil
}

// addBlock adds the totals of the lines that follow those of t.
func (t *totals) addBlock(block totals) error {
	if block.firstCursor <= t.cursor {
		return fmt.Errorf("the cursor %s does not follow %s", block.firstCursor, t.cursor)
	}
	t.paymentCount += block.paymentCount
	t.settlementCount += block.settlementCount
	t.amountSum += block.amountSum
	t.cursor = block.cursor
	return nil
}

func checkBlock(block []byte) (sums totals) {
	for line := range bytes.Lines(block) {
		if err := sums.addLine(bytes.TrimSuffix(line, []byte("\n"))); err != nil {
			log.Fatalf("%v: %s", err, line)
		}
	}
	return sums
}

// checkBlocks starts the check of each block of whole lines, and sends the channel of its result.
func checkBlocks(input io.Reader, results chan<- chan totals) {
	defer close(results)
	buffers := sync.Pool{New: func() any { return new([blockBytes]byte) }}
	var rest []byte
	for isEnd := false; !isEnd; {
		buffer := buffers.Get().(*[blockBytes]byte)
		size := copy(buffer[:], rest)
		count, err := io.ReadFull(input, buffer[size:])
		block := buffer[:size+count]
		isEnd = errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		if !isEnd && err != nil {
			log.Fatal(err)
		}
		if lineEnd := bytes.LastIndexByte(block, '\n') + 1; !isEnd && lineEnd > 0 {
			block, rest = block[:lineEnd], append(rest[:0], block[lineEnd:]...)
		}
		if len(block) > 0 {
			result := make(chan totals, 1)
			results <- result
			go func() {
				result <- checkBlock(block)
				buffers.Put(buffer)
			}()
		}
	}
}

func main() {
	brokerAndTopic := flag.String("kafka", "", "read the committed messages of HOST:PORT/TOPIC, to their present end")
	address := flag.String("webhook", "", "receive a feed's requests at HOST:PORT, until SIGTERM")
	createsTopic := flag.Bool("create", false, "create the topic of -kafka, and exit")
	flag.Parse()
	if *createsTopic {
		if err := createTopic(*brokerAndTopic); err != nil {
			log.Fatal(err)
		}
		return
	}
	var input io.Reader = os.Stdin
	if *brokerAndTopic != "" {
		input = startSource(func(lines io.Writer) error { return copyTopic(lines, *brokerAndTopic) })
	} else if *address != "" {
		input = startSource(func(lines io.Writer) error { return copyRequests(lines, *address) })
	}
	results := make(chan chan totals, runtime.GOMAXPROCS(0))
	go checkBlocks(input, results)
	var sums totals
	for result := range results {
		if err := sums.addBlock(<-result); err != nil {
			log.Fatal(err)
		}
	}
	fmt.Printf("payments=%d settlements=%d amount_sum=%d\n", sums.paymentCount, sums.settlementCount, sums.amountSum)
}
