package protocol

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

// drawUpdate returns the members of a random update of alice.
func drawUpdate(random *rand.Rand) string {
	draw := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	drawPath := func() string { return draw("a", "b", "c", "l[0]", "l[1]", "l[3]") }
	drawOperand := func() string { return draw(":0", ":1", ":2", drawPath(), "if_not_exists("+drawPath()+", :1)") }
	drawTest := func() string {
		return draw("attribute_not_exists("+drawPath()+")", drawPath()+draw(" = ", " >= ")+draw(":0", ":1", ":2"), "size(l) = :2")
	}
	var assignments []string
	for range 1 + random.IntN(2) {
		assignments = append(assignments, drawPath()+" = "+drawOperand()+draw("", "", " + "+drawOperand(), " - :1"))
	}
	update := "SET " + strings.Join(assignments, ", ") + draw("", "", " ADD "+drawPath()+" :1", " REMOVE "+drawPath())
	return formatUpdate(update, draw("", drawTest(), drawTest()+draw(" OR ", " AND ")+drawTest()))
}

func TestAcceptedWriteWithoutATokenIsSafeToRepeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, random, acceptedCount := newFixture(t, kvtest.NewModel()), rand.New(rand.NewPCG(1, 9)), 0
		readItem := func() string { return string(f.sendCall("GetItem", `{`+aliceTarget+`}`).Body) }
		for trial := range 4000 {
			stored := `"id":{"S":"alice"},"l":{"L":[{"N":"1"},{"N":"2"}]}`
			for _, name := range []string{"a", "b", "c"} {
				if value := random.IntN(4); value < 3 {
					stored += fmt.Sprintf(`,%q:{"N":"%d"}`, name, value)
				}
			}
			f.caller.InvocationID = ""
			f.requireSuccess("PutItem", `{"TableName":"accounts","Item":{`+stored+`}}`)
			operation, body := "UpdateItem", `{`+drawUpdate(random)+`}`
			if trial%2 == 0 {
				operation, body = "TransactWriteItems", `{"TransactItems":[{"Put":{"TableName":"payments","Item":`+aliceKey+`}},{"Update":`+body+`}]}`
			}
			if f.sendCall(operation, body).Status != 200 {
				continue
			}
			acceptedCount++
			expected := readItem()
			// With an id, the repetition is not itself subject to the rule under test.
			f.caller.InvocationID = fmt.Sprint(trial)
			f.sendCall(operation, body)
			if actual := readItem(); actual != expected {
				t.Fatalf("%s on {%s} gave %s, and its repetition %s", body, stored, expected, actual)
			}
		}
		if acceptedCount < 400 {
			t.Errorf("only %d writes were accepted", acceptedCount)
		}
	})
}
