package item

import (
	"testing"

	"github.com/go-faster/jx"
)

const paymentJSON = `{"payer_id":{"S":"acct_0000000012345678"},"payment_id":{"S":"pay_01HZX3K9Q7M2V8N4B6C5D0E1FG"},` +
	`"merchant_id":{"S":"acct_0000000000004410"},"order_id":{"S":"ord_7c1d52e09ab34f6688d1"},"device_id":{"S":"dev_52e09ab34f66"},` +
	`"status":{"S":"PENDING"},"amount":{"N":"125.50"},"fee":{"N":"3.94"},"currency":{"S":"EUR"},"created_at":{"N":"1799380399123"},` +
	`"method":{"S":"card_visa_4242"},"captured":{"BOOL":false},` +
	`"description":{"S":"Two ceramic table lamps with linen shades, express delivery to the billing address, gift wrapping included"},` +
	`"user_agent":{"S":"Mozilla/5.0 (iPhone; CPU iPhone OS 19_1 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Mobile/15E148"}}`

func runBenchmark(b *testing.B, name string, operation func() error) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if err := operation(); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func BenchmarkPayment(b *testing.B) {
	payment := mustDecodeJSON(b, paymentJSON)
	settled := payment.With("status", String("SETTLED"))
	text, encoded := []byte(paymentJSON), Append(nil, payment)
	var buffer []byte
	var decoder JSONDecoder
	var input jx.Decoder
	runBenchmark(b, "DecodeJSON", func() error {
		input.ResetBytes(text)
		_, err := decoder.DecodeItem(&input)
		return err
	})
	runBenchmark(b, "AppendJSON", func() error { buffer = AppendJSON(buffer[:0], payment); return nil })
	runBenchmark(b, "Decode", func() error { _, err := Decode(encoded); return err })
	runBenchmark(b, "Append", func() error { buffer = Append(buffer[:0], payment); return nil })
	runBenchmark(b, "AppendDifference", func() error { buffer = AppendDifference(buffer[:0], settled, payment); return nil })
}

func BenchmarkAddNumbers(b *testing.B) {
	amount := mustParseNumber(b, "125.50")
	for _, text := range []string{"1048576.25", "123456789012345678901234567890.25"} {
		balance := mustParseNumber(b, text)
		runBenchmark(b, "balance="+text, func() error { _, err := AddNumbers(balance, amount); return err })
	}
}
