package item

import (
	"slices"
	"strings"
	"testing"
)

func TestLookupAgreesWithWalking(t *testing.T) {
	random := newRandom()
	var lookup Lookup
	for range 300 {
		for _, attribute := range generateItem(t, random, 3) {
			value, absent := attribute.Value, String("absent")
			for range maxWalkCount + 2 {
				elements := append(slices.Collect(value.Elements()), absent)
				for i, element := range elements {
					if lookup.GetElement(value, i) != value.GetElement(i) || lookup.HasElement(value, element) != (element != absent) {
						t.Fatalf("element %d of %s differs", i, AppendValueJSON(nil, value))
					}
				}
				for _, entry := range append(slices.Collect(value.Entries()), Attribute{Name: "absent"}) {
					if lookup.GetEntry(value, entry.Name) != entry.Value {
						t.Fatalf("entry %q of %s differs", entry.Name, AppendValueJSON(nil, value))
					}
				}
				if lookup.GetLength(value) != value.measureLength() {
					t.Fatalf("the length of %s differs", AppendValueJSON(nil, value))
				}
			}
		}
	}
	if len(lookup.indexes) == 0 {
		t.Error("no value was indexed")
	}
}

func TestMeasureJSONIsATightUpperBound(t *testing.T) {
	random := newRandom()
	for range 2000 {
		generated := generateItem(t, random, 3)
		encoded := AppendJSON(nil, generated)
		if measured := generated.MeasureJSON(); measured < len(encoded) || measured > 3*len(encoded) {
			t.Fatalf("measured %d for the %d bytes of %s", measured, len(encoded), encoded)
		}
	}
	for _, value := range []Value{mustParseNumber(t, "1e125"), mustParseNumber(t, "1e-130"), Null(), String(""), String(strings.Repeat("\x00", 100))} {
		densest := Item{{"a", List(slices.Repeat([]Value{value}, (MaxSize-4)/(value.Size()+1))...)}}
		if measured, actual := densest.MeasureJSON(), len(AppendJSON(nil, densest)); measured < actual || measured > MaxJSONSize {
			t.Errorf("a list of %s: measured %d, actual %d, limit %d", AppendValueJSON(nil, value), measured, actual, MaxJSONSize)
		}
	}
}
