package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/table"
)

// Each partition cuts links of one store node only, so commits must resume before its repair.
func TestCommitsContinueDuringPartialPartitions(t *testing.T) {
	for _, nodeCount := range []int{3, 6} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := &randomRun{random: rand.New(rand.NewPCG(1, 2))}
				r.system = startSystem(t, storetest.Options{NodeCount: nodeCount}, 2, table.Config{})
				r.startWorkload(1, 0)
				for _, link := range [][2]string{{"api", "leader"}, {"api", "follower"}, {"follower", "leader"}} {
					r.runLastingPartition(link[0], link[1], false)
					r.runLastingPartition(link[1], link[0], false)
					r.runLastingPartition(link[0], link[1], true)
				}
				r.checkResults()
			})
		})
	}
}

func (r *randomRun) runLastingPartition(source, destination string, isSymmetric bool) {
	r.waitUntilHealthy()
	status := r.GetStatus()
	hostsByKind := map[string][]string{"leader": {status.Leader}}
	for _, node := range status.Nodes {
		if node.IsVoter && node.Name != status.Leader {
			hostsByKind["follower"] = []string{node.Name}
		}
	}
	for _, node := range r.apiNodes {
		hostsByKind["api"] = append(hostsByKind["api"], node.name)
	}
	repair := r.blockLinks(hostsByKind[source], hostsByKind[destination], isSymmetric)
	time.Sleep(4 * time.Second) // The blocked connections time out.
	r.waitForCommits(fmt.Sprintf("commits continue with %s blocked from %s, symmetric=%t", source, destination, isSymmetric))
	repair()
}
