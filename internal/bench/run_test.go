package bench

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// newTestConfig returns a run of about 100 payments. With its seed, at least one of them is declined.
func newTestConfig(workload Workload) Config {
	config := NewConfig()
	config.Workload, config.AccountCount, config.Seed = workload, 300, 1
	config.Warmup, config.SettleDelay = 0, 50*time.Millisecond
	config.Steps = []Step{{Rate: 1200, Duration: 600 * time.Millisecond}}
	return config
}

func runGenerator(t *testing.T, client *wire.Client, config Config) *Report {
	t.Helper()
	report, err := Run(t.Context(), client, config, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// runGenerators runs one generator per client.
func runGenerators(t *testing.T, config Config, clients ...*wire.Client) ([]*Report, []error) {
	reports, errs := make([]*Report, len(clients)), make([]error, len(clients))
	var generators sync.WaitGroup
	for index, client := range clients {
		ownConfig := config
		ownConfig.GeneratorIndex, ownConfig.GeneratorCount, ownConfig.RunID = index, len(clients), "run"
		generators.Go(func() { reports[index], errs[index] = Run(t.Context(), client, ownConfig, io.Discard) })
	}
	generators.Wait()
	return reports, errs
}

func assertCorrectRun(t *testing.T, report *Report) {
	t.Helper()
	if report.Violations != 0 {
		t.Errorf("violations: %+v", report.ViolationsByCheck)
	}
	if recordCount := report.Latencies["stream_lag"].Count; report.PaymentItems == 0 || recordCount < 3*report.PaymentItems {
		t.Errorf("%d payments gave %d stream records, expected at least one payment and three records each", report.PaymentItems, recordCount)
	}
}

func assertErrorsContain(t *testing.T, expected string, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestWorkloadsHaveNoViolation(t *testing.T) {
	for _, workload := range Workloads {
		t.Run(string(workload), func(t *testing.T) {
			runWithServer(t, func(t *testing.T, server *testServer) {
				assertCorrectRun(t, runGenerator(t, server.newClient(t, noFault), newTestConfig(workload)))
			})
		})
	}
}

func TestLaterRunsWithSameSeedReplaceOrReuseAccounts(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *testServer) {
		client, config := server.newClient(t, noFault), newTestConfig(Peak)
		for _, config.ReuseAccounts = range []bool{false, false, true} {
			assertCorrectRun(t, runGenerator(t, client, config))
		}
		config.AccountCount++
		_, err := Run(t.Context(), client, config, io.Discard)
		assertErrorsContain(t, "has 300 accounts", err)
	})
}

func TestLostResponsesAndRefusalsAreNoViolation(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *testServer) {
		var callCount atomic.Int64
		client := server.newClient(t, func(call *interceptedCall) (int, string) {
			switch callCount.Add(1) % 10 {
			case 0:
				call.forward()
				panic(http.ErrAbortHandler)
			case 1:
				call.forward()
				return http.StatusInternalServerError, `{"__type":"namespace#OutcomeUnknown"}`
			case 3, 5, 7, 9:
				return http.StatusBadRequest, `{"__type":"namespace#ThrottlingException"}`
			}
			return call.forward()
		})
		report := runGenerator(t, client, newTestConfig(TokenOnly))
		assertCorrectRun(t, report)
		if report.UnknownAttempts == 0 || report.RefusedAttempts == 0 || report.GatesPassed {
			t.Errorf("figures are %+v, expected unknown and refused attempts and a failed gate", report.Figures)
		}
	})
}

func TestLatencyIncludesTimeWaitingToBeSent(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *testServer) {
		config := newTestConfig(Peak)
		config.MaxInFlight = 1
		report := runGenerator(t, server.newClient(t, func(call *interceptedCall) (int, string) {
			time.Sleep(5 * time.Millisecond)
			return call.forward()
		}), config)
		assertCorrectRun(t, report)
		if report.ReadP99 < 1000 || report.CallsPerSecond > 200 || report.DroppedCalls == 0 || !strings.Contains(strings.Join(report.GeneratorLimits, ""), "--max-in-flight") {
			t.Errorf("figures are %+v, expected a backlog and a generator limit", report.Figures)
		}
	})
}

func TestGeneratorsShareOneSchedule(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *testServer) {
		client, config := server.newClient(t, noFault), newTestConfig(Peak)
		config.Warmup, config.Timeline = 200*time.Millisecond, true
		config.Steps = []Step{{1000, time.Second}, {2000, time.Second}}
		reports, errs := runGenerators(t, config, client, client, client)
		for index, report := range reports {
			if errs[index] != nil {
				t.Fatal(errs[index])
			}
			assertCorrectRun(t, report)
			for _, step := range report.Steps {
				if math.Abs(step.CallsPerSecond/step.OfferedRate-1) > 0.1 {
					t.Errorf("%g calls/s were answered, expected about %g", step.CallsPerSecond, step.OfferedRate)
				}
			}
		}
		_, errs = runGenerators(t, config, client, client, client)
		assertErrorsContain(t, "already used", errs...)
	})
}

