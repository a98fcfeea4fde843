package eventloop

import (
	"unsafe"

	"github.com/beacon-ledger/lamina/internal/platform/cpucache"
)

// A task's stack leaves the cache while it waits, and the processor cannot predict which
// runs next. So the worker requests the next task's stack before it runs the current one.
// The addresses are only hints: a stale or invalid one is harmless.

const (
	// These are the parts of the stack that a task uses soon after a wait, below and above its position.
	prefetchedBytesBelow = 256
	socketWaitStackBytes = 768
	callWaitStackBytes   = 4 << 10
	goroutineBytes       = 384
)

type addressRange struct{ start, end uintptr }

// recordStack notes the memory that t will need when it resumes.
func (t *Task) recordStack(stackBytes uintptr) {
	var marker byte
	position, goroutine := uintptr(unsafe.Pointer(&marker)), t.goroutine.Load()
	t.job.hotMemory = [...]addressRange{{goroutine, goroutine + goroutineBytes}, {position - prefetchedBytesBelow, position + stackBytes}}
}

func (q *runQueue) prefetchNextJob() {
	list := q.findRunnableList()
	if list == nil {
		return
	}
	if address := uintptr(unsafe.Pointer(list.head.next)); address != 0 {
		cpucache.PrefetchRange(address, address+unsafe.Sizeof(Task{}))
	}
	for _, hot := range list.head.hotMemory {
		cpucache.PrefetchRange(hot.start, hot.end)
	}
}
