# The checks of docs/develop/contributing.md. .ci/run calls all but deploy, fdb, nightly and release.

GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/golangci-lint-$(GOLANGCI_LINT_VERSION)
# A fault test runs nine or more processes, which need about four cores.
FAULT_PARALLELISM ?= $(shell echo $$(( ($$(getconf _NPROCESSORS_ONLN) + 5) / 6 )))
RACE_PROCESSES_PER_PACKAGE ?= $(shell echo $$(( ($$(getconf _NPROCESSORS_ONLN) + 7) / 8 )))
FIRST_SEED ?= 0
SEED_COUNT ?= 10000

export AWS_EC2_METADATA_DISABLED := true

.PHONY: test lint race race-real-time race-simulated cross faults sdk browser deploy fdb seeds nightly release
.NOTPARALLEL: # the fault tests use fixed ports

test:
	go test -timeout 30m ./...

$(GOLANGCI_LINT):
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
	mv bin/golangci-lint $@

# The macOS pass covers the files that are built without Linux or cgo. What only
# Linux uses is unused there.
lint: $(GOLANGCI_LINT)
	go mod tidy -diff
	go vet -tags sdk,browser,deploy ./...
	test -z "$$(gofmt -l cmd examples internal test | tee -a /dev/stderr)"
	$(GOLANGCI_LINT) run --allow-serial-runners --build-tags sdk,browser,deploy ./...
	CGO_ENABLED=0 GOOS=darwin $(GOLANGCI_LINT) run --allow-serial-runners --disable unused --build-tags sdk,browser,deploy ./...

# In Go 1.26, the timers of a synctest bubble share one race detector context, and the detector
# crashes if two threads run them at once. So those packages get one thread. Races are found
# from the order of synchronization, which needs no parallelism.
SYNCTEST_PACKAGES = $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/testing\/synctest/ {print $$1}')
# These use no fixed port, and take minutes each on one thread.
SIMULATED_PACKAGES = $(filter $(shell go list ./internal/store/... ./internal/table/... ./test/backup ./test/compatibility ./test/simulation),$(SYNCTEST_PACKAGES))

race: race-real-time race-simulated

race-real-time:
	go test -race -timeout 40m $(filter-out $(SYNCTEST_PACKAGES),$(shell go list ./...))
	go test -race -exec 'env GOMAXPROCS=1' -timeout 50m $(filter-out $(SIMULATED_PACKAGES),$(SYNCTEST_PACKAGES))

# Each test, and then each seed of TestRandomFaults, runs in a separate process with one thread.
race-simulated:
	go test -race -exec '"$(CURDIR)/test/run-sharded" $(RACE_PROCESSES_PER_PACKAGE) TestRandomFaults' -timeout 50m $(SIMULATED_PACKAGES)
	go test -race -count 1 -timeout 0 ./test/simulation -run SeedRange -seed-count 10 -seed-timeout 30m

# Without cgo, Pebble and the storage cache use other allocators, so they are tested too.
cross:
	CGO_ENABLED=0 go vet ./...
	CGO_ENABLED=0 go test -timeout 30m ./cmd/... ./internal/store/...
	deploy/build-release development

faults:
	LAMINA_TEST_FAULTS=full go test -count 1 -timeout 80m -parallel $(FAULT_PARALLELISM) ./test/faults

sdk:
	go test -tags sdk -count 1 -timeout 20m ./test/sdk

# This needs Chromium or Chrome.
browser:
	go test -tags browser -count 1 ./test/browser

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

nightly: lint test race cross faults sdk browser deploy seeds
	LAMINA_TEST_LONG_FAULT=95m go test -count 1 -timeout 0 -parallel 3 -run TestLong ./test/faults

release:
	deploy/build-release $(or $(VERSION),$(error set VERSION, as in: make release VERSION=v0.3.0))
