package bench

import (
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/bench/digest"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// attribute identifies an attribute that a key, a projection or a check refers to.
type attribute int

const (
	attributeAccountID attribute = iota
	attributeBalance
	attributePayerID
	attributePaymentID
	attributeMerchantID
	attributeOrderID
	attributeDeviceID
	attributeAmount
	attributeStatus
	attributeCreatedAt
	attributeUpdatedAt
	attributeEntryCount
	// The attributes from here on are set by the server, and are not part of image.hash.
	attributeEntryNumber
	attributeBalanceAfter
	attributeCount
)

var attributeNames = [attributeCount]string{
	"account_id", "balance", "payer_id", "payment_id", "merchant_id", "order_id",
	"device_id", "amount", "status", "created_at", "updated_at", "entry_count", "entry_number", "balance_after",
}

// image is a decoded item. Its values alias the document that it was decoded from.
// The zero value stands for an absent item.
type image struct {
	hash   uint64 // sum of the hashes of all attributes, so their order does not matter
	size   int    // bytes of all names and values
	values [attributeCount][]byte
	hashes [attributeCount]uint64
}

func hashAttribute(name []byte, valueType byte, value []byte) uint64 {
	return digest.Mix(3*xxh3.Hash(name) + uint64(valueType) + xxh3.Hash(value))
}

// decode reads an item whose attributes have the types S and N, or are maps of one such value.
func (i *image) decode(decoder *wire.Decoder) {
	*i = image{}
	for name := range decoder.Members() {
		for valueType := range decoder.Members() {
			value := readScalar(decoder, valueType)
			if len(valueType) == 0 {
				continue
			}
			hash := hashAttribute(name, valueType[0], value)
			i.size += len(name) + len(value)
			index := attribute(slices.Index(attributeNames[:], string(name)))
			if index >= 0 {
				i.values[index], i.hashes[index] = value, hash
			}
			if index < attributeEntryNumber {
				i.hash += hash
			}
		}
	}
}

// readScalar reads a value of valueType, or the last one in a map.
func readScalar(decoder *wire.Decoder, valueType []byte) (value []byte) {
	if string(valueType) != "M" {
		return decoder.ReadString()
	}
	for range decoder.Members() {
		for memberType := range decoder.Members() {
			value = readScalar(decoder, memberType)
		}
	}
	return value
}

func (i *image) exists() bool { return i.size > 0 }

// getInteger returns 0 if the attribute is absent or not an integer.
func (i *image) getInteger(name attribute) int64 {
	value, _ := strconv.ParseInt(string(i.values[name]), 10, 64)
	return value
}

// newElement identifies an image by its account index or payment number, and its hash.
func (d *dataset) newElement(table tableID, item *image) digest.Element {
	if table == accountsTable {
		return digest.Element{ID: parseAccountID(item.values[attributeAccountID]), Hash: item.hash}
	}
	return digest.Element{ID: d.parsePaymentID(item.values[attributePaymentID]), Hash: item.hash}
}

// formatID returns the account_id or payment_id for the ID of an element.
func (d *dataset) formatID(table tableID, id int64) string {
	if table == accountsTable {
		return string(appendAccountID(nil, id))
	}
	return string(d.appendPaymentID(nil, id))
}
