package schema

import (
	"cmp"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

const (
	billingProvisioned   = "PROVISIONED"
	billingPayPerRequest = "PAY_PER_REQUEST"
)

func (c *constraints) checkCapacity(prefix string, settings *CapacitySettings) {
	checkUnits := func(path string, units *int64) {
		c.checkPresent(prefix+path, units != nil)
		c.checkOptionalNumber(prefix+path, units, 1, unbounded)
	}
	if provisioned := settings.ProvisionedThroughput; provisioned != nil {
		checkUnits("provisionedThroughput.writeCapacityUnits", provisioned.WriteCapacityUnits)
		checkUnits("provisionedThroughput.readCapacityUnits", provisioned.ReadCapacityUnits)
	}
	if onDemand := settings.OnDemandThroughput; onDemand != nil {
		c.checkOptionalNumber(prefix+"onDemandThroughput.maxReadRequestUnits", onDemand.MaxReadRequestUnits, -1, unbounded)
		c.checkOptionalNumber(prefix+"onDemandThroughput.maxWriteRequestUnits", onDemand.MaxWriteRequestUnits, -1, unbounded)
	}
	if warm := settings.WarmThroughput; warm != nil {
		c.checkOptionalNumber(prefix+"warmThroughput.readUnitsPerSecond", warm.ReadUnitsPerSecond, 1, unbounded)
		c.checkOptionalNumber(prefix+"warmThroughput.writeUnitsPerSecond", warm.WriteUnitsPerSecond, 1, unbounded)
	}
}

func (c *constraints) checkSettings(settings *TableSettings) {
	c.checkOptionalEnum("billingMode", settings.BillingMode, billingProvisioned, billingPayPerRequest)
	c.checkCapacity("", &settings.CapacitySettings)
	if stream := settings.StreamSpecification; stream != nil {
		c.checkPresent("streamSpecification.streamEnabled", stream.StreamEnabled != nil)
		c.checkOptionalEnum("streamSpecification.streamViewType", stream.StreamViewType, "OLD_IMAGE", "KEYS_ONLY", "NEW_AND_OLD_IMAGES", "NEW_IMAGE")
	}
	if settings.SSESpecification != nil {
		c.checkOptionalEnum("sSESpecification.sSEType", settings.SSESpecification.SSEType, "AES256", "KMS")
	}
}

// checkCombinations reports the faults in s that do not depend on the table.
func (s *TableSettings) checkCombinations() error {
	encryption, stream := getOrDefault(s.SSESpecification, SSESpecification{}), s.StreamSpecification
	switch {
	case !slices.Contains([]string{"", "STANDARD", "STANDARD_INFREQUENT_ACCESS"}, s.TableClass):
		return item.ValidationErrorf("Invalid table-class parameter provided. Please try again with a valid table-class value: [STANDARD, STANDARD_INFREQUENT_ACCESS].")
	case encryption.SSEType == "AES256":
		return item.InvalidParameterErrorf("SSEType AES256 is not supported")
	case encryption.Enabled:
		return item.InvalidParameterErrorf("SSESpecification is not supported, because it needs AWS KMS. Encrypt the store nodes' disks instead")
	case encryption != SSESpecification{}:
		return item.InvalidParameterErrorf("SSEType and KMSMasterKeyId can not be specified if Enabled is false")
	case stream != nil && *stream.StreamEnabled && stream.StreamViewType == "":
		return item.InvalidParameterErrorf("StreamViewType must be specified when StreamEnabled is true")
	}
	return nil
}

// GetEnabledStreamView returns the view of the stream that valid settings enable, or "".
func (s *TableSettings) GetEnabledStreamView() catalog.StreamView {
	if s.StreamSpecification == nil || !*s.StreamSpecification.StreamEnabled {
		return ""
	}
	return catalog.StreamView(s.StreamSpecification.StreamViewType)
}

// apply sets everything but the stream.
func (s *TableSettings) apply(table *catalog.Table, now time.Time) error {
	if s.BillingMode == billingPayPerRequest && !table.PayPerRequest {
		table.PayPerRequestSince, table.Capacity.Provisioned = now, catalog.Throughput{}
		for _, index := range table.Indexes {
			index.Capacity.Provisioned = catalog.Throughput{}
		}
	}
	if s.BillingMode != "" {
		table.PayPerRequest = s.BillingMode == billingPayPerRequest
	}
	table.TableClass = cmp.Or(s.TableClass, table.TableClass)
	table.DeletionProtection = getOrDefault(s.DeletionProtectionEnabled, table.DeletionProtection)
	if err := s.applyCapacity(&table.Capacity); err != nil {
		return err
	}
	switch isProvisioned := table.Capacity.Provisioned != (catalog.Throughput{}); {
	case table.PayPerRequest && isProvisioned:
		return item.InvalidParameterErrorf("Neither ReadCapacityUnits nor WriteCapacityUnits can be specified when BillingMode is PAY_PER_REQUEST")
	case !table.PayPerRequest && !isProvisioned:
		return item.InvalidParameterErrorf("ReadCapacityUnits and WriteCapacityUnits must both be specified when BillingMode is PROVISIONED")
	case !table.PayPerRequest && s.OnDemandThroughput != nil:
		return item.InvalidParameterErrorf("OnDemandThroughput cannot be specified when BillingMode is PROVISIONED")
	}
	return nil
}

// checkChange reports why s cannot be applied to capacity.
func (s *CapacitySettings) checkChange(capacity *catalog.Capacity) error {
	if onDemand := s.OnDemandThroughput; onDemand != nil {
		if *onDemand == (OnDemandThroughput{}) {
			return item.InvalidParameterErrorf("OnDemandThroughput must have at least one of MaxReadRequestUnits and MaxWriteRequestUnits")
		}
		if getOrDefault(onDemand.MaxReadRequestUnits, -1) == 0 || getOrDefault(onDemand.MaxWriteRequestUnits, -1) == 0 {
			return item.InvalidParameterErrorf("Requested OnDemandThroughput is outside of valid range: a maximum is at least 1, or -1 to remove it")
		}
	}
	if warm, current := s.WarmThroughput, capacity.Warm; warm != nil {
		if *warm == (WarmThroughput{}) {
			return item.InvalidParameterErrorf("WarmThroughput must have at least one of ReadUnitsPerSecond and WriteUnitsPerSecond")
		}
		if getOrDefault(warm.ReadUnitsPerSecond, current.Read) < current.Read || getOrDefault(warm.WriteUnitsPerSecond, current.Write) < current.Write {
			return item.InvalidParameterErrorf("Requested WarmThroughput is lower than current WarmThroughput, decreasing WarmThroughput is not supported")
		}
	}
	return nil
}

func (s *CapacitySettings) applyCapacity(capacity *catalog.Capacity) error {
	if err := s.checkChange(capacity); err != nil {
		return err
	}
	setThroughput := func(throughput *catalog.Throughput, read, write *int64) {
		throughput.Read = max(0, getOrDefault(read, throughput.Read))
		throughput.Write = max(0, getOrDefault(write, throughput.Write))
	}
	if provisioned := s.ProvisionedThroughput; provisioned != nil {
		setThroughput(&capacity.Provisioned, provisioned.ReadCapacityUnits, provisioned.WriteCapacityUnits)
	}
	if onDemand := s.OnDemandThroughput; onDemand != nil {
		setThroughput(&capacity.OnDemand, onDemand.MaxReadRequestUnits, onDemand.MaxWriteRequestUnits)
	}
	if warm := s.WarmThroughput; warm != nil {
		setThroughput(&capacity.Warm, warm.ReadUnitsPerSecond, warm.WriteUnitsPerSecond)
	}
	return nil
}

// applyIndexCapacity changes a global index and checks it against the billing mode.
func applyIndexCapacity(table *catalog.Table, index *catalog.Index, settings *CapacitySettings) error {
	if !table.PayPerRequest && settings.OnDemandThroughput != nil {
		return item.InvalidParameterErrorf("OnDemandThroughput cannot be specified for index: %s when BillingMode is PROVISIONED", index.Name)
	}
	if err := settings.applyCapacity(&index.Capacity); err != nil {
		return err
	}
	return checkIndexCapacity(table, index)
}

func checkIndexCapacity(table *catalog.Table, index *catalog.Index) error {
	switch isProvisioned := index.Capacity.Provisioned != (catalog.Throughput{}); {
	case table.PayPerRequest && isProvisioned:
		return item.InvalidParameterErrorf("Neither ReadCapacityUnits nor WriteCapacityUnits can be specified for index: %s when BillingMode is PAY_PER_REQUEST", index.Name)
	case !table.PayPerRequest && !isProvisioned && !index.IsLocal:
		return item.InvalidParameterErrorf("Both ReadCapacityUnits and WriteCapacityUnits must be specified for index: %s", index.Name)
	}
	return nil
}
