package commitlog

import (
	"fmt"
	"testing"

	"github.com/beacon-ledger/lamina/test/pinned"
)

func TestSegmentMatchesPinnedEncoding(t *testing.T) {
	const salt = 0x0102030405060708
	pinned.Compare(t, "testdata/segment.txt", fmt.Sprintf("header: %x\nrecord: %x\n", appendSegmentHeader(nil, salt), append(appendRecordHeader(nil, salt, len("batch")), "batch"...)))
}
