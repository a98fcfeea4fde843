package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestSlowChainOfAnEarlierReleaseTakesNoSecondFromOneWithADowntime(t *testing.T) {
	// The versions of the first chain account for 1,000 of its 5,000 seconds. The second one began 1,000 s behind.
	first := archive.Chain{ID: "0000000000000000-00000000", FirstTime: 1000, LatestTime: 6000, Version: wire.VersionsIn(1000 * time.Second)}
	second := archive.Chain{ID: "00000000ffffffff-00000000", FirstTime: 5000, LatestTime: 7000}
	windows := archive.ExcludeAmbiguousTimes([]archive.Window{{Chain: second, EarliestTime: 5000, LatestTime: 7000}}, []archive.Chain{first, second})
	laminatest.LogExpectedFailure(t, hasTime(windows, 5500), fmt.Sprintf("the windows %v of the second chain include a second of the first", windows))
}
