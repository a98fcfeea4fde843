package protocol

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// defineCopyCall is defineSchemaCall for a call that copies a table's items elsewhere. It
// needs the read right on that table, and the admin right on the one that getAdministered names.
func defineCopyCall[Input, Output any](method func(*table.Service, context.Context, table.Caller, *Input) (*Output, error), getAdministered func(*Input, schema.Account) (string, error)) operation {
	defined := defineSchemaCall(method, auth.Read)
	execute := defined.execute
	defined.isWrite, defined.execute = true, func(c *call, ctx context.Context, dst []byte) ([]byte, error) {
		var input Input
		if err := c.unmarshalBodyWithLists(ctx, &input); err != nil {
			return nil, err
		}
		tableName, err := getAdministered(&input, c.getCaller().Account)
		if err == nil {
			err = c.checkRight(auth.Admin, tableName)
		}
		if err != nil {
			return nil, err
		}
		return execute(c, ctx, dst)
	}
	return defined
}

func getRecoveryTarget(input *schema.RestoreTableToPointInTimeRequest, _ schema.Account) (string, error) {
	return input.GetTargetName()
}

func getBackupTarget(input *schema.RestoreTableFromBackupRequest, _ schema.Account) (string, error) {
	return input.GetTargetName()
}

func (c *call) listBackups(ctx context.Context, dst []byte) ([]byte, error) {
	var input schema.ListBackupsRequest
	if err := c.unmarshalBody(&input); err != nil {
		return nil, err
	}
	getTableName := func(summary schema.BackupSummary) string { return summary.TableName }
	backups, last, err := listVisible(c, getTableName, func() ([]schema.BackupSummary, bool, error) {
		page, err := c.service.ListBackups(ctx, c.getCaller(), &input)
		if err != nil {
			return nil, false, err
		}
		input.ExclusiveStartBackupArn = page.LastEvaluatedBackupArn
		return page.BackupSummaries, page.LastEvaluatedBackupArn != "", nil
	})
	if err != nil {
		return nil, err
	}
	return appendMarshaled(dst, schema.ListBackupsResponse{BackupSummaries: backups, LastEvaluatedBackupArn: last.BackupArn})
}

func (c *call) listExports(ctx context.Context, dst []byte) ([]byte, error) {
	var input schema.ListExportsRequest
	if err := c.unmarshalBody(&input); err != nil {
		return nil, err
	}
	getTableName := func(summary schema.ExportSummary) string { return summary.TableName }
	exports, last, err := listVisible(c, getTableName, func() ([]schema.ExportSummary, bool, error) {
		page, err := c.service.ListExports(ctx, c.getCaller(), &input)
		if err != nil {
			return nil, false, err
		}
		input.NextToken = page.NextToken
		return page.ExportSummaries, page.NextToken != "", nil
	})
	if err != nil {
		return nil, err
	}
	return appendMarshaled(dst, schema.ListExportsResponse{ExportSummaries: exports, NextToken: last.ExportArn})
}
