//go:build unix

package storage

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"
)

// realisticRows builds keys and values with the shapes and sizes of a captured peak run.
type realisticRows struct {
	text         []byte
	accountCount uint64
}

func appendHexID(buffer []byte, prefix string, id uint64) []byte {
	buffer = append(buffer, prefix...)
	id = hashID(id + uint64(len(prefix))<<56 + uint64(prefix[1])<<48)
	for shift := 60; shift >= 0; shift -= 4 {
		buffer = append(buffer, "0123456789abcdef"[id>>shift&15])
	}
	return buffer
}

func appendTime(buffer []byte, id uint64) []byte {
	return time.UnixMicro(1_800_000_000_000_001+int64(id)*178).UTC().AppendFormat(buffer, "2006-01-02T15:04:05.000000Z")
}

func newHashedKey(partition uint64, prefix ...byte) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 112), prefix...), uint32(hashID(partition^0x5555)>>20))
}

func (r *realisticRows) getPayer(id uint64) uint64 { return hashID(id) >> 8 % r.accountCount }

func (r *realisticRows) getMerchant(id uint64) uint64 {
	return uint64(math.Pow(float64(r.accountCount/30), float64(hashID(^id)>>11)/(1<<53)))
}

func (r *realisticRows) getAccountKey(account uint64) []byte {
	return appendHexID(newHashedKey(account, 0x10, 1), "*acct_", account)
}

func (r *realisticRows) getPaymentKey(id uint64) []byte {
	return append(appendHexID(appendHexID(newHashedKey(r.getPayer(id), 0x10, 2), "*acct_", r.getPayer(id)), "pay_", id), 0)
}

func (r *realisticRows) appendItemKey(key []byte, id uint64) []byte {
	return appendHexID(appendHexID(key, "*acct_", r.getPayer(id)), "(pay_", id)
}

func (r *realisticRows) getStatusKey(status string, id uint64) []byte {
	return r.appendItemKey(appendTime(append(newHashedKey(uint64(status[0]), 0x11, 3, byte(id%2)), status...), id), id)
}

func (r *realisticRows) getMerchantPrefix(merchant uint64) []byte {
	return appendHexID(newHashedKey(merchant, 0x11, 6, 0), "*acct_", merchant)
}

func (r *realisticRows) getMerchantKey(id uint64) []byte {
	return r.appendItemKey(appendTime(r.getMerchantPrefix(r.getMerchant(id)), id), id)
}

func (r *realisticRows) getOrderPrefix(id uint64) []byte {
	return appendHexID(newHashedKey(id, 0x11, 4, 0), "(ord_", id)
}

func (r *realisticRows) getDeviceKey(id uint64) []byte {
	return r.appendItemKey(appendTime(appendHexID(newHashedKey(^r.getPayer(id), 0x11, 5, 0), "(dev_", r.getPayer(id)), id), id)
}

func (r *realisticRows) getHistoryPrefix(payer uint64) []byte {
	return appendHexID(newHashedKey(payer, 0x11, 7, 0), "*acct_", payer)
}

func (r *realisticRows) getHistoryKey(id uint64) []byte {
	return appendHexID(appendTime(r.getHistoryPrefix(r.getPayer(id)), id), "(pay_", id)
}

func (r *realisticRows) getText(id uint64, size int) []byte {
	return r.text[hashID(id)%uint64(len(r.text)-size):][:size]
}

func (r *realisticRows) getAccountValue(account, id uint64) []byte {
	value := binary.BigEndian.AppendUint32(append(make([]byte, 0, 400), "\x01\a\abalance\x19\xc5!"...), uint32(hashID(id)))
	value = fmt.Appendf(value, "\x0fbilling_address`%d Juniper Street, Denver, United States %d\bcurrency\x06USD\x05email>Chen.Castillo%d@mail.example\vholder_name\x1aChen Castillo\tinterests\x94\x01", account%9000, hashID(account)%90000, account)
	return appendTime(append(append(value, r.getText(account, 74)...), "\nupdated_at6"...), id)
}

func (r *realisticRows) getPaymentValue(id uint64, status string) []byte {
	payer := r.getPayer(id)
	value := appendTime(append(binary.BigEndian.AppendUint16(append(make([]byte, 0, 680), "\x01\f\x06amount\r\xc2"...), uint16(hashID(id))), "\ncreated_at6"...), id)
	value = append(append(value, "\bcurrency\x06USD\vdescription\x98\x02"...), r.getText(id, 140)...)
	value = appendHexID(appendHexID(appendHexID(append(value, "\tdevice_id"...), "(dev_", payer), "\vmerchant_id*acct_", r.getMerchant(id)), "\border_id(ord_", id)
	value = appendHexID(appendHexID(value, "\x0epayment_method.wallet:", payer), "\x13processor_reference*auth_", id)
	value = fmt.Appendf(value, "\x10shipping_addressZ%d Park Street, Oakland, United States %d\x06status\x0e%s\nupdated_at6", payer%9000, hashID(payer)%90000, status)
	return appendTime(value, id)
}
