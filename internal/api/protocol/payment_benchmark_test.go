package protocol

import (
	"fmt"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

// BenchmarkPayment makes one payment through each of its two calls.
func BenchmarkPayment(b *testing.B) {
	const values = `"ExpressionAttributeValues":{":amount":{"N":"1"},":now":{"N":"%[1]d"}}`
	for operation, format := range map[string]string{
		"TransactWriteItems": `{"ClientRequestToken":"token-%[1]d","TransactItems":[
			{"Put":{"TableName":"payments","ConditionExpression":"attribute_not_exists(id)",
				"Item":{"id":{"S":"%[1]d"},"a":{"N":"1"},"b":{"S":"EUR"},"c":{"S":"PENDING"},"d":{"S":"alice"},"e":{"S":"bob"},"f":{"N":"%[1]d"}}}},
			{"Update":{` + aliceTarget + `,"UpdateExpression":"SET balance = balance - :amount, updated = :now","ConditionExpression":"balance >= :amount",` + values + `}},
			{"Update":{"TableName":"accounts","Key":{"id":{"S":"bob"}},"UpdateExpression":"SET balance = balance + :amount, updated = :now",` + values + `}}]}`,
		"ExecuteTransaction": `{"ClientRequestToken":"token-%[1]d","TransactStatements":[
			{"Statement":"INSERT INTO payments VALUE {'id': ?, 'a': ?, 'b': ?, 'c': ?, 'd': ?, 'e': ?, 'f': ?}",
				"Parameters":[{"S":"%[1]d"},{"N":"1"},{"S":"EUR"},{"S":"PENDING"},{"S":"alice"},{"S":"bob"},{"N":"%[1]d"}]},
			{"Statement":"UPDATE accounts SET balance = balance - ?, updated = ? WHERE id = ? AND balance >= ?","Parameters":[{"N":"1"},{"N":"%[1]d"},{"S":"alice"},{"N":"1"}]},
			{"Statement":"UPDATE accounts SET balance = balance + ?, updated = ? WHERE id = ?","Parameters":[{"N":"1"},{"N":"%[1]d"},{"S":"bob"}]}]}`,
	} {
		b.Run(operation, func(b *testing.B) {
			f := newFixture(b, kvtest.NewModel())
			for _, id := range []string{"alice", "bob"} {
				f.checkRows("INSERT INTO accounts VALUE {'id': '"+id+"', 'balance': 1e12}", ``)
			}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if response := f.sendCall(operation, fmt.Sprintf(format, i)); response.Status != 200 {
					b.Fatalf("%s", response.Body)
				}
			}
		})
	}
}
