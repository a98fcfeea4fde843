package faults

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

var (
	isFullSet bool
	seed      uint64
)

func TestMain(m *testing.M) {
	if err := readEnvironment(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	laminatest.RunTests(m)
}

func readEnvironment() (err error) {
	selection := os.Getenv("LAMINA_TEST_FAULTS")
	isFullSet = selection == "full"
	if !isFullSet && selection != "" {
		return fmt.Errorf("LAMINA_TEST_FAULTS is %q, expected full or no value", selection)
	}
	seed, err = strconv.ParseUint(cmp.Or(os.Getenv("LAMINA_TEST_SEED"), "1"), 10, 64)
	if err != nil {
		return fmt.Errorf("LAMINA_TEST_SEED: %w", err)
	}
	return nil
}

func requireFullSet(t *testing.T) {
	if !isFullSet {
		t.Skip("set LAMINA_TEST_FAULTS=full to run this test")
	}
}
