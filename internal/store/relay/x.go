package relay

import (
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"os"
	"strconv"
	"time"
)

func XI(n string, d int) int {
	v, err := strconv.Atoi(os.Getenv("X_" + n))
	if err != nil {
		return d
	}
	return v
}

var XLead = time.Duration(XI("LEAD", 0)) * time.Microsecond
var gatherDelay = time.Duration(XI("GATHER", 500)) * time.Microsecond
var xHost, xHedge, XPush, XCap, xCount, xTree = XI("HOST", 0), XI("HEDGE", 4), XI("PUSH", 0), XI("CAP", 48), XI("COUNT", 0), XI("TREE", 1)

func (l *Layout) FindPushRelay(sender, id wire.NodeID) string {
	g := l.groups[id]
	if XPush == 0 || len(g) == 0 {
		return ""
	}
	if XPush == 1 {
		return g[int(sender)/3%len(g)].Address
	}
	return ""
}
func (r *Router) getLeader() string {
	if r.GetLeader == nil {
		return ""
	}
	return r.GetLeader()
}
