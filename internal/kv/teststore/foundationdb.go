//go:build fdb

package teststore

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/fdb"
)

const (
	// testKeySpace is above kv.MaxKey, so tests never touch a deployment's tables.
	testKeySpace = "\xfet"
	// KeyPrefixSize is the length of the random prefix that isolates each store.
	KeyPrefixSize = len(testKeySpace) + 4

	cleanupTimeout = 30 * time.Second
)

// openDatabase returns the cluster named by FDB_CLUSTER_FILE.
var openDatabase = sync.OnceValues(func() (foundationdb.Database, error) {
	clusterFile := os.Getenv("FDB_CLUSTER_FILE")
	if clusterFile == "" {
		return foundationdb.Database{}, errors.New("the build tag fdb needs FDB_CLUSTER_FILE set to the cluster file of a test cluster")
	}
	return fdb.OpenDatabase(clusterFile)
})

// OpenClients returns clientCount independent clients of one empty store.
func OpenClients(t testing.TB, clientCount int) []kv.Store {
	t.Helper()
	openClient, clients := NewClientFactory(t), make([]kv.Store, clientCount)
	for i := range clients {
		clients[i] = openClient(fdb.WallClock{MachineName: strconv.Itoa(i), Now: time.Now})
	}
	return clients
}

// NewClientFactory returns a function that opens clients of one initially empty store.
func NewClientFactory(t testing.TB) func(fdb.WallClock) *fdb.Store {
	t.Helper()
	database, keyPrefix := CreateKeySpace(t)
	return func(wallClock fdb.WallClock) *fdb.Store {
		store := fdb.NewStore(database, keyPrefix, wallClock, slog.New(slog.NewTextHandler(t.Output(), nil)))
		t.Cleanup(store.Close)
		return store
	}
}

// CreateKeySpace returns the test cluster and an unused key prefix, which is cleared after the test.
func CreateKeySpace(t testing.TB) (foundationdb.Database, []byte) {
	t.Helper()
	database, err := openDatabase()
	if err != nil {
		t.Fatal(err)
	}
	keyPrefix := binary.BigEndian.AppendUint32([]byte(testKeySpace), rand.Uint32())
	t.Cleanup(func() {
		_, err := database.Transact(func(transaction foundationdb.Transaction) (any, error) {
			transaction.ClearRange(foundationdb.KeyRange{Begin: foundationdb.Key(keyPrefix), End: foundationdb.Key(kv.PrefixEnd(keyPrefix))})
			return nil, transaction.Options().SetTimeout(cleanupTimeout.Milliseconds())
		})
		if err != nil {
			t.Errorf("clear key prefix %x: %v", keyPrefix, err)
		}
	})
	return database, keyPrefix
}

// RunOnStoreClock runs body in real time, which FoundationDB requires.
func RunOnStoreClock(t *testing.T, body func(*testing.T)) {
	body(t)
}
