package protocolmodel

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
)

// keySpace is the second byte of a key.
type keySpace byte

const (
	accounts keySpace = iota + 1
	payments
	tokens
	merchantIndex
	historyIndex
	orderIndex
)

const keyClass = 0x10

func buildKey(space keySpace, partition uint64, sortKeys ...uint64) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 24), keyClass, byte(space)), partition)
	binary.BigEndian.PutUint64(key[2:], xxh3.Hash(key))
	for _, sortKey := range sortKeys {
		key = binary.BigEndian.AppendUint64(key, sortKey)
	}
	return key
}

// listSplitKeys divides each key space into rangeCount ranges.
func listSplitKeys(rangeCount int) [][]byte {
	var keys [][]byte
	for space := accounts; space <= orderIndex; space++ {
		for i := range rangeCount {
			keys = append(keys, binary.BigEndian.AppendUint16([]byte{keyClass, byte(space)}, uint16(i<<16/rangeCount)))
		}
	}
	return keys
}

// workload has the store operations of the peak mix. Each payment has a new payer.
type workload struct {
	merchantCount, paymentsPerSecond float64
	paymentCount                     atomic.Uint64
}

// drawMerchant approximates a Zipf distribution with exponent 1.
func (w *workload) drawMerchant() uint64 {
	const scale = 0.56
	return uint64(math.Round(scale * math.Pow(w.merchantCount/scale, rand.Float64())))
}

// drawPayment returns a payment whose age is log-uniform.
func (w *workload) drawPayment() uint64 {
	const minAgeSeconds, maxAgeSeconds = 0.03, 100
	return w.paymentCount.Load() - uint64(w.paymentsPerSecond*minAgeSeconds*math.Pow(maxAgeSeconds/minAgeSeconds, rand.Float64()))
}

func getPayer(payment uint64) uint64 { return 1<<40 + payment }

// runCall makes one call of the mix.
func (w *workload) runCall(ctx context.Context, client *store.Connection) (isWrite bool, err error) {
	switch draw := rand.IntN(22); {
	case draw < 3:
		id, merchant := w.paymentCount.Add(1), w.drawMerchant()
		checked := [][]byte{buildKey(payments, getPayer(id), id), buildKey(accounts, getPayer(id))}
		indexKeys := [][]byte{buildKey(merchantIndex, merchant, id), buildKey(historyIndex, getPayer(id), id), buildKey(orderIndex, id)}
		return true, commitWrite(ctx, client, checked, [][]byte{buildKey(accounts, merchant)}, indexKeys)
	case draw < 6:
		id := rand.Uint64()
		return true, commitWrite(ctx, client, [][]byte{buildKey(payments, getPayer(id), id)}, nil, [][]byte{buildKey(merchantIndex, w.drawMerchant(), id)})
	case draw < 10:
		_, _, err = client.GetFresh(ctx, [][]byte{buildKey(accounts, rand.Uint64())})
	case draw < 14:
		_, _, err = client.GetFresh(ctx, [][]byte{buildKey(accounts, w.drawMerchant())})
	case draw < 19:
		id := w.drawPayment()
		_, _, err = client.GetFresh(ctx, [][]byte{buildKey(payments, getPayer(id), id)})
	case draw == 19:
		err = queryPartition(ctx, client, buildKey(historyIndex, getPayer(w.drawPayment())))
	case draw == 20:
		err = queryPartition(ctx, client, buildKey(merchantIndex, w.drawMerchant()))
	default:
		err = queryPartition(ctx, client, buildKey(orderIndex, w.drawPayment()))
	}
	return false, err
}

func queryPartition(ctx context.Context, client *store.Connection, prefix []byte) error {
	_, _, err := client.GetFreshRanges(ctx, []kv.RangeRead{{Range: kv.PrefixRange(prefix), RowLimit: 2}})
	return err
}

// commitWrite reads a token, checkedKeys and addedKeys, and writes them and
// blindKeys. addedKeys stand for commit-time adds, and so never conflict.
func commitWrite(ctx context.Context, client *store.Connection, checkedKeys, addedKeys, blindKeys [][]byte) error {
	checkedKeys = append(checkedKeys, buildKey(tokens, rand.Uint64()))
	readKeys := append(addedKeys, checkedKeys...)
	request := kv.CommitRequest{ReadKeys: checkedKeys, WriteKeys: checkedKeys}
	for _, key := range append(blindKeys, readKeys...) {
		mutation := kv.Set(key, []byte("value"))
		mutation.SkipConflict = true
		request.Mutations = append(request.Mutations, mutation)
	}
	for {
		at, err := client.GetRecentReadVersion(ctx)
		if err == nil {
			_, err = client.Get(ctx, at.Version, readKeys)
		}
		if err == nil {
			request.ReadVersion = at.Version
			_, err = client.Commit(ctx, &request)
		}
		if _, isConflict := errors.AsType[*kv.ConflictError](err); !isConflict {
			return err
		}
	}
}
