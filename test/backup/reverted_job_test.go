package backup

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// revertingStore lists a reversion of ranges at version, unless that is 0.
type revertingStore struct {
	kv.Store
	version *atomic.Uint64
}

func (s revertingStore) ListIncarnations(_ context.Context, version kv.Version) ([]kv.Incarnation, error) {
	if reverted := kv.Version(s.version.Load()); reverted != 0 && reverted <= version {
		return []kv.Incarnation{{Version: reverted, RevertsRanges: true}}, nil
	}
	return nil, nil
}

// revertibleSystem imitates `lamina accept-outdated` for the first range, which ends before the items.
type revertibleSystem struct {
	*system
	revertedVersion atomic.Uint64
	outdatedRows    []kv.Row
}

func startRevertibleSystem(t *testing.T) *revertibleSystem {
	s := &revertibleSystem{system: startStore(t, 1, 0, backup.Options{})}
	s.wrapStore = func(store kv.Store) kv.Store { return revertingStore{store, &s.revertedVersion} }
	s.startAPINode()
	s.createTable("accounts")
	s.putItems("accounts", 10, "a")
	s.setRecovery("accounts", true)
	fileSet{"input/items.json": `{"Item":{"id":{"S":"loaded"},"kind":{"S":"a"}}}`}.writeTo(t, s.exports)
	return s
}

func getFirstRange() kv.Range { return kv.Range{End: keys.ItemPrefix(0)} }

func (s *revertibleSystem) commit(body func(*kv.Transaction) error) {
	requireNoError(s.t, kv.RunTransaction(s.t.Context(), s.Admin, kv.PriorityDefault, body))
}

// saveFirstRange waits until the first range has a key with prefix, and saves its rows.
func (s *revertibleSystem) saveFirstRange(prefix []byte) {
	for startTime := time.Now(); !slices.ContainsFunc(s.outdatedRows, func(row kv.Row) bool { return bytes.HasPrefix(row.Key, prefix) }); {
		if time.Since(startTime) > time.Minute {
			s.t.Fatalf("no key has the prefix %q", prefix)
		}
		at, err := s.Admin.GetReadVersion(s.t.Context())
		requireNoError(s.t, err)
		result, err := kv.NewTransaction(s.Admin, at).GetRange(s.t.Context(), kv.RangeRead{Range: getFirstRange()})
		requireNoError(s.t, err)
		s.outdatedRows = result.Rows
	}
}

// revertFirstRange also clears lostKeys, and restarts the API node.
func (s *revertibleSystem) revertFirstRange(lostKeys ...[]byte) {
	s.killAPINode()
	s.commit(func(transaction *kv.Transaction) error {
		transaction.Request.ChangesMetadata = true
		transaction.Write(kv.ClearRange(getFirstRange()))
		for _, row := range s.outdatedRows {
			transaction.Write(kv.Set(row.Key, row.Value))
		}
		for _, key := range lostKeys {
			transaction.Write(kv.Clear(key))
		}
		s.revertedVersion.Store(uint64(transaction.At.Version))
		return nil
	})
	s.startAPINode()
	time.Sleep(30 * time.Second)
}

func (s *revertibleSystem) readTableID(name string) (id uint32) {
	s.commit(func(transaction *kv.Transaction) error {
		table, err := catalog.Read(s.t.Context(), transaction, name)
		if err == nil {
			id = table.ID
		}
		return err
	})
	return id
}

func TestLoadThatReturnsAfterItsCompletionChangesNoItem(t *testing.T) {
	for _, test := range []struct {
		name                   string
		isImport, losesMarkers bool
		awaitedPrefix          []byte
	}{
		{"import in the load phase", true, false, keys.ImportJobPrefix("")},
		{"import with a merge job", true, false, keys.MergeJobPrefix()},
		{"import without markers", true, true, keys.ImportJobPrefix("")},
		{"restore in the first phase", false, false, keys.BackupOperationJobPrefix("")},
		{"restore with a merge job", false, false, keys.MergeJobPrefix()},
		{"restore without markers", false, true, keys.BackupOperationJobPrefix("")},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRevertibleSystem(t)
				if test.isImport {
					s.call("ImportTable", importTable, "input/", "NONE", "target")
				} else {
					s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "target")
				}
				s.saveFirstRange(test.awaitedPrefix)
				s.waitUntilActive("target")
				s.putItems("target", 12, "b")
				s.call("PutItem", `{"TableName":"target","Item":{"id":{"S":"loaded"},"kind":{"S":"b"}}}`)
				expected := s.scanItems("target", "")
				if !test.losesMarkers {
					s.revertFirstRange()
					s.requireItems("target", expected)
					return
				}
				s.revertFirstRange(keys.ListLoadMarkers(s.readTableID("target"))...)
				s.requireRefusal("ResourceNotFoundException", "DescribeTable", `{"TableName":"target"}`)
				names := s.call("ListTables", `{}`).get("TableNames").listElements()
				if len(names) != 2 || !strings.Contains(names[1], "target.partial-") {
					t.Fatalf("the tables are %v, expected accounts and a renamed target", names)
				}
				s.requireItems(strings.Trim(names[1], `"`), expected)
			})
		})
	}
}

