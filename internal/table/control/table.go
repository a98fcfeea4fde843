package control

import (
	"context"

	"github.com/google/uuid"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/maintenance"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

const operationDeleteTable = "DeleteTable"

// CreateTable creates a table, which is ACTIVE when the call returns.
func (c *Controller) CreateTable(ctx context.Context, caller Caller, request *schema.CreateTableRequest) (*schema.TableChangeResponse, error) {
	tableName, err := caller.Account.ResolveTableName(request.TableName)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	response, err := changeSchema(ctx, c, caller, "CreateTable", request, func(transaction *kv.Transaction) (*schema.TableChangeResponse, error) {
		table, err := createTable(ctx, transaction, tableName, request)
		if err != nil {
			return nil, err
		}
		return &schema.TableChangeResponse{TableDescription: caller.Account.DescribeTable(table, nil)}, catalog.Write(transaction, table)
	})
	if err == nil {
		c.presplitTable(ctx, tableName)
	}
	return response, err
}

// createTable stores everything for a new table but its descriptor, which it returns.
func createTable(ctx context.Context, transaction *kv.Transaction, tableName string, request *schema.CreateTableRequest) (*catalog.Table, error) {
	table, err := request.BuildTable(tableName, transaction.At.WallTime.UTC())
	if err != nil {
		return nil, err
	}
	if existing, err := transaction.Get(ctx, keys.TableDescriptor(tableName)); err != nil {
		return nil, err
	} else if existing[0] != nil {
		return nil, apierror.Errorf(apierror.CodeResourceInUse, "Table already exists: %s", tableName)
	}
	ids, err := catalog.NewIDAllocator(ctx, transaction)
	if err != nil {
		return nil, err
	}
	table.ID, table.UUID = ids.AllocateID(), uuid.NewString()
	for _, index := range table.Indexes {
		index.ID = ids.AllocateID()
	}
	if err := applyStreamSettings(ctx, transaction, table, &request.TableSettings, ids); err != nil {
		return nil, err
	}
	if err := changeTags(ctx, transaction, table, func(tags schema.TagSet) error { return tags.Add(request.Tags) }); err != nil {
		return nil, err
	}
	return table, nil
}

// applyStreamSettings enables or disables the stream of table, or else splits it
// to suit the table's capacity.
func applyStreamSettings(ctx context.Context, transaction *kv.Transaction, table *catalog.Table, settings *schema.TableSettings, ids *catalog.IDAllocator) error {
	switch view, shardCount := settings.GetEnabledStreamView(), countInitialShards(table); {
	case view != "":
		return stream.Enable(ctx, transaction, table, ids.AllocateID(), view, shardCount)
	case table.Stream == nil:
		return nil
	case settings.StreamSpecification != nil:
		return stream.Disable(ctx, transaction, table)
	default:
		return stream.Split(ctx, transaction, table, stream.PlanUniformSplits(table.Stream.ShardStarts, shardCount))
	}
}

// UpdateTable changes a table's settings, its stream, or one global index. All
// but the backfill of a new index is complete when the call returns.
func (c *Controller) UpdateTable(ctx context.Context, caller Caller, request *schema.UpdateTableRequest) (*schema.TableChangeResponse, error) {
	tableName, err := caller.Account.ResolveTableName(request.TableName)
	if err == nil {
		err = request.Validate()
	}
	if err != nil {
		return nil, convertSchemaError(err)
	}
	response, err := changeSchema(ctx, c, caller, "UpdateTable", request, func(transaction *kv.Transaction) (*schema.TableChangeResponse, error) {
		table, statistics, err := readTableWithStatistics(ctx, transaction, tableName)
		if err != nil {
			return nil, err
		}
		if err := schema.CheckCreated(table); err != nil {
			return nil, err
		}
		change, err := request.Apply(table, transaction.At.WallTime.UTC())
		if err != nil {
			return nil, err
		}
		ids, err := catalog.NewIDAllocator(ctx, transaction)
		if err != nil {
			return nil, err
		}
		if change.Deleted != nil {
			maintenance.DropIndex(transaction, change.Deleted.ID)
		}
		if change.Created != nil {
			change.Created.ID = ids.AllocateID()
			if err := maintenance.ScheduleBackfill(transaction, tableName, change.Created.ID); err != nil {
				return nil, err
			}
		}
		if err := applyStreamSettings(ctx, transaction, table, &request.TableSettings, ids); err != nil {
			return nil, err
		}
		description := caller.Account.DescribeUpdatedTable(table, statistics, change)
		return &schema.TableChangeResponse{TableDescription: description}, catalog.Write(transaction, table)
	})
	if err == nil {
		c.presplitTable(ctx, tableName)
	}
	return response, err
}

// DeleteTable deletes a table at once. Its stream stays readable until it is trimmed.
func (c *Controller) DeleteTable(ctx context.Context, caller Caller, request *schema.TableRequest) (*schema.TableChangeResponse, error) {
	tableName, err := caller.Account.ResolveTableName(request.TableName)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	return changeSchema(ctx, c, caller, operationDeleteTable, request, func(transaction *kv.Transaction) (*schema.TableChangeResponse, error) {
		table, statistics, err := readTableWithStatistics(ctx, transaction, tableName)
		if err == nil {
			err = schema.CheckDeletable(table)
		}
		if err == nil {
			err = backup.RecordDeletion(ctx, transaction, table)
		}
		if err != nil {
			return nil, err
		}
		response := &schema.TableChangeResponse{TableDescription: caller.Account.DescribeDeletedTable(table, statistics)}
		maintenance.DropTable(transaction, table)
		if table.Stream != nil {
			err = stream.Disable(ctx, transaction, table)
		}
		return response, err
	})
}

// DescribeTable describes a table. Its item counts and sizes lag.
func (c *Controller) DescribeTable(ctx context.Context, caller Caller, request *schema.TableRequest) (*schema.DescribeTableResponse, error) {
	tableName, err := caller.Account.ResolveTableName(request.TableName)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	return readSchema(ctx, c, func(transaction *kv.Transaction) (*schema.DescribeTableResponse, error) {
		table, statistics, err := readTableWithStatistics(ctx, transaction, tableName)
		if err != nil {
			return nil, explainMissingTable(ctx, transaction, tableName, err)
		}
		return &schema.DescribeTableResponse{Table: caller.Account.DescribeTable(table, statistics)}, nil
	})
}

func readTableWithStatistics(ctx context.Context, transaction *kv.Transaction, tableName string) (*catalog.Table, *catalog.Statistics, error) {
	table, err := readTable(ctx, transaction, tableName)
	if err != nil {
		return nil, nil, err
	}
	statistics, err := metadata.ReadValue[catalog.Statistics](ctx, transaction, keys.TableStatistics(table.ID))
	return table, statistics, err
}

// ListTables returns one page of table names, in order.
func (c *Controller) ListTables(ctx context.Context, _ Caller, request *schema.ListTablesRequest) (*schema.ListTablesResponse, error) {
	exclusiveStartName, limit, err := request.Validate()
	if err != nil {
		return nil, convertSchemaError(err)
	}
	return readSchema(ctx, c, func(transaction *kv.Transaction) (*schema.ListTablesResponse, error) {
		tables, err := catalog.List(ctx, transaction, exclusiveStartName, limit+1)
		response := &schema.ListTablesResponse{TableNames: []string{}}
		if len(tables) > limit {
			tables, response.LastEvaluatedTableName = tables[:limit], tables[limit-1].Name
		}
		for _, table := range tables {
			response.TableNames = append(response.TableNames, table.Name)
		}
		return response, err
	})
}
