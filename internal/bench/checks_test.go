package bench

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// corruption applies inject to the calls of one operation whose body contains bodyText.
type corruption struct {
	name      string
	operation wire.Operation
	bodyText  string
	inject    fault
	expected  []Check
}

var declinedAmountPattern = regexp.MustCompile(`"N":"\d{16}"`)

func restrictFault(operation wire.Operation, bodyText string, inject fault) fault {
	return func(call *interceptedCall) (int, string) {
		if call.operation == operation && strings.Contains(call.body, bodyText) {
			return inject(call)
		}
		return call.forward()
	}
}

func replaceInResponse(pattern, replacement string) fault {
	compiled := regexp.MustCompile(pattern)
	return func(call *interceptedCall) (int, string) {
		status, body := call.forward()
		return status, compiled.ReplaceAllString(body, replacement)
	}
}

// modifyList changes the array in the named member of each response in which it is not empty.
func modifyList(member string, modify func([]json.RawMessage) []json.RawMessage) fault {
	return func(call *interceptedCall) (int, string) {
		status, body := call.forward()
		var members map[string]json.RawMessage
		var list []json.RawMessage
		if json.Unmarshal([]byte(body), &members) != nil || json.Unmarshal(members[member], &list) != nil || len(list) == 0 {
			return status, body
		}
		members[member], _ = json.Marshal(modify(list))
		modified, _ := json.Marshal(members)
		return status, string(modified)
	}
}

func dropOneElement(member string) fault {
	var dropped atomic.Bool
	return modifyList(member, func(list []json.RawMessage) []json.RawMessage {
		if dropped.Swap(true) {
			return list
		}
		return list[1:]
	})
}

func reverseList(list []json.RawMessage) []json.RawMessage {
	slices.Reverse(list)
	return list
}

// reverseImages reverses the records of a page but leaves the sequence numbers rising.
func reverseImages(records []json.RawMessage) []json.RawMessage {
	pattern := regexp.MustCompile(`"SequenceNumber":"\d+"`)
	reversed := reverseList(slices.Clone(records))
	for index := range reversed {
		reversed[index] = pattern.ReplaceAll(reversed[index], pattern.Find(records[index]))
	}
	return reversed
}

// corruptOnePayment applies inject to every copy of the first Pay call that can commit.
func corruptOnePayment(inject fault) fault {
	var selectedBody atomic.Value
	return func(call *interceptedCall) (int, string) {
		if !declinedAmountPattern.MatchString(call.body) {
			selectedBody.CompareAndSwap(nil, call.body)
		}
		if selectedBody.Load() == call.body {
			return inject(call)
		}
		return call.forward()
	}
}

func cacheResponses() fault {
	var responses sync.Map
	return func(call *interceptedCall) (int, string) {
		status, body := call.forward()
		cached, _ := responses.LoadOrStore(call.body, body)
		return status, cached.(string)
	}
}

func listWriteCorruptions() []corruption {
	return []corruption{
		{"payer is debited twice", wire.TransactWriteItems, "", corruptOnePayment(func(call *interceptedCall) (int, string) {
			status, body := call.forward()
			// An extra debit under another token, with no credit.
			call.body = regexp.MustCompile(`","TransactItems":\[.*?(\{"Update".*),\{"Update".*`).ReplaceAllString(call.body, `-2","TransactItems":[$1]}`)
			call.forward()
			return status, body
		}), []Check{CheckAppliedOnce, CheckMoneyConserved}},
		{"payment is charged twice", wire.TransactWriteItems, "", corruptOnePayment(func(call *interceptedCall) (int, string) {
			status, body := call.forward()
			call.body = regexp.MustCompile(`","TransactItems":\[.*?(\{"Update")`).ReplaceAllString(call.body, `-2","TransactItems":[$1`)
			call.forward()
			return status, body
		}), []Check{CheckAppliedOnce}},
		{"acknowledged Settle is lost", wire.UpdateItem, "", func(*interceptedCall) (int, string) { return http.StatusOK, "{}" },
			[]Check{CheckAppliedOnce, CheckReadAfterWrite}},
		{"declined payment is stored", wire.TransactWriteItems, "", func(call *interceptedCall) (int, string) {
			status, body := call.forward()
			if declinedAmountPattern.MatchString(call.body) {
				call.operation, call.body = wire.PutItem, regexp.MustCompile(`"Put":(.*?)\},\{"Update"`).FindStringSubmatch(call.body)[1]
				call.forward()
			}
			return status, body
		}, []Check{CheckAppliedOnce, CheckDeclined}},
		{"decline is reported as success", wire.TransactWriteItems, "", func(call *interceptedCall) (int, string) {
			if declinedAmountPattern.MatchString(call.body) {
				return http.StatusOK, "{}"
			}
			return call.forward()
		}, []Check{CheckResponse}},
		{"duplicate has another result", wire.TransactWriteItems, "", func(call *interceptedCall) (int, string) {
			status, body := call.forward()
			if status == http.StatusOK {
				body = fmt.Sprintf(`{"Endpoint":%q}`, call.request.Host)
			}
			return status, body
		}, []Check{CheckDuplicate}},
	}
}

