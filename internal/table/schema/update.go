package schema

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// IndexChange names the index that an UpdateTable call adds or removes, if any.
type IndexChange struct {
	// Created is in the table's Indexes, and has no id yet.
	Created *catalog.Index
	Deleted *catalog.Index
}

func newOnlineIndexLimitError() error {
	return Errorf(CodeLimitExceeded, "Subscriber limit exceeded: Only 1 online index can be created or deleted simultaneously per table")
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
	case r.ReplicaUpdates != nil || r.VectorIndexUpdates != nil:
		return item.InvalidParameterErrorf("ReplicaUpdates and VectorIndexUpdates are not supported")
	case onlineChangeCount > 1:
		return newOnlineIndexLimitError()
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
	oldThroughput := table.Capacity.Provisioned
	err := r.apply(table, now)
	switch isEnabling := r.GetEnabledStreamView() != ""; {
	case err != nil:
		return change, err
	case isEnabling && table.Stream != nil:
		return change, item.ValidationErrorf("Table already has an enabled stream: TableName: %s", table.Name)
	case !isEnabling && r.StreamSpecification != nil && table.Stream == nil:
		return change, item.ValidationErrorf("Table has no enabled stream to disable: TableName: %s", table.Name)
	case r.ProvisionedThroughput != nil && table.Capacity.Provisioned == oldThroughput && len(r.GlobalSecondaryIndexUpdates) == 0:
		return change, item.ValidationErrorf("The provisioned throughput for the table will not change. The requested value equals the current value. "+
			"Current ReadCapacityUnits: %d. Current WriteCapacityUnits: %d.", oldThroughput.Read, oldThroughput.Write)
	}
	for _, update := range r.GlobalSecondaryIndexUpdates {
		switch {
		case update.Create != nil:
			change.Created, err = r.createIndex(table, update.Create)
		case update.Delete != nil:
			change.Deleted, err = findGlobalIndex(table, update.Delete.IndexName)
			table.Indexes = slices.DeleteFunc(table.Indexes, func(index *catalog.Index) bool { return index == change.Deleted })
		default:
			var index *catalog.Index
			if index, err = findGlobalIndex(table, update.Update.IndexName); err == nil {
				update.Update.applyCapacity(&index.Capacity)
			}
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
	// The request must define every key attribute, but cannot change the type of one in use.
	for name, storedType := range collectAttributeTypes(table) {
		if types[name] != "" {
			types[name] = storedType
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
