package kafka

import (
	"context"
	"encoding/base64"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/follower/followertest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const cursorTopicName string = topicName + cursorTopicSuffix

// slowConnection delays each write by getDelay of its size.
type slowConnection struct {
	net.Conn
	getDelay func(byteCount int) time.Duration
}

func (c slowConnection) Write(data []byte) (int, error) {
	time.Sleep(c.getDelay(len(data)))
	return c.Conn.Write(data)
}

func (f *fixture) newSlowSinkConfig(getDelay func(byteCount int) time.Duration) Config {
	config := f.newSinkConfig()
	config.ClientOptions = append(config.ClientOptions,
		kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := f.network.DialContext(ctx, network, address)
			return slowConnection{connection, getDelay}, err
		}))
	return config
}

func (f *fixture) recreateTopic(topic string, replicaCount int16, settings map[string]*string) {
	_, _ = f.admin.DeleteTopic(f.t.Context(), topic) // It may not exist.
	_, err := f.admin.CreateTopic(f.t.Context(), 1, replicaCount, settings, topic)
	laminatest.RequireNoError(f.t, err)
}

func (f *fixture) deleteCursorTopic() {
	_, err := f.admin.DeleteTopic(f.t.Context(), cursorTopicName)
	laminatest.RequireNoError(f.t, err)
}

// runFeedAfter starts at a cursor's sequence number, unless a cursor is saved.
func (f *fixture) runFeedAfter(cursor string, isUnordered bool) error {
	config, sinkConfig := f.NewConfig("now"), f.newSinkConfig()
	config.From, _, _ = strings.Cut(cursor, "-")
	sinkConfig.AppendAfter, sinkConfig.IsUnordered = config.From, isUnordered
	return followertest.StartInstance(f.t, config, NewSink(sinkConfig)).Wait()
}

func TestDelayedCommitRequestCannotCommitALaterTransaction(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setTopicSetting(topicName, "max.message.bytes", "2000")
		feed := f.startFeed("", f.newSinkConfig())
		time.Sleep(2 * time.Second)
		var delayed atomic.Pointer[kmsg.EndTxnRequest]
		f.brokers.ControlKey(kmsg.EndTxn.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
			delayed.Store(request.(*kmsg.EndTxnRequest))
			return nil, errors.New("connection reset"), true
		})
		f.WriteCall(1, "small")
		time.Sleep(3 * time.Second)

		// The delayed request arrives between the next transaction's messages.
		sender := f.newClient()
		defer sender.Close()
		var produceCount atomic.Int64
		f.brokers.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
			if request.(*kmsg.ProduceRequest).Topics[0].Topic == topicName && produceCount.Add(1) == 3 {
				f.brokers.SleepControl(func() {
					time.Sleep(time.Second)
					copied := *delayed.Load()
					_, _ = sender.Request(t.Context(), &copied) // The topic shows its effect.
				})
				return nil, errors.New("connection reset"), true
			}
			return nil, nil, false
		})
		f.WriteCall(1, strings.Repeat("x", 50_000))
		time.Sleep(2 * time.Second)
		laminatest.RequireEqual(t, "the delayed request was sent", produceCount.Load() >= 3, true)
		time.Sleep(time.Minute)
		laminatest.RequireNoError(t, feed.Stop())
		f.requireEachCallOnceInOrder()
	}, kfake.MaxVersions(kversion.V3_6_0()))
}

func TestCursorTopicGetsTheReplicationOfTheTopic(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.recreateTopic(topicName, 5, map[string]*string{minInSyncSetting: new("3"), uncleanElectionSetting: new("false")})
		laminatest.RequireNoError(t, f.runFeed())
		description, err := (&topicReader{admin: f.admin}).readDescription(t.Context(), cursorTopicName)
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "replicas", description.replicaCount, 5)
		laminatest.RequireEqual(t, minInSyncSetting, description.getMinInSyncCount(), 3)
		laminatest.RequireEqual(t, uncleanElectionSetting, description.settings[uncleanElectionSetting], "false")
	}, kfake.Ports(1, 2, 3, 4, 5), kfake.BrokerConfigs(map[string]string{uncleanElectionSetting: "true"}))
}

func TestRaisedTransactionTimeoutFallsToTheLimitOfTheBrokers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		sink := &Sink{cursorTopic: cursorTopicName, limits: newCommitLimits(), topic: topicDescription{maxMessageBytes: 1 << 20}}
		defer sink.closeProducer()
		sink.limits.recordTimeout([][]byte{nil}, true)
		laminatest.RequireNoError(t, sink.openProducer(t.Context(), f.getOptions()))
		laminatest.RequireEqual(t, "the producer's timeout", sink.producerTimeout, time.Minute)
	}, kfake.BrokerConfigs(map[string]string{"transaction.max.timeout.ms": "60000"}))
}

func TestCursorTopicWithLessReplicationIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setTopicSetting(topicName, minInSyncSetting, "2")
		settings := map[string]*string{policySetting: new(compactPolicy)}
		f.recreateTopic(cursorTopicName, 1, settings)
		followertest.RequireError(t, f.runFeed(), "the replication factor of topic orders.cursor is 1")
		f.recreateTopic(cursorTopicName, 3, settings)
		followertest.RequireError(t, f.runFeed(), "min.insync.replicas of topic orders.cursor is 1")
		f.setTopicSetting(cursorTopicName, minInSyncSetting, "2")
		laminatest.RequireNoError(t, f.runFeed())
	})
}

