package partiql

import "github.com/beacon-ledger/lamina/internal/item"

// findLastEvaluatedKey returns the key at which the page with nextToken ended. Clients take its absence
// for the last page, so a page that ended with a whole key range has the attributes that the range fixes.
func (s *selection) findLastEvaluatedKey(nextToken string) (item.Item, error) {
	next, err := s.statement.parseCursor(nextToken)
	if err != nil || next.startKey != nil || next.rangeIndex <= s.start.rangeIndex {
		return next.startKey, err
	}
	ranges, isScan, err := s.planner.planRanges(s.statement.where)
	if err == nil {
		_, err = s.planner.orderRanges(ranges, isScan, s.statement.orderBy)
	}
	if err != nil {
		return nil, err
	}
	last := s.selectPageRanges(ranges)[next.rangeIndex-s.start.rangeIndex-1]
	key := item.Item{{Name: s.planner.partition.Name, Value: last.partition}}
	if last.sort.isPoint() {
		key = key.With(s.planner.sort.Name, last.sort.low.value)
	}
	return key, nil
}
