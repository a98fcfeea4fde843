package compatibility

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/token"
	"github.com/beacon-ledger/lamina/test/pinned"
)

// maxPinnedValueSize is the length above which a pinned binary value is a digest.
const maxPinnedValueSize = 200

var (
	uuidPattern = regexp.MustCompile(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`)
	// Whether a write has a load sample depends on its random chunk ids.
	loadSamplePrefix = keys.LoadSample([keys.StreamPositionSize]byte{})[:2]
	chunkClass       = keys.ChunkPrefix(0)[0]
)

// recordingStore lists the mutations of each commit. Versionstamps are not filled in
// yet, so the list does not depend on how many versions the calls took.
type recordingStore struct {
	kv.Store
	// chunkIDs are random, and are replaced by their index.
	chunkIDs [][]byte
	lines    []string
	// callStart is the index in lines of the current call's first mutation.
	callStart int
	mutex     sync.Mutex
}

func (s *recordingStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	s.recordMutations(request)
	return s.Store.Commit(ctx, request)
}

func (s *recordingStore) recordMutations(request *kv.CommitRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, mutation := range request.Mutations {
		if mutation.Kind == kv.KindSet && mutation.Key[0] == chunkClass {
			s.chunkIDs = append(s.chunkIDs, bytes.Clone(mutation.Key[len(mutation.Key)-8:]))
		}
	}
	var lines []string
	for _, mutation := range request.Mutations {
		if bytes.HasPrefix(mutation.Key, loadSamplePrefix) {
			continue
		}
		if keys.TokenRange().Contains(mutation.Key) {
			mutation.Value = maskReadVersion(mutation.Value, request.ReadVersion)
		}
		lines = append(lines, fmt.Sprintf("  %x %d %s", s.maskChunkIDs(mutation.Key), mutation.Kind, s.formatValue(mutation)))
	}
	s.lines = append(s.lines, lines...)
	slices.Sort(s.lines[s.callStart:]) // A batch's statements commit in any order.
}

// maskReadVersion replaces readVersion in a token record by a marker, because it depends on the order of
// concurrent commits. No number encodes to the marker, so a record with any other version differs from the pinned one.
func maskReadVersion(record []byte, readVersion kv.Version) []byte {
	encodedTime := slices.Clip(binary.AppendUvarint(nil, uint64(token.GuessOrigin(record).Time.UnixMilli())))
	return bytes.Replace(record, binary.AppendUvarint(encodedTime, uint64(readVersion)), append(encodedTime, 0x80, 0), 1)
}

func (s *recordingStore) maskChunkIDs(encoded []byte) []byte {
	for index, id := range s.chunkIDs {
		encoded = bytes.ReplaceAll(encoded, id, bytes.Repeat([]byte{byte(index)}, len(id)))
	}
	return encoded
}

func (s *recordingStore) formatValue(mutation kv.Mutation) string {
	value := s.maskChunkIDs(mutation.Value)
	jsonStart := bytes.Index(value, []byte("\x01{\""))
	switch {
	case mutation.Key[0] == chunkClass && mutation.Kind == kv.KindSet:
		return "(compressed; the bytes depend on the processor)"
	case jsonStart >= 0:
		return fmt.Sprintf("%x %s", value[:jsonStart+1], uuidPattern.ReplaceAll(value[jsonStart+1:], []byte("UUID")))
	case len(value) > maxPinnedValueSize:
		return fmt.Sprintf("(%d bytes, sha256 %x)", len(value), sha256.Sum256(value))
	default:
		return fmt.Sprintf("%x", value)
	}
}

func TestRowsMatchPinnedEncodings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// At this age, a change of one second in a token bucket's span moves the tokens' keys.
		backend := &recordingStore{Store: kvtest.LoadModel(nil, 1, 365*24*time.Hour)}
		api := newHandlerClient(t, table.NewService(table.Config{Store: backend}))
		callCount := 0
		s := &scenario{client: client{t, func(request call, body []byte) (int, []byte) {
			callCount++
			if request.InvocationID == "" { // A generated token would be random.
				request.InvocationID = fmt.Sprint("call-", callCount)
			}
			backend.lines = append(backend.lines, request.Operation)
			backend.callStart = len(backend.lines)
			return api.transport(request, body)
		}}}
		s.createTables()
		s.writeWithEachTokenSource()
		s.writeEachOperation()
		s.writeLargeItems()
		s.changeSchemas()
		s.writeSession("later", sessionLifetime)
		s.startBackfill()
		s.writeStatements()
		s.createLedgerTables()
		for _, request := range listLedgerWrites(0) {
			s.recordWrite(http.StatusOK, request)
		}
		pinned.Compare(t, "testdata/current/rows.txt", strings.Join(backend.lines, "\n")+"\n")
	})
}
