package compatibility

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const rotatedKeyID = "ROTATED"

// newRotatedClient returns a client that retries under rotatedKeyID, on a node that has the access keys keyIDs.
func newRotatedClient(t *testing.T, rowsPath string, recorded transcript, keyIDs ...string) client {
	var file []byte
	for _, id := range keyIDs {
		file = fmt.Appendf(file, "[[key]]\naccess_key_id = %q\nsecret_access_key = '0123456789abcdef'\nwrite = ['*']\nadmin = ['*']\n", id)
	}
	credentials, err := auth.ParseCredentials(file)
	laminatest.RequireNoError(t, err)
	backend := loadRows(t, rowsPath, recorded)
	laminatest.RequireNoError(t, catalog.ClaimFormat(t.Context(), backend))
	return newHandlerClientAs(t, table.NewService(table.Config{Store: backend}), protocol.Request{AccessKeyID: rotatedKeyID, Credentials: credentials, IsRetry: true})
}

func TestRetriesOfEarlierReleasesReplayUnderAnotherAccessKey(t *testing.T) {
	for dataSet, releases := range map[string][]string{"rows": releases, "statements": releases[1:]} {
		runForEachRelease(t, releases, dataSet, func(t *testing.T, directory string, recorded transcript) {
			api := newRotatedClient(t, filepath.Join(directory, dataSet+".txt.gz"), recorded, "OTHER", accessKeyID, rotatedKeyID)
			for _, expected := range recorded.Writes {
				checkResponse(api, "retry", expected)
			}
			checkReads(api, recorded)
		})
	}
}
