package kafka

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/follower/followertest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const topicName string = "orders"

// fixture is an API node and simulated brokers, whose topic has three partitions.
type fixture struct {
	*followertest.Fixture
	t       *testing.T
	brokers *kfake.Cluster
	network kfake.VirtualNetwork
	admin   *kadm.Client
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture), options ...kfake.Opt) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Fixture: followertest.NewFixture(t), t: t}
		f.brokers = kfake.MustCluster(append([]kfake.Opt{
			kfake.ListenFn(f.network.Listen), kfake.Ports(1, 2, 3), kfake.SeedTopics(3, topicName),
		}, options...)...)
		defer time.Sleep(time.Minute) // Closed clients leave timers.
		defer f.brokers.Close()
		client := f.newClient()
		defer client.Close()
		f.admin = kadm.NewClient(client)
		test(t, f)
	})
}

func (f *fixture) getOptions() []kgo.Opt {
	return []kgo.Opt{
		kgo.SeedBrokers(f.brokers.ListenAddrs()...), kgo.Dialer(f.network.DialContext), kgo.DisableClientMetrics(),
	}
}

func (f *fixture) newClient(options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(f.getOptions(), options...)...)
	laminatest.RequireNoError(f.t, err)
	return client
}

func (f *fixture) newSinkConfig() Config {
	return Config{Topic: topicName, ClientOptions: f.getOptions()}
}

func (f *fixture) startFeed(until string, config Config) *followertest.Instance {
	return followertest.StartInstance(f.t, f.NewConfig(until), NewSink(config))
}

func (f *fixture) runFeed() error { return f.startFeed("now", f.newSinkConfig()).Wait() }

// readMessages returns what a read_committed consumer receives.
func (f *fixture) readMessages() (messages []*kgo.Record) {
	consumer := f.newClient(kgo.ConsumeTopics(topicName), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	defer consumer.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		messages = append(messages, consumer.PollFetches(ctx).Records()...)
	}
	return messages
}

func (f *fixture) requireEachCallOnceInOrder() {
	f.t.Helper()
	var ids []string
	var text []byte
	for _, message := range f.readMessages() {
		index, count := 1, 1
		if len(message.Headers) > 0 {
			_, err := fmt.Sscanf(string(message.Headers[0].Value), "%d/%d", &index, &count)
			laminatest.RequireNoError(f.t, err)
		}
		if message.Partition != 0 || !utf8.Valid(message.Value) || (index == 1) != (text == nil) {
			f.t.Fatalf("message %s is outside partition 0, is not UTF-8, or is out of order", message.Key)
		}
		text = append(text, message.Value...)
		if index == count {
			ids, text = append(ids, followertest.DecodeIDs(f.t, text)), nil
		}
	}
	laminatest.RequireEqual(f.t, "calls", ids, f.WrittenIDs)
}

func (f *fixture) setTopicSetting(topic, name, value string) {
	_, err := f.admin.AlterTopicConfigs(f.t.Context(), []kadm.AlterConfig{{Name: name, Value: &value}}, topic)
	laminatest.RequireNoError(f.t, err)
}

// link is the connections of one instance. It can fail at a chosen write, before or after sending it.
type link struct {
	network *kfake.VirtualNetwork
	mutex   sync.Mutex
	// The link is down while remainingWriteCount is 0.
	remainingWriteCount int
	sendsLastWrite      bool
}

type linkConnection struct {
	net.Conn
	link *link
}

func (l *link) setRemainingWrites(count int, sendsLastWrite bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.remainingWriteCount, l.sendsLastWrite = count, sendsLastWrite
}

func (l *link) dial(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := l.network.DialContext(ctx, network, address)
	return linkConnection{connection, l}, err
}

func (c linkConnection) Write(data []byte) (int, error) {
	c.link.mutex.Lock()
	count, sendsLastWrite := c.link.remainingWriteCount, c.link.sendsLastWrite
	c.link.remainingWriteCount = max(count-1, 0)
	c.link.mutex.Unlock()
	if count > 1 {
		return c.Conn.Write(data)
	}
	if count == 1 && sendsLastWrite {
		_, _ = c.Conn.Write(data)
	}
	return 0, errors.Join(net.ErrClosed, c.Close())
}

func (f *fixture) newLinkedSinkConfig() (Config, *link) {
	config, connections := f.newSinkConfig(), &link{network: &f.network, remainingWriteCount: 1 << 30}
	config.ClientOptions = append(config.ClientOptions, kgo.Dialer(connections.dial))
	return config, connections
}

