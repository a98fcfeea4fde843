package stream

import (
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// A consumer with a backlog can pass through several generations of shards in a minute.
func TestLargestConsumerFitsInAValueAndKeepsItsLatestShards(t *testing.T) {
	const now = 10 * 365 * 24 * time.Hour
	consumer := Consumer{StreamID: math.MaxUint32, AccessKeyID: strings.Repeat("\x00", maxAccessKeyIDLength)}
	var openShards []ShardIdentity
	for index := range 2 * maxLagsPerConsumer {
		reads := unsavedReads{lastTime: time.Now(), maxLag: now, shardNumbers: map[uint32]struct{}{}}
		for offset := range 8 {
			number := uint32(1<<30 + 8*index + offset)
			reads.shardNumbers[number], openShards = struct{}{}, append(openShards, ShardIdentity{Number: number})
		}
		consumer.addReads(&reads, now+time.Second/2)
	}
	encoded, err := metadata.EncodeValue(consumer)
	if err != nil || len(encoded) > kv.MaxValueSize {
		t.Errorf("the value has %d bytes and the error %v, expected at most %d", len(encoded), err, kv.MaxValueSize)
	}
	unreadCount := consumer.CountUnreadShards(openShards[len(openShards)-MaxOpenShards:])
	laminatest.RequireEqual(t, "unread shard count", unreadCount, 0)
}

func TestStoppedConsumerIsForgottenAfterADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := teststore.NewModel(t).NewClient()
		var tracker ConsumerTracker
		tracker.RecordPage("invalid-\xff", &Page{StreamID: 1})
		laminatest.RequireNoError(t, tracker.SaveReads(t.Context(), store))
		for _, expectedCount := range []int{1, 0} {
			time.Sleep(consumerRetention - time.Minute)
			laminatest.RequireNoError(t, ForgetConsumers(t.Context(), store, func(string) bool { return true }))
			at, err := store.GetReadVersion(t.Context())
			laminatest.RequireNoError(t, err)
			consumers, err := ListConsumers(t.Context(), kv.NewTransaction(store, at))
			laminatest.RequireNoError(t, err)
			laminatest.RequireEqual(t, "consumer count", len(consumers), expectedCount)
		}
	})
}
