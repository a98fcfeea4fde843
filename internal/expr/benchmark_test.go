package expr

import "testing"

func BenchmarkDebit(b *testing.B) {
	input := &Input{
		Update:    new("SET #balance = #balance - :amount, updated_at = :now"),
		Condition: new("#balance >= :amount"),
		Names:     []Name{{"#balance", "balance"}},
		Values:    mustDecodeItem(`{":amount":{"N":"125.50"},":now":{"N":"1799380399123"}}`),
	}
	account := modifyStored(`{"balance":{"N":"1048576.25"},"updated_at":{"N":"1799380000000"}}`)
	cache, compiled := NewCache(), mustCompile(b, input)
	for name, getCache := range map[string]func() *Cache{"hit": func() *Cache { return cache }, "miss": NewCache} {
		b.Run("Compile/cache="+name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := getCache().Compile(input); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("Evaluate", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if _, err := compiled.Update.Apply(account); err != nil || !compiled.Condition.Matches(account) {
				b.Fatalf("the debit was refused: error %v", err)
			}
		}
	})
	b.Run("AppendCanonical", func(b *testing.B) {
		b.ReportAllocs()
		var buffer []byte
		for b.Loop() {
			buffer = compiled.Update.AppendCanonical(compiled.Condition.AppendCanonical(buffer[:0]))
		}
	})
}
