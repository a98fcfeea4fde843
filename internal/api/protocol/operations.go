package protocol

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/go-faster/jx"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
)

// operationClass says how a node schedules an operation.
type operationClass uint8

const (
	// classControl operations use no items, and may block in any way.
	classControl operationClass = iota
	// classInteractive operations have the latency that bulk work yields to.
	classInteractive
	// classBatch operations come mostly from batch jobs.
	classBatch
	// classStream operations must keep up with the writes.
	classStream
	// classConcurrent is classBatch for an operation that waits for goroutines of its own.
	classConcurrent
	// classMetadata operations use no items, and wait only for store reads.
	classMetadata
	// classConstant operations do not use the store.
	classConstant
)

// operation is all that a node knows about one name in X-Amz-Target.
type operation struct {
	// execute appends the response body to dst.
	execute func(c *call, ctx context.Context, dst []byte) ([]byte, error)
	class   operationClass
	// isWrite means that the operation may change something. With hasStatements, that depends on the body.
	isWrite, hasStatements bool

	// indexOperations sets these two.
	name  string
	index int
}

var operations = indexOperations(map[string]operation{
	"PutItem":            defineWrite(table.PutItem),
	"UpdateItem":         defineWrite(table.UpdateItem),
	"DeleteItem":         defineWrite(table.DeleteItem),
	"BatchWriteItem":     defineWrite(table.BatchWriteItem),
	"TransactWriteItems": defineWrite(table.TransactWriteItems),
	"GetItem":            {execute: (*call).getItem, class: classInteractive},
	"BatchGetItem":       {execute: (*call).batchGetItem, class: classInteractive},
	"TransactGetItems":   {execute: (*call).transactGetItems, class: classInteractive},
	"Query":              {execute: (*call).queryItems, class: classInteractive},
	"Scan":               {execute: (*call).scanItems, class: classBatch},

	"ExecuteStatement":      {execute: (*call).executeStatement, class: classInteractive, isWrite: true, hasStatements: true},
	"BatchExecuteStatement": {execute: (*call).batchExecuteStatement, class: classConcurrent, isWrite: true, hasStatements: true},
	"ExecuteTransaction":    {execute: (*call).executeTransaction, class: classInteractive, isWrite: true, hasStatements: true},

	"CreateTable":               defineSchemaCall((*table.Service).CreateTable, auth.Admin),
	"UpdateTable":               defineSchemaCall((*table.Service).UpdateTable, auth.Admin),
	"DeleteTable":               defineSchemaCall((*table.Service).DeleteTable, auth.Admin),
	"UpdateTimeToLive":          defineSchemaCall((*table.Service).UpdateTimeToLive, auth.Admin),
	"TagResource":               defineSchemaCall((*table.Service).TagResource, auth.Admin),
	"UntagResource":             defineSchemaCall((*table.Service).UntagResource, auth.Admin),
	"DescribeTable":             defineMetadataRead((*table.Service).DescribeTable, auth.Describe),
	"DescribeTimeToLive":        defineMetadataRead((*table.Service).DescribeTimeToLive, auth.Describe),
	"DescribeContinuousBackups": defineMetadataRead((*table.Service).DescribeContinuousBackups, auth.Describe),
	"ListTagsOfResource":        defineMetadataRead((*table.Service).ListTagsOfResource, auth.Describe),
	"ListTables":                {execute: (*call).listTables, class: classMetadata},
	"DescribeLimits":            {execute: (*call).describeLimits, class: classConstant},
	"DescribeEndpoints":         {execute: (*call).describeEndpoints, class: classConstant},

	"DescribeContributorInsights":         defineSchemaCall(describeContributorInsights, auth.Describe),
	"DescribeKinesisStreamingDestination": defineSchemaCall(describeKinesisDestinations, auth.Describe),
	"DescribeTableReplicaAutoScaling":     defineSchemaCall(describeReplicaAutoScaling, auth.Describe),
	"GetResourcePolicy":                   defineSchemaCall(getResourcePolicy, auth.Describe),
	"ListContributorInsights":             {execute: (*call).listContributorInsights},
	"DescribeGlobalTable":                 {execute: (*call).describeGlobalTable},
	"DescribeGlobalTableSettings":         {execute: (*call).describeGlobalTable},
	"DescribeBulkOperation":               {execute: (*call).describeBulkOperation},
	"ListGlobalTables":                    defineEmptyList("GlobalTables"),
	"ListBulkOperations":                  defineEmptyList("BulkOperationsSummaryList"),

	"UpdateContinuousBackups":   defineSchemaCall((*table.Service).UpdateContinuousBackups, auth.Admin),
	"CreateBackup":              defineSchemaCall((*table.Service).CreateBackup, auth.Admin),
	"DeleteBackup":              defineSchemaCall((*table.Service).DeleteBackup, auth.Admin),
	"DescribeBackup":            defineSchemaCall((*table.Service).DescribeBackup, auth.Describe),
	"DescribeExport":            defineSchemaCall((*table.Service).DescribeExport, auth.Describe),
	"RestoreTableToPointInTime": defineCopyCall((*table.Service).RestoreTableToPointInTime, getRecoveryTarget),
	"RestoreTableFromBackup":    defineCopyCall((*table.Service).RestoreTableFromBackup, getBackupTarget),
	"ExportTableToPointInTime":  defineSchemaCall((*table.Service).ExportTableToPointInTime, auth.Export),
	"ListBackups":               {execute: (*call).listBackups},
	"ListExports":               {execute: (*call).listExports},

	"ImportTable":    {execute: (*call).importTable, isWrite: true},
	"DescribeImport": defineSchemaCall((*table.Service).DescribeImport, auth.Describe),
	"ListImports":    {execute: (*call).listImports},

	"LookupToken":     {execute: (*call).lookupToken},
	"GetTransactions": {execute: (*call).getTransactions, class: classStream},

	"ListStreams":      {execute: (*call).listStreams, class: classMetadata},
	"DescribeStream":   defineMetadataRead((*table.Service).DescribeStream, auth.Describe),
	"GetShardIterator": defineMetadataRead((*table.Service).GetShardIterator, auth.Read),
	"GetRecords":       {execute: (*call).getRecords, class: classStream},
})

