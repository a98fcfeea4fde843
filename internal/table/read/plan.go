package read

import (
	"bytes"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file turns a Query or Scan into key ranges. It does no I/O.

const invalidStartKeyMessage = "The provided starting key is invalid"

// planScan is the rangePlanner of Scan.
func (p *pageReader) planScan() ([]kv.RangeRead, error) {
	startKey, err := p.encodeStartKey()
	if err != nil {
		return nil, err
	}
	segmentCount := max(1, p.request.TotalSegments)
	prefix, bucketCount := keys.ItemPrefix(p.table.ID), 1
	if p.index != nil {
		prefix = keys.IndexBucketPrefix(p.index.ID, 0)
		// A segment has all buckets of its values, because an entry that is added again can change its bucket.
		for valueHash, count := range p.index.BucketCounts {
			if keys.FindHashSegment(valueHash, segmentCount) == p.request.Segment {
				bucketCount = max(bucketCount, count)
			}
		}
	}
	read := kv.RangeRead{Range: keys.SegmentRange(prefix, p.request.Segment, segmentCount)}
	switch {
	case startKey == nil:
	case !read.Contains(startKey):
		return nil, item.ValidationErrorf(
			invalidStartKeyMessage+": Invalid ExclusiveStartKey. Please use ExclusiveStartKey with correct Segment. TotalSegments: %d Segment: %d",
			p.request.TotalSegments, p.request.Segment)
	default:
		read = read.ResumeAfter(startKey)
	}
	return p.listBucketReads(read, bucketCount), nil
}

// planQuery is the rangePlanner of Query.
func (p *pageReader) planQuery() ([]kv.RangeRead, error) {
	startKey, err := p.encodeStartKey()
	if err != nil {
		return nil, err
	}
	keySchema := p.getKeySchema()
	terms, err := orderKeyTerms(make([]expr.KeyTerm, 0, 2), keySchema, p.request.KeyCondition)
	if err != nil {
		return nil, err
	}
	for _, name := range p.request.Filter.AttributeNames() {
		if keySchema.Contains(name) && !p.request.AllowsKeyFilter {
			return nil, item.ValidationErrorf("Filter Expression can only contain non-primary key attributes: Primary key attribute: %s", name)
		}
	}
	prefix, bucketCount := p.encodePartition(terms[:len(keySchema.Partition)])
	read := kv.RangeRead{Range: buildSortRange(prefix, terms[len(keySchema.Partition):]), Reverse: p.request.Descending}
	switch {
	case startKey == nil:
	case !bytes.HasPrefix(startKey, prefix):
		return nil, item.ValidationErrorf("The provided starting key is outside query boundaries based on provided conditions")
	case !read.Contains(startKey):
		return nil, item.ValidationErrorf("The provided starting key does not match the range key predicate")
	default:
		read = read.ResumeAfter(startKey)
	}
	return p.listBucketReads(read, bucketCount), nil
}

// listBucketReads returns read, which is in bucket 0, for each bucket, or nil if it is empty.
func (p *pageReader) listBucketReads(read kv.RangeRead, bucketCount int) []kv.RangeRead {
	if read.IsEmpty() {
		return nil
	}
	reads := slices.Repeat([]kv.RangeRead{read}, bucketCount)
	for bucket := 1; bucket < bucketCount; bucket++ {
		reads[bucket].Range = moveToBucket(read.Range, keys.GetIndexBucketOffset(p.index.ID), bucket)
	}
	return reads
}

// encodeStartKey returns the key of ExclusiveStartKey in bucket 0, or nil.
func (p *pageReader) encodeStartKey() ([]byte, error) {
	cursor := p.request.ExclusiveStartKey
	if cursor == nil {
		return nil, nil
	}
	err := bind.ValidateKeyAttributes(p.table.KeySchema, cursor, false)
	if err == nil {
		err = bind.ValidateKeyAttributes(p.getKeySchema(), cursor, false)
	}
	if _, isMismatch := errors.AsType[*bind.KeyTypeError](err); isMismatch {
		return nil, item.ValidationErrorf(invalidStartKeyMessage)
	} else if err != nil {
		return nil, item.ValidationErrorf("%s: %v", invalidStartKeyMessage, err)
	}
	key, isValid := []byte(nil), len(p.extractCursor(cursor)) == len(cursor)
	if p.index == nil {
		key, _ = record.AppendKey(nil, p.table, cursor)
	} else {
		entry, hasEntry := index.BuildEntry(p.table, p.index, &record.Record{Image: record.NewInlineImage(cursor)}, p.reader.chunkSize)
		key, isValid = entry.Key, isValid && hasEntry
	}
	if !isValid {
		return nil, item.ValidationErrorf(invalidStartKeyMessage)
	}
	return key, nil
}

// encodePartition returns the key prefix of a partition value in bucket 0, and
// the value's bucket count.
func (p *pageReader) encodePartition(terms []expr.KeyTerm) (prefix []byte, bucketCount int) {
	prefix = make([]byte, 0, 64)
	if p.index == nil {
		prefix, _ = keys.AppendItemPartition(prefix, p.table.ID, terms[0].Value)
		return prefix, 1
	}
	values := make([]item.Value, 0, 4)
	for _, term := range terms {
		values = append(values, term.Value)
	}
	prefix, valueHash := keys.AppendIndexPartition(prefix, p.index.ID, 0, values)
	return prefix, p.index.GetBucketCount(valueHash)
}

// orderKeyTerms checks a key condition, and appends its terms to dst in the
// order of keySchema: all partition attributes, then a prefix of the sort attributes.
func orderKeyTerms(dst []expr.KeyTerm, keySchema catalog.KeySchema, terms []expr.KeyTerm) ([]expr.KeyTerm, error) {
	if err := checkSortTerms(keySchema, terms); err != nil {
		return nil, err
	}
	for _, part := range bind.SplitKeySchema(keySchema) {
		for _, attribute := range part.Attributes {
			isSort := len(dst) >= len(keySchema.Partition)
			if isSort && len(dst) == len(terms) {
				return dst, nil
			}
			i := findKeyTerm(terms, attribute.Name)
			if i < 0 {
				return nil, item.ValidationErrorf("Query condition missed key schema element: %s", attribute.Name)
			}
			dst = append(dst, terms[i])
			if err := validateTerm(part, attribute, terms[i], isSort && len(dst) == len(terms)); err != nil {
				return nil, err
			}
		}
	}
	if len(dst) < len(terms) {
		return nil, item.ValidationErrorf("Query key condition not supported")
	}
	return dst, nil
}

func findKeyTerm(terms []expr.KeyTerm, name string) int {
	return slices.IndexFunc(terms, func(term expr.KeyTerm) bool { return term.Name == name })
}

// checkSortTerms refuses more terms than a composite key has attributes, and a
// term on a sort attribute whose predecessor has no equality.
func checkSortTerms(keySchema catalog.KeySchema, terms []expr.KeyTerm) error {
	if attributeCount := len(keySchema.Partition) + len(keySchema.Sort); len(terms) > max(attributeCount, 2) {
		return item.ValidationErrorf("The number of query conditions (%d) exceeds the number of key attributes defined in the schema (%d)", len(terms), attributeCount)
	}
	for i := 1; i < len(keySchema.Sort); i++ {
		previousName, name := keySchema.Sort[i-1].Name, keySchema.Sort[i].Name
		if previous := findKeyTerm(terms, previousName); findKeyTerm(terms, name) >= 0 && (previous < 0 || terms[previous].Operator != expr.Equal) {
			return item.ValidationErrorf("RANGE key attributes %s must have equality conditions specified in the query "+
				"because a condition is present on key attribute %s", previousName, name)
		}
	}
	return nil
}

func validateTerm(part bind.KeyPart, attribute catalog.KeyAttribute, term expr.KeyTerm, allowsRange bool) error {
	switch {
	case term.Value.Type() != record.GetValueType(attribute):
		return item.InvalidParameterErrorf("Condition parameter type does not match schema type")
	case term.Operator != expr.Equal && !allowsRange:
		return item.ValidationErrorf("Query key condition not supported")
	case term.Operator == expr.Between:
		if err := part.ValidateSize(term.Name, term.Upper); err != nil {
			return err
		}
	}
	return part.ValidateSize(term.Name, term.Value)
}

// buildSortRange returns the keys under prefix whose sort values satisfy terms,
// of which only the last may be other than an equality.
func buildSortRange(prefix []byte, terms []expr.KeyTerm) kv.Range {
	for ; len(terms) > 0 && terms[0].Operator == expr.Equal; terms = terms[1:] {
		prefix = item.AppendKey(prefix, terms[0].Value)
	}
	prefix = slices.Clip(prefix)
	keyRange := kv.PrefixRange(prefix)
	if len(terms) == 0 {
		return keyRange
	}
	term := terms[0]
	switch bound := item.AppendKey(prefix, term.Value); term.Operator {
	case expr.Less:
		keyRange.End = bound
	case expr.LessOrEqual:
		keyRange.End = kv.PrefixEnd(bound)
	case expr.Greater:
		keyRange.Begin = kv.PrefixEnd(bound)
	case expr.GreaterOrEqual:
		keyRange.Begin = bound
	case expr.Between:
		keyRange = kv.Range{Begin: bound, End: kv.PrefixEnd(item.AppendKey(prefix, term.Upper))}
	case expr.BeginsWith:
		keyRange = kv.PrefixRange(item.AppendKeyPrefix(prefix, term.Value))
	}
	return keyRange
}
