package catalog

import "time"

// Usage is the number and total size of the items in a table or index.
type Usage struct {
	ItemCount, SizeBytes int64
}

// Statistics is the last measurement of a table, stored under keys.TableStatistics.
type Statistics struct {
	// UsageByID is keyed by the id of the table or of an index.
	UsageByID map[uint32]Usage
	// MeasuredAt is the store time at which the measurement ended, or 0 if it is unknown.
	MeasuredAt time.Duration `json:",omitempty"`
	// RefreshAt is the store time at which the next measurement is due.
	RefreshAt time.Duration
}

// GetUsage returns the usage of a table or index: zero if s is nil or older than it.
func (s *Statistics) GetUsage(id uint32) Usage {
	if s == nil {
		return Usage{}
	}
	return s.UsageByID[id]
}
