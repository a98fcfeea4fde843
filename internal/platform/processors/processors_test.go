package processors

import (
	"runtime"
	"testing"
)

func TestSparesDoNotCountAsCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for coreCount, expected := range map[int]int{1: 4, 2: 4, 3: 8, 4: 8, 8: 12} {
		runtime.GOMAXPROCS(coreCount)
		AddSpares()
		if actual := runtime.GOMAXPROCS(0); actual != expected || CountCores() != coreCount {
			t.Errorf("%d processors and %d cores, expected %d and %d", actual, CountCores(), expected, coreCount)
		}
		spareCount.Store(0)
	}
}
