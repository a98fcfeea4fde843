package runtimetune

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// heapSample describes the heap just after a garbage collection.
type heapSample struct {
	time time.Time
	// liveBytes includes the ballast. allocatedBytes is the total since the start of the process.
	liveBytes, allocatedBytes uint64
}

// followCollections sets GOGC, which is now currentPercent, to the result of choosePercent after each
// garbage collection. It relies on a cleanup, because a timer would wake an idle process.
func followCollections(currentPercent int, choosePercent func(heapSample) int) {
	runtime.AddCleanup(new(*byte), func(currentPercent int) {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
		metrics.Read(samples)
		percent := choosePercent(heapSample{time.Now(), samples[0].Value.Uint64(), samples[1].Value.Uint64()})
		if percent != currentPercent {
			debug.SetGCPercent(percent)
		}
		followCollections(percent, choosePercent)
	}, currentPercent)
}
