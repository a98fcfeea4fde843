package kvtest

import (
	"bytes"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// NewCounter returns a field whose value was 10, and which may be within 0 and maximum.
func NewCounter(path string, delta, maximum int64) kv.Field {
	counter := kv.Counter{Value: 10, Delta: delta, Max: maximum}
	return kv.Field{Path: []byte(path), Flags: kv.FieldIsCounter, Counter: counter}
}

// NewConstant returns a field that is set to constant.
func NewConstant(path, constant string) kv.Field {
	return kv.Field{Path: []byte(path), Flags: kv.FieldIsSet, Constant: []byte(constant)}
}

// newAddRequest returns an add on the key "k". If it is a write, it also writes two copies of the value "v".
func newAddRequest(fields ...kv.Field) kv.CommitRequest {
	request := kv.CommitRequest{ReadKeys: newKeys("other", "k")}
	request.Adds = []kv.Add{{ReadIndex: 1, Fields: kv.EncodeFields(fields...)}}
	if request.Adds[0].IsWrite() {
		request.Mutations = []kv.Mutation{newSet("k", "v"), newSet("copy", "v").WithoutConflict(), newSet("plain", "v")}
		request.Mutations[0].AddNumber = 1
		request.Mutations[1].AddNumber = 1
	}
	return request
}

func checkAddsAreCorrected(t, other *tester) {
	t.skipUnless(t.store.GetCapabilities().Adds)
	number := func(path string, kind kv.CorrectionKind, number int64) []byte {
		return new(kv.FieldCorrection{Path: []byte(path), Kind: kind, Number: number}).Append(nil)
	}
	constant := func(path, text string) []byte {
		return new(kv.FieldCorrection{Path: []byte(path), Kind: kv.CorrectionConstant, Constant: []byte(text)}).Append(nil)
	}
	const offset, counter = kv.CorrectionOffset, kv.CorrectionCounter
	at := t.getReadVersion()
	for i, step := range []struct {
		fields   []kv.Field
		expected [][]byte
	}{
		{[]kv.Field{NewCounter("b", 5, 100), NewConstant("c", "first")}, nil},
		{[]kv.Field{NewCounter("b", -8, 100), NewConstant("c", "second")}, [][]byte{number("b", offset, 5), constant("c", "first")}},
		{[]kv.Field{NewConstant("a", "edit")}, [][]byte{number("b", counter, 7), constant("c", "second")}},
		{
			[]kv.Field{NewCounter("b", 0, 100), NewCounter("d", 1, 100)},
			[][]byte{constant("a", "edit"), number("b", offset, -3), constant("c", "second")},
		},
		{
			[]kv.Field{NewConstant("b", "text")},
			[][]byte{constant("a", "edit"), number("b", counter, 7), constant("c", "second"), number("d", counter, 11)},
		},
	} {
		request, expected := newAddRequest(step.fields...), slices.Concat(step.expected...)
		_, err := []*tester{other, t}[i%2].commitAt(at, request)
		t.requireError("Commit of an add", err, nil)
		if actual := request.Adds[0].Correction; !bytes.Equal(actual, expected) {
			t.Fatalf("add %d: Correction is %x, expected %x", i, actual, expected)
		}
		t.requireContents(t.getReadVersion(), "copy", "v"+string(expected), "k", "v"+string(expected), "plain", "v")
	}
}

func checkAddConflicts(t, other *tester) {
	t.skipUnless(t.store.GetCapabilities().Adds)
	type requests = []kv.CommitRequest
	credit, edit := newAddRequest(NewCounter("ab", 5, 100)), newAddRequest(NewConstant("c", "x"))
	bounded := func(delta, minimum, maximum int64) kv.CommitRequest {
		field := NewCounter("ab", delta, maximum)
		field.Counter.Min = minimum
		return newAddRequest(field)
	}
	test := func(path string, flags kv.FieldFlags) kv.CommitRequest {
		return newAddRequest(kv.Field{Path: []byte(path), Flags: flags})
	}
	excluding := func(path, excluded string) kv.CommitRequest {
		field := NewConstant(path, "x")
		field.Flags, field.Excluded = field.Flags|kv.FieldHasExclusion, []byte(excluded)
		return newAddRequest(field)
	}
	shaped := func(shape uint64) kv.CommitRequest {
		request := newAddRequest(NewCounter("ab", 5, 100))
		request.Adds[0].Shape, request.Adds[0].RequiresShape = shape, true
		return request
	}
	for name, testCase := range map[string]struct {
		earlier  requests
		request  kv.CommitRequest
		expected error
	}{
		"at the bounds":              {requests{credit}, bounded(1, 15, 15), nil},
		"above the maximum":          {requests{credit}, bounded(1, 0, 14), kv.ErrConflict},
		"below the minimum":          {requests{credit, edit}, bounded(1, 16, 20), kv.ErrConflict},
		"unchanged, below it":        {nil, bounded(1, 15, 15), kv.ErrConflict},
		"test within the bounds":     {requests{credit}, bounded(0, 0, 15), nil},
		"test outside the bounds":    {requests{credit}, bounded(0, 0, 14), kv.ErrConflict},
		"read of another field":      {requests{credit, edit}, test("b", kv.FieldIsRead), nil},
		"read of a counter":          {requests{credit, edit}, test("ab", kv.FieldIsRead), kv.ErrConflict},
		"read of a constant":         {requests{edit, credit}, test("c", kv.FieldIsRead), kv.ErrConflict},
		"field with no flags":        {requests{credit}, test("ab", 0), nil},
		"prefix of a path":           {requests{credit}, test("a", 0), kv.ErrConflict},
		"extension of a path":        {requests{credit}, test("abc", 0), kv.ErrConflict},
		"whole value":                {requests{newAddRequest(NewCounter("", 1, 100))}, credit, kv.ErrConflict},
		"counter after a constant":   {requests{newAddRequest(NewConstant("ab", "x"))}, credit, kv.ErrConflict},
		"same constant":              {requests{edit}, edit, nil},
		"excluded constant":          {requests{edit}, excluding("c", "x"), kv.ErrConflict},
		"another is excluded":        {requests{edit}, excluding("c", "y"), nil},
		"exclusion of a counter":     {requests{credit}, excluding("ab", "y"), kv.ErrConflict},
		"required shape":             {requests{shaped(1)}, shaped(1), nil},
		"another shape":              {requests{shaped(2), shaped(1)}, shaped(1), kv.ErrConflict},
		"shape that is not required": {requests{shaped(1)}, credit, nil},
		"ordinary read":              {requests{credit}, kv.CommitRequest{ReadKeys: newKeys("k")}, kv.ErrConflict},
		"set before an add":          {requests{newWriteRequest(newSet("k", "")), credit}, credit, kv.ErrConflict},
		"set after an add":           {requests{credit, newWriteRequest(newSet("k", ""))}, credit, kv.ErrConflict},
		"range clear":                {requests{newWriteRequest(kv.ClearRange(newRange("j", "l")))}, credit, kv.ErrConflict},
		"write of another read":      {requests{newWriteRequest(newSet("other", ""))}, credit, kv.ErrConflict},
	} {
		t.commitMutations(newSet("k", ""))
		at := t.getReadVersion()
		for _, earlier := range testCase.earlier {
			other.commitRequest(earlier)
		}
		_, err := t.commitAt(at, testCase.request)
		t.requireError(name, err, testCase.expected)
	}
}

func checkInvalidAdds(t, _ *tester) {
	counter := NewCounter("a", 1, 100)
	fields := kv.EncodeFields(counter)
	requests := map[string]kv.CommitRequest{
		"read index outside the read set": {ReadKeys: newKeys("k"), Adds: []kv.Add{{ReadIndex: 1, Fields: fields}}},
		"repeated read index":             {ReadKeys: newKeys("k"), Adds: []kv.Add{{Fields: fields}, {Fields: fields}}},
		"truncated field":                 {ReadKeys: newKeys("k"), Adds: []kv.Add{{Fields: fields[:len(fields)-1]}}},
		"no field":                        newAddRequest(),
		"descending paths":                newAddRequest(NewConstant("b", ""), counter),
		"repeated path":                   newAddRequest(counter, counter),
		"overlapping paths":               newAddRequest(counter, NewConstant("ab", "")),
		"oversized counter":               newAddRequest(NewCounter("a", kv.MaxCounterMagnitude+1, 0)),
		"oversized fields":                newAddRequest(NewConstant("a", string(make([]byte, kv.MaxFieldsSize)))),
		"add number with no add":          {Mutations: newAddRequest(counter).Mutations},
	}
	var tooMany kv.CommitRequest
	for i := range kv.MaxAddCount + 1 {
		tooMany.ReadKeys = append(tooMany.ReadKeys, []byte{1, byte(i >> 8), byte(i)})
		tooMany.Adds = append(tooMany.Adds, kv.Add{ReadIndex: i, Fields: fields})
	}
	requests["too many adds"] = tooMany
	if !t.store.GetCapabilities().Adds {
		requests["add that is not offered"] = newAddRequest(counter)
	}
	for name, request := range requests {
		_, err := t.commitAt(t.getReadVersion(), request)
		t.requireError(name, err, kv.ErrInvalidRequest)
	}
}
