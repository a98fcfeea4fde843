package item

import (
	"errors"
	"testing"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
)

func TestDifferenceRoundTrip(t *testing.T) {
	random := newRandom()
	for range 3000 {
		base, expected := generateItem(t, random, 3), generateItem(t, random, 2)
		for _, attribute := range base {
			if random.IntN(2) == 0 {
				expected = expected.With(attribute.Name, attribute.Value)
			}
		}
		encoded := AppendDifference(nil, base, expected)
		actual, rest, err := ApplyDifference(nil, base, append(encoded, "suffix"...))
		if err != nil || !actual.Equal(expected) || string(rest) != "suffix" {
			t.Fatalf("%s to %s: result %v, rest %q, error %v", AppendJSON(nil, base), AppendJSON(nil, expected), actual, rest, err)
		}
		if _, _, err := ApplyDifference(nil, base, encoded[:random.IntN(len(encoded))]); !errors.Is(err, corruption.ErrCorrupt) {
			t.Fatalf("truncation of %x: error %v", encoded, err)
		}
	}
}

func TestDifferenceHoldsOnlyChangedValues(t *testing.T) {
	base := mustDecodeJSON(t, allTypesJSON)
	if actual := AppendDifference(nil, base, base); string(actual) != "\x00" {
		t.Errorf("difference of equal items = %q", actual)
	}
	if actual := AppendDifference(nil, base, base.With("s", String("PENDING"))); string(actual) != "\x1d\x0ePENDING\x00" {
		t.Errorf("difference of one value = %q", actual)
	}
}

func FuzzApplyDifference(f *testing.F) {
	base := mustDecodeJSON(f, allTypesJSON)
	f.Add(AppendDifference(nil, base, base.Without("f").With("g", Int(1)).With("s", Null())))
	f.Fuzz(func(t *testing.T, data []byte) {
		target, _, err := ApplyDifference(nil, base, data)
		if err != nil {
			return
		}
		if _, err := Decode(Append(nil, target)); err != nil {
			t.Fatalf("difference %x gives an invalid item: %v", data, err)
		}
	})
}
