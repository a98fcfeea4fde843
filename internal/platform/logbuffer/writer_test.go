package logbuffer

import (
	"bytes"
	"fmt"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedDestinationBlocksNoWriteAndLosesOnlyCountedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryBytes, keptCount, entryCount = 1 << 10, 1 + maxPendingBytes>>10, 10_000
		source, destination := io.Pipe()
		writer := NewWriter(destination)
		var written bytes.Buffer
		for index := range entryCount {
			fmt.Fprintf(io.MultiWriter(writer, &written), "%*d\n", entryBytes-1, index)
			synctest.Wait()
		}
		if count, _ := writer.GetDrops(); count != entryCount-keptCount {
			t.Errorf("%d entries were dropped, expected %d", count, entryCount-keptCount)
		}
		go func() {
			writer.Close()
			_ = destination.Close()
		}()
		if actual, _ := io.ReadAll(source); !bytes.Equal(actual, written.Bytes()[:keptCount*entryBytes]) {
			t.Errorf("the destination has %d bytes, expected the first %d entries", len(actual), keptCount)
		}
	})
}

func TestCloseDoesNotWaitForABlockedDestinationForever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination := io.Pipe()
		defer source.Close()
		writer, start := NewWriter(destination), time.Now()
		fmt.Fprintln(writer, "entry")
		writer.Close()
		if elapsed := time.Since(start); elapsed != closeTimeout {
			t.Errorf("Close took %v, expected %v", elapsed, closeTimeout)
		}
	})
}

func TestEntriesThatTheDestinationRefusesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination := io.Pipe()
		_ = source.CloseWithError(syscall.ENOSPC)
		writer := NewWriter(destination)
		for range 3 {
			fmt.Fprintln(writer, "entry")
		}
		writer.Close()
		if count, lastTime := writer.GetDrops(); count != 3 || lastTime.IsZero() {
			t.Errorf("%d entries were dropped, the last at %v, expected 3", count, lastTime)
		}
	})
}
