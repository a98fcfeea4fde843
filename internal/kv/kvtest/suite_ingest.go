package kvtest

import "github.com/beacon-ledger/lamina/internal/kv"

func (t *tester) newFileBuilder() kv.FileBuilder {
	ingester := t.store.GetCapabilities().Ingester
	t.skipUnless(ingester != nil)
	return ingester.NewFileBuilder()
}

func (t *tester) buildIngestion(builder kv.FileBuilder, span kv.Range, keysAndValues ...string) kv.Mutation {
	for i := 0; i < len(keysAndValues); i += 2 {
		t.requireError("AddRow", builder.AddRow([]byte(keysAndValues[i]), []byte(keysAndValues[i+1])), nil)
	}
	mutation, err := builder.Finish(span)
	t.requireError("Finish", err, nil)
	return mutation
}

func checkIngestionReplacesItsSpan(t, other *tester) {
	builder := t.newFileBuilder()
	t.commitMutations(newSet("a", "old"), newSet("b", "old"), newSet("c", "old"), newSet("g", "old"))
	before := t.getReadVersion()
	t.commitMutations(newSet("bb", "hidden"), t.buildIngestion(builder, newRange("b", "g"), "c", "new", "d", "", "e", "new", "f", "new"), newSet("e", "later"))
	other.requireContents(other.getReadVersion(), "a", "old", "c", "new", "d", "", "e", "later", "f", "new", "g", "old")
	t.requireContents(before, "a", "old", "b", "old", "c", "old", "g", "old")
	t.commitMutations(t.buildIngestion(builder, newRange("d", "f")))
	t.requireContents(t.getReadVersion(), "a", "old", "c", "new", "f", "new", "g", "old")
}

func checkIngestionConflicts(t, other *tester) {
	ingestion := t.buildIngestion(t.newFileBuilder(), newRange("m", "p"), "n", "new")
	at := t.getReadVersion()
	other.commitMutations(newSet("fence", ""))
	_, err := t.commitAt(at, kv.CommitRequest{ReadKeys: newKeys("fence"), Mutations: []kv.Mutation{ingestion}})
	t.requireError("Commit of an ingestion after its fence has changed", err, kv.ErrConflict)
	at = t.getReadVersion()
	t.requireContents(at, "fence", "")

	other.commitMutations(ingestion)
	for key, expected := range map[string]error{"l": nil, "m": kv.ErrConflict, "o": kv.ErrConflict, "p": nil} {
		_, err := t.commitAt(at, kv.CommitRequest{ReadKeys: newKeys(key)})
		t.requireError("Commit after a read of "+key, err, expected)
	}
}

func checkInvalidFilesAreRefused(t, _ *tester) {
	for name, misuse := range map[string]func(kv.FileBuilder) error{
		"a repeated key": func(b kv.FileBuilder) error { return b.AddRow([]byte("k"), nil) },
		"a lower key":    func(b kv.FileBuilder) error { return b.AddRow([]byte("j"), nil) },
		"MaxKey":         func(b kv.FileBuilder) error { return b.AddRow(kv.MaxKey, nil) },
		"a large value":  func(b kv.FileBuilder) error { return b.AddRow([]byte("l"), make([]byte, kv.MaxValueSize+1)) },
		"another span": func(b kv.FileBuilder) error {
			_, err := b.Finish(newRange("a", "k"))
			return err
		},
	} {
		builder := t.newFileBuilder()
		t.requireError("AddRow", builder.AddRow([]byte("k"), nil), nil)
		t.requireError("a file with "+name, misuse(builder), kv.ErrInvalidRequest)
	}
	_, err := t.commitAt(t.getReadVersion(), newWriteRequest(t.buildIngestion(t.newFileBuilder(), newRange("a", "\xFF"))))
	t.requireError("Commit of a span beyond MaxKey", err, kv.ErrInvalidRequest)
}
