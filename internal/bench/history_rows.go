package bench

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/go-faster/jx"
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/load"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file generates the history's store rows in key order. Sorting terabytes of them
// instead would take as much disk again, and send each row through the network twice more.

// keySpace is the payments table or one of its indexes.
type keySpace struct {
	// bytesPerRow is approximate.
	bytesPerRow int64
	// divideShare cuts the keys into shareCount equal ranges, and one of those into partCount.
	// It returns the payment numbers of each part, in key order.
	divideShare func(share, shareCount, partCount int) []iter.Seq[int64]
	// hashPrefix precedes the hash in the keys, if that divides them evenly.
	hashPrefix []byte
	// index is nil for the table.
	index *catalog.Index
}

func (d *dataset) listKeySpaces(table *catalog.Table) []keySpace {
	const bytesPerItem, bytesPerEntry = 600, 90
	items := hashedPartitions{accountIDPrefix, d.accountCount, getAccountID, func(account int64) []int64 {
		numbers := d.listPayerHistory(account)
		slices.SortFunc(numbers, func(x, y int64) int { return cmp.Compare(d.getPaymentID(x), d.getPaymentID(y)) })
		return numbers
	}}
	payers := hashedPartitions{accountIDPrefix, d.accountCount, getAccountID, d.listPayerHistory}
	devices := hashedPartitions{deviceIDPrefix, d.accountCount * devicesPerPayer, getDeviceID, func(device int64) []int64 {
		payer := device / devicesPerPayer
		return slices.DeleteFunc(d.listPayerHistory(payer), func(number int64) bool { return d.getDevice(payer, number) != device })
	}}
	orders := hashedPartitions{
		orderIDPrefix, d.historyCount,
		func(age int64) uint64 { return d.getOrderID(-1 - age) }, func(age int64) []int64 { return []int64{-1 - age} },
	}
	spaces := []keySpace{
		payerIndex:    {divideShare: payers.divideShare},
		statusIndex:   {divideShare: d.divideByTime},
		orderIndex:    {divideShare: orders.divideShare},
		deviceIndex:   {divideShare: devices.divideShare},
		merchantIndex: {divideShare: d.newMerchantOrder().divideShare},
	}
	for i := range spaces {
		spaces[i].bytesPerRow, spaces[i].index = bytesPerEntry, table.FindIndex(paymentIndexes[i].name)
		if i != statusIndex && i != merchantIndex {
			spaces[i].hashPrefix = keys.IndexBucketPrefix(spaces[i].index.ID, 0)
		}
	}
	return append(spaces, keySpace{bytesPerRow: bytesPerItem, divideShare: items.divideShare, hashPrefix: keys.ItemPrefix(table.ID)})
}

// hashedPartitions is the partition values of a key space, numbered from 0.
type hashedPartitions struct {
	idPrefix string
	count    int64
	getID    func(partition int64) uint64
	// listNumbers returns a partition's payments in key order.
	listNumbers func(partition int64) []int64
}

// hashedPartition has the top 32 bits of its value's hash.
type hashedPartition struct {
	hash      uint32
	partition int64
}

// selectPartitions returns the partitions from begin to end that are in one segment of the hash
// space. The hash cannot be inverted, so it tries each: for order ids, every payment of the history.
func (p hashedPartitions) selectPartitions(begin, end int64, segment, segmentCount int) []hashedPartition {
	selected := make([]hashedPartition, 0, (end-begin)/int64(segmentCount)*101/100)
	// Values are formatted in batches, since hashing one at once would stall on its stores.
	const batchSize = 256
	template := item.AppendValue(nil, item.String(string(appendID(nil, p.idPrefix, 0))))
	values, size := bytes.Repeat(template, batchSize), int64(len(template))
	for ; begin < end; begin += batchSize {
		count := min(batchSize, end-begin)
		for i := range count {
			id, digits := p.getID(begin+i), values[(i+1)*size-idDigitCount:]
			binary.BigEndian.PutUint64(digits, formatHexWord(uint32(id>>32)))
			binary.BigEndian.PutUint64(digits[8:], formatHexWord(uint32(id)))
		}
		for i := range count {
			if hash := xxh3.Hash(values[i*size:][:size]); keys.FindHashSegment(hash, segmentCount) == segment {
				selected = append(selected, hashedPartition{uint32(hash >> 32), begin + i})
			}
		}
	}
	return selected
}

// formatHexWord returns the eight hexadecimal digits of value, one in each byte.
func formatHexWord(value uint32) uint64 {
	const ones = 0x0101010101010101
	nibbles := (uint64(value) | uint64(value)<<16) & 0x0000ffff0000ffff
	nibbles = (nibbles | nibbles<<8) & 0x00ff00ff00ff00ff
	nibbles = (nibbles | nibbles<<4) & (0x0f * ones)
	isLetter := (nibbles + 6*ones) >> 4 & ones
	return nibbles + '0'*ones + isLetter*('a'-'0'-10)
}

func (p hashedPartitions) sortPartitions(partitions []hashedPartition) {
	slices.SortFunc(partitions, func(x, y hashedPartition) int {
		if x.hash != y.hash {
			return cmp.Compare(x.hash, y.hash)
		}
		return cmp.Compare(p.getID(x.partition), p.getID(y.partition))
	})
}