func TestViolationOfOneGeneratorReachesAll(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *testServer) {
		reports, errs := runGenerators(t, newTestConfig(Peak), server.newClient(t, noFault), server.newClient(t, replaceInResponse(`^\{"Item":.*`, "{}")))
		for index, report := range reports {
			if errs[index] != nil || report.ViolationsByCheck[CheckReadAfterWrite].Count == 0 {
				t.Errorf("generator %d has error %v, expected it to report the violations that generator 1 saw", index, errs[index])
			}
		}
	})
}

func TestUnknownOutcomeOfOneGeneratorFailsAll(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *testServer) {
		unansweredPay := corruptOnePayment(func(*interceptedCall) (int, string) { return http.StatusInternalServerError, "{}" })
		_, errs := runGenerators(t, newTestConfig(Peak), server.newClient(t, noFault), server.newClient(t, restrictFault(wire.TransactWriteItems, "", unansweredPay)))
		assertErrorsContain(t, "the run cannot be checked", errs...)
	})
}

func TestConsumersFollowShardSplits(t *testing.T) {
	for _, generatorCount := range []int{1, 3} {
		t.Run(fmt.Sprint(generatorCount, " generators"), func(t *testing.T) {
			runWithServer(t, func(t *testing.T, server *testServer) {
				var childShardCount atomic.Int64
				client := server.newClient(t, restrictFault(wire.GetShardIterator, "TRIM_HORIZON", func(call *interceptedCall) (int, string) {
					childShardCount.Add(1)
					return call.forward()
				}))
				config := newTestConfig(Peak)
				for index, name := range []string{"-accounts", "-payments", "-accounts", "-payments"} {
					time.AfterFunc(time.Duration(index+2)*100*time.Millisecond, func() {
						input := wire.Object{"TableName": config.TablePrefix + name, "WarmThroughput": wire.Object{"WriteUnitsPerSecond": 8000 << index}}
						if err := client.CallJSON(t.Context(), wire.UpdateTable, input, nil); err != nil {
							t.Error(err)
						}
					})
				}
				reports, errs := runGenerators(t, config, slices.Repeat([]*wire.Client{client}, generatorCount)...)
				if err := errors.Join(errs...); err != nil || childShardCount.Load() == 0 {
					t.Fatalf("%d child shards were read and the error is %v", childShardCount.Load(), err)
				}
				assertCorrectRun(t, reports[0])
			})
		})
	}
}

func TestScanAndWindowQueriesCoverTheStatusIndexOnce(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *testServer) {
		config := newTestConfig(Workloads[0])
		config.Steps[0].Duration = 3 * settledWindow
		assertCorrectRun(t, runGenerator(t, server.newClient(t, noFault), config))
	})
}

func TestTablesThatNoBenchmarkCreatedAreLeftAlone(t *testing.T) {
	for _, suffix := range []string{"-accounts", "-payments"} {
		t.Run(suffix, func(t *testing.T) {
			runWithServer(t, func(t *testing.T, server *testServer) {
				client, config := server.newClient(t, noFault), newTestConfig(Peak)
				name := config.TablePrefix + suffix
				definition := wire.NewTableDefinition(name, "account_id")
				delete(definition, "Tags")
				item := wire.Object{"account_id": wire.Object{"S": "real"}}
				laminatest.RequireNoError(t, client.CallJSON(t.Context(), wire.CreateTable, definition, nil))
				laminatest.RequireNoError(t, client.CallJSON(t.Context(), wire.PutItem, wire.Object{"TableName": name, "Item": item}, nil))
				for _, config.ReuseAccounts = range []bool{false, true} {
					_, err := Run(t.Context(), client, config, io.Discard)
					assertErrorsContain(t, "another --table-prefix", err, client.DropTable(t.Context(), name))
				}
				var output struct{ Count int }
				laminatest.RequireNoError(t, client.CallJSON(t.Context(), wire.Scan, wire.Object{"TableName": name}, &output))
				laminatest.RequireEqual(t, "item count", output.Count, 1)
			})
		})
	}
}

func TestRedirectedProgressHasNoBar(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *testServer) {
		var progress strings.Builder
		_, err := Run(t.Context(), server.newClient(t, noFault), newTestConfig(Peak), &progress)
		laminatest.RequireNoError(t, err)
		if strings.Contains(progress.String(), "\r") {
			t.Errorf("the progress has carriage returns: %q", progress.String())
		}
	})
}
