package status

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/heartbeat"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// The methods that every node serves.
const (
	getNodeReport rpc.JSONMethod[struct{}, nodeReport] = 160
	getDirectory  rpc.JSONMethod[struct{}, directory]  = 161
)

// nodeReport is one process's account of itself.
type nodeReport struct {
	// ProcessID is random. It identifies a process that is reached in two ways.
	ProcessID uint64           `json:"process_id"`
	Name      string           `json:"name"`
	Region    string           `json:"region,omitempty"`
	Zone      string           `json:"zone"`
	Version   string           `json:"version"`
	Problems  []health.Problem `json:"problems,omitempty"`
	// Activity is nil unless the process serves the API.
	Activity *activity `json:"activity,omitempty"`
	// NotReadyReason is set if the process serves the API but fails its readiness check.
	NotReadyReason string `json:"not_ready_reason,omitempty"`
}

// directory lists the nodes of a cluster. Nodes keep the last one that they read, so
// that the silent nodes can be named while the store is unavailable.
type directory struct {
	StoreNodes []wire.Node `json:"store_nodes"`
	// APINodes is keyed by peer address.
	APINodes map[string]heartbeat.Identity `json:"api_nodes"`
}

func (d *directory) listAPIAddresses() []string { return slices.Sorted(maps.Keys(d.APINodes)) }

func (d *directory) setAPINodes(heartbeats map[string]heartbeat.Heartbeat) {
	d.APINodes = map[string]heartbeat.Identity{}
	for address, heartbeat := range heartbeats {
		d.APINodes[address] = heartbeat.Identity
	}
}

// Reporter answers Collectors for one process. It is safe for concurrent use.
type Reporter struct {
	identity nodeReport

	mutex     sync.Mutex
	checks    []func() []health.Problem
	monitor   *Monitor
	readiness *Readiness
	directory directory
}

// NewReporter returns the Reporter of a node that runs the release version.
func NewReporter(name string, location wire.Location, version string) *Reporter {
	return &Reporter{identity: nodeReport{
		ProcessID: rand.Uint64(), Name: name, Region: location.Region, Zone: location.Zone, Version: version,
	}}
}

// GetIdentity returns the node's name, region and zone.
func (r *Reporter) GetIdentity() heartbeat.Identity {
	return heartbeat.Identity{Name: r.identity.Name, Region: r.identity.Region, Zone: r.identity.Zone}
}

// AddCheck adds a source of this node's problems. check runs for each report, so it must not block.
func (r *Reporter) AddCheck(check func() []health.Problem) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.checks = append(r.checks, check)
}

// SetMonitor makes the process an API node, whose calls monitor measures and whose state readiness tracks.
func (r *Reporter) SetMonitor(monitor *Monitor, readiness *Readiness) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.monitor, r.readiness = monitor, readiness
}

// Serve answers Collectors on server.
func (r *Reporter) Serve(server *rpc.Server) {
	server.AllowAnyAddress(rpc.Method(getNodeReport)) // During an outage, a collector may know only the seeds.
	server.AllowAnyAddress(rpc.Method(getDirectory))
	getNodeReport.Handle(server, func(context.Context, struct{}) (nodeReport, error) { return r.buildReport(), nil })
	getDirectory.Handle(server, func(context.Context, struct{}) (directory, error) { return r.getDirectory(), nil })
}

func (r *Reporter) buildReport() nodeReport {
	r.mutex.Lock()
	checks, monitor, readiness := r.checks, r.monitor, r.readiness
	r.mutex.Unlock()
	report := r.identity
	for _, check := range checks {
		report.Problems = append(report.Problems, check()...)
	}
	if monitor != nil {
		report.Activity = monitor.measureActivity()
		if err := readiness.GetFailure(); err != nil {
			report.NotReadyReason = err.Error()
		}
	}
	return report
}

func (r *Reporter) getDirectory() directory {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.directory
}

func (r *Reporter) updateDirectory(update func(*directory)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.directory)
}