func TestCursorThatMovesBackIsRefusedAlsoAfterARestart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		feed := f.startFeed("", f.newSinkConfig())
		time.Sleep(2 * time.Second)
		older, err := (&topicReader{f.admin, f.getOptions()}).readState(t.Context(), cursorTopicName, false)
		laminatest.RequireNoError(t, err)
		f.WriteCall(1, "small")
		time.Sleep(time.Second)
		producer := f.newClient(kgo.TransactionalID(cursorTopicName))
		defer producer.Close()
		laminatest.RequireNoError(t, errors.Join(producer.BeginTransaction(),
			producer.ProduceSync(t.Context(), older.encodeMessage(cursorTopicName)).FirstErr(),
			producer.EndTransaction(t.Context(), kgo.TryCommit)))
		followertest.RequireError(t, feed.Wait(), "has lost the cursor")
		followertest.RequireError(t, f.runFeed(), "has no cursor")
		f.WriteCall(1, "small")
		laminatest.RequireNoError(t, f.runFeedAfter(string(f.readMessages()[0].Key), false))
		f.requireEachCallOnceInOrder()
	})
}

func TestStartWithoutACursorDoesNotRepeatTheMessagesOfTheTopic(t *testing.T) {
	for _, isUnordered := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.setTopicSetting(topicName, "max.message.bytes", "2000")
			for range 6 {
				f.WriteCall(1, "small")
			}
			f.WriteCall(1, strings.Repeat("x", 5000))
			var cursors []string
			laminatest.RequireNoError(t, follower.Follow(t.Context(), f.NewConfig("now"), func(batch follower.Batch) error {
				for _, transaction := range batch.Transactions {
					cursor, _ := follower.FindCursor(transaction)
					cursors = append(cursors, cursor)
				}
				return nil
			}))
			laminatest.RequireNoError(t, f.runFeedAfter(cursors[0], isUnordered))
			messageCount := len(f.readMessages())
			f.deleteCursorTopic()
			followertest.RequireError(t, f.runFeedAfter(cursors[5], isUnordered), "pass --from "+cursors[6])
			f.WriteCall(1, "small")
			laminatest.RequireNoError(t, f.runFeedAfter(cursors[6], isUnordered))
			laminatest.RequireEqual(t, "messages", len(f.readMessages()), messageCount+1)

			f.deleteCursorTopic()
			ends, err := f.admin.ListEndOffsets(t.Context(), topicName)
			laminatest.RequireNoError(t, err)
			_, err = f.admin.DeleteRecords(t.Context(), ends.Offsets())
			laminatest.RequireNoError(t, err)
			followertest.RequireError(t, f.runFeedAfter(cursors[0], isUnordered), "no message is left")
		})
	}
}

func TestSlowBrokersReceiveABacklogAndALargeTransaction(t *testing.T) {
	const bytesPerSecond, itemBytes = 20_000, 100_000
	for _, itemCounts := range [][]int{{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}, {1, 12, 1}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.setTopicSetting(topicName, "max.message.bytes", "20000")
			random, content := rand.NewChaCha8([32]byte{}), make([]byte, itemBytes*3/4)
			for _, itemCount := range itemCounts {
				_, _ = random.Read(content)
				f.WriteCall(itemCount, base64.StdEncoding.EncodeToString(content))
			}
			// Unlike Kafka, kfake keeps the first timeout of a transactional id, so the test checks the last one.
			var requestedMillis atomic.Int32
			f.brokers.ControlKey(kmsg.InitProducerID.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
				initialization := request.(*kmsg.InitProducerIDRequest)
				requestedMillis.Store(initialization.TransactionTimeoutMillis)
				initialization.TransactionTimeoutMillis = int32(maxTransactionTimeout.Milliseconds())
				return nil, nil, false
			})
			config := f.newSlowSinkConfig(func(byteCount int) time.Duration {
				return time.Duration(byteCount) * time.Second / bytesPerSecond
			})
			laminatest.RequireNoError(t, f.startFeed("now", config).Wait())
			f.requireEachCallOnceInOrder()
			minMillis := max(slices.Max(itemCounts)*itemBytes*1000/bytesPerSecond, int(transactionTimeout.Milliseconds()))
			if actual := int(requestedMillis.Load()); actual < minMillis || actual > 3*minMillis {
				t.Errorf("the transaction timeout is %d ms, expected %d to %d", actual, minMillis, 3*minMillis)
			}
		})
	}
}

func TestSilentSeedBrokerDoesNotDelayTheStart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const silentAddress = "silent.invalid:9092"
		f.WriteCall(1, "small")
		config, sinkConfig := f.NewConfig("now"), f.newSinkConfig()
		config.StartTimeout = 5 * time.Second
		sinkConfig.ClientOptions = append(sinkConfig.ClientOptions,
			kgo.SeedBrokers(append([]string{silentAddress}, f.brokers.ListenAddrs()...)...),
			kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
				if address != silentAddress {
					return f.network.DialContext(ctx, network, address)
				}
				connection, _ := net.Pipe()
				return connection, nil
			}))
		laminatest.RequireNoError(t, followertest.StartInstance(t, config, NewSink(sinkConfig)).Wait())
		f.requireEachCallOnceInOrder()
	})
}

func TestDistantInstanceTakesOverFromANearOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.startFeed("", f.newSinkConfig())
		time.Sleep(2 * time.Second)
		second := f.startFeed("", f.newSlowSinkConfig(func(int) time.Duration { return 150 * time.Millisecond }))
		for range 300 {
			f.WriteCall(1, "small")
			time.Sleep(250 * time.Millisecond)
		}
		followertest.RequireError(t, first.Stop(), follower.ErrFenced.Error())
		f.requireEachCallOnceInOrder()
		laminatest.RequireNoError(t, second.Stop())
	})
}
