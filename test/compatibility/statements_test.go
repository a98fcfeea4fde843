package compatibility

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// writeStatements makes each PartiQL write with each token source.
func (s *scenario) writeStatements() {
	formatCredit := func(account string) string {
		return fmt.Sprintf(`{"Statement":"UPDATE accounts SET balance = balance + ? WHERE id = '%s' AND balance >= 0","Parameters":[{"N":"7"}]}`, account)
	}
	for _, request := range []call{
		newCall("ExecuteStatement", "%s", formatCredit("payer")),
		newCall("ExecuteTransaction", `{"TransactStatements":[%s,%s]}`, formatCredit("payer"), formatCredit("fees")),
		newCall("BatchExecuteStatement", `{"Statements":[%s,%s,%s]}`, formatCredit("payer"), formatCredit("merchant"), formatCredit("fees")),
		newCall("BatchExecuteStatement", `{"Statements":[{"Statement":"DELETE FROM missing WHERE id = 'a'"},%s]}`, formatCredit("fees")),
	} {
		s.recordWrite(http.StatusOK, request)
		s.recordWrite(http.StatusOK, withKey(fmt.Sprint("statements-", len(s.Writes)), request))
	}
}

func TestRecordStatements(t *testing.T) {
	skipUnlessRecording(t)
	synctest.Test(t, func(t *testing.T) {
		backend := kvtest.NewModel()
		s := &scenario{client: newServiceClient(t, backend)}
		s.createTables()
		s.Writes = nil
		s.writeStatements()
		for i := range s.Writes {
			s.Writes[i] = s.sendCall(s.Writes[i])
		}
		s.Reads = []call{s.sendCall(newCall("Scan", `{"TableName":"accounts"}`))}
		at, err := backend.GetReadVersion(t.Context())
		laminatest.RequireNoError(t, err)
		saveRows(t, "statements.txt.gz", formatRows(readAllRows(t, backend, at.Version)))
		s.Version, s.StoreTime, s.WallTime = uint64(at.Version), at.StoreTime, time.Now().UTC()
		saveTranscript(t, "statements.json", s.transcript)
	})
}

func TestReplaysStatementsOfEarlierReleases(t *testing.T) {
	runForEachRelease(t, releases[1:], "statements", func(t *testing.T, directory string, recorded transcript) {
		api := newServiceClient(t, loadRows(t, filepath.Join(directory, "statements.txt.gz"), recorded))
		for _, expected := range recorded.Writes {
			checkResponse(api, "retry", expected)
		}
		checkReads(api, recorded)
	})
}
