package eventloop

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskFixture is a LogFile on the real file system.
type diskFixture struct {
	*LogFile
	loop *Loop
	disk Disk
	path string
}

func newDiskFixture(t *testing.T, content []byte, reservedBytes int64) *diskFixture {
	loop, err := New()
	if err != nil {
		t.Fatal(err)
	}
	f := &diskFixture{loop: loop, disk: NewDisk(loop), path: filepath.Join(t.TempDir(), "log")}
	t.Cleanup(loop.Close)
	t.Cleanup(f.disk.Close)
	if err := os.WriteFile(f.path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := vfs.Default.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	f.LogFile = NewLogFile(file, content, reservedBytes)
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func (f *diskFixture) startAppend(data []byte) <-chan error {
	result := make(chan error, 1)
	f.Append(data)
	f.StartSync(f.disk, func(err error) { result <- err })
	return result
}

func TestLogFileHoldsExactlyTheAppendedBytes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	generateBytes := func(size int) []byte {
		data := make([]byte, size)
		_, _ = source.Read(data)
		return data
	}
	expected := generateBytes(pageBytes + 100)
	f := newDiskFixture(t, expected, 1<<20) // the later writes extend the file
	for i := range 100 {
		sizes := []int{1, random.IntN(pageBytes) + 1, pageBytes - len(expected)%pageBytes, random.IntN(3*minLogBufferBytes) + 1}
		data := generateBytes(sizes[random.IntN(len(sizes))])
		expected = append(expected, data...)
		if err := <-f.startAppend(data); err != nil || f.GetSize() != int64(len(expected)) {
			t.Fatalf("write %d: error %v and size %d, expected size %d", i, err, f.GetSize(), len(expected))
		}
		if i%10 != 9 {
			continue
		}
		actual, err := os.ReadFile(f.path) // the next writes meet cached pages
		if err != nil || !bytes.HasPrefix(actual, expected) || len(bytes.Trim(actual[len(expected):], "\x00")) > 0 {
			t.Fatalf("after write %d the file is not the %d appended bytes and zeros; error %v", i, len(expected), err)
		}
	}
}
