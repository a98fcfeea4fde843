package partiql

import (
	"cmp"
	"context"
	"slices"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
)

// maxRangesPerPage is the key limit of BatchGetItem.
const maxRangesPerPage = 100

// termCost is the admission cost of planning or compiling one term.
const termCost = 64

// selection is the execution of one page of a SELECT.
type selection struct {
	service   *table.Service
	statement *Statement
	options   Options
	table     *catalog.Table
	index     *catalog.Index // nil for the table itself.
	planner   planner
	start     cursor
	// filter is compiled from filterTerms, which the next range usually has too.
	filter      *expr.Condition
	filterTerms []*expr.Term
}

// bindSelect resolves the statement's index.
func (e *Executor) bindSelect(descriptor *catalog.Table, statement *Statement) (s selection, err error) {
	s = selection{service: e.service, statement: statement, table: descriptor}
	keySchema := descriptor.KeySchema
	if statement.indexName != "" {
		s.index = descriptor.FindIndex(statement.indexName)
		if s.index == nil {
			return s, item.ValidationErrorf("The table does not have the specified index")
		}
		keySchema = s.index.KeySchema
	}
	s.planner, err = newPlanner(keySchema)
	if err != nil {
		return s, err
	}
	return s, statement.columnError
}

func (s *selection) readPage(ctx context.Context) (result Result, err error) {
	s.start, err = s.statement.parseCursor(s.options.NextToken)
	if err != nil {
		return result, err
	}
	termCount, _ := s.planner.measurePlan(s.statement.where)
	if err := admission.Prepay(ctx, termCost*termCount); err != nil {
		return result, err
	}
	ranges, isScan, err := s.planner.planRanges(s.statement.where)
	if err != nil {
		return result, err
	}
	isDescending, err := s.planner.orderRanges(ranges, isScan, s.statement.orderBy)
	switch {
	case err != nil:
		return result, err
	case isScan:
		return s.scanItems(ctx)
	case len(ranges) == 0: // The conditions on the key contradict each other.
		return result, nil
	case s.start.rangeIndex >= len(ranges):
		return result, errInvalidToken
	}
	pageRanges := s.selectPageRanges(ranges)
	var next cursor
	if s.hasOnlyWholeKeys(pageRanges) {
		result, next, err = s.getItems(ctx, pageRanges)
	} else {
		result, next, err = s.queryItems(ctx, pageRanges, isDescending)
	}
	next.rangeIndex += s.start.rangeIndex
	if err == nil && next.rangeIndex < len(ranges) {
		result.NextToken = s.statement.formatCursor(next)
	}
	return result, err
}

// selectPageRanges returns the ranges that this page may read. A Query refuses a
// filter on an attribute that its index lacks. Unless ORDER BY forbids it, DynamoDB
// first returns the other ranges, and reports the refusal on the page after them.
func (s *selection) selectPageRanges(ranges []keyRange) []keyRange {
	var readable, refused []keyRange
	for _, r := range ranges {
		if s.index != nil && s.statement.orderBy == nil && slices.ContainsFunc(r.filter, s.readsUnprojected) {
			refused = append(refused, r)
		} else {
			readable = append(readable, r)
		}
	}
	if s.start.rangeIndex >= len(readable) {
		return refused[:1]
	}
	return readable[s.start.rangeIndex:min(len(readable), s.start.rangeIndex+maxRangesPerPage)]
}

func (s *selection) readsUnprojected(term *expr.Term) bool {
	return (term.Path != nil && !index.IsProjected(s.table, s.index, term.Path[0].Name)) || slices.ContainsFunc(term.Operands, s.readsUnprojected)
}

// hasOnlyWholeKeys reports whether each range is one item's key, and the limit allows
// them all. They are then read in one round trip instead of one each.
func (s *selection) hasOnlyWholeKeys(ranges []keyRange) bool {
	isPartial := func(r keyRange) bool { return s.planner.sort.Name != "" && !r.sort.isPoint() }
	return s.index == nil && s.start.startKey == nil && (s.options.Limit == 0 || s.options.Limit >= len(ranges)) && !slices.ContainsFunc(ranges, isPartial)
}

