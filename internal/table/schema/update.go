package schema

import (
	"cmp"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// IndexChange names the index that an UpdateTable call adds or removes, if any.
type IndexChange struct {
	// Created is in the table's Indexes, and has no id yet.
	Created *catalog.Index
	Deleted *catalog.Index
}

func newOnlineIndexLimitError() error {
	return apierror.Errorf(apierror.CodeLimitExceeded, "Subscriber limit exceeded: Only 1 online index can be created or deleted simultaneously per table")
}

// Validate reports the faults that are visible without the table.
func (r *UpdateTableRequest) Validate() error {
	var c constraints
	c.checkAttributeDefinitions(r.AttributeDefinitions)
	c.checkSettings(&r.TableSettings)
	onlineChangeCount := 0
	for i, update := range r.GlobalSecondaryIndexUpdates {
		prefix := formatMemberPrefix("globalSecondaryIndexUpdates", i)
		switch update {
		case GlobalSecondaryIndexUpdate{}:
			return item.InvalidParameterErrorf("One of GlobalSecondaryIndexUpdate.Update, GlobalSecondaryIndexUpdate.Create, GlobalSecondaryIndexUpdate.Delete must not be null")
		case GlobalSecondaryIndexUpdate{Create: update.Create}:
			c.checkIndex(prefix+"create.", update.Create, maxGlobalIndexKeyAttributes)
			onlineChangeCount++
		case GlobalSecondaryIndexUpdate{Delete: update.Delete}:
			c.checkName(prefix+"delete.indexName", update.Delete.IndexName)
			onlineChangeCount++
		case GlobalSecondaryIndexUpdate{Update: update.Update}:
			c.checkName(prefix+"update.indexName", update.Update.IndexName)
			c.checkCapacity(prefix+"update.", &update.Update.CapacitySettings)
		default:
			return item.InvalidParameterErrorf("Only one global secondary index action is allowed per GlobalSecondaryIndexUpdate object")
		}
	}
	switch err := c.getError(); {
	case err != nil:
		return err
	case r.ReplicaUpdates != nil || r.GlobalTableWitnessUpdates != nil || r.MultiRegionConsistency != "" || r.VectorIndexUpdates != nil:
		return item.InvalidParameterErrorf("ReplicaUpdates, GlobalTableWitnessUpdates, MultiRegionConsistency and VectorIndexUpdates are not supported")
	case onlineChangeCount > 1:
		return newOnlineIndexLimitError()
	case r.StreamSpecification != nil && !*r.StreamSpecification.StreamEnabled && r.StreamSpecification.StreamViewType != "":
		return item.InvalidParameterErrorf("Table is being updated with a stream disabled, UpdateViewType should not be specified")
	case r.TableSettings == TableSettings{} && len(r.GlobalSecondaryIndexUpdates) == 0:
		return item.ValidationErrorf("At least one of ProvisionedThroughput, OnDemandThroughput, WarmThroughput, BillingMode, " +
			"StreamSpecification, GlobalSecondaryIndexUpdates, TableClass or DeletionProtectionEnabled is required")
	}
	return r.checkCombinations()
}

// Apply changes table as the valid request r asks. It only checks the
// StreamSpecification, which the caller applies. After an error, table is invalid.
func (r *UpdateTableRequest) Apply(table *catalog.Table, now time.Time) (IndexChange, error) {
	var change IndexChange
	before := *table
	if err := r.apply(table, now); err != nil {
		return change, err
	}
	if err := r.checkTransition(&before, table); err != nil {
		return change, err
	}
	for _, update := range r.GlobalSecondaryIndexUpdates {
		var err error
		switch {
		case update.Create != nil:
			change.Created, err = r.createIndex(table, update.Create)
		case update.Delete != nil:
			change.Deleted, err = deleteIndex(table, update.Delete.IndexName)
		default:
			err = updateIndex(table, update.Update)
		}
		if err != nil {
			return change, err
		}
	}
	for _, index := range table.Indexes {
		if err := checkIndexCapacity(table, index); err != nil {
			return change, err
		}
	}
	return change, nil
}

// checkTransition refuses a request that changes nothing, and the combinations
// of changes that DynamoDB makes only in separate calls.
func (r *UpdateTableRequest) checkTransition(before, after *catalog.Table) error {
	isEnabling := r.GetEnabledStreamView() != ""
	changesBilling := before.PayPerRequest != after.PayPerRequest
	changesThroughput := !changesBilling && before.Capacity.Provisioned != after.Capacity.Provisioned
	switch {
	case isEnabling && before.Stream != nil:
		return item.ValidationErrorf("Table already has an enabled stream: TableName: %s", before.Name)
	case !isEnabling && r.StreamSpecification != nil && before.Stream == nil:
		return item.ValidationErrorf("Table has no enabled stream to disable: TableName: %s", before.Name)
	case r.ProvisionedThroughput != nil && !changesBilling && !changesThroughput && len(r.GlobalSecondaryIndexUpdates) == 0:
		return newUnchangedThroughputError("table", before.Capacity.Provisioned)
	}
	isSeen := map[string]bool{}
	for _, update := range r.GlobalSecondaryIndexUpdates {
		name := cmp.Or(update.Create, update.Update, update.Delete).IndexName
		switch {
		case isSeen[name]:
			return item.InvalidParameterErrorf("Only one global secondary index update per index is allowed simultaneously. Index: %s", name)
		case update.Update == nil && changesThroughput:
			return item.ValidationErrorf("You cannot create or delete index while updating table IOPS")
		}
		isSeen[name] = true
	}
	return nil
}

func newUnchangedThroughputError(subject string, current catalog.Throughput) error {
	return item.ValidationErrorf("The provisioned throughput for the %s will not change. The requested value equals the current value. "+
		"Current ReadCapacityUnits: %d. Current WriteCapacityUnits: %d.", subject, current.Read, current.Write)
}

func updateIndex(table *catalog.Table, update *SecondaryIndex) error {
	index, err := findGlobalIndex(table, update.IndexName)
	if err != nil {
		return err
	}
	if update.CapacitySettings == (CapacitySettings{}) {
		return item.InvalidParameterErrorf("One of ProvisionedThroughput, OnDemandThroughput and WarmThroughput must be specified for index: %s", index.Name)
	}
	before := index.Capacity
	if err := applyIndexCapacity(table, index, &update.CapacitySettings); err != nil {
		return err
	}
	if update.ProvisionedThroughput != nil && index.Capacity == before {
		return newUnchangedThroughputError("index "+index.Name, before.Provisioned)
	}
	return nil
}

func deleteIndex(table *catalog.Table, indexName string) (*catalog.Index, error) {
	deleted, err := findGlobalIndex(table, indexName)
	if err != nil {
		return nil, err
	}
	if backfilling := findBackfillingIndex(table); backfilling != nil && backfilling != deleted {
		return nil, newOnlineIndexLimitError()
	}
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *catalog.Index) bool { return index == deleted })
	return deleted, nil
}

