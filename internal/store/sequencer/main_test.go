package sequencer

import (
	"flag"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestMain(m *testing.M) {
	flag.Parse()
	laminatest.RunTestsInShards(m, laminatest.NameSeedTests("TestRandomFaults", 0, uint64(*seedCount))...)
}
