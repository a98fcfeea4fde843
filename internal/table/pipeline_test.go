package table

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// countingPipeliner counts the pipelined commits of the built-in store.
type countingPipeliner struct {
	*store.Connection
	commitCount, dependentCount atomic.Int64
}

func (p *countingPipeliner) StartCommit(request *kv.CommitRequest, previous kv.PendingCommit, dependencies []kv.Dependency) (kv.PendingCommit, error) {
	p.commitCount.Add(1)
	p.dependentCount.Add(int64(min(1, len(dependencies))))
	return p.Connection.StartCommit(request, previous, dependencies)
}

// pipelineRun sends overlapping updates of one item. Each increments the attribute
// "serial" and returns the new item, so the responses give the serial order.
type pipelineRun struct {
	*testing.T
	cluster          *storetest.Cluster
	store            *countingPipeliner
	owner, otherNode *Service
	calls            sync.WaitGroup

	mutex   sync.Mutex
	updates map[string]*expectedUpdate // By token.
}

type expectedUpdate struct {
	action   Action
	returned item.Item
}

const pipelineCallCount = 200

func makeSerialUpdate(index int, assignment string, value any) *WriteRequest {
	request := makeSingleWrite(Action{Kind: ActionUpdate, TableName: "counters", Item: makeItem("id", 1), Update: compileUpdate("ADD serial :0 "+assignment, 1, value)})
	request.Identity.ClientToken, request.ReturnValues = formatID("token", index), ReturnAllNew
	return request
}

func (r *pipelineRun) startWrite(node *Service, request *WriteRequest) {
	r.calls.Go(func() {
		ctx, cancel := context.WithTimeout(r.Context(), 20*time.Second)
		defer cancel()
		call := must(newWriteCall(request))
		node.executeInLane(ctx, call, 2)
		response, err := call.buildResponse()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if earlier := r.updates[request.Identity.ClientToken]; err != nil || (earlier != nil && !earlier.returned.Equal(response.Attributes)) {
			r.Errorf("%s failed or differs from its duplicate; error: %v", request.Identity.ClientToken, err)
		}
		r.updates[request.Identity.ClientToken] = &expectedUpdate{request.Actions[0], response.Attributes}
	})
}

// runPipeline calls startStep every 300 µs, and requires the responses, stream
// records and index entries of a serial execution.
func runPipeline(t *testing.T, startStep func(r *pipelineRun, index int, request *WriteRequest)) *pipelineRun {
	cluster := storetest.Start(t, storetest.Options{NodeCount: 3})
	r := &pipelineRun{T: t, cluster: cluster, store: &countingPipeliner{Connection: cluster.Connect("owner", "")}, updates: map[string]*expectedUpdate{}}
	r.owner, r.otherNode = NewService(Config{Store: r.store}), NewService(Config{Store: cluster.Admin})
	streamCheck := &propertyRun{T: t, store: kvtest.NewFaultStore(r.store)}
	streamCheck.nodes = append(streamCheck.nodes, r.owner)
	streamCheck.table = storeDescriptor(t, r.store, "counters", makeKeySchema(1, "id:N"),
		&catalog.Index{Name: "by_serial", KeySchema: makeKeySchema(1, "serial:N"), Projection: catalog.ProjectAll})
	iterator := streamCheck.openStream()
	for index := range pipelineCallCount {
		startStep(r, index, makeSerialUpdate(index, "SET writer = :1", index))
		time.Sleep(300 * time.Microsecond)
	}
	r.calls.Wait()

	bySerial := map[item.Value]*expectedUpdate{}
	for _, update := range r.updates {
		serial, _ := update.returned.Get("serial")
		bySerial[serial] = update
	}
	var current item.Item
	for serial := 1; serial <= pipelineCallCount; serial++ {
		update := bySerial[toValue(serial)]
		if update == nil || !update.returned.Equal(must(applyUpdate(streamCheck.table, &update.action, current))) {
			t.Fatalf("no response equals that of update %d in a serial execution", serial)
		}
		streamCheck.naive.changes, current = append(streamCheck.naive.changes, [2]item.Item{current, update.returned}), update.returned
	}
	streamCheck.checkStream(iterator)
	for _, indexName := range []string{"", "by_serial"} {
		if page := must(r.otherNode.Scan(t.Context(), &PageRequest{TableName: "counters", IndexName: indexName})); !slices.EqualFunc(page.Items, []item.Item{current}, item.Item.Equal) {
			t.Errorf("Scan of index %q returned %d items, expected only the last response", indexName, len(page.Items))
		}
	}
	return r
}

func TestPipelinedCallsAndTheirDuplicatesOverlapWithoutAborts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := runPipeline(t, func(r *pipelineRun, index int, request *WriteRequest) {
			r.startWrite(r.owner, request)
			r.calls.Go(func() {
				time.Sleep(time.Duration(index%20) * 500 * time.Microsecond)
				r.startWrite(r.owner, request)
			})
		})
		if commitCount, dependentCount := r.store.commitCount.Load(), r.store.dependentCount.Load(); commitCount != pipelineCallCount || dependentCount < pipelineCallCount*9/10 {
			t.Errorf("%d calls made %d commits, of which %d had a dependency", pipelineCallCount, commitCount, dependentCount)
		}
	})
}

func TestPipelinedCallsEqualSerialExecution(t *testing.T) {
	for name, startStep := range map[string]func(r *pipelineRun, index int, request *WriteRequest){
		"second owner": func(r *pipelineRun, index int, request *WriteRequest) {
			if index%50 == 49 {
				r.startWrite(r.otherNode, request)
			} else {
				r.startWrite(r.owner, request)
			}
		},
		"item gains and loses chunks": func(r *pipelineRun, index int, request *WriteRequest) {
			switch index % 50 {
			case 20:
				request = makeSerialUpdate(index, "SET body = :1", generateBytes(rand.New(rand.NewPCG(1, uint64(index))), 80_000))
			case 25:
				request = makeSerialUpdate(index, "SET writer = :1 REMOVE body", index)
			}
			r.startWrite(r.owner, request)
		},
		"caller times out and retries": func(r *pipelineRun, index int, request *WriteRequest) {
			r.calls.Go(func() {
				if index%20 == 19 {
					ctx, cancel := context.WithTimeout(r.Context(), time.Duration(index)*30*time.Microsecond)
					defer cancel()
					r.owner.executeInLane(ctx, must(newWriteCall(request)), 2)
				}
				r.startWrite(r.owner, request)
			})
		},
		"descriptor changes": func(r *pipelineRun, index int, request *WriteRequest) {
			if r.startWrite(r.owner, request); index == pipelineCallCount/2 {
				r.calls.Go(func() {
					if err := catalog.Update(r.Context(), r.cluster.Admin, "counters", func(*catalog.Table) bool { return true }); err != nil {
						r.Error(err)
					}
				})
			}
		},
		"connections reset": func(r *pipelineRun, index int, request *WriteRequest) {
			if r.startWrite(r.owner, request); index == pipelineCallCount/2 {
				r.cluster.Network.ResetConnections("owner")
			}
		},
		"leader crashes": func(r *pipelineRun, index int, request *WriteRequest) {
			r.startWrite(r.owner, request)
			leader := r.store.Locator.GetLeader()
			for _, machine := range r.cluster.Machines {
				if index == pipelineCallCount/2 && machine.Address == leader {
					machine.Crash()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				if count := runPipeline(t, startStep).store.dependentCount.Load(); count < 10 {
					t.Errorf("only %d commits had a dependency", count)
				}
			})
		})
	}
}