func findGlobalIndex(table *catalog.Table, indexName string) (*catalog.Index, error) {
	index := table.FindIndex(indexName)
	if index == nil || index.IsLocal {
		return nil, NotFoundErrorf("Index %s for table %s", indexName, table.Name)
	}
	return index, nil
}

func (r *UpdateTableRequest) createIndex(table *catalog.Table, definition *SecondaryIndex) (*catalog.Index, error) {
	if backfilling := findBackfillingIndex(table); backfilling != nil && backfilling.Name == definition.IndexName {
		return nil, inUseErrorf("Index is being created.  Table: %s Index: %s", table.Name, backfilling.Name)
	} else if backfilling != nil {
		return nil, newOnlineIndexLimitError()
	}
	types, err := buildAttributeTypes(r.AttributeDefinitions)
	if err != nil {
		return nil, err
	}
	// As in DynamoDB, definitions that the new index does not use are ignored.
	storedTypes := collectAttributeTypes(table)
	for _, element := range definition.KeySchema {
		stored, defined := storedTypes[element.AttributeName], types[element.AttributeName]
		if stored != "" && defined != "" && stored != defined {
			return nil, item.InvalidParameterErrorf("Attributes cannot be redefined. Please check that your attribute has the same type "+
				"as previously defined. Attribute: %s, existing type: %s, new type: %s", element.AttributeName, stored, defined)
		}
	}
	index, err := addIndex(table, definition, types, false)
	if err == nil {
		index.State = catalog.IndexBackfilling
	}
	return index, err
}

// Validate reports the faults that are visible without the table.
func (r *UpdateTimeToLiveRequest) Validate() error {
	var c constraints
	if specification := r.TimeToLiveSpecification; c.checkPresent("timeToLiveSpecification", specification != nil) {
		c.checkPresent("timeToLiveSpecification.enabled", specification.Enabled != nil)
		if path := "timeToLiveSpecification.attributeName"; c.checkPresent(path, specification.AttributeName != nil) {
			c.checkText(path, *specification.AttributeName, 1, maxKeyNameLength)
		}
	}
	return c.getError()
}

// CheckTransition checks the valid request r against the current setting, which may be nil.
func (r *UpdateTimeToLiveRequest) CheckTransition(current *catalog.TimeToLive) error {
	switch specification := r.TimeToLiveSpecification; {
	case current == nil && !*specification.Enabled:
		return item.ValidationErrorf("TimeToLive is already disabled")
	case current != nil && current.AttributeName != *specification.AttributeName:
		return item.ValidationErrorf("TimeToLive is active on a different AttributeName: current AttributeName is %s", current.AttributeName)
	case current != nil && *specification.Enabled:
		return item.ValidationErrorf("TimeToLive is already enabled")
	}
	return nil
}
