package kv

import "encoding/binary"

// The keys of two classes form partitions. The caller promises that most of their scans stay within
// one partition, and that the keys of BucketedClass are seldom read singly. This changes speed, never results.
//
//	PartitionedClass uvarint(owner) hash value suffix
//	BucketedClass uvarint(owner) bucket hash value suffix
//
// A bucket has 1 byte and a hash 4. A value is uvarint(header), then as many bytes as the header has
// above its tag: 1 bit if the lowest is 0, else 2 bits if the next is 0, else 6 bits.
//
// Stored format: the partition summaries of the storage engine depend on SplitPartition.
const (
	PartitionedClass = 0x10
	BucketedClass    = 0x11
)

// SplitPartition returns two prefixes of key: up to its owner, and up to its value. They are
// nil if key is in no partition. Every key that starts with partition has the same result.
func SplitPartition(key []byte) (owner, partition []byte) {
	const hashSize = 4
	if len(key) == 0 || (key[0] != PartitionedClass && key[0] != BucketedClass) {
		return nil, nil
	}
	_, idSize := binary.Uvarint(key[1:])
	valueOffset := 1 + idSize + int(key[0]-PartitionedClass) + hashSize
	if idSize <= 0 || valueOffset >= len(key) {
		return nil, nil
	}
	header, headerSize := binary.Uvarint(key[valueOffset:])
	valueSize := header >> [4]int{1, 2, 1, 6}[header%4]
	if headerSize <= 0 || valueSize > uint64(len(key)-valueOffset-headerSize) {
		return nil, nil
	}
	return key[:1+idSize], key[:valueOffset+headerSize+int(valueSize)]
}
