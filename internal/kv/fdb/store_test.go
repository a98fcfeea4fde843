//go:build fdb

package fdb_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/fdb"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
)

var suite = kvtest.Suite{OpenClients: teststore.OpenClients, KeyPrefixSize: teststore.KeyPrefixSize}

func TestConformance(t *testing.T) {
	suite.RunConformance(t)
}

func TestModelComparison(t *testing.T) {
	for seed := range uint64(4) {
		suite.RunModelComparison(t, seed, 500)
	}
}

func getReadVersion(t *testing.T, store kv.Store) kv.ReadVersion {
	t.Helper()
	at, err := store.GetReadVersion(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return at
}

func TestStoreTimeWithManyClients(t *testing.T) {
	startTime := time.Now()
	clients := teststore.OpenClients(t, 40)
	var previous kv.ReadVersion
	for i := 0; previous.StoreTime < 3*time.Second; i++ {
		at := getReadVersion(t, clients[i%len(clients)])
		if elapsed := time.Since(startTime); at.StoreTime < previous.StoreTime || at.StoreTime > elapsed || elapsed > time.Minute {
			t.Fatalf("store time went from %v to %v after %v of real time", previous.StoreTime, at.StoreTime, elapsed)
		}
		previous = at
	}
	t.Logf("store time is %v after %v", previous.StoreTime, time.Since(startTime))
}

func TestReadVersionIsFetchedAgainIfItExpires(t *testing.T) {
	t.Parallel()
	database, keyPrefix := teststore.CreateKeySpace(t)
	store := fdb.NewCommandStore(database, keyPrefix)
	defer store.Close()
	// Another client's version, so that store has no cached state.
	expiredVersion := getReadVersion(t, teststore.Open(t)).Version
	for {
		_, err := store.Get(t.Context(), expiredVersion, [][]byte{{1}})
		if errors.Is(err, kv.ErrVersionTooOld) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	if at, err := store.ResolveVersionFrom(t.Context(), expiredVersion); err != nil || at.Version <= expiredVersion {
		t.Errorf("ResolveVersionFrom returned version %d and %v, expected a new version", at.Version, err)
	}
}

func TestStoreRefusesCallsOnceItsDataIsReplaced(t *testing.T) {
	t.Parallel()
	database, keyPrefix := teststore.CreateKeySpace(t)
	store := fdb.NewStore(database, keyPrefix, fdb.WallClock{Now: time.Now}, slog.New(slog.DiscardHandler))
	defer store.Close()
	for getReadVersion(t, store).StoreTime < time.Second {
		time.Sleep(10 * time.Millisecond)
	}
	_, err := database.Transact(func(transaction foundationdb.Transaction) (any, error) {
		transaction.ClearRange(foundationdb.KeyRange{Begin: foundationdb.Key(keyPrefix), End: foundationdb.Key(kv.PrefixEnd(keyPrefix))})
		return nil, nil
	})
	for err == nil {
		var at kv.ReadVersion
		at, err = store.GetReadVersion(t.Context())
		if err == nil && at.StoreTime < time.Second {
			t.Fatalf("store time went back to %v", at.StoreTime)
		}
	}
	// The refusal outlasts the store time that a new node makes up.
	replacement := fdb.NewStore(database, keyPrefix, fdb.WallClock{Now: time.Now}, slog.New(slog.DiscardHandler))
	defer replacement.Close()
	for getReadVersion(t, replacement).StoreTime < 3*time.Second {
		time.Sleep(10 * time.Millisecond)
	}
	if _, err := store.GetRecentReadVersion(t.Context()); !errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("GetRecentReadVersion returned %v, expected kv.ErrUnavailable", err)
	}
}

// Small mutations have the highest share of FoundationDB's per-entry overhead.
func TestRequestSizeBoundsFoundationDBSize(t *testing.T) {
	store := teststore.Open(t)
	var request kv.CommitRequest
	mutation := kv.Set([]byte("k"), make([]byte, 200)).WithoutConflict()
	for range kv.MaxTransactionSize / (mutation.Size() + teststore.KeyPrefixSize) {
		request.Mutations = append(request.Mutations, mutation)
	}
	request.ReadVersion = getReadVersion(t, store).Version
	if _, err := store.Commit(t.Context(), &request); err != nil {
		t.Fatalf("Commit of %d mutations: %v", len(request.Mutations), err)
	}
}

func TestCommitTimeoutNeverReportsCommittedWriteAsFailed(t *testing.T) {
	store := teststore.Open(t)
	var keys [][]byte
	var results []error
	for i := range uint16(200) {
		key := binary.BigEndian.AppendUint16(nil, i)
		request := &kv.CommitRequest{ReadVersion: getReadVersion(t, store).Version, Mutations: []kv.Mutation{kv.Set(key, key)}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i)*20*time.Microsecond)
		_, err := store.Commit(ctx, request)
		cancel()
		keys, results = append(keys, key), append(results, err)
	}
	values, err := store.Get(t.Context(), getReadVersion(t, store).Version, keys)
	if err != nil {
		t.Fatal(err)
	}
	unknownCount := 0
	for i, result := range results {
		if errors.Is(result, kv.ErrUnknownOutcome) {
			unknownCount++
		} else if (result == nil) != (values[i] != nil) {
			t.Errorf("commit %d returned %v, but its key holds %x", i, result, values[i])
		}
	}
	if unknownCount == 0 {
		t.Error("no commit timed out in flight")
	}
}

