package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

const (
	tableARNPrefix = "arn:aws:dynamodb:us-east-1:000000000000:table/"
	waitTimeout    = 2 * time.Minute
)

// faultyLocation is a location in memory whose operations fail while isDown is set.
type faultyLocation struct {
	blob.Location
	isDown atomic.Bool
	// readDelay is a time.Duration that each read takes.
	readDelay atomic.Int64
}

var errLocationDown = errors.New("the location is down")

func newEmptyLocation() *faultyLocation {
	return &faultyLocation{Location: blob.NewDirectory(vfs.NewMem(), "/backup")}
}

// initializeLocation does what `lamina backup init` does.
func initializeLocation[L blob.Location](t *testing.T, location L) L {
	requireNoError(t, archive.InitializeLocation(t.Context(), location))
	return location
}

func (l *faultyLocation) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	time.Sleep(time.Duration(l.readDelay.Load()))
	if l.isDown.Load() {
		return nil, errLocationDown
	}
	return l.Location.Open(ctx, name, offset, length)
}

func (l *faultyLocation) Write(ctx context.Context, name string, content []byte) error {
	if l.isDown.Load() {
		return errLocationDown
	}
	return l.Location.Write(ctx, name, content)
}

func (l *faultyLocation) Replace(ctx context.Context, name string, content []byte) error {
	if l.isDown.Load() {
		return errLocationDown
	}
	return l.Location.Replace(ctx, name, content)
}

// system is a one-node store and one API node.
type system struct {
	*storetest.Cluster
	t           *testing.T
	location    *faultyLocation
	exports     *faultyLocation
	options     backup.Options
	rights      *auth.Rights
	peerAddress string
	// zone is that of the next API node, which prefers the replicas in it.
	zone string
	// wrapFeed, unless it is nil, returns the feed of the next API node.
	wrapFeed func(kv.ChangeFeed) kv.ChangeFeed
	// wrapStore, unless it is nil, returns the store of the next API node.
	wrapStore   func(kv.Store) kv.Store
	shardMaxAge time.Duration
	// idempotencyKey is the header of every call, unless it is empty.
	idempotencyKey string
	// clientClockOffset is added to the date of every call.
	clientClockOffset time.Duration
	streamRetention   time.Duration

	service     *table.Service
	handler     *protocol.Handler
	killAPINode func()
	callCount   atomic.Int64
}

func startSystem(t *testing.T, options backup.Options) *system {
	s := startStore(t, 1, 0, options)
	s.startAPINode()
	return s
}

func startStore(t *testing.T, nodeCount int, firstVersion kv.Version, options backup.Options) *system {
	cluster := storetest.Start(t, storetest.Options{NodeCount: nodeCount, FirstVersion: firstVersion})
	return &system{Cluster: cluster, t: t, location: initializeLocation(t, newEmptyLocation()), exports: newEmptyLocation(),
		options: options, rights: auth.GrantAll()}
}

func (s *system) startAPINode() {
	connection, options := s.Connect(fmt.Sprintf("api-%d", s.callCount.Load()), s.zone), s.options
	options.Location, options.Feed = s.location, connection.Feed
	if s.wrapFeed != nil {
		options.Feed = s.wrapFeed(connection.Feed)
	}
	var store kv.Store = connection
	if s.wrapStore != nil {
		store = s.wrapStore(store)
	}
	s.service = table.NewService(table.Config{
		ShardMaxAge: s.shardMaxAge, StreamRetention: s.streamRetention,

		Store: store, Logger: s.Logger, ChunkSize: 1024, DecodeWrite: protocol.NewWriteDecoder(), Backup: options, Buckets: blob.Buckets{"exports": s.exports},
		PeerAddress: s.peerAddress, Forward: func(context.Context, string, []byte) ([]byte, error) { return nil, errors.ErrUnsupported },
	})
	s.handler = protocol.NewHandler(s.service)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.service.Run(ctx) })
	s.killAPINode = sync.OnceFunc(func() {
		connection.Close() // first, so that no lease is released
		cancel()
		running.Wait()
	})
	s.t.Cleanup(s.killAPINode)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// document is a decoded JSON value.
type document struct{ value any }

// get follows the members and list indexes in a dotted path. It returns nil where one is absent.
func (d document) get(path string) document {
	for name := range strings.SplitSeq(path, ".") {
		var index int
		object, _ := d.value.(map[string]any)
		list, _ := d.value.([]any)
		d.value = object[name]
		if list != nil {
			if _, err := fmt.Sscan(name, &index); err == nil && index < len(list) {
				d.value = list[index]
			}
		}
	}
	return d
}

func (d document) String() string {
	if text, isText := d.value.(string); isText {
		return text
	}
	encoded, _ := json.Marshal(d.value) // it was decoded from JSON
	return string(encoded)
}

func (d document) listElements() (elements []string) {
	list, _ := d.value.([]any)
	for _, element := range list {
		elements = append(elements, document{element}.String())
	}
	return elements
}