func TestImportWithoutItemsFailsAfterAReversion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRevertibleSystem(t)
		s.exports.isDown.Store(true)
		arn := s.call("ImportTable", importTable, "input/", "NONE", "target").get("ImportTableDescription.ImportArn")
		s.saveFirstRange(keys.ImportJobPrefix(""))
		s.revertFirstRange()
		s.requireEqual(s.call("DescribeImport", `{"ImportArn":%q}`, arn).get("ImportTableDescription.FailureMessage"), kv.ErrRangesReverted.Error())
		s.requireRefusal("ResourceNotFoundException", "DescribeTable", `{"TableName":"target"}`)
		s.exports.isDown.Store(false)
		s.call("ImportTable", importTable, "input/", "NONE", "target")
		s.waitUntilActive("target")
	})
}

// The chain's files are gone by then, so that the jobs could not repeat their work.
func TestBackupAndExportThatReturnAfterTheirCompletionKeepTheirFiles(t *testing.T) {
	for _, isExport := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := startRevertibleSystem(t)
			var arn document
			if isExport {
				arn = s.call("ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports","S3Prefix":"daily"}`).get("ExportDescription.ExportArn")
			} else {
				arn = s.call("CreateBackup", `{"TableName":"accounts","BackupName":"daily"}`).get("BackupDetails.BackupArn")
			}
			s.saveFirstRange(keys.BackupOperationJobPrefix(""))
			time.Sleep(30 * time.Second)
			exportedFiles, err := s.exports.List(t.Context(), "daily/")
			requireNoError(t, err)
			for _, file := range s.listFiles("snapshots/") {
				requireNoError(t, s.location.Delete(t.Context(), file.Name))
			}
			s.revertFirstRange()
			time.Sleep(2 * time.Minute)
			if !isExport {
				s.call("RestoreTableFromBackup", `{"BackupArn":%q,"TargetTableName":"copy"}`, arn)
				s.requireItems("copy", s.scanItems("accounts", ""))
				return
			}
			keptFiles, err := s.exports.List(t.Context(), "daily/")
			if err != nil || len(exportedFiles) == 0 || len(keptFiles) != len(exportedFiles) {
				t.Errorf("the export has the files %v, error %v; expected %v", keptFiles, err, exportedFiles)
			}
		})
	}
}

func TestDeferredClearSparesATableThatHasReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"large"},"kind":{"S":"a"},"payload":{"S":%q}}}`, strings.Repeat("p", 10_000))
		expected := s.scanItems("accounts", "")
		requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			table, err := catalog.Read(t.Context(), transaction, "accounts")
			if err == nil {
				transaction.Write(catalog.DeferClear(keys.ChunkPrefix(table.ID)))
			}
			return err
		}))
		requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			return catalog.RunDeferredClears(t.Context(), transaction, transaction.At.Version)
		}))
		s.requireItems("accounts", expected)
	})
}

func TestIndexKeepsItsEntriesAfterItsBucketCountsAreReverted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRevertibleSystem(t)
		s.saveFirstRange(keys.TableDescriptor("accounts"))
		requireNoError(t, catalog.RaiseBucketCounts(t.Context(), s.Admin, "accounts", func(table *catalog.Table) bool {
			table.Indexes[0].BucketCounts = map[uint64]int{}
			for kind, count := range map[string]int{"b-0": 2, "b-1": 8, "b-2": 64} {
				_, valueHash := keys.AppendIndexPartition(nil, 0, 0, []item.Value{item.String(kind)})
				table.Indexes[0].BucketCounts[valueHash] = count
			}
			return true
		}))
		s.putItems("accounts", 60, "b")
		s.revertFirstRange()
		s.requireItems("accounts", s.scanItems("accounts", ""))
		for _, kind := range []string{"b-0", "b-1", "b-2"} {
			s.requireEqual(s.call("Query", `{"TableName":"accounts","IndexName":"by-kind","KeyConditionExpression":"kind = :kind",
				"ExpressionAttributeValues":{":kind":{"S":%q}}}`, kind).get("Count"), "20")
		}
	})
}
