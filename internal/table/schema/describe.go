package schema

import (
	"cmp"
	"maps"
	"slices"

	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

const (
	statusActive   = "ACTIVE"
	statusCreating = "CREATING"

	// maxListLimit is the page size of ListTables, ListStreams and DescribeStream.
	maxListLimit = 100

	// The warm throughput that DynamoDB reports for a new on-demand table.
	defaultWarmReadUnits  = 12_000
	defaultWarmWriteUnits = 4_000
)

// Validate returns the name after which the page starts, and the page size.
func (r *ListTablesRequest) Validate() (exclusiveStartName string, limit int, err error) {
	var c constraints
	if r.ExclusiveStartTableName != nil {
		c.checkName("exclusiveStartTableName", *r.ExclusiveStartTableName)
	}
	limit = c.checkLimit(r.Limit, maxListLimit)
	return getOrDefault(r.ExclusiveStartTableName, ""), limit, c.getError()
}

// checkLimit returns a Limit member's value, which defaults to maximum.
func (c *constraints) checkLimit(limit *int64, maximum int64) int {
	c.checkOptionalNumber("limit", limit, 1, maximum)
	return int(getOrDefault(limit, maximum))
}

// DescribeDeletedTable returns the description that DeleteTable answers with,
// which has no schema. statistics may be nil.
func (a Account) DescribeDeletedTable(table *catalog.Table, statistics *catalog.Statistics) *TableDescription {
	description := a.DescribeTable(table, statistics)
	description.TableStatus, description.CreationDateTime = "DELETING", 0
	description.AttributeDefinitions, description.KeySchema = nil, nil
	description.LocalSecondaryIndexes, description.GlobalSecondaryIndexes = nil, nil
	return description
}

// DescribeUpdatedTable returns the description that UpdateTable answers with.
func (a Account) DescribeUpdatedTable(table *catalog.Table, statistics *catalog.Statistics, change IndexChange) *TableDescription {
	description := a.DescribeTable(table, statistics)
	if change.Created != nil {
		description.TableStatus = "UPDATING"
		description.GlobalSecondaryIndexes[len(description.GlobalSecondaryIndexes)-1].Backfilling = new(false)
	}
	return description
}

// DescribeTable returns the description of table. statistics may be nil.
func (a Account) DescribeTable(table *catalog.Table, statistics *catalog.Statistics) *TableDescription {
	usage := statistics.GetUsage(table.ID)
	description := &TableDescription{
		TableName:                 table.Name,
		TableArn:                  a.FormatTableARN(table.Name),
		TableID:                   table.UUID,
		TableStatus:               statusActive,
		CreationDateTime:          NewEpochSeconds(table.CreatedAt),
		KeySchema:                 describeKeySchema(table.KeySchema),
		ItemCount:                 usage.ItemCount,
		TableSizeBytes:            usage.SizeBytes,
		LatestStreamLabel:         table.LatestStreamLabel,
		DeletionProtectionEnabled: table.DeletionProtection,
		CapacityDescription:       describeCapacity(table, table.Capacity),
	}
	if table.IsCreating {
		description.TableStatus = statusCreating
	}
	description.RestoreSummary = a.describeRestore(table)
	types := collectAttributeTypes(table)
	for _, name := range slices.Sorted(maps.Keys(types)) {
		description.AttributeDefinitions = append(description.AttributeDefinitions, AttributeDefinition{name, string(types[name])})
	}
	for _, index := range table.Indexes {
		indexes := &description.GlobalSecondaryIndexes
		if index.IsLocal {
			indexes = &description.LocalSecondaryIndexes
		}
		*indexes = append(*indexes, a.describeIndex(table, index, statistics.GetUsage(index.ID)))
	}
	if table.PayPerRequest {
		description.BillingModeSummary = &BillingModeSummary{billingPayPerRequest, NewEpochSeconds(table.PayPerRequestSince)}
	} else if !table.PayPerRequestSince.IsZero() {
		description.BillingModeSummary = &BillingModeSummary{billingProvisioned, NewEpochSeconds(table.PayPerRequestSince)}
	}
	if table.TableClass != "" {
		description.TableClassSummary = &TableClassSummary{table.TableClass}
	}
	if table.Stream != nil {
		description.StreamSpecification = &StreamSpecification{new(true), string(table.Stream.View)}
	}
	if table.LatestStreamLabel != "" {
		description.LatestStreamArn = a.FormatStreamARN(table.Name, table.LatestStreamLabel)
	}
	return description
}

func (a Account) describeIndex(table *catalog.Table, index *catalog.Index, usage catalog.Usage) IndexDescription {
	description := IndexDescription{
		IndexName:      index.Name,
		IndexArn:       a.FormatTableARN(table.Name) + "/index/" + index.Name,
		KeySchema:      describeKeySchema(index.KeySchema),
		Projection:     Projection{string(index.Projection), index.NonKeyAttributes},
		ItemCount:      usage.ItemCount,
		IndexSizeBytes: usage.SizeBytes,
	}
	if !index.IsLocal {
		description.IndexStatus, description.CapacityDescription = statusActive, describeCapacity(table, index.Capacity)
	}
	if table.IsCreating && !index.IsLocal {
		description.IndexStatus = statusCreating
	}
	if index.State == catalog.IndexBackfilling {
		description.IndexStatus, description.Backfilling = statusCreating, new(true)
	}
	return description
}

func describeCapacity(table *catalog.Table, capacity catalog.Capacity) CapacityDescription {
	description := CapacityDescription{
		ProvisionedThroughput: &ProvisionedThroughputDescription{ReadCapacityUnits: capacity.Provisioned.Read, WriteCapacityUnits: capacity.Provisioned.Write},
		WarmThroughput: &WarmThroughputDescription{
			ReadUnitsPerSecond:  cmp.Or(capacity.Warm.Read, capacity.Provisioned.Read, defaultWarmReadUnits),
			WriteUnitsPerSecond: cmp.Or(capacity.Warm.Write, capacity.Provisioned.Write, defaultWarmWriteUnits),
			Status:              statusActive,
		},
	}
	if table.PayPerRequest && capacity.OnDemand != (catalog.Throughput{}) {
		description.OnDemandThroughput = &OnDemandThroughput{new(cmp.Or(capacity.OnDemand.Read, -1)), new(cmp.Or(capacity.OnDemand.Write, -1))}
	}
	return description
}

// DescribeTimeToLive describes timeToLive, which may be nil.
func DescribeTimeToLive(timeToLive *catalog.TimeToLive) *DescribeTimeToLiveResponse {
	response := &DescribeTimeToLiveResponse{}
	description := &response.TimeToLiveDescription
	switch {
	case timeToLive == nil:
		description.TimeToLiveStatus = "DISABLED"
	case timeToLive.State == catalog.IndexBackfilling:
		description.TimeToLiveStatus, description.AttributeName = "ENABLING", timeToLive.AttributeName
	default:
		description.TimeToLiveStatus, description.AttributeName = "ENABLED", timeToLive.AttributeName
	}
	return response
}
