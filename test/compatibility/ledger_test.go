package compatibility

import (
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const (
	// ledgerClientCount clients write at once, so that adds get corrections and the other writes form groups.
	ledgerClientCount = 12
	// ledgerRoundCount rounds are recorded: one that storage has flushed, and one that is only in the commit log.
	ledgerRoundCount = 2
	ledgerTables     = `"TableNames":["accounts","entries"]`
)

var ledgerRegions = nodeRegions{"ohio", "virginia", "oregon"}

func (s *scenario) createLedgerTables() {
	s.recordSuccess("CreateTable", `{"TableName":"entries",%s,%s,"AttributeDefinitions":[%s,{"AttributeName":"kind","AttributeType":"S"}],%s,
		"GlobalSecondaryIndexes":[{"IndexName":"by-kind","KeySchema":[{"AttributeName":"kind","KeyType":"HASH"}],
			"Projection":{"ProjectionType":"INCLUDE","NonKeyAttributes":["totals"]}}]}`, onDemand, keyedByID, idAttribute, formatStream("NEW_AND_OLD_IMAGES"))
	s.recordSuccess("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"running"},"balance":{"N":"0"}}}`)
	s.recordSuccess("PutItem", `{"TableName":"entries","Item":{"id":{"S":"summary"},"kind":{"S":"summary"},"note":{"S":"opened"},"state":{"S":"OPEN"},
		"totals":{"M":{"EUR":{"N":"0"},"USD":{"N":"0"},"last":{"S":"none"}}}}}`)
}

// listLedgerWrites returns adds on map entries and on a constant, a check of their item, and a write with new_value.
// Each changes an item, so each is a transaction of the feed.
func listLedgerWrites(number int) []call {
	const summary = `"TableName":"entries","Key":{"id":{"S":"summary"}}`
	writes := []call{
		newCall("UpdateItem", `{%s,"UpdateExpression":"SET totals.EUR = totals.EUR + :amount","ReturnValues":"ALL_NEW",
			"ExpressionAttributeValues":{":amount":{"N":"1.25"}}}`, summary),
		newCall("UpdateItem", `{%s,"UpdateExpression":"SET totals.#last = :name, totals.USD = totals.USD + :amount","ReturnValues":"UPDATED_OLD",
			"ExpressionAttributeNames":{"#last":"last"},"ExpressionAttributeValues":{":name":{"S":"client %d"},":amount":{"N":"2"}}}`, summary, number),
		newCall("TransactWriteItems", `{"TransactItems":[{"Put":{"TableName":"entries","Item":{"id":{"S":"checked-%d"}}}},{"ConditionCheck":{%s,
			"ConditionExpression":"#state = :open","ExpressionAttributeNames":{"#state":"state"},"ExpressionAttributeValues":{":open":{"S":"OPEN"}}}}]}`, number, summary),
		newCall("TransactWriteItems", `{"TransactItems":[
			{"Update":{"TableName":"accounts","Key":{"id":{"S":"running"}},"UpdateExpression":"ADD balance :one","ExpressionAttributeValues":{":one":{"N":"1"}}}},
			{"Update":{"TableName":"entries","Key":{"id":{"S":"entry-%d"}},"UpdateExpression":"SET balance = new_value(0, balance)"}}]}`, number),
	}
	for index := range writes {
		writes[index].IdempotencyKey = fmt.Sprintf("ledger-%d-%d", number, index)
	}
	return writes
}

func (s *scenario) writeLedgerRound(round int) {
	var running sync.WaitGroup
	results := make([][]call, ledgerClientCount)
	for index := range results {
		running.Go(func() {
			for _, request := range listLedgerWrites(round*ledgerClientCount + index) {
				results[index] = append(results[index], s.sendCall(request))
			}
		})
	}
	running.Wait()
	for _, clientResults := range results {
		for _, result := range clientResults {
			s.recordWrite(http.StatusOK, result)
		}
	}
}

// recordFeed reads the feed in small pages, so that the transcript has cursors inside group commits.
func (s *scenario) recordFeed() {
	until := s.requireSuccess("GetTransactions", `{%s,"From":"oldest","Limit":0}`, ledgerTables).Response["LatestSequenceNumber"]
	s.FeedCursor = "oldest"
	for hasMore := true; hasMore; {
		page := s.recordRead("GetTransactions", `{%s,"From":%q,"Until":%q,"Limit":5}`, ledgerTables, s.FeedCursor, until)
		s.FeedCursor, hasMore = page["Cursor"].(string), page["HasMore"] == true
	}
}

func (s *scenario) writeLedger() {
	s.recordSuccess("CreateTable", `{"TableName":"accounts",%s,%s,"AttributeDefinitions":[%s],%s}`, onDemand, keyedByID, idAttribute, formatStream("NEW_AND_OLD_IMAGES"))
	s.createLedgerTables()
	for round := range ledgerRoundCount {
		time.Sleep(time.Duration(round) * (wire.FlushInterval + 3*time.Second))
		s.writeLedgerRound(round)
	}
	for index, request := range s.Writes {
		s.Writes[index] = s.sendCall(request)
	}
	s.recordRead("Scan", `{"TableName":"accounts"}`)
	s.recordRead("Scan", `{"TableName":"entries"}`)
	s.recordRead("Scan", `{"TableName":"entries","IndexName":"by-kind"}`)
	s.recordFeed()
}

func TestOpensLedgerInThreeRegionsOfEarlierReleases(t *testing.T) {
	runForEachRelease(t, releases[3:], "ledger", func(t *testing.T, directory string, recorded transcript) {
		network := simnet.New(1)
		defer startClusterInRegions(t, extractDisks(t, filepath.Join(directory, "ledger.tar.gz")), network, ledgerRegions)()
		connection := store.Connect(network.NewHost("api").Dial, storeAddresses, wire.Location{Region: ledgerRegions[0]})
		defer connection.Close()
		waitUntilReadable(t, connection)
		status, err := connection.GetStatus(t.Context())
		laminatest.RequireNoError(t, err)
		var regions []string
		for _, region := range status.Regions {
			regions = append(regions, region.Name)
		}
		laminatest.RequireEqual(t, "regions", regions, ledgerRegions[:])

		laminatest.RequireNoError(t, catalog.ClaimFormat(t.Context(), connection))
		service := table.NewService(table.Config{Store: connection})
		api := newHandlerClient(t, service)
		for _, expected := range recorded.Writes {
			checkResponse(api, "retry", expected)
		}
		checkReads(api, recorded)

		const recordedCount = ledgerRoundCount * ledgerClientCount
		writes := listLedgerWrites(recordedCount)
		for _, request := range writes {
			laminatest.RequireEqual(t, "status of a new write", api.sendCall(request).Status, http.StatusOK)
		}
		transactions := api.requireSuccess("GetTransactions", `{%s,"From":%q}`, ledgerTables, recorded.FeedCursor).Response["Transactions"].([]any)
		laminatest.RequireEqual(t, "transaction count after the recorded cursor", len(transactions), len(writes))
		balance := getMember(transactions, len(writes)-1, "Records", 1, "dynamodb", "NewImage", "balance", "N")
		laminatest.RequireEqual(t, "running balance", balance, any(fmt.Sprint(recordedCount+1)))

		reports, err := service.Verify(t.Context(), nil)
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "verified table count", len(reports), 2)
		for _, report := range reports {
			laminatest.RequireEqual(t, "problem count of "+report.TableName, len(report.Problems), 0)
		}
	})
}
