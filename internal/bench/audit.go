package bench

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/bench/digest"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

const (
	segmentsPerGenerator = 16
	scanConcurrency      = 32
	maxListedDifferences = 10
)

// tableSummary condenses any part of the tables and indexes into constant space.
type tableSummary struct {
	Items           [tableCount]digest.Digest
	ItemBytes       int64
	Balances        digest.Digest // the multiplicity of an account is its balance
	Declined        digest.Digest // payments with an amount that no balance covers
	ExpectedEntries [indexCount]digest.Digest
	Entries         [indexCount]digest.Digest
	// AccountEntries holds the entries of the accounts' index, which equal their items.
	AccountEntries digest.Digest
	// AccountPosition and EntryPositions are empty unless the payments are entries; see entries.go.
	AccountPosition, EntryPositions digest.Digest
	// SampledCount counts the payments that were looked up in every index.
	SampledCount int64
}

func (s *tableSummary) addItem(data *dataset, table tableID, item *image) {
	element := data.newElement(table, item)
	s.Items[table].Add(element, 1)
	s.ItemBytes += int64(item.size)
	if table == accountsTable {
		s.Balances.Add(digest.Element{ID: element.ID}, item.getInteger(attributeBalance))
		data.addAccountPosition(&s.AccountPosition, element.ID, item)
		return
	}
	data.addEntry(&s.EntryPositions, item, 1)
	if item.getInteger(attributeAmount) >= declinedAmount {
		s.Declined.Add(element, 1)
	}
	for index := range paymentIndexes {
		element.Hash = paymentIndexes[index].hashProjection(item, data.workload)
		s.ExpectedEntries[index].Add(element, 1)
	}
}

func (s *tableSummary) merge(other *tableSummary) {
	for table := range s.Items {
		s.Items[table].Merge(&other.Items[table])
	}
	s.ItemBytes += other.ItemBytes
	s.SampledCount += other.SampledCount
	s.Balances.Merge(&other.Balances)
	s.AccountEntries.Merge(&other.AccountEntries)
	s.AccountPosition.Merge(&other.AccountPosition)
	s.EntryPositions.Merge(&other.EntryPositions)
	s.Declined.Merge(&other.Declined)
	for index := range s.Entries {
		s.ExpectedEntries[index].Merge(&other.ExpectedEntries[index])
		s.Entries[index].Merge(&other.Entries[index])
	}
}

// scanSource is a table or an index.
type scanSource struct {
	table tableID
	index int // into paymentIndexes, or noIndex or accountIndex
}

const noIndex, accountIndex int = -1, -2

func (g *generator) listAccountSources() []scanSource {
	if g.data.accountIndexKey == nil || g.config.ReuseAccounts {
		return []scanSource{{accountsTable, noIndex}}
	}
	return []scanSource{{accountsTable, noIndex}, {accountsTable, accountIndex}}
}

func listPaymentSources() []scanSource {
	var sources []scanSource
	// The indexes with hot values come first because their segments are the least even.
	for _, index := range [indexCount]int{merchantIndex, statusIndex, payerIndex, orderIndex, deviceIndex} {
		sources = append(sources, scanSource{paymentsTable, index})
	}
	return append(sources, scanSource{paymentsTable, noIndex})
}

// summaryGroup merges the summaries of concurrent reads.
type summaryGroup struct {
	*errgroup.Group
	mutex sync.Mutex // guards total
	total tableSummary
}

func newSummaryGroup(ctx context.Context) (*summaryGroup, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanConcurrency)
	return &summaryGroup{Group: group}, ctx
}

