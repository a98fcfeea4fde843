package feed_test

import (
	"errors"
	"reflect"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

func TestFeedReportsAnIngestionAsAClearAndSets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := storetest.Start(t, storetest.Options{NodeCount: 3}).Admin
		span, builder := kv.PrefixRange([]byte("k")), connection.GetCapabilities().Ingester.NewFileBuilder()
		expected := []kv.Mutation{kv.ClearRange(span), kv.Set([]byte("k1"), []byte("one")), kv.Set([]byte("k2"), []byte{}), kv.Set([]byte("k1"), []byte("later"))}
		addErr := errors.Join(builder.AddRow([]byte("k1"), []byte("one")), builder.AddRow([]byte("k2"), nil))
		ingestion, err := builder.Finish(span)
		if err != nil || addErr != nil {
			t.Fatal(addErr, err)
		}
		start := getVersion(t, connection)
		commitMutations(t, connection, ingestion, expected[3])
		var actual []kv.Mutation
		err = connection.Feed.ReadChanges(t.Context(), start, getVersion(t, connection), func(_ kv.Version, mutations []kv.Mutation) error {
			actual = append(actual, mutations...)
			return nil
		})
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("the feed has %v and error %v, expected %v", actual, err, expected)
		}
	})
}
