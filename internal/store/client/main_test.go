package client

import (
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestMain(m *testing.M) { laminatest.RunTestsInShards(m) }
