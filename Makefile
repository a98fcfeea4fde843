# The checks of docs/develop/contributing.md. .ci/run calls all but known-issues, deploy, fdb, nightly and release.

GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/golangci-lint-$(GOLANGCI_LINT_VERSION)
CORE_COUNT := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# A fault test runs nine or more processes, which use about one and a half cores.
FAULT_PARALLELISM ?= $(shell echo $$(( ($(CORE_COUNT) * 3 + 5) / 8 )))
# Several packages run at once, and a simulated test needs up to 5 GB with the race detector.
PROCESSES_PER_PACKAGE ?= $(shell echo $$(( $(CORE_COUNT) / 3 + 2 )))
FIRST_SEED ?= 0
SEED_COUNT ?= 10000

export AWS_EC2_METADATA_DISABLED := true

# These tests use simulated time or none, so a busy machine only slows them. All others count as real-time tests.
SIMULATED_PACKAGES = $(shell go list \
	$(addprefix ./internal/,admission api/protocol backup/... bench bulk expr item jobs keys kv/... metadata restore status store/... table/...) \
	$(addprefix ./test/,backup compatibility history protocolmodel simulation))
REAL_TIME_PACKAGES = $(filter-out $(SIMULATED_PACKAGES),$(shell go list ./...))

# .ci/run runs the parts of these targets as separate stages.
RACE_PARTS := race-simulation race-table race-store race-backup race-synctest race-untimed race-real-time race-real-time-synctest
CROSS_PARTS := no-cgo-store no-cgo-commands archives
FAULT_PARTS := faults-timed faults-upgrade faults-restore faults-long faults-short

.PHONY: test test-simulated compile compile-race compile-no-cgo build-real-time-tests lint race cross faults sdk browser kafka known-issues known-issues-quick deploy fdb seeds nightly release
.PHONY: $(RACE_PARTS) $(CROSS_PARTS) $(FAULT_PARTS)
.NOTPARALLEL: # real-time tests must not share the cores with CPU-bound ones

test:
	go test -timeout 30m ./...

# The target test then finds these results in Go's test cache, whose key would include -parallel.
test-simulated:
	GOMAXPROCS=$(PROCESSES_PER_PACKAGE) go test -timeout 30m $(SIMULATED_PACKAGES)

# These fill the build cache and link nothing. Go commands that run at once would each compile the same packages.
COMPILE_TESTS := go list -export -deps -test

compile:
	$(COMPILE_TESTS) -tags sdk,browser,deploy,kafka ./... >/dev/null

compile-race:
	$(COMPILE_TESTS) -race ./... >/dev/null

compile-no-cgo:
	CGO_ENABLED=0 $(COMPILE_TESTS) ./internal/store/... ./cmd/... >/dev/null

# This fills the build cache, so that the real-time stages compile and vet little.
build-real-time-tests:
	go build -o /dev/null ./cmd/lamina
	go test -exec true -tags sdk,browser $(REAL_TIME_PACKAGES) ./test/sdk ./test/browser >/dev/null
	CGO_ENABLED=0 go build -o /dev/null ./cmd/lamina
	$(FAULT_TEST) -run TestEarlierReleasesBuild

$(GOLANGCI_LINT):
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
	mv bin/golangci-lint $@

# The macOS pass covers the files that are built without Linux or cgo. What only
# Linux uses is unused there.
lint: export GOGC := 400
lint: $(GOLANGCI_LINT)
	go mod tidy -diff
	go vet -tags sdk,browser,deploy,kafka ./...
	test -z "$$(gofmt -l cmd examples internal test | tee -a /dev/stderr)"
	$(GOLANGCI_LINT) run --allow-serial-runners --build-tags sdk,browser,deploy,kafka ./...
	CGO_ENABLED=0 GOOS=darwin $(GOLANGCI_LINT) run --allow-serial-runners --disable unused --build-tags sdk,browser,deploy,kafka ./...

# In Go 1.26, the timers of a synctest bubble share one race detector context, and the detector
# crashes if two threads run them at once. So those packages get one thread. Races are found
# from the order of synchronization, which needs no parallelism.
SYNCTEST_PACKAGES = $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/testing\/synctest/ {print $$1}')
# The target lint runs go vet. The detector clears the shadow memory of an allocation above its threshold
# with mmap, and the page faults that follow cost more than a memset of up to 8 MiB.
RACE_TEST := GORACE=clear_shadow_mmap_threshold=8388608 go test -race -vet=off -timeout 2h
RACE_TEST_ON_ONE_THREAD := $(RACE_TEST) -exec 'env GOMAXPROCS=1'
RACE_TEST_IN_SHARDS = $(RACE_TEST_ON_ONE_THREAD) -parallel $(PROCESSES_PER_PACKAGE)

race: $(RACE_PARTS)

race-simulation:
	$(RACE_TEST_IN_SHARDS) -skip 'TestRandomFaults/seed=1[0-3]|TestCommitsThatOnlySomeVotersKnow/seed=0|TestLossOfARegionWhoseBatchesAreLate/seed=0|TestLayoutsOfRegions/seed=1' ./test/simulation