func (s *summaryGroup) startPart(tableName string, read func() (*tableSummary, error)) {
	s.Go(func() error {
		summary, err := read()
		if err != nil {
			return fmt.Errorf("scan %s: %w", tableName, err)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.total.merge(summary)
		return nil
	})
}

// summarizeTables returns this generator's part of auditInput.After.
func (g *generator) summarizeTables(ctx context.Context) (*tableSummary, error) {
	if !g.config.ReuseHistory {
		return g.scanSources(ctx, append(listPaymentSources(), g.listAccountSources()...)...)
	}
	accounts, err := g.scanSources(ctx, g.listAccountSources()...)
	if err != nil {
		return nil, err
	}
	payments, err := g.readOwnPayments(ctx)
	payments.merge(accounts)
	return payments, err
}

// scanSources summarizes this generator's segments of each source.
func (g *generator) scanSources(ctx context.Context, sources ...scanSource) (*tableSummary, error) {
	group, ctx := newSummaryGroup(ctx)
	bounds := g.listWindowBounds()
	for _, source := range sources {
		tableName := g.tableNames[source.table]
		for segment := g.config.GeneratorIndex; segment < segmentsPerGenerator*g.config.GeneratorCount; segment += g.config.GeneratorCount {
			group.startPart(tableName, func() (*tableSummary, error) { return g.scanSegment(ctx, source, segment) })
		}
		for window := g.config.GeneratorIndex; source.index == statusIndex && window+1 < len(bounds); window += g.config.GeneratorCount {
			group.startPart(tableName, func() (*tableSummary, error) { return g.querySettledWindow(ctx, bounds[window], bounds[window+1]) })
		}
	}
	return &group.total, group.Wait()
}

func (g *generator) scanSegment(ctx context.Context, source scanSource, segment int) (*tableSummary, error) {
	var summary tableSummary
	prefix := fmt.Sprintf(`{"TableName":%q,"Segment":%d,"TotalSegments":%d`, g.tableNames[source.table], segment, segmentsPerGenerator*g.config.GeneratorCount)
	visit := func(item *image) { summary.addItem(g.data, source.table, item) }
	if source.index == accountIndex {
		prefix += fmt.Sprintf(`,"IndexName":%q`, accountIndexName)
		visit = func(item *image) { summary.AccountEntries.Add(g.data.newElement(source.table, item), 1) }
	} else if source.index != noIndex {
		prefix += fmt.Sprintf(`,"IndexName":%q`, paymentIndexes[source.index].name)
		visit = func(item *image) { summary.Entries[source.index].Add(g.data.newElement(source.table, item), 1) }
	}
	if source.index == statusIndex {
		return g.scanStatusSegment(ctx, prefix)
	}
	return &summary, g.readPages(ctx, wire.Scan, prefix, visit, nil)
}

// readPages visits every item of the Scan or Query whose body starts with prefix.
// chooseStartKey, if not nil, may replace each LastEvaluatedKey.
func (g *generator) readPages(ctx context.Context, operation wire.Operation, prefix string, visit func(*image), chooseStartKey func([]byte) []byte) error {
	caller := g.client.AcquireCaller()
	defer caller.Release()
	var item image
	for body := []byte(prefix + "}"); ; {
		response, err := caller.Call(ctx, wire.NewRequest(operation, body))
		if err != nil {
			return err
		}
		decoder := wire.NewDecoder(response.Body)
		startKey := decodePage(decoder, &item, func() { visit(&item) })
		if startKey == nil || decoder.Err() != nil {
			return decoder.Err()
		}
		if chooseStartKey != nil {
			startKey = chooseStartKey(startKey)
		}
		body = fmt.Appendf(body[:0], `%s,"ExclusiveStartKey":%s}`, prefix, startKey)
	}
}

// auditInput is what the final checks compare. The inputs of all generators must be merged first.
type auditInput struct {
	Before, After        tableSummary
	AcknowledgedPayments digest.Digest
	BalanceChanges       digest.Digest
	StreamChanges        [tableCount]digest.Digest
}

func (a *auditInput) merge(other *auditInput) {
	a.Before.merge(&other.Before)
	a.After.merge(&other.After)
	a.AcknowledgedPayments.Merge(&other.AcknowledgedPayments)
	a.BalanceChanges.Merge(&other.BalanceChanges)
	for table := range a.StreamChanges {
		a.StreamChanges[table].Merge(&other.StreamChanges[table])
	}
}

// auditTables adds a violation for each final check that fails.
func (g *generator) auditTables(input *auditInput) {
	before, after := &input.Before, &input.After
	if expected, actual := before.Balances.Count(), after.Balances.Count(); actual != expected {
		g.violations.addViolation(CheckMoneyConserved, "the balances sum to %d cents, expected %d (%+d)", actual, expected, actual-expected)
	}
	expectedBalances := before.Balances
	expectedBalances.Merge(&input.BalanceChanges)
	g.compareDigests(CheckAppliedOnce, "cents in the accounts, against the acknowledged payments", accountsTable, &expectedBalances, &after.Balances)
	expectedPayments := before.Items[paymentsTable]
	expectedPayments.Merge(&input.AcknowledgedPayments)
	g.compareDigests(CheckAppliedOnce, "payment items, against the acknowledged writes", paymentsTable, &expectedPayments, &after.Items[paymentsTable])
	g.compareDigests(CheckDeclined, "items of declined payments", paymentsTable, &digest.Digest{}, &after.Declined)
	for index, definition := range paymentIndexes {
		if g.config.ReuseHistory && index != statusIndex {
			continue // It was checked by sample.
		}
		g.compareDigests(CheckIndex, "entries of "+definition.name+", against the table", paymentsTable, &after.ExpectedEntries[index], &after.Entries[index])
	}
	if len(g.listAccountSources()) > 1 {
		subject := "entries of " + accountIndexName + ", against the table"
		g.compareDigests(CheckIndex, subject, accountsTable, &after.Items[accountsTable], &after.AccountEntries)
	}
	g.auditEntries(input)
	// In an unbroken chain each old image cancels the previous new image, which leaves the final item.
	for table := range tableCount {
		replayed, expected := before.Items[table], after.Items[table]
		if table == paymentsTable {
			expected.Merge(&after.EntryPositions)
		}
		replayed.Merge(&input.StreamChanges[table])
		g.compareDigests(CheckStreamChain, "items replayed from the stream of "+g.tableNames[table]+", against the table", table, &expected, &replayed)
	}
}

func (g *generator) compareDigests(check Check, subject string, table tableID, expected, actual *digest.Digest) {
	differences, equal := digest.Compare(expected, actual)
	if equal {
		return
	}
	var listed []string
	for _, difference := range differences[:min(len(differences), maxListedDifferences)] {
		listed = append(listed, fmt.Sprintf("%s %+d", g.data.formatID(table, difference.ID), difference.Excess))
	}
	detail := "too many differences to list"
	if len(listed) > 0 {
		detail = fmt.Sprintf("at least %d differences (+ excess, - missing): %s", len(differences), strings.Join(listed, ", "))
	}
	g.violations.addViolation(check, "%s: count %d, expected %d; %s", subject, actual.Count(), expected.Count(), detail)
}
