package protocol

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

func TestUnpairedSurrogatesAreRefused(t *testing.T) {
	f := newFixture(t, kvtest.NewModel())
	for _, text := range []string{`\ud83d`, `a\uDE00`, `\ud83d\u0041`, `\ud83d\ud83d\ude00`, `\\\ud83d`, `\ud83d\\ude00`} {
		for _, call := range [][2]string{
			{"PutItem", `{"TableName":"accounts","Item":{"id":{"S":"TEXT"}}}`},
			{"PutItem", `{"TableName":"accounts","Item":{"id":{"S":"a"},"TEXT":{"N":"1"}}}`},
			{"Scan", `{"TableName":"accounts","ProjectionExpression":"#a","ExpressionAttributeNames":{"#a":"TEXT"}}`},
			{"ExecuteStatement", `{"Statement":"DELETE FROM accounts WHERE id = 'TEXT'"}`},
			{"LookupToken", `{"Token":"TEXT"}`},
		} {
			f.checkError(call[0], strings.Replace(call[1], "TEXT", text, 1), serialization, "is unpaired")
		}
	}
	for _, text := range []string{`\ud83d\ude00`, `\\ud83d`, `\ufffd`, `\"` + strings.Repeat("[", 1000)} {
		key := `{"id":{"S":"` + text + `"}}`
		f.requireSuccess("PutItem", `{"TableName":"accounts","Item":`+key+`}`)
		f.checkResult("GetItem", `{"TableName":"accounts","Key":`+key+`}`, `{"Item":`+key+`}`)
	}
}