// Kafka 4.0 changed the protocol of transactions.
func TestEachTransactionArrivesOnceAcrossOutagesAndKills(t *testing.T) {
	for seed, versions := range []*kversion.Versions{kversion.Stable(), kversion.V3_6_0()} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			for round := range 12 {
				config, connections := f.newLinkedSinkConfig()
				feed := f.startFeed("", config)
				time.Sleep(2 * time.Second)
				connections.setRemainingWrites(1+round/2, round%2 == 0)
				for range 4 {
					f.WriteCall(1+random.IntN(3), "small")
					time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
				}
				if round%3 == 0 { // The instance outlives its transaction's timeout. Otherwise it is killed.
					time.Sleep(transactionTimeout + 5*time.Second)
					connections.setRemainingWrites(1<<30, false)
					time.Sleep(15 * time.Second)
					f.requireEachCallOnceInOrder()
				}
				laminatest.RequireNoError(t, feed.Stop())
			}
			laminatest.RequireNoError(t, f.runFeed())
			f.requireEachCallOnceInOrder()
		}, kfake.MaxVersions(versions))
	}
}

func TestCommitWhoseResponseIsAnErrorIsNotRepeated(t *testing.T) {
	for _, failure := range []*kerr.Error{kerr.RequestTimedOut, kerr.UnknownServerError, kerr.ProducerFenced} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			feed := f.startFeed("", f.newSinkConfig())
			time.Sleep(2 * time.Second)
			fault := f.brokers.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.EndTxn}, Err: failure})
			f.WriteCall(2, "small")
			time.Sleep(5 * time.Second)
			laminatest.RequireEqual(t, "faults", fault.Hits(), 1)
			laminatest.RequireNoError(t, feed.Stop())
			f.requireEachCallOnceInOrder()
		})
	}
}

func TestSecondInstanceFencesTheFirst(t *testing.T) {
	for _, isDisconnected := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			config, connections := f.newLinkedSinkConfig()
			first := f.startFeed("", config)
			time.Sleep(2 * time.Second)
			if isDisconnected {
				connections.setRemainingWrites(2, true)
			}
			f.WriteCall(1, "small")
			time.Sleep(time.Second)
			second := f.startFeed("", f.newSinkConfig())
			for range 20 {
				f.WriteCall(1, "small")
				time.Sleep(100 * time.Millisecond)
			}
			connections.setRemainingWrites(1<<30, false)
			followertest.RequireError(t, first.Wait(), follower.ErrFenced.Error())
			f.WriteCall(1, "small")
			f.requireEachCallOnceInOrder()
			laminatest.RequireNoError(t, second.Stop())
		})
	}
}

func TestFirstInstanceThatInitializesAgainDoesNotEndTheSecond(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := NewSink(f.newSinkConfig())
		defer first.Close()
		_, readError := first.ReadCursor(t.Context())
		_, err := first.Acquire(t.Context())
		laminatest.RequireNoError(t, errors.Join(readError, err))
		second := f.startFeed("", f.newSinkConfig())
		time.Sleep(2 * time.Second)
		_, err = first.Acquire(t.Context())
		followertest.RequireError(t, err, follower.ErrFenced.Error())
		f.WriteCall(1, "small")
		f.requireEachCallOnceInOrder()
		laminatest.RequireNoError(t, second.Stop())
	})
}

func TestTransactionAboveTheMessageLimitArrivesInParts(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setTopicSetting(topicName, "max.message.bytes", "10000")
		f.WriteCall(1, "small")
		f.WriteCall(3, strings.Repeat("€😀", 10_000))
		f.WriteCall(1, "small")
		laminatest.RequireNoError(t, f.runFeed())
		f.requireEachCallOnceInOrder()
	})
}

func TestCursorSurvivesRetentionCompactionAndAbortedTransactions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.WriteCall(1, "small")
		laminatest.RequireNoError(t, f.runFeed())
		f.setTopicSetting(topicName, "retention.ms", "1")
		time.Sleep(time.Second)
		f.brokers.ApplyRetention()
		f.brokers.Compact()
		f.setTopicSetting(topicName, "retention.ms", "-1")
		producer := f.newClient(kgo.TransactionalID(topicName + cursorTopicSuffix))
		defer producer.Close()
		for range 2 * firstSearchCount {
			aborted := state{Generation: 9}.encodeMessage(topicName + cursorTopicSuffix)
			laminatest.RequireNoError(t, errors.Join(producer.BeginTransaction(),
				producer.ProduceSync(t.Context(), aborted).FirstErr(),
				producer.EndTransaction(t.Context(), kgo.TryAbort)))
		}
		f.WriteCall(1, "small")
		laminatest.RequireNoError(t, f.runFeed())
		f.WrittenIDs = f.WrittenIDs[1:]
		f.requireEachCallOnceInOrder()
	})
}

func TestUnorderedSinkUsesAllPartitionsAndKeysThatSortInCommitOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 60 {
			f.WriteCall(1, "small")
		}
		config := f.newSinkConfig()
		config.IsUnordered = true
		laminatest.RequireNoError(t, f.startFeed("now", config).Wait())
		messages, partitions := f.readMessages(), map[int32]bool{}
		slices.SortFunc(messages, func(a, b *kgo.Record) int { return slices.Compare(a.Key, b.Key) })
		var ids []string
		for _, message := range messages {
			ids, partitions[message.Partition] = append(ids, followertest.DecodeIDs(t, message.Value)), true
		}
		laminatest.RequireEqual(t, "calls", ids, f.WrittenIDs)
		laminatest.RequireEqual(t, "partitions", len(partitions), 3)
	})
}