var unsupportedOperation operation

func indexOperations(defined map[string]operation) map[string]*operation {
	byName := map[string]*operation{}
	for index, name := range slices.Sorted(maps.Keys(defined)) {
		indexed := defined[name]
		indexed.name, indexed.index = name, 1+index
		byName[name] = &indexed
	}
	return byName
}

// ListOperations returns the names of the supported operations.
func ListOperations() []string { return slices.Sorted(maps.Keys(operations)) }

// SetTarget sets r.Operation from an X-Amz-Target header, or to "" if that belongs to another service.
func (r *Request) SetTarget(target []byte) {
	service, name, _ := bytes.Cut(target, []byte("."))
	if string(service) != "DynamoDB_20120810" && string(service) != "DynamoDBStreams_20120810" {
		name = nil
	}
	r.operation = operations[string(name)]
	if r.operation == nil {
		r.Operation = string(name)
	} else {
		r.Operation = r.operation.name
	}
}

func (r *Request) getOperation() *operation {
	if r.operation == nil {
		r.operation = cmp.Or(operations[r.Operation], &unsupportedOperation)
	}
	return r.operation
}

// GetOperationIndex returns 1 plus the operation's index in ListOperations, or 0 if it is unsupported.
func (r *Request) GetOperationIndex() int { return r.getOperation().index }

// GetKind returns how admission control schedules r's operation. Stream reads must keep up with the writes.
func (r *Request) GetKind() admission.Kind {
	switch class := r.getOperation().class; {
	case class == classControl || class == classBatch || class == classConcurrent:
		return admission.KindBatch
	case class == classStream || r.MayWrite():
		return admission.KindWrite
	}
	return admission.KindRead
}

// IsInteractive reports whether batch work should yield to calls of r's operation.
func (r *Request) IsInteractive() bool { return r.getOperation().class == classInteractive }

// IsStreamRead reports whether r reads stream records.
func (r *Request) IsStreamRead() bool { return r.getOperation().class == classStream }

// RunsOnLoop reports whether every wait of r's operation goes through its context, as an event loop requires.
func (r *Request) RunsOnLoop() bool {
	return r.getOperation().class != classControl && r.getOperation().class != classConcurrent
}

// IsAdministrative reports whether r changes a schema, or creates, deletes or uses a backup, an export or an import.
func (r *Request) IsAdministrative() bool {
	return r.MayWrite() && r.getOperation().class == classControl
}

// MayWrite reports whether r's operation can change anything.
func (r *Request) MayWrite() bool { return r.getOperation().isWrite }

// isWrite is MayWrite, except that PartiQL statements are reads if Body shows that all are SELECTs.
func (r *Request) isWrite() bool {
	if !r.getOperation().hasStatements {
		return r.MayWrite()
	}
	return item.CheckJSON(r.Body) != nil || checkOnlySelects(jx.DecodeBytes(r.Body), true) != nil
}

var errNotSelect = errors.New("a statement does not start with SELECT")

// checkOnlySelects parses no statement, so it is cheap enough for a call that was refused.
func checkOnlySelects(input *jx.Decoder, isRoot bool) error {
	const keyword = "SELECT"
	return input.ObjBytes(func(_ *jx.Decoder, name []byte) error {
		if isRoot && (string(name) == "Statements" || string(name) == "TransactStatements") {
			return input.Arr(func(*jx.Decoder) error { return checkOnlySelects(input, false) })
		}
		if string(name) != "Statement" {
			return input.Skip()
		}
		text, err := input.StrBytes()
		text = bytes.TrimSpace(text)
		if err != nil || !bytes.EqualFold(text[:min(len(text), len(keyword))], []byte(keyword)) {
			return errNotSelect
		}
		return nil
	})
}