# Many of its tests run outside a bubble, where the timeouts of calls use real time. So CI gives it the highest priority.
race-table:
	$(RACE_TEST_IN_SHARDS) ./internal/table

race-store:
	$(RACE_TEST_IN_SHARDS) ./internal/store

race-backup:
	$(RACE_TEST_IN_SHARDS) ./test/backup ./test/compatibility

# About half of these packages start several processes each.
race-synctest: PROCESSES_PER_PACKAGE := $(shell echo $$(( $(CORE_COUNT) / 6 + 2 )))
race-synctest:
	$(RACE_TEST_IN_SHARDS) $(filter-out %/test/simulation %/internal/table %/internal/store %/test/backup %/test/compatibility,$(filter $(SYNCTEST_PACKAGES),$(SIMULATED_PACKAGES)))

race-untimed:
	$(RACE_TEST) $(filter-out $(SYNCTEST_PACKAGES),$(SIMULATED_PACKAGES))

race-real-time:
	$(RACE_TEST) $(filter-out $(SYNCTEST_PACKAGES),$(REAL_TIME_PACKAGES))

race-real-time-synctest:
	$(RACE_TEST_ON_ONE_THREAD) $(filter $(SYNCTEST_PACKAGES),$(REAL_TIME_PACKAGES))

cross: $(CROSS_PARTS)

# Without cgo, Pebble and the storage cache use other allocators, so they are tested too.
no-cgo-store:
	CGO_ENABLED=0 go vet ./...
	CGO_ENABLED=0 go test -vet=off -timeout 30m -parallel $(PROCESSES_PER_PACKAGE) ./internal/store/...

no-cgo-commands:
	CGO_ENABLED=0 go test -vet=off -timeout 30m ./cmd/...

archives:
	deploy/build-release development

FAULT_TEST := LAMINA_TEST_FAULTS=full go test -count 1 -timeout 80m -parallel $(FAULT_PARALLELISM) ./test/faults
# These assert a latency or a share of the calls, so CI runs them while most cores are idle.
UPGRADE_FAULTS := TestUpgradeUnderLoad
TIMED_FAULTS := TestHTTPSClients|TestOverload|TestSmallCalls
# This one sets environment variables, so no other test of its process runs meanwhile.
RESTORE_FAULTS := TestRestore
# These take over a minute each, so CI starts them first.
LONG_FAULTS := TestReportStalls|TestUpgradeKeepsWrites|TestKillEachPair|TestRandomFaults

faults: $(FAULT_PARTS)

faults-timed:
	$(FAULT_TEST) -run '$(TIMED_FAULTS)'

faults-upgrade:
	$(FAULT_TEST) -run '$(UPGRADE_FAULTS)'

faults-restore:
	$(FAULT_TEST) -run '$(RESTORE_FAULTS)'

faults-long:
	$(FAULT_TEST) -run '$(LONG_FAULTS)'

faults-short:
	$(FAULT_TEST) -skip '$(TIMED_FAULTS)|$(UPGRADE_FAULTS)|$(RESTORE_FAULTS)|$(LONG_FAULTS)'

sdk:
	go test -tags sdk -count 1 -timeout 20m ./test/sdk

# This needs Chromium or Chrome.
browser:
	go test -tags browser -count 1 ./test/browser

# This needs Java and Maven, which downloads the broker.
kafka:
	go test -tags kafka -count 1 -run TestKafka ./test/faults

# These need root. They report each script's result, and never fail.
known-issues: KNOWN_ISSUES := '*/*.py'
known-issues-quick: KNOWN_ISSUES := --timeout 60 'caveats/*.py' 'clients/feed_*.py' 'clients/schema_*.py'
known-issues known-issues-quick:
	go build -o bin/lamina ./cmd/lamina
	test/known-issues/run bin/lamina $(KNOWN_ISSUES)

# This needs promtool and helm.
deploy:
	go test -tags deploy -count 1 ./test/deploy

# This needs FoundationDB's client package, and a server in FDB_CLUSTER_FILE.
fdb: $(GOLANGCI_LINT)
	go vet -tags fdb ./...
	$(GOLANGCI_LINT) run --allow-serial-runners --build-tags fdb ./...
	go test -tags fdb -count 1 ./cmd/... ./internal/...

seeds:
	go test -count 1 -timeout 0 ./test/simulation -v -run SeedRange \
		-first-seed $(FIRST_SEED) -seed-count $(SEED_COUNT) -output-directory $(CURDIR)/bin/failed-seeds

nightly: lint test race cross faults sdk browser kafka deploy seeds
	LAMINA_TEST_LONG_FAULT=95m go test -count 1 -timeout 0 -parallel 3 -run TestLong ./test/faults

release:
	deploy/build-release $(or $(VERSION),$(error set VERSION, as in: make release VERSION=v0.4.0))
