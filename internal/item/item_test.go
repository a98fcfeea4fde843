package item

import (
	"slices"
	"strconv"
	"testing"
)

func TestItemMatchesMapModel(t *testing.T) {
	random := newRandom()
	var it Item
	model := map[string]Value{}
	for i := range 5000 {
		name := strconv.Itoa(random.IntN(2 * linearSearchLimit))
		if value, found := it.Get(name); value != model[name] || found == value.IsMissing() || len(it) != len(model) {
			t.Fatalf("step %d: Get(%s) = %v, %t, expected %v", i, name, value, found, model[name])
		}
		original, snapshot := it, slices.Clone(it)
		if random.IntN(2) == 0 {
			model[name] = Int(int64(i))
			it = it.With(name, model[name])
		} else {
			delete(model, name)
			it = it.Without(name)
		}
		if !original.Equal(snapshot) || !it.Equal(New(slices.Clone(it)...)) {
			t.Fatalf("step %d modified the original or left the result unsorted", i)
		}
	}
}

func TestSizeFollowsDynamoDBRules(t *testing.T) {
	for text, expected := range map[string]int{
		`{"S":"é"}`: 2, `{"B":"AAEC"}`: 3, `{"BOOL":false}`: 1, `{"NULL":true}`: 1,
		`{"N":"0"}`: 1, `{"N":"100"}`: 2, `{"N":"15"}`: 2, `{"N":"0.15"}`: 2, `{"N":"0.015"}`: 2, `{"N":"1E125"}`: 2,
		`{"N":"1.5"}`: 3, `{"N":"1010"}`: 3, `{"N":"-42"}`: 3, `{"N":"100.5"}`: 4, `{"N":"3.14159"}`: 5,
		`{"SS":["a","bc"]}`: 3, `{"NS":["0","1"]}`: 3, `{"L":[]}`: 3, `{"L":[{"S":"ab"},{"L":[]}]}`: 10, `{"M":{"key":{"S":"ab"}}}`: 9,
	} {
		if actual := New(Attribute{"name", mustDecodeValue(t, text)}).Size() - len("name"); actual != expected {
			t.Errorf("size of %s = %d, expected %d", text, actual, expected)
		}
	}
}

func TestEqualityIsByValue(t *testing.T) {
	for _, test := range []struct {
		a, b  string
		equal bool
	}{
		{`{"L":[{"M":{"a":{"NS":["1","2"]},"b":{"N":"1"}}}]}`, `{"L":[{"M":{"b":{"N":"1.0"},"a":{"NS":["2","1e0"]}}}]}`, true},
		{`{"L":[{"N":"1"},{"N":"2"}]}`, `{"L":[{"N":"2"},{"N":"1"}]}`, false},
		{`{"S":"a"}`, `{"B":"YQ=="}`, false},
		{`{"SS":["a"]}`, `{"L":[{"S":"a"}]}`, false},
		{`{"BOOL":false}`, `{"NULL":true}`, false},
	} {
		a, b := mustDecodeValue(t, test.a), mustDecodeValue(t, test.b)
		if _, ordered := Compare(a, b); ordered || (a == b) != test.equal {
			t.Errorf("%s and %s: equal %t, ordered %t", test.a, test.b, a == b, ordered)
		}
	}
}

func TestCollectionOperations(t *testing.T) {
	setA, setB := mustDecodeValue(t, `{"NS":["1","2","10"]}`), mustDecodeValue(t, `{"NS":["-1","2.0"]}`)
	list, document := List(Int(1), Int(2)), Map(New(Attribute{"k", Null()}))
	for name, test := range map[string]struct{ actual, expected Value }{
		"union":            {UnionSets(setA, setB), mustDecodeValue(t, `{"NS":["-1","1","2","10"]}`)},
		"difference":       {SubtractSets(setA, setB), mustDecodeValue(t, `{"NS":["1","10"]}`)},
		"empty difference": {SubtractSets(setA, setA), Value{}},
		"concatenation":    {ConcatLists(list, List(Null())), List(Int(1), Int(2), Null())},
		"element":          {list.GetElement(1), Int(2)},
		"element past end": {list.GetElement(2), Value{}},
		"element of a set": {setA.GetElement(0), Value{}},
		"entry":            {document.GetEntry("k"), Null()},
		"entry of a list":  {list.GetEntry("k"), Value{}},
	} {
		if test.actual != test.expected {
			t.Errorf("%s = %#v, expected %#v", name, test.actual, test.expected)
		}
	}
}
