package laminatest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// fixtureVariable makes this test binary run TestFixtureA and TestFixtureB in shards.
const fixtureVariable = "LAMINA_TEST_SHARD_FIXTURE"

func TestMain(m *testing.M) {
	if os.Getenv(fixtureVariable) == "" {
		m.Run()
		return
	}
	RunTestsInShards(m, "TestFixtureB/1+1", "TestFixtureB/missing", "TestMissing/1")
}

func runFixture(t *testing.T) {
	if os.Getenv(fixtureVariable) == "" {
		t.Skip("runs only as a child process")
	}
	for _, name := range []string{"1+1", "11"} {
		t.Run(name, func(t *testing.T) {
			fmt.Printf("ran %s in %d\n", t.Name(), os.Getpid())
			_, _ = os.Stat(t.Name()) // only for its entry in the test log
			if os.Getenv(fixtureVariable) == t.Name() {
				panic("the fixture's panic")
			}
		})
	}
}

func TestFixtureA(t *testing.T) { runFixture(t) }
func TestFixtureB(t *testing.T) { runFixture(t) }

func TestShardsRunEachSelectedTestOnce(t *testing.T) {
	all := []string{"A/1+1", "A/11", "B/1+1", "B/11"}
	for name, testCase := range map[string]struct {
		argument, panickingTest string
		expectedTests           []string
		expectedProcessCount    int
	}{
		"all":     {"-test.v", "none", all, 3},
		"run":     {"-test.run=FixtureB", "none", all[2:], 2},
		"skip":    {"-test.skip=Fixture/11", "none", []string{"A/1+1", "B/1+1"}, 2},
		"subtest": {"-test.run=Fixture/11", "none", []string{"A/11", "B/11"}, 1},
		"panic":   {"-test.parallel=1", "TestFixtureB/1+1", all, 3},
	} {
		t.Run(name, func(t *testing.T) {
			logPath := filepath.Join(t.TempDir(), "log")
			command := NewCommand(t, os.Args[0], "-test.run=Fixture", "-test.testlogfile="+logPath, testCase.argument)
			command.Env = append(os.Environ(), fixtureVariable+"="+testCase.panickingTest, "GORACE=atexit_sleep_ms=0")
			output, err := command.CombinedOutput()
			t.Logf("output: %q", output)

			var tests []string
			processIDs := map[string]bool{}
			for _, match := range regexp.MustCompile(`ran TestFixture(\S+) in (\d+)`).FindAllStringSubmatch(string(output), -1) {
				tests = append(tests, match[1])
				processIDs[match[2]] = true
			}
			slices.Sort(tests)
			RequireEqual(t, "tests", tests, testCase.expectedTests)
			RequireEqual(t, "process count", len(processIDs), testCase.expectedProcessCount)
			hasPanic := testCase.panickingTest != "none"
			RequireEqual(t, "failure", err != nil, hasPanic)
			RequireEqual(t, "panic in the output", strings.Contains(string(output), "the fixture's panic"), hasPanic)
			for _, test := range tests {
				isLogged := strings.Contains(ReadFile(t, logPath), "stat TestFixture"+test+"\n")
				RequireEqual(t, test+" in the test log", isLogged, "TestFixture"+test != testCase.panickingTest)
			}
		})
	}
}
