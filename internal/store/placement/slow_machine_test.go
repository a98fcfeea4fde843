package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestStatusNamesOnlyMachinesThatAreSlowerThanTheOthers(t *testing.T) {
	for name, test := range map[string]struct {
		delayMilliseconds [3]time.Duration
		expectedNames     []string
	}{
		"one is slow":      {[3]time.Duration{0, 30, 1}, []string{"node-2"}},
		"all are slow":     {[3]time.Duration{20, 40, 30}, nil},
		"a small variance": {[3]time.Duration{0, 4, 0}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 3)
			m.editReport = func(report *wire.Report) {
				report.SchedulingDelay = test.delayMilliseconds[report.Node-1] * time.Millisecond
			}
			m.runFor(time.Second)
			var names []string
			for _, problem := range m.getStatus().Details {
				if text, isFound := strings.CutPrefix(problem.Message, "the machine of node "); isFound {
					names = append(names, strings.Fields(text)[0])
				}
			}
			if !slices.Equal(names, test.expectedNames) {
				t.Errorf("the status names the machines %q, expected %q", names, test.expectedNames)
			}
		})
	}
}
