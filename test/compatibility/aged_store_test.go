package compatibility

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func (s agedStore) GetCapabilities() kv.Capabilities {
	capabilities := s.Connection.GetCapabilities()
	capabilities.FreshReader = s
	return capabilities
}

func (s agedStore) GetFresh(ctx context.Context, keys [][]byte) ([][]byte, kv.ReadVersion, error) {
	values, at, err := s.Connection.GetFresh(ctx, keys)
	at.StoreTime += storeAge
	return values, at, err
}

func (s agedStore) GetFreshRanges(ctx context.Context, reads []kv.RangeRead) ([]kv.RangeResult, kv.ReadVersion, error) {
	results, at, err := s.Connection.GetFreshRanges(ctx, reads)
	at.StoreTime += storeAge
	return results, at, err
}
