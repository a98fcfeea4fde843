package sequencer

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A ReadOrder response ends at either limit, which bounds the raftMember's work for it.
const (
	maxReadOrderBytes       = 1 << 20
	maxReadOrderRecordCount = 2048
)

func (s *Sequencer) readOrder(ctx context.Context, request wire.ReadOrderRequest) (wire.ReadOrderResponse, error) {
	var records []storedRecord
	var isLost bool
	err := s.runTask(ctx, func(r *raftMember, finish func(error)) {
		if !r.view.Load().isServing {
			finish(errNoLeader)
			return
		}
		if err := wire.CheckCallerGroup(request.GroupID, r.state.GroupID); err != nil {
			finish(err)
			return
		}
		following := r.recordLog.getRecordsAfter(request.After)
		records = append(records, following[:min(len(following), maxReadOrderRecordCount)]...)
		isLost = request.After < r.recordLog.baseVersion || (len(records) > 0 && records[0].previousVersion != request.After)
		finish(nil)
	})
	if err != nil {
		return wire.ReadOrderResponse{}, err
	}
	response := wire.ReadOrderResponse{IsLost: isLost}
	for _, record := range records {
		if isLost || record.version > request.Until || len(response.Records) >= maxReadOrderBytes {
			break
		}
		response.Records = append(response.Records, record.encoded...)
		response.WallTimesMicros = append(response.WallTimesMicros, record.wallTimeMicros)
		response.ClockOffsets = append(response.ClockOffsets, record.clockOffset)
	}
	return response, nil
}