func listReadCorruptions() []corruption {
	staleRead, brokenChain := []Check{CheckReadAfterWrite}, []Check{CheckStreamChain}
	corruptions := []corruption{
		{"account is stale", wire.GetItem, "account_id", cacheResponses(), staleRead},
		{"payment is stale", wire.GetItem, "payment_id", cacheResponses(), staleRead},
		{"merchant page is stale", wire.Query, "by_merchant", cacheResponses(), staleRead},
		{"order page is empty", wire.Query, "by_order", replaceInResponse(`\[.*\]`, "[]"), staleRead},
		{"pending page has settled payments", wire.Query, "by_status", func(call *interceptedCall) (int, string) {
			call.body = strings.Replace(call.body, statusPending, statusSettled, 1)
			return replaceInResponse(statusSettled, statusPending)(call)
		}, staleRead},
		{"page is out of order", wire.Query, "by_status", modifyList("Items", reverseList), []Check{CheckResponse}},
		{"projected attribute is stale", wire.Scan, "by_merchant", replaceInResponse(statusSettled, statusPending), []Check{CheckIndex}},
		{"record is missing", wire.GetRecords, "", dropOneElement("Records"), brokenChain},
		{"records are reordered", wire.GetRecords, "", modifyList("Records", reverseImages), brokenChain},
		{"sequence numbers repeat", wire.GetRecords, "", replaceInResponse(`"SequenceNumber":"\d+"`, `"SequenceNumber":"1"`), brokenChain},
		{"images differ from the table", wire.GetRecords, "", replaceInResponse(`"USD"`, `"EUR"`), brokenChain},
	}
	for _, index := range paymentIndexes {
		corruptions = append(corruptions, corruption{"entry of " + index.name + " is missing", wire.Scan, index.name, dropOneElement("Items"), []Check{CheckIndex}})
	}
	return corruptions
}

func TestEachCorruptionFailsItsChecks(t *testing.T) {
	for _, test := range slices.Concat(listWriteCorruptions(), listReadCorruptions()) {
		t.Run(test.name, func(t *testing.T) {
			runWithServer(t, func(t *testing.T, server *testServer) {
				report := runGenerator(t, server.newClient(t, restrictFault(test.operation, test.bodyText, test.inject)), newTestConfig(Peak))
				if actual := slices.Sorted(maps.Keys(report.ViolationsByCheck)); !slices.Equal(actual, test.expected) || report.GatesPassed {
					t.Errorf("violations are %+v, expected exactly the checks %v to fail", report.ViolationsByCheck, test.expected)
				}
			})
		})
	}
}

func TestWrongEntryFailsTheRunningBalanceCheck(t *testing.T) {
	for name, inject := range map[string]func(*interceptedCall) (int, string){
		"balance is that of another account": replaceInRequest("new_value(1, balance)", "new_value(0, balance)"),
		"number is repeated":                 replaceInRequest(`":one":{"N":"1"}`, `":one":{"N":"0"}`),
	} {
		t.Run(name, func(t *testing.T) {
			runWithServer(t, func(t *testing.T, server *testServer) {
				report := runGenerator(t, server.newClient(t, inject), newTestConfig(Ledger))
				if actual := slices.Collect(maps.Keys(report.ViolationsByCheck)); !slices.Equal(actual, []Check{CheckRunningBalance}) {
					t.Errorf("violations are %+v, expected only %s", report.ViolationsByCheck, CheckRunningBalance)
				}
			})
		})
	}
}

func replaceInRequest(old, replacement string) func(*interceptedCall) (int, string) {
	return func(call *interceptedCall) (int, string) {
		call.body = strings.Replace(call.body, old, replacement, 1)
		return call.forward()
	}
}
