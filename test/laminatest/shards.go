package laminatest

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

const (
	// shardVariable is set in the environment of a shard's process.
	shardVariable = "LAMINA_TEST_SHARD"
	// A synctest bubble has little parallelism, and idle threads slow each step of its clock.
	maxThreadsPerShard = 2
	// testLogHeader starts the list of files and variables that the tests read, which `go test` uses as its cache key.
	testLogHeader = "# test log\n"
	// jsonMarker starts the lines that `go test -json` turns into events.
	jsonMarker = "\x16"
)

var (
	// singleProcessFlags need all tests in one process.
	singleProcessFlags = regexp.MustCompile(`^test\.(list|bench|fuzz|fuzzworker|trace|gocoverdir|\w+profile)$`)
	// summaryLines are true of one shard, but not of the package.
	summaryLines = regexp.MustCompile(`(?m)^` + jsonMarker + `?(PASS|FAIL|testing: warning: no tests to run)\n`)
)

// shard is the tests of one process, as the values of -test.run and -test.skip.
type shard struct{ runPattern, skipPattern string }

// RunTestsInShards replaces RunTests in a package whose tests use simulated time. It runs each test in its
// own process, -parallel of them at once, and at a low priority, so that they do not delay real-time tests.
//
// slowTests are names such as TestA or TestB/seed=1. They start first, and a subtest among them gets its
// own process too, so it must not depend on its siblings. A name that no test has is ignored.
//
// A run stays in one process if -run selects subtests, or if it has benchmarks, profiles or coverage.
func RunTestsInShards(m *testing.M, slowTests ...string) {
	flag.Parse()
	runsInProcess := os.Getenv(shardVariable) != "" || strings.Contains(getTestFlag("run"), "/")
	flag.Visit(func(set *flag.Flag) { runsInProcess = runsInProcess || singleProcessFlags.MatchString(set.Name) })
	if runsInProcess {
		RunTests(m)
		return
	}
	var marker string
	if getTestFlag("v") == "test2json" {
		marker = jsonMarker
	}
	if err := runShards(slowTests); err != nil {
		fmt.Printf("%sFAIL\n%v\n", marker, err)
		os.Exit(1)
	}
	fmt.Println(marker + "PASS")
}

// NameSeedTests returns the names TEST/seed=N of seedCount subtests, for RunTestsInShards.
func NameSeedTests(test string, firstSeed, seedCount uint64) (names []string) {
	for offset := range seedCount {
		names = append(names, fmt.Sprintf("%s/seed=%d", test, firstSeed+offset))
	}
	return names
}

func getTestFlag(name string) string { return flag.Lookup("test." + name).Value.String() }

func runShards(slowTests []string) error {
	list, err := exec.Command(os.Args[0], "-test.list=^(Test|Fuzz|Example)").Output()
	if err != nil {
		return fmt.Errorf("listing the tests: %w", err)
	}
	selection, err := regexp.Compile(getTestFlag("run"))
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	tests := slices.DeleteFunc(strings.Fields(string(list)), func(test string) bool { return !selection.MatchString(test) })
	if len(tests) == 0 {
		fmt.Println("testing: warning: no tests to run")
	}
	logDirectory, err := os.MkdirTemp("", "lamina-shards-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(logDirectory)

	var (
		group    errgroup.Group
		mutex    sync.Mutex // guards the standard output, testLog and failures
		testLog  = []byte(testLogHeader)
		failures []error
	)
	group.SetLimit(max(1, flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int)))
	for index, shard := range planShards(tests, slowTests, getTestFlag("skip")) {
		group.Go(func() error {
			output, shardLog, err := shard.runProcess(filepath.Join(logDirectory, strconv.Itoa(index)))
			mutex.Lock()
			defer mutex.Unlock()
			fmt.Printf("%s", summaryLines.ReplaceAll(output, nil))
			testLog = append(testLog, bytes.TrimPrefix(shardLog, []byte(testLogHeader))...)
			if err != nil {
				failures = append(failures, fmt.Errorf("the process of -run '%s' failed: %w", shard.runPattern, err))
			}
			return nil
		})
	}
	_ = group.Wait() // the errors are in failures
	if path := getTestFlag("testlogfile"); path != "" {
		failures = append(failures, os.WriteFile(path, testLog, 0o644))
	}
	return errors.Join(failures...)
}

// planShards returns shards that together run each test and subtest of tests once, except those that match skipPattern.
func planShards(tests, slowTests []string, skipPattern string) []shard {
	var names []string
	for _, name := range slices.Concat(slowTests, tests) {
		test, _, _ := strings.Cut(name, "/")
		if slices.Contains(tests, test) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	var shards []shard
	for _, name := range names {
		var skipPatterns []string
		if skipPattern != "" {
			skipPatterns = append(skipPatterns, skipPattern)
		}
		for _, other := range names {
			if strings.HasPrefix(other, name+"/") {
				skipPatterns = append(skipPatterns, quoteTestName(other))
			}
		}
		shards = append(shards, shard{runPattern: quoteTestName(name), skipPattern: strings.Join(skipPatterns, "|")})
	}
	return shards
}

func quoteTestName(name string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
}

// runProcess returns the output of the shard's tests, and their test log, which it keeps at logPath.
func (s shard) runProcess(logPath string) (output, testLog []byte, err error) {
	threadCount := strconv.Itoa(min(runtime.GOMAXPROCS(0), maxThreadsPerShard))
	// The last occurrence of a flag applies.
	command := exec.Command("nice", slices.Concat(os.Args[:len(os.Args)-flag.NArg()], []string{
		"-test.run=" + s.runPattern, "-test.skip=" + s.skipPattern,
		"-test.parallel=" + threadCount, "-test.testlogfile=" + logPath,
	})...)
	command.Env = append(os.Environ(), shardVariable+"=1", "GOMAXPROCS="+threadCount)
	command.SysProcAttr = GetProcessAttributes()
	output, err = command.CombinedOutput()
	if err != nil {
		return output, nil, err
	}
	testLog, err = os.ReadFile(logPath)
	return output, testLog, err
}
