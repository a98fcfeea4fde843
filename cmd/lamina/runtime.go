package main

import (
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/localcluster"
	"github.com/beacon-ledger/lamina/internal/platform/runtimetune"
)

const (
	// baseMemoryBytes is about what a store node needs besides its cache and write buffers.
	baseMemoryBytes     = 512 << 20
	minDefaultCacheSize = 64 << 20
)

// addRuntimeTuning makes a command that serves or generates load tune its process first.
func addRuntimeTuning(command *cobra.Command) *cobra.Command {
	isEnabled := command.Flags().Bool("runtime-tuning", true,
		"use a heap ballast, huge pages, timer slack and pinned event loops; turn it off to rule them out as the cause of a problem")
	command.PreRunE = func(*cobra.Command, []string) error { return runtimetune.Apply(*isEnabled) }
	return command
}

// superviseLoops exports the metrics of loops, and schedules their threads until stop is called.
func superviseLoops(loops ...*eventloop.Loop) (stop func()) {
	eventloop.RegisterMetrics(prometheus.DefaultRegisterer, loops...)
	return scheduleLoops(loops...)
}

// scheduleLoops is superviseLoops without the metrics.
func scheduleLoops(loops ...*eventloop.Loop) (stop func()) {
	if !runtimetune.IsEnabled() {
		return func() {}
	}
	return eventloop.ScheduleThreads(loops...)
}

// chooseCacheSize returns the default --cache-size of a store node that shares the memory equally among nodeCount nodes.
func chooseCacheSize(nodeCount int) (byteSize, error) {
	memoryBytes, err := runtimetune.GetAvailableMemory()
	if err != nil {
		return 0, fmt.Errorf("cannot find the size of the memory; set --cache-size: %w", err)
	}
	return getDefaultCacheSize(memoryBytes / uint64(max(nodeCount, 1))), nil
}

// getDefaultCacheSize leaves the other half to the operating system, which caches compressed blocks.
func getDefaultCacheSize(memoryBytes uint64) byteSize {
	return byteSize(max((max(memoryBytes, baseMemoryBytes)-baseMemoryBytes)/2, minDefaultCacheSize))
}

// addSharedCacheSize divides the memory among the nodes of a local cluster. A later --store-arg overrides it.
func addSharedCacheSize(options *localcluster.Options) error {
	if _, isSet := os.LookupEnv("LAMINA_CACHE_SIZE"); isSet {
		return nil
	}
	size, err := chooseCacheSize(options.StoreNodeCount + options.APINodeCount)
	options.StoreArguments = slices.Insert(options.StoreArguments, 0, fmt.Sprintf("--cache-size=%d", uint64(size)))
	return err
}