// getItems returns a cursor that counts from ranges[0], as queryItems does.
func (s *selection) getItems(ctx context.Context, ranges []keyRange) (result Result, next cursor, err error) {
	request := &table.ReadRequest{Operation: table.BatchGetItem, ReturnCapacity: s.options.ReturnCapacity}
	for _, r := range ranges {
		key := item.Item{{Name: s.planner.partition.Name, Value: r.partition}}
		if r.sort.isPoint() {
			key = key.With(s.planner.sort.Name, r.sort.low.value)
		}
		get := s.statement.buildGet(key)
		if r.filter != nil {
			get.Projection = nil
		}
		request.Gets = append(request.Gets, get)
	}
	response, err := s.service.Read(ctx, request)
	if err != nil {
		return result, next, err
	}
	stepCount := 0
	for i, found := range response.Items {
		if stepCount >= expr.MaxPageFilterSteps {
			break
		}
		filter, err := s.compileFilter(ctx, ranges[i].filter)
		if err != nil {
			return result, next, err
		}
		stepCount += filter.CountSteps() + filter.CountSearchSteps(found)
		next.rangeIndex++
		if found != nil && filter.Matches(found) {
			result.Items = append(result.Items, s.statement.selectColumns(found))
		}
	}
	result.Capacity, result.JSONSize = response.Capacity, response.JSONSize
	return result, next, nil
}

// compileFilter returns the filter of one range, and charges for one evaluation of it.
func (s *selection) compileFilter(ctx context.Context, conjuncts []*expr.Term) (filter *expr.Condition, err error) {
	if !slices.Equal(conjuncts, s.filterTerms) {
		s.filterTerms = conjuncts
		s.filter, err = s.statement.expressions.CompileFilter(conjuncts...)
	}
	return s.filter, cmp.Or(err, ctx.Err(), admission.Spend(ctx, s.filter.CountSteps()))
}

func (s *Statement) buildGet(key item.Item) table.Get {
	return table.Get{TableName: s.TableName, Key: key, Projection: s.projection, ConsistentRead: s.ConsistentRead}
}

func (s *selection) newPageRequest(filter *expr.Condition) table.PageRequest {
	return table.PageRequest{
		TableName:       s.statement.TableName,
		IndexName:       s.statement.indexName,
		Filter:          filter,
		AllowsKeyFilter: true,
		Projection:      s.statement.projection,
		Limit:           s.options.Limit,
		ConsistentRead:  s.statement.ConsistentRead,
		ReturnCapacity:  s.options.ReturnCapacity,
	}
}

func (s *selection) queryItems(ctx context.Context, ranges []keyRange, isDescending bool) (result Result, next cursor, err error) {
	requests := make([]table.PageRequest, len(ranges))
	for i, r := range ranges {
		keyCondition, conjuncts := s.planner.buildConditions(r)
		filter, err := s.compileFilter(ctx, conjuncts)
		if err != nil {
			return result, next, err
		}
		requests[i] = s.newPageRequest(filter)
		requests[i].KeyCondition, requests[i].Descending = keyCondition, isDescending
	}
	requests[0].ExclusiveStartKey = s.start.startKey
	page, finishedCount, err := s.service.QueryRanges(ctx, requests)
	return s.convertPage(page), cursor{finishedCount, page.LastEvaluatedKey}, err
}

func (s *selection) scanItems(ctx context.Context) (Result, error) {
	filter, err := s.statement.expressions.CompileFilter(s.statement.where...)
	if err != nil {
		return Result{}, err
	}
	request := s.newPageRequest(filter)
	request.ExclusiveStartKey = s.start.startKey
	page, err := s.service.Scan(ctx, &request)
	result := s.convertPage(page)
	if page.LastEvaluatedKey != nil {
		result.NextToken = s.statement.formatCursor(cursor{startKey: page.LastEvaluatedKey})
	}
	return result, err
}

func (s *selection) convertPage(page table.PageResponse) Result {
	for i, it := range page.Items {
		page.Items[i] = s.statement.selectColumns(it)
	}
	return Result{Items: page.Items, JSONSize: page.JSONSize, Capacity: page.Capacity}
}
