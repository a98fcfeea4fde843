package expiry

import (
	"strconv"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

func TestConfirmedTimeThatIsBehindExpiresNoIgnoredValue(t *testing.T) {
	const year = 365 * 24 * time.Hour
	now, timeToLive := time.Unix(1_800_000_000, 0), &catalog.TimeToLive{AttributeName: "expires_at", IndexID: 1}
	for _, testCase := range []struct {
		expiryTime time.Time
		lag        time.Duration
		expected   bool
	}{
		{now.Add(-time.Hour), 0, true},
		{now.Add(-time.Hour), 2 * time.Hour, false},
		{now.Add(-4 * year), 2 * year, true},
		{now.Add(-6 * year), 2 * year, false},
		{time.Unix(3600, 0), now.Sub(time.Unix(86_400, 0)), false},
	} {
		seconds, err := item.ParseNumber(strconv.FormatInt(testCase.expiryTime.Unix(), 10))
		if err != nil {
			t.Fatal(err)
		}
		it, at := item.New(item.Attribute{Name: "expires_at", Value: seconds}), kv.ReadVersion{WallTime: now}
		at.Lead.OverConfirmed = testCase.lag
		entryKey, isInDueRange := BuildEntryKey(timeToLive, []byte("key"), it), false
		for bucket := range uint8(BucketCount) {
			isInDueRange = isInDueRange || GetDueRange(timeToLive, bucket, at).Contains(entryKey)
		}
		if isExpired := IsExpired(timeToLive, it, at); isExpired != testCase.expected || isInDueRange != testCase.expected {
			t.Errorf("%+v: IsExpired is %v, and the due range contains the entry: %v", testCase, isExpired, isInDueRange)
		}
	}
}