func TestUnsafeTopicsAreRefused(t *testing.T) {
	const cursorTopic = topicName + cursorTopicSuffix
	deleteTopic := func(f *fixture, topic string) {
		_, err := f.admin.DeleteTopic(f.t.Context(), topic)
		laminatest.RequireNoError(f.t, err)
	}
	for expected, changeTopics := range map[string]func(*fixture){
		"topic orders does not exist":   func(f *fixture) { deleteTopic(f, topicName) },
		"orders.cursor has no cursor":   func(f *fixture) { deleteTopic(f, cursorTopic) },
		"which would delete the cursor": func(f *fixture) { f.setTopicSetting(cursorTopic, "cleanup.policy", "delete") },
		"belongs to a deleted topic": func(f *fixture) {
			deleteTopic(f, topicName)
			_, err := f.admin.CreateTopic(f.t.Context(), 1, 1, nil, topicName)
			laminatest.RequireNoError(f.t, err)
		},
		"is not a feed's cursor": func(f *fixture) {
			producer := f.newClient()
			defer producer.Close()
			message := &kgo.Record{Topic: cursorTopic, Key: []byte("other"), Value: []byte("{}")}
			laminatest.RequireNoError(f.t, producer.ProduceSync(f.t.Context(), message).FirstErr())
		},
		"TOPIC_AUTHORIZATION_FAILED": func(f *fixture) {
			f.brokers.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Produce}, Err: kerr.TopicAuthorizationFailed, Count: -1})
		},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.WriteCall(1, "small")
			laminatest.RequireNoError(t, f.runFeed())
			changeTopics(f)
			followertest.RequireError(t, f.runFeed(), expected)
		})
	}
}

func TestCloseSavesAnIdleCursor(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.CheckIdleCursorIsSaved(func() follower.Sink { return NewSink(f.newSinkConfig()) })
	})
}

func TestCloseOfAFencedInstanceDoesNotSetTheCursorBack(t *testing.T) {
	for _, initializesAgain := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			first := NewSink(f.newSinkConfig())
			laminatest.RequireNoError(t, follower.Deliver(t.Context(), f.NewConfig("now"), first))
			f.WriteCall(1, "small")
			laminatest.RequireNoError(t, f.runFeed())
			if initializesAgain {
				_, err := first.Acquire(t.Context())
				followertest.RequireError(t, err, follower.ErrFenced.Error())
			}
			laminatest.RequireNoError(t, first.Close())
			laminatest.RequireNoError(t, f.runFeed())
			f.requireEachCallOnceInOrder()
		})
	}
}

func TestRacingInstancesWriteEachTransactionOnceAndOneSurvives(t *testing.T) {
	for seed := range uint64(2) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			t.Log("seed", seed)
			random := rand.New(rand.NewPCG(seed, 1))
			var feeds []*followertest.Instance
			var links []*link
			for step := range 30 {
				if step%10 == 0 {
					config, connections := f.newLinkedSinkConfig()
					feeds, links = append(feeds, f.startFeed("", config)), append(links, connections)
				}
				links[random.IntN(len(links))].setRemainingWrites([]int{1, 2, 5, 12, 25, 1 << 30}[random.IntN(6)], step%2 == 0)
				f.WriteCall(1, "small")
				time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
			}
			for _, connections := range links {
				connections.setRemainingWrites(1<<30, false)
			}
			time.Sleep(2 * transactionTimeout)
			f.requireEachCallOnceInOrder()
			runningCount := 0
			for _, feed := range feeds {
				if err := feed.Stop(); err == nil {
					runningCount++
				} else {
					followertest.RequireError(t, err, follower.ErrFenced.Error())
				}
			}
			laminatest.RequireEqual(t, "running instances", runningCount, 1)
		}, kfake.MaxVersions([]*kversion.Versions{kversion.Stable(), kversion.V3_6_0()}[seed%2]))
	}
}

func TestMessagesOfAConcurrentFirstInstanceAreNotRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.WriteCall(1, "small")
		var hasStarted atomic.Bool
		otherResult := make(chan error, 1)
		f.brokers.ControlKey(kmsg.ListOffsets.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
			if request.(*kmsg.ListOffsetsRequest).Topics[0].Topic == topicName && !hasStarted.Swap(true) {
				f.brokers.SleepControl(func() { otherResult <- f.runFeed() })
			}
			return nil, nil, false
		})
		laminatest.RequireNoError(t, f.runFeed())
		laminatest.RequireNoError(t, <-otherResult)
		f.requireEachCallOnceInOrder()
	}, kfake.Ports(1)) // One request then covers all partitions.
}