func writeClusterFile(t *testing.T, contents string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "fdb.cluster")
	if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestUnresponsiveClusterFailsAtDeadline(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	database, err := fdb.OpenDatabase(writeClusterFile(t, fmt.Sprintf("test:test@%s\r\n\r\n", listener.Addr())))
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	store := fdb.NewStore(database, nil, fdb.WallClock{Now: time.Now}, slog.New(slog.DiscardHandler))
	defer store.Close()

	var lastContext context.Context
	newContext := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		t.Cleanup(cancel)
		lastContext = ctx
		return ctx
	}
	checkError := func(operation string, actual, expected error) {
		if !errors.Is(actual, expected) {
			t.Errorf("%s returned %v, expected %v", operation, actual, expected)
		}
		if lastContext.Err() == nil {
			t.Errorf("%s returned %v before its deadline", operation, actual)
		}
	}
	_, err = store.GetReadVersion(newContext())
	checkError("GetReadVersion", err, kv.ErrUnavailable)
	_, err = store.GetRecentReadVersion(newContext())
	checkError("GetRecentReadVersion", err, kv.ErrUnavailable)
	_, err = store.Commit(newContext(), &kv.CommitRequest{ReadVersion: 1, Priority: kv.PriorityBackground})
	checkError("Commit before batch admission", err, kv.ErrUnavailable)
	_, err = store.Commit(newContext(), &kv.CommitRequest{ReadVersion: 1})
	checkError("Commit", err, kv.ErrUnknownOutcome)

	// A client that never connected rejects every version locally, so reads are
	// stalled by a version that the live cluster's storage has not reached.
	connected := teststore.Open(t)
	futureVersion := getReadVersion(t, connected).Version + 100_000_000
	_, err = connected.Get(newContext(), futureVersion, [][]byte{{1}})
	checkError("Get", err, kv.ErrUnavailable)
	_, err = connected.GetRanges(newContext(), futureVersion, []kv.RangeRead{{Range: kv.Range{End: kv.MaxKey}}})
	checkError("GetRanges", err, kv.ErrUnavailable)
}

func TestOpenDatabaseNamesInvalidClusterFile(t *testing.T) {
	for _, path := range []string{filepath.Join(t.TempDir(), "absent.cluster"), writeClusterFile(t, "not a connection string")} {
		if _, err := fdb.OpenDatabase(path); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("OpenDatabase(%q) returned %v, expected an error that names the file", path, err)
		}
	}
}

func BenchmarkReadVersion(b *testing.B) {
	store := teststore.Open(b)
	for name, getVersion := range map[string]func(context.Context) (kv.ReadVersion, error){
		"shared=true":  store.GetReadVersion,
		"shared=false": store.GetRecentReadVersion,
	} {
		b.Run(name, func(b *testing.B) {
			b.SetParallelism(64)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					if _, err := getVersion(b.Context()); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}
