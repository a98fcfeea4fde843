package store_test

import (
	"flag"
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestMain(m *testing.M) {
	flag.Parse()
	laminatest.RunTestsInShards(m, slices.Concat(
		laminatest.NameSeedTests("TestAbsentNodesCatchUpThroughCrashesSplitsAndMoves", 0, *catchUpSeedCount),
		laminatest.NameSeedTests("TestRandomFaultsOfOneDiskChangeNoResult", 0, *damageSeedCount),
		[]string{
			"TestUnavailableRangeLosesNoWrite", "TestAbsentReplicasDependOnNoOtherStorageNode",
			"TestRejoinedNodeServesNoDeletedRow", "TestVoterWithAFullDiskTakesPartInAColdStart",
			"TestRebuildEndsOnNodesWithManySublevels", "TestReadErrorDuringARangeCopyLosesNoOtherRow",
			"TestRetainedRowsSurviveADiskError", "TestStorageNodesReturnFromUnmountedVolumes",
		},
	)...)
}
