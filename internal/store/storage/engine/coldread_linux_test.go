package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	_ "github.com/beacon-ledger/lamina/internal/platform/runtimetune" // gives the monitor thread the timer slack that it has in a node
)

// openColdFile returns a file of size random bytes, none of which the operating system has cached.
func openColdFile(t testing.TB, fs vfs.FS, size int) (file vfs.File, content []byte) {
	path := filepath.Join(t.TempDir(), "table.sst")
	content = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	requireNoError(t, os.WriteFile(path, content, 0o600))
	file, err := fs.Open(path, vfs.RandomReadsOption)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, file.Close()) })
	requireNoError(t, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)))
	return file, content
}

func TestYieldingFileReadsColdPartlyCachedAndCachedBytes(t *testing.T) {
	file, content := openColdFile(t, tableBufferingFS{vfs.Default}, 64<<10)
	if _, isYielding := file.(*yieldingFile); !isYielding {
		t.Fatalf("the file is a %T", file)
	}
	for _, size := range []int{5000, 20_000, 20_000} {
		buffer := make([]byte, size)
		if _, err := file.ReadAt(buffer, 100); err != nil || !bytes.Equal(buffer, content[100:100+size]) {
			t.Errorf("a read of %d bytes returned error %v or other bytes", size, err)
		}
	}
	if count, err := file.ReadAt(make([]byte, 10), int64(len(content)-4)); count != 4 || !errors.Is(err, io.EOF) {
		t.Errorf("a read beyond the end returned %d bytes and error %v, expected 4 and EOF", count, err)
	}
}

// BenchmarkColdReads reads each block of a file once, from 64 goroutines for each processor. Use -benchtime 30000x.
func BenchmarkColdReads(b *testing.B) {
	const blockBytes = 8 << 10
	for _, fs := range []vfs.FS{vfs.Default, tableBufferingFS{vfs.Default}} {
		b.Run(fmt.Sprintf("yields=%t", fs != vfs.Default), func(b *testing.B) {
			file, _ := openColdFile(b, fs, b.N*blockBytes)
			blocks := make(chan int, b.N)
			for _, block := range rand.Perm(b.N) {
				blocks <- block
			}
			b.SetParallelism(64)
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				for buffer := make([]byte, blockBytes); pb.Next(); {
					if _, err := file.ReadAt(buffer, int64(<-blocks)*blockBytes); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}
