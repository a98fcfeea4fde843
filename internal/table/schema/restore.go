package schema

import (
	"cmp"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// RestoreSummary describes the restore that created a table.
type RestoreSummary struct {
	SourceBackupArn   string `json:",omitempty"`
	SourceTableArn    string
	RestoreDateTime   EpochSeconds
	RestoreInProgress bool
}

func (a Account) describeRestore(table *catalog.Table) *RestoreSummary {
	source := table.RestoredFrom
	if source == nil {
		return nil
	}
	summary := &RestoreSummary{SourceTableArn: a.FormatTableARN(source.TableName), RestoreDateTime: NewEpochSeconds(source.Time), RestoreInProgress: table.IsCreating}
	if source.BackupID != "" {
		summary.SourceBackupArn = a.FormatBackupARN(source.TableName, source.BackupID)
	}
	return summary
}

// FormatBackupARN returns the ARN of one of a table's on-demand backups.
func (a Account) FormatBackupARN(tableName, id string) string {
	return a.FormatTableARN(tableName) + "/backup/" + id
}

// CheckCreated refuses a change of a table that a restore or an import is still filling.
func CheckCreated(table *catalog.Table) error {
	if table.IsCreating {
		return inUseErrorf("Table is being created: %s", table.Name)
	}
	return nil
}

// RestoreTarget holds the members that both restore calls share.
type RestoreTarget struct {
	TargetTableName               *string
	BillingModeOverride           string
	GlobalSecondaryIndexOverride  []SecondaryIndex
	LocalSecondaryIndexOverride   []SecondaryIndex
	ProvisionedThroughputOverride *ProvisionedThroughput
	OnDemandThroughputOverride    *OnDemandThroughput
	SSESpecificationOverride      *SSESpecification
}

// GetTargetName validates TargetTableName and returns it.
func (r *RestoreTarget) GetTargetName() (string, error) {
	var c constraints
	if c.checkPresent("targetTableName", r.TargetTableName != nil) {
		c.checkName("targetTableName", *r.TargetTableName)
	}
	return getOrDefault(r.TargetTableName, ""), c.getError()
}

// BuildTable returns the descriptor of the restored table, without ids. As in DynamoDB it has
// the keys, indexes and capacity of source, but not its stream, time to live, tags or protection.
func (r *RestoreTarget) BuildTable(source *catalog.Table, now time.Time) (*catalog.Table, error) {
	request := CreateTableRequest{KeySchema: describeKeySchema(source.KeySchema)}
	request.BillingMode = billingProvisioned
	if source.PayPerRequest {
		request.BillingMode = billingPayPerRequest
	}
	request.BillingMode = cmp.Or(r.BillingModeOverride, request.BillingMode)
	request.TableClass, request.SSESpecification = source.TableClass, r.SSESpecificationOverride
	request.CapacitySettings = copyCapacity(source.Capacity, request.BillingMode)
	request.ProvisionedThroughput = cmp.Or(r.ProvisionedThroughputOverride, request.ProvisionedThroughput)
	request.OnDemandThroughput = cmp.Or(r.OnDemandThroughputOverride, request.OnDemandThroughput)
	for _, index := range source.Indexes {
		definition := SecondaryIndex{IndexName: index.Name, KeySchema: describeKeySchema(index.KeySchema), Projection: &Projection{string(index.Projection), index.NonKeyAttributes}}
		if index.IsLocal && r.LocalSecondaryIndexOverride == nil {
			request.LocalSecondaryIndexes = append(request.LocalSecondaryIndexes, definition)
		} else if !index.IsLocal && r.GlobalSecondaryIndexOverride == nil {
			definition.CapacitySettings = copyCapacity(index.Capacity, request.BillingMode)
			request.GlobalSecondaryIndexes = append(request.GlobalSecondaryIndexes, definition)
		}
	}
	request.LocalSecondaryIndexes = append(request.LocalSecondaryIndexes, r.LocalSecondaryIndexOverride...)
	request.GlobalSecondaryIndexes = append(request.GlobalSecondaryIndexes, r.GlobalSecondaryIndexOverride...)

	types, elements := collectAttributeTypes(source), request.KeySchema
	for _, index := range slices.Concat(request.LocalSecondaryIndexes, request.GlobalSecondaryIndexes) {
		elements = slices.Concat(elements, index.KeySchema)
	}
	for _, element := range elements {
		definition := AttributeDefinition{element.AttributeName, string(types[element.AttributeName])}
		if definition.AttributeType == "" {
			return nil, item.InvalidParameterErrorf("The index override uses %.255q, which is not a key attribute of the source table or its indexes", element.AttributeName)
		}
		if !slices.Contains(request.AttributeDefinitions, definition) {
			request.AttributeDefinitions = append(request.AttributeDefinitions, definition)
		}
	}
	return request.BuildTable(*r.TargetTableName, now)
}

// copyCapacity returns the settings that give capacity, as far as they apply in billingMode.
func copyCapacity(capacity catalog.Capacity, billingMode string) (settings CapacitySettings) {
	omitZero := func(units int64) *int64 {
		if units == 0 {
			return nil
		}
		return &units
	}
	var unset catalog.Throughput
	if billingMode == billingProvisioned && capacity.Provisioned != unset {
		settings.ProvisionedThroughput = &ProvisionedThroughput{&capacity.Provisioned.Read, &capacity.Provisioned.Write}
	}
	if billingMode == billingPayPerRequest && capacity.OnDemand != unset {
		settings.OnDemandThroughput = &OnDemandThroughput{omitZero(capacity.OnDemand.Read), omitZero(capacity.OnDemand.Write)}
	}
	if capacity.Warm != unset {
		settings.WarmThroughput = &WarmThroughput{omitZero(capacity.Warm.Read), omitZero(capacity.Warm.Write)}
	}
	return settings
}
