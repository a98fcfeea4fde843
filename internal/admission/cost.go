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

	// callOverheadCost is the CPU time of any call. It counts for fair shares, but needs no memory.
	callOverheadCost = 4 << 10
	// maxModerateCost is the highest cost of an interactive call.
	maxModerateCost = 512 << 10
)

// Kind is how an operation is scheduled.
type Kind uint8

const (
	// KindRead and KindWrite calls are interactive up to maxModerateCost.
	KindRead Kind = iota
	KindWrite
	// KindBatch calls are batch work as soon as they are bulk.
	KindBatch
	kindCount
)

// kindWeights are the relative shares of flows that wait for a loop or a slot.
var kindWeights = [kindCount]float64{KindWrite: 16, KindRead: 4, KindBatch: 1}

// Priority is that of an access key or of one request.
type Priority uint8

const (
	// PriorityNormal calls are interactive or batch work by their Kind and cost.
	PriorityNormal Priority = iota
	// PriorityHigh calls are never batch work, and get memory before all others.
	PriorityHigh
	// PriorityLow calls are all batch work, whatever their cost, and get memory after all others.
	PriorityLow
	// priorityJob is that of Pace.
	priorityJob
	// priorityGroup is that of StartGroup.
	priorityGroup
)

// class is a queue of bulk calls. Memory goes to the classes in a classOrder.
type class uint8

const (
	classGroup class = iota
	classHigh
	classModerate
	classBatch
	classLow
	classJob
	classCount
)

// isBatch reports whether the calls of c yield to interactive ones.
func (c class) isBatch() bool { return c >= classBatch }

func (t *Ticket) chooseClass(cost int64) class {
	switch priority := t.caller.Priority; {
	case priority == priorityGroup:
		return classGroup
	case priority == PriorityHigh:
		return classHigh
	case priority == PriorityLow:
		return classLow
	case priority == priorityJob:
		return classJob
	case cost <= maxModerateCost && t.kind != KindBatch:
		return classModerate
	}
	return classBatch
}
