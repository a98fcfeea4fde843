package bind

import (
	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// DescribeUse returns what admission control needs to know of a read or write of table,
// or of its index. index may be nil. A local index shares the limits of its table.
func DescribeUse(table *catalog.Table, index *catalog.Index, isWrite bool) admission.TableUse {
	use := admission.TableUse{Table: table.Name, IsWrite: isWrite, IsAudited: isWrite && table.Settings.AuditsWrites}
	maximums := table.Capacity.OnDemand
	if index != nil && !index.IsLocal {
		use.Index, maximums = index.Name, index.Capacity.OnDemand
	}
	switch {
	case !table.PayPerRequest:
	case isWrite:
		use.MaxUnitsPerSecond = max(maximums.Write, 0)
	default:
		use.MaxUnitsPerSecond = max(maximums.Read, 0)
	}
	return use
}
