package kvtest

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// AddedValue is what one Add wrote to its key.
type AddedValue struct {
	shape uint64
	// paths holds those of all its fields, written or not.
	paths []string
	// fields holds, by path, the value of each written field as a CorrectionCounter or a CorrectionConstant.
	fields map[string]kv.FieldCorrection
}

// ResolveAdd is the definition of kv.Add. laterWrites has the writes of the key after the
// read version, oldest first, with nil for one that had no Add. ok is false if the read is invalid.
func ResolveAdd(add *kv.Add, laterWrites []*AddedValue) (result *AddedValue, correction []byte, ok bool) {
	stale := map[string]kv.FieldCorrection{}
	for _, write := range laterWrites {
		if write == nil || (add.RequiresShape && write.shape != add.Shape) {
			return nil, nil, false
		}
		if slices.ContainsFunc(write.paths, func(path string) bool { return containsOverlap(stale, path) }) {
			return nil, nil, false // A store may have forgotten the earlier field.
		}
		maps.Copy(stale, write.fields)
	}
	result = &AddedValue{shape: add.Shape, fields: map[string]kv.FieldCorrection{}}
	for fields := slices.Clone(add.Fields); len(fields) > 0; {
		var field kv.Field
		fields = fields.DecodeNext(&field)
		path := string(field.Path)
		result.paths = append(result.paths, path)
		current, isStale := stale[path]
		if containsOverlap(stale, path) || (isStale && field.Has(kv.FieldIsRead)) {
			return nil, nil, false
		}
		isOtherConstant := current.Kind == kv.CorrectionConstant && !bytes.Equal(current.Constant, field.Excluded)
		if isStale && field.Has(kv.FieldHasExclusion) && !isOtherConstant {
			return nil, nil, false
		}
		if field.Has(kv.FieldIsSet) {
			result.fields[path] = kv.FieldCorrection{Path: field.Path, Kind: kv.CorrectionConstant, Constant: field.Constant}
		}
		if !field.Has(kv.FieldIsCounter) {
			continue
		}
		counter, value := field.Counter, field.Counter.Value
		if isStale {
			value = current.Number
			stale[path] = kv.FieldCorrection{Path: field.Path, Kind: kv.CorrectionOffset, Number: value - counter.Value}
		}
		if current.Kind == kv.CorrectionConstant || value < counter.Min || value > counter.Max {
			return nil, nil, false
		}
		if counter.Delta != 0 {
			result.fields[path] = kv.FieldCorrection{Path: field.Path, Kind: kv.CorrectionCounter, Number: value + counter.Delta}
		}
	}
	if !add.IsWrite() {
		return nil, nil, true
	}
	for _, path := range slices.Sorted(maps.Keys(stale)) {
		correction = new(stale[path]).Append(correction)
	}
	return result, correction, true
}

func containsOverlap(fields map[string]kv.FieldCorrection, path string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(fields)), func(other string) bool {
		return other != path && (strings.HasPrefix(other, path) || strings.HasPrefix(path, other))
	})
}

// resolveAdd applies add to key after laterSnapshots.
func resolveAdd(add *kv.Add, key []byte, laterSnapshots []*snapshot) (result *AddedValue, correction []byte, ok bool) {
	var laterWrites []*AddedValue
	for _, later := range laterSnapshots {
		if later.hasWriteIn(convertKeyToRange(key)) {
			laterWrites = append(laterWrites, later.addedValues[string(key)])
		}
	}
	return ResolveAdd(add, laterWrites)
}

// applyAdds records the adds of a valid request in s, sets their corrections, and returns
// the request's mutations with those appended.
func (s *snapshot) applyAdds(request *kv.CommitRequest, laterSnapshots []*snapshot) []kv.Mutation {
	s.addedValues = map[string]*AddedValue{}
	for i := range request.Adds {
		add := &request.Adds[i]
		key := request.ReadKeys[add.ReadIndex]
		s.addedValues[string(key)], add.Correction, _ = resolveAdd(add, key, laterSnapshots)
	}
	mutations := slices.Clone(request.Mutations)
	for i := range mutations {
		if number := mutations[i].AddNumber; number != 0 {
			mutations[i].Value = slices.Concat(mutations[i].Value, request.Adds[number-1].Correction)
		}
	}
	return mutations
}
