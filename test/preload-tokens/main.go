// Command preload-tokens fills a test cluster's current token bucket with the
// records of successful writes, so that a benchmark can measure their expiry.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"log"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/pki"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

const (
	tokensPerCommit = 500
	concurrency     = 32
	commitTimeout   = time.Minute
	overloadDelay   = 50 * time.Millisecond
)

func main() {
	seeds := flag.String("join", "", "HOST:PORT of some store nodes, separated by commas")
	certificateDirectory := flag.String("certs-dir", "", "the cluster's certificate directory")
	tokenCount := flag.Int("count", 1_000_000, "number of tokens")
	flag.Parse()
	identity, err := pki.Load(*certificateDirectory)
	if err != nil {
		log.Fatal(err)
	}
	connection := store.Connect(identity.Dial, strings.Split(*seeds, ","), wire.Location{})
	start := time.Now()
	commits, ctx := errgroup.WithContext(context.Background())
	commits.SetLimit(concurrency)
	for remaining := *tokenCount; remaining > 0 && ctx.Err() == nil; remaining -= tokensPerCommit {
		commits.Go(func() error { return writeTokens(ctx, connection, min(remaining, tokensPerCommit)) })
	}
	if err := commits.Wait(); err != nil {
		log.Fatal(err)
	}
	log.Printf("wrote %d tokens in %v", *tokenCount, time.Since(start).Round(time.Second))
}

func writeTokens(ctx context.Context, target kv.Store, count int) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for {
		err := kv.RunTransaction(ctx, target, kv.PriorityBackground, func(transaction *kv.Transaction) error {
			for range count {
				generated := token.New(token.Identity{ClientToken: rand.Text()}, token.Fingerprint{Hash: token.RequestHash{}.AddPart([]byte(rand.Text()))})
				tokenKeys := generated.GetKeys(new(keys.Arena), transaction.At.StoreTime, false)
				origin := token.Origin{Time: transaction.At.WallTime, ReadVersion: transaction.At.Version, TableIDs: []uint32{1, 2}}
				transaction.Write(kv.Set(tokenKeys.GetRecordKeys()[0], generated.AppendHeader(nil, origin)).WithoutConflict())
			}
			return nil
		})
		if !errors.Is(err, kv.ErrOverloaded) {
			return err
		}
		time.Sleep(overloadDelay)
	}
}
