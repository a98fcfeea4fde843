package admission

// Costs of the steps of a call, in bytes.
const (
	// SmallCallCost is the highest cost of a small call. A payment costs about a quarter of it.
	SmallCallCost = 64 << 10

	// RequestByteCost covers a request byte's decoded, encoded and batched copies.
	RequestByteCost = 4
	// StoredByteCost covers a byte that is read from the store and its decoded copy.
	StoredByteCost = 2
	// ReturnedByteCost also covers its copy in an ordinary response.
	ReturnedByteCost = StoredByteCost + 1

	// KeyReadCost, RowReadCost and ItemWriteCost apply for each item, whatever its size.
	KeyReadCost   = 1 << 10
	RowReadCost   = 128
	ItemWriteCost = 3 << 10
)

// Priority is that of an access key or of one request.
type Priority uint8

const (
	// PriorityNormal calls are small or bulk by their cost.
	PriorityNormal Priority = iota
	// PriorityHigh bulk calls wait only for memory, and before all others.
	PriorityHigh
	// PriorityLow calls are all bulk calls, whatever their cost, and wait behind all others.
	PriorityLow
	// priorityJob is that of Pace, and priorityLoad that of PaceLoad.
	priorityJob
	priorityLoad
)

// class is a queue of bulk calls. Memory goes to the classes in this order. Each is
// paced by itself, so that the cost of a very large call delays no moderate one.
type class uint8

const (
	classHigh class = iota
	classModerate
	classLarge
	classLow
	classJob
	classLoad
	classCount
)

const maxModerateCost = 512 << 10

func chooseClass(priority Priority, cost int64) class {
	switch {
	case priority == PriorityHigh:
		return classHigh
	case priority == PriorityLow:
		return classLow
	case priority == priorityJob:
		return classJob
	case priority == priorityLoad:
		return classLoad
	case cost <= maxModerateCost:
		return classModerate
	}
	return classLarge
}
