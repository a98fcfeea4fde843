package commitlog

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestDamageLosesOnlyItsOwnRecordAndIsLogged(t *testing.T) {
	const firstRecordOffset = segmentHeaderSize
	for name, test := range map[string]struct {
		offset       int64
		expectedKeys []string
	}{
		"segment magic":   {0, []string{"b", "c"}},
		"segment version": {4, []string{"b", "c"}},
		"segment salt":    {8, []string{"b", "c"}},
		"record salt":     {firstRecordOffset, []string{"c"}},
		"record length":   {firstRecordOffset + 8, []string{"c"}},
		"batch":           {firstRecordOffset + recordHeaderSize, []string{"c"}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLog(t, func(t *testing.T, f *fixture) {
				f.appendBatch(1, 10, setKey("b"))
				f.appendBatch(2, 10, setKey("c"))
				at, _ := f.log.segments.findBatch(wire.BatchID{Sequence: 1})
				file, err := f.disk.OpenReadWrite(at.segment.path, vfs.WriteCategoryUnspecified)
				f.requireNoError(err)
				var value [1]byte
				_, err = file.ReadAt(value[:], test.offset)
				f.requireNoError(err)
				_, err = file.WriteAt([]byte{^value[0]}, test.offset)
				f.requireNoError(err)
				f.requireNoError(file.Sync())

				f.crashAndRestart()
				f.log.Trim(9)
				f.requirePulledKeys(test.expectedKeys...)
				synctest.Wait()
				if output := f.logOutput.String(); !strings.Contains(output, at.segment.path) {
					t.Errorf("the log output %q does not name the damaged segment %s", output, at.segment.path)
				}
			})
		})
	}
}
