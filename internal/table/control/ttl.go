package control

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/maintenance"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// UpdateTimeToLive enables item expiry, which starts a backfill of the
// time-to-live index, or disables it, which takes effect at once.
func (c *Controller) UpdateTimeToLive(ctx context.Context, caller Caller, request *schema.UpdateTimeToLiveRequest) (*schema.UpdateTimeToLiveResponse, error) {
	tableName, err := caller.Account.ResolveTableName(request.TableName)
	if err == nil {
		err = request.Validate()
	}
	if err != nil {
		return nil, convertSchemaError(err)
	}
	specification := request.TimeToLiveSpecification
	response, err := changeSchema(ctx, c, caller, "UpdateTimeToLive", request, func(transaction *kv.Transaction) (*schema.UpdateTimeToLiveResponse, error) {
		table, err := readTable(ctx, transaction, tableName)
		if err != nil {
			return nil, err
		}
		if err := schema.CheckCreated(table); err != nil {
			return nil, err
		}
		if err := request.CheckTransition(table.TimeToLive); err != nil {
			return nil, err
		}
		if !*specification.Enabled {
			maintenance.DropIndex(transaction, table.TimeToLive.IndexID)
			table.TimeToLive = nil
		} else if err := enableTimeToLive(ctx, transaction, table, *specification.AttributeName); err != nil {
			return nil, err
		}
		return &schema.UpdateTimeToLiveResponse{TimeToLiveSpecification: specification}, catalog.Write(transaction, table)
	})
	if err == nil {
		c.presplitTable(ctx, tableName)
	}
	return response, err
}

func enableTimeToLive(ctx context.Context, transaction *kv.Transaction, table *catalog.Table, attributeName string) error {
	ids, err := catalog.NewIDAllocator(ctx, transaction)
	if err != nil {
		return err
	}
	table.TimeToLive = &catalog.TimeToLive{AttributeName: attributeName, IndexID: ids.AllocateID(), State: catalog.IndexBackfilling}
	return maintenance.ScheduleBackfill(transaction, table.Name, table.TimeToLive.IndexID)
}

// DescribeTimeToLive describes a table's item expiry.
func (c *Controller) DescribeTimeToLive(ctx context.Context, caller Caller, request *schema.TableRequest) (*schema.DescribeTimeToLiveResponse, error) {
	tableName, err := caller.Account.ResolveTableName(request.TableName)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	return readSchema(ctx, c, func(transaction *kv.Transaction) (*schema.DescribeTimeToLiveResponse, error) {
		table, err := readTable(ctx, transaction, tableName)
		if err != nil {
			return nil, err
		}
		return schema.DescribeTimeToLive(table.TimeToLive), nil
	})
}
