package sequencer

import (
	"context"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A ReadOrder response ends at either limit, which bounds the raftMember's work for it.
const (
	maxReadOrderBytes       = 1 << 20
	maxReadOrderRecordCount = 2048
)

var errRecordsOnDisk = errors.New("the order records are being read from the disk")

// listRecords returns some of the records after request.After, or isLost.
func (r *raftMember) listRecords(request wire.ReadOrderRequest) (records []storedRecord, isLost bool, err error) {
	if !r.view.Load().isServing {
		return nil, false, errNoLeader
	}
	if err := wire.CheckCallerGroup(request.GroupID, r.state.GroupID); err != nil {
		return nil, false, err
	}
	if request.After < r.recordLog.getBlockStart(0).Version {
		return nil, true, nil
	}
	start, records := r.findRecords(request.After)
	if start == nil {
		return nil, false, errRecordsOnDisk
	}
	records = selectRecordsAfter(records, request.After)
	return slices.Clone(records[:min(len(records), maxReadOrderRecordCount)]), len(records) > 0 && records[0].previousVersion != request.After, nil
}

func (s *Sequencer) readOrder(ctx context.Context, request wire.ReadOrderRequest) (wire.ReadOrderResponse, error) {
	var records []storedRecord
	var isLost bool
	task := func(r *raftMember, finish func(error)) {
		var err error
		records, isLost, err = r.listRecords(request)
		finish(err)
	}
	err := s.runTask(ctx, task)
	for errors.Is(err, errRecordsOnDisk) && wait.Sleep(ctx, tickInterval) {
		err = s.runTask(ctx, task)
	}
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
