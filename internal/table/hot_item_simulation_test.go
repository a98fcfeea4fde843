package table

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// TestHotItemLatency prints latencies in simulated time on the built-in store
// with a 3 ms round trip. It runs only if LAMINA_TEST_HOT_ITEMS is set.
func TestHotItemLatency(t *testing.T) {
	if os.Getenv("LAMINA_TEST_HOT_ITEMS") == "" {
		t.Skip("LAMINA_TEST_HOT_ITEMS is not set")
	}
	for name, rate := range map[string]int{"uniform": 5400, "peak": 5400, "hot": 10000, "fee": 5400, "meet": 2000, "mixed": 2000, "returns": 2000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { measureHotItemLatency(t, name, rate) })
		})
	}
}

func measureHotItemLatency(t *testing.T, workload string, rate int) {
	const payerCount, merchantCount, oneWayDelay = 100_000, 3333, 1200 * time.Microsecond
	store := storetest.Start(t, storetest.Options{NodeCount: 3, Seed: rand.Uint64()})
	storePaymentDescriptors(t, store.Admin)
	loader := NewService(Config{Store: store.Admin})
	for start := 0; start < payerCount+merchantCount+100; start += 100 {
		request := &WriteRequest{Operation: TransactWriteItems}
		for i := range 100 {
			request.Actions = append(request.Actions, Action{Kind: ActionPut, TableName: "accounts", Item: makeItem("account_id", formatID("a", start+i), "balance", 1_000_000, "updated_at", "never")})
		}
		mustWrite(t, loader, request)
	}
	cluster := &simulatedCluster{}
	var registries []*prometheus.Registry
	for i := range 8 {
		host := fmt.Sprint("api-", i)
		store.Network.SetDelay(host, oneWayDelay)
		store.Network.SetDelay(fmt.Sprint("store-", i), oneWayDelay)
		registries = append(registries, prometheus.NewRegistry())
		cluster.nodes = append(cluster.nodes, NewService(Config{
			Store: store.Connect(host, storetest.GetZone(i)), PeerAddress: strconv.Itoa(i), DecodeWrite: cluster.decodeWrite, Registerer: registries[i],
			Forward: func(ctx context.Context, address string, message []byte) ([]byte, error) {
				time.Sleep(time.Millisecond)
				return cluster.forward(ctx, address, message)
			},
		}))
	}
	var tasks, calls sync.WaitGroup
	for _, node := range cluster.nodes {
		tasks.Go(func() { node.sendHeartbeats(t.Context()) })
	}
	t.Cleanup(tasks.Wait)
	time.Sleep(3 * time.Second)

	expected := map[int]int{}
	makeTransfer := func(account, amount, i int) Action {
		action := makeCredit(formatID("a", account), 1)
		action.Update = compileUpdate("SET balance = balance + :0, updated_at = :1", amount, formatID("time", i))
		if expected[account] += amount; amount < 0 {
			action.Condition = compileCondition("balance >= :0", -amount)
		}
		return action
	}
	makeRequest := func(i int) *WriteRequest {
		payer, merchant := merchantCount+1+rand.IntN(payerCount), int(0.56*math.Pow(merchantCount/0.56, rand.Float64())+0.5)
		switch workload {
		case "uniform":
			merchant = rand.IntN(merchantCount)
		case "hot", "mixed", "returns":
			if merchant = 0; i%10 == 0 {
				payer, merchant = merchant, payer
			}
		case "meet":
			if merchant = rand.IntN(2); i%100 == 0 {
				payer = 1 - merchant
			}
		}
		request := makePayment(formatID("p", i), formatID("a", payer), formatID("a", merchant), 1)
		switch {
		case workload == "mixed" && i%100 == 1:
			request = makeSingleWrite(Action{Kind: ActionUpdate, TableName: "accounts", Item: makeItem("account_id", formatID("a", 0)), Update: compileUpdate("SET note = :0", i)})
		case workload == "returns":
			request = makeSingleWrite(makeTransfer(0, 1, i))
			request.ReturnValues = ReturnAllNew
		default:
			request.Actions = append(request.Actions[:1], makeTransfer(payer, -1, i), makeTransfer(merchant, 1, i))
		}
		if request.Identity.ClientToken = formatID("p", i); workload == "fee" {
			request.Actions = append(request.Actions, makeTransfer(0, 1, i))
		}
		return request
	}
	countAborts := func() (count float64) {
		for _, registry := range registries {
			for _, family := range must(registry.Gather()) {
				if family.GetName() == "lamina_write_conflicts_total" {
					count += family.GetMetric()[0].GetCounter().GetValue()
				}
			}
		}
		return count
	}
	warmupCount, count := rate/2, 2*rate
	if workload == "peak" || workload == "uniform" {
		warmupCount = 5 * rate
	}
	latencies := make([]time.Duration, warmupCount+count)
	var abortCount float64
	for i := range latencies {
		if i == warmupCount {
			abortCount = countAborts()
			cluster.forwardCount.Store(0)
		}
		request := makeRequest(i)
		if duplicate := *request; rand.IntN(40) == 0 {
			calls.Go(func() { cluster.sendWrite(t, cluster.nodes[(i+1)%8], &duplicate) })
		}
		calls.Go(func() { latencies[i] = cluster.sendWrite(t, cluster.nodes[i%8], request).Round(100 * time.Microsecond) })
		time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate)))
	}
	calls.Wait()
	latencies = latencies[warmupCount:]
	slices.Sort(latencies)
	fmt.Printf("RESULT %-8s p50 %v p90 %v p99 %v p99.9 %v aborts/call %.3f forwards/call %.2f\n", workload, latencies[count/2], latencies[count*9/10], latencies[count*99/100],
		latencies[count*999/1000], (countAborts()-abortCount)/float64(count), float64(cluster.forwardCount.Load())/float64(count))
	for account := range 20 {
		checkBalance(t, loader, formatID("a", account), 1_000_000+expected[account])
	}
}