func (p hashedPartitions) divideShare(share, shareCount, partCount int) []iter.Seq[int64] {
	selections, parts := make([][]hashedPartition, partCount), make([]iter.Seq[int64], partCount)
	var scans sync.WaitGroup
	defer scans.Wait()
	for part := range parts {
		scans.Go(func() {
			begin, end := divideEvenly(p.count, part, partCount)
			selections[part] = p.selectPartitions(begin, end, share, shareCount)
		})
		parts[part] = func(yield func(int64) bool) {
			partitions := make([]hashedPartition, 0, cap(selections[part]))
			for _, selection := range selections {
				for _, next := range selection {
					if keys.FindHashSegment(uint64(next.hash)<<32, shareCount*partCount) == share*partCount+part {
						partitions = append(partitions, next)
					}
				}
			}
			p.sortPartitions(partitions)
			for _, next := range partitions {
				for _, number := range p.listNumbers(next.partition) {
					if !yield(number) {
						return
					}
				}
			}
		}
	}
	return parts
}

// divideEvenly returns the bounds of one of partCount parts of the numbers below count.
func divideEvenly(count int64, part, partCount int) (begin, end int64) {
	return count * int64(part) / int64(partCount), count * int64(part+1) / int64(partCount)
}

// divideByTime is keySpace.divideShare for the status index, in which the history is one partition.
func (d *dataset) divideByTime(share, shareCount, partCount int) (parts []iter.Seq[int64]) {
	for part := range partCount {
		parts = append(parts, func(yield func(int64) bool) {
			for index, end := divideEvenly(d.historyCount, share*partCount+part, shareCount*partCount); index < end && yield(index-d.historyCount); {
				index++
			}
		})
	}
	return parts
}

// merchantOrder is the merchant index. Its partitions are very unequal, so it is divided by
// position: each merchant has one for each of its slots in each period that the history has begun.
type merchantOrder struct {
	*dataset
	merchants   []hashedPartition
	periodCount int64
}

func (d *dataset) newMerchantOrder() *merchantOrder {
	accounts := hashedPartitions{idPrefix: accountIDPrefix, getID: getAccountID}
	merchants := accounts.selectPartitions(0, d.merchantCount, 0, 1)
	accounts.sortPartitions(merchants)
	return &merchantOrder{d, merchants, (d.historyCount + d.historyMerchants.period - 1) / d.historyMerchants.period}
}

func (o *merchantOrder) divideShare(share, shareCount, partCount int) (parts []iter.Seq[int64]) {
	for part := range partCount {
		parts = append(parts, func(yield func(int64) bool) {
			cycle := &o.historyMerchants
			// begin and end are relative to the current merchant's first position.
			begin, end := divideEvenly(o.periodCount*cycle.period, share*partCount+part, shareCount*partCount)
			for i := 0; end > 0; i++ {
				merchant := o.merchants[i].partition
				positionCount := cycle.countSlots(merchant) * o.periodCount
				if begin < positionCount && !o.visitPositions(merchant, max(begin, 0), min(end, positionCount), yield) {
					return
				}
				begin, end = begin-positionCount, end-positionCount
			}
		})
	}
	return parts
}

func (o *merchantOrder) visitPositions(merchant, begin, end int64, yield func(int64) bool) bool {
	indexes := o.historyMerchants.listIndexes(merchant)
	for position, slotCount := begin, int64(len(indexes)); position < end; position++ {
		number := position/slotCount*o.historyMerchants.period + indexes[position%slotCount] - o.historyCount
		if number < 0 && !yield(number) {
			return false
		}
	}
	return true
}

// historyEncoder builds the rows of the history. It is not safe for concurrent use.
type historyEncoder struct {
	*dataset
	table *catalog.Table
	heads *load.Encoder
	input jx.Decoder
	items item.JSONDecoder
	text  []byte
}

func (d *dataset) newHistoryEncoder(table *catalog.Table) *historyEncoder {
	unindexed := *table // No value of a new table is hot, so its heads do not depend on its indexes.
	unindexed.Indexes = nil
	return &historyEncoder{dataset: d, table: table, heads: load.NewEncoder(&unindexed, record.DefaultChunkSize)}
}

// encodeRow returns a payment's row in space, which is valid until the next call.
func (e *historyEncoder) encodeRow(space *keySpace, number int64) kv.Row {
	p := e.newHistoryPayment(number)
	if space.index != nil {
		return e.encodeEntry(space.index, &p)
	}
	e.text = e.appendHistoryItem(e.text[:0], &p)
	e.input.ResetBytes(e.text)
	decoded, err := e.items.DecodeItem(&e.input)
	if err != nil {
		panic(fmt.Sprintf("bench: the generated payment %d is invalid: %v", number, err))
	}
	key, head, _ := e.heads.EncodeItem(nil, decoded)
	return kv.Row{Key: key, Value: head}
}

// encodeEntry builds only the attributes that some index has, which is several times faster than the whole item.
func (e *historyEncoder) encodeEntry(definition *catalog.Index, p *payment) kv.Row {
	var buffer [40]byte
	entry, _ := index.BuildEntry(e.table, definition, &record.Record{Image: record.NewInlineImage(item.Item{
		{Name: "amount", Value: item.Int(p.amount)},
		{Name: "created_at", Value: item.String(string(e.appendTimestamp(buffer[:0], p.createdAt)))},
		{Name: "device_id", Value: item.String(string(e.appendDeviceID(buffer[:0], p)))},
		{Name: "merchant_id", Value: item.String(string(appendAccountID(buffer[:0], p.merchant)))},
		{Name: "order_id", Value: item.String(string(e.appendOrderID(buffer[:0], p.number)))},
		{Name: "payer_id", Value: item.String(string(appendAccountID(buffer[:0], p.payer)))},
		{Name: "payment_id", Value: item.String(string(e.appendPaymentID(buffer[:0], p.number)))},
		{Name: "status", Value: item.String(statusSettled)},
	})}, record.DefaultChunkSize)
	return entry
}