func (s *system) send(operation, format string, arguments ...any) (protocol.Response, document) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Second)
	defer cancel()
	response := s.handler.Handle(ctx, &protocol.Request{
		Operation: operation, Body: fmt.Appendf(nil, format, arguments...), AccessKeyID: "test", Region: "us-east-1", Rights: s.rights,
		InvocationID: fmt.Sprint(time.Now().UnixNano(), s.callCount.Add(1)), Time: time.Now().Add(s.clientClockOffset),
		IdempotencyKey: s.idempotencyKey,
	}, nil)
	var body document
	requireNoError(s.t, errors.Join(response.InternalError, json.Unmarshal(response.Body, &body.value)))
	return response, body
}

// call returns the body of a call that must succeed.
func (s *system) call(operation, format string, arguments ...any) document {
	s.t.Helper()
	response, body := s.send(operation, format, arguments...)
	if response.Status != http.StatusOK {
		s.t.Fatalf("%s returned %s", operation, response.Body)
	}
	return body
}

// requireRefusal requires an error whose body contains expected.
func (s *system) requireRefusal(expected, operation, format string, arguments ...any) {
	s.t.Helper()
	if response, _ := s.send(operation, format, arguments...); response.Status == http.StatusOK || !strings.Contains(string(response.Body), expected) {
		s.t.Errorf("%s %s returned %s, expected %s", operation, fmt.Sprintf(format, arguments...), response.Body, expected)
	}
}

func (s *system) requireEqual(actual document, expected string) {
	s.t.Helper()
	if actual.String() != expected {
		s.t.Errorf("the value is %s, expected %s", actual, expected)
	}
}

func (s *system) waitUntil(description string, isReached func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isReached(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func (s *system) waitForValue(path, expected, operation, format string, arguments ...any) (body document) {
	s.t.Helper()
	s.waitUntil(path+" is "+expected, func() bool {
		body = s.call(operation, format, arguments...)
		return body.get(path).String() == expected
	})
	return body
}

func (s *system) createTable(name string) {
	s.call("CreateTable", `{"TableName":%q,"BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"kind","AttributeType":"S"}],
		"GlobalSecondaryIndexes":[{"IndexName":"by-kind","KeySchema":[{"AttributeName":"kind","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}}],
		"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"NEW_AND_OLD_IMAGES"}}`, name)
}

func (s *system) setRecovery(tableName string, isEnabled bool) document {
	s.t.Helper()
	response := s.call("UpdateContinuousBackups", `{"TableName":%q,"PointInTimeRecoverySpecification":{"PointInTimeRecoveryEnabled":%v}}`, tableName, isEnabled)
	return response.get("ContinuousBackupsDescription.PointInTimeRecoveryDescription")
}

// putItems writes items 0 to count-1. Every fifth has chunks.
func (s *system) putItems(tableName string, count int, label string) {
	for i := range count {
		payload := strings.Repeat(label, 1+i%5/4*3000)
		s.call("PutItem", `{"TableName":%q,"Item":{"id":{"S":"item-%d"},"kind":{"S":"%s-%d"},"balance":{"N":"100"},"payload":{"S":%q}}}`, tableName, i, label, i%3, payload)
	}
}

// scanItems returns the items of a table, or of its index if indexMember names it, in a canonical order.
func (s *system) scanItems(tableName, indexMember string) []string {
	s.t.Helper()
	return slices.Sorted(slices.Values(s.call("Scan", `{"TableName":%q%s}`, tableName, indexMember).get("Items").listElements()))
}

// requireItems waits for a table to be ACTIVE, and checks its items, its index and its stored structure.
func (s *system) requireItems(tableName string, expected []string) {
	s.t.Helper()
	description := s.waitForValue("Table.TableStatus", "ACTIVE", "DescribeTable", `{"TableName":%q}`, tableName)
	indexMembers := []string{""}
	if description.get("Table.GlobalSecondaryIndexes").value != nil {
		indexMembers = append(indexMembers, `,"IndexName":"by-kind"`)
	}
	for _, indexMember := range indexMembers {
		if actual := s.scanItems(tableName, indexMember); len(expected) == 0 || !slices.Equal(actual, expected) {
			s.t.Fatalf("%s%s has %d items %.300s; expected %d items %.300s", tableName, indexMember, len(actual), fmt.Sprint(actual), len(expected), fmt.Sprint(expected))
		}
	}
	if reports, err := s.service.Verify(s.t.Context(), []string{tableName}); err != nil || len(reports) != 1 || reports[0].ProblemCount > 0 {
		s.t.Fatalf("Verify returned %+v, error %v", reports, err)
	}
}

// sleepToNextSecond returns just after the second that it returns has begun.
func sleepToNextSecond() archive.Second {
	next := archive.GetSecond(time.Now()) + 1
	time.Sleep(time.Until(next.Time()) + time.Millisecond)
	return next
}

func (s *system) listFiles(prefix string) []blob.File {
	files, err := s.location.List(s.t.Context(), prefix)
	requireNoError(s.t, err)
	return files
}
