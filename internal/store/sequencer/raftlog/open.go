package raftlog

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/platform/durable"
)

// Content describes a Log, whose entries may exceed the memory. Log.ReadEntries returns those after Snapshot.
type Content struct {
	HardState
	Snapshot *raftpb.Snapshot
	Claims   []byte
	// LastIndex is that of the last entry, or else of Snapshot.
	LastIndex uint64
}

// Open returns the Log in directory and its content, whose Snapshot is nil if
// the Log is empty. With ErrCorrupt, the content is only the newest intact Snapshot.
// It deletes the segments at the end that hold only staged frames without their reset.
func Open(fs vfs.FS, directory string) (*Log, Content, error) {
	l := New(fs, directory)
	numbers, err := l.listSegments()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, Content{}, err
	}
	var segments []segment
	var content Content
	// The frames from consecutiveFrame to last are intact. The other two are the last with a snapshot and with an entry.
	var consecutiveFrame, snapshotFrame, entryFrame uint64
	var last frame
	var damage error
	var neededCount int // of segments, up to the last with a frame that is not staged
	for _, number := range numbers {
		frames, salt, err := l.readSegment(number)
		if errors.Is(err, ErrCorrupt) {
			damage = fmt.Errorf("%s: %w", l.getPath(number), err)
		} else if err != nil {
			return nil, Content{}, fmt.Errorf("read %s: %w", l.getPath(number), err)
		}
		segments = append(segments, newSegment(number, salt))
		for _, frame := range frames {
			update, err := frame.decodeUpdate()
			if err != nil {
				return nil, Content{}, fmt.Errorf("%w: frame %d in %s: %w", ErrCorrupt, frame.number, l.getPath(number), err)
			}
			if frame.number != last.number+1 || last.number == 0 {
				consecutiveFrame = frame.number
			}
			recordFrame(segments, frame.number, update.Entries)
			last, l.segments = frame, segments
			if update.IsStaged {
				continue
			}
			content.HardState, neededCount = update.HardState, len(segments)
			if update.Snapshot != nil {
				content.Snapshot, snapshotFrame = update.Snapshot, frame.number
			}
			if update.Snapshot != nil || update.Claims != nil {
				content.Claims = update.Claims
			}
			if len(update.Entries) > 0 {
				content.LastIndex, entryFrame = update.Entries[len(update.Entries)-1].GetIndex(), frame.number
			}
		}
	}
	intact := Content{Snapshot: content.Snapshot}
	if damage != nil {
		return nil, intact, damage
	}
	syncedFrame, err := durable.ReadWatermark[uint64](fs, l.getWatermarkPath())
	if err != nil {
		return nil, Content{}, err
	}
	if last.number < syncedFrame {
		return nil, intact, fmt.Errorf("%w: it ends at frame %d, but %s shows that frame %d was synced", ErrCorrupt, last.number, l.getWatermarkPath(), syncedFrame)
	}
	if last.number == 0 {
		return l, Content{}, nil
	}
	l.firstFrame, l.lastFrame = last.firstNumber, last.number
	if l.firstFrame < consecutiveFrame {
		return nil, intact, fmt.Errorf("%w: frame %d in %s is damaged or missing", ErrCorrupt, consecutiveFrame-1, directory)
	}
	if content.Snapshot == nil || snapshotFrame < l.firstFrame {
		return nil, Content{}, fmt.Errorf("%w: %s: no frame has a snapshot", ErrCorrupt, directory)
	}
	if neededCount < len(l.segments) {
		if err := l.removeLastSegments(numbers[neededCount:]); err != nil {
			return nil, Content{}, err
		}
		return Open(fs, directory)
	}
	if index := content.Snapshot.GetMetadata().GetIndex(); entryFrame < l.firstFrame || content.LastIndex < index {
		content.LastIndex = index
	}
	if err := l.resumeAfter(last); err != nil {
		return nil, Content{}, errors.Join(err, l.Close())
	}
	return l, content, nil
}

// removeLastSegments makes each removal durable before that of the preceding segment, since a gap in the frames is ErrCorrupt.
func (l *Log) removeLastSegments(numbers []uint64) error {
	for _, number := range slices.Backward(numbers) {
		if err := l.fs.Remove(l.getPath(number)); err != nil {
			return err
		}
		if err := l.syncDirectory(l.directory); err != nil {
			return err
		}
	}
	return nil
}

// resumeAfter makes last durable, and positions the next write after it.
//
// A killed process or a failed sync may have left last in the page cache only.
// After a failed sync Linux marks those pages clean, so a second sync would
// succeed without storing them. They are therefore written again first.
// That write omits the padding of a LogFile, which could extend the file on a full disk.
func (l *Log) resumeAfter(last frame) error {
	file, err := l.fs.OpenReadWrite(l.getPath(l.segments[len(l.segments)-1].number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content := slices.Concat(last.preceding, last.encoded) // a vfs.File may change the buffer of a write
	_, err = file.WriteAt(last.encoded, int64(len(last.preceding)))
	err = errors.Join(err, file.SyncData())
	l.file = eventloop.NewLogFile(file, content, segmentSize)
	return err
}

func (l *Log) listSegments() ([]uint64, error) {
	names, err := l.fs.List(l.directory)
	var numbers []uint64
	for _, name := range names {
		if digits, isSegment := strings.CutSuffix(name, segmentSuffix); isSegment {
			if number, err := strconv.ParseUint(digits, 10, 64); err == nil {
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (l *Log) readSegment(number uint64) (frames []frame, salt uint64, err error) {
	content, err := durable.ReadFile(l.fs, l.getPath(number))
	if err != nil {
		return nil, 0, err
	}
	salt, err = readSalt(content)
	if err != nil {
		return nil, 0, err
	}
	frames = scanFrames(content, salt)
	if len(frames) > 0 && len(content) < segmentSize { // createSegment syncs the full size before the first frame
		err = fmt.Errorf("%w: the segment is truncated to %d bytes, expected at least %d", ErrCorrupt, len(content), segmentSize)
	}
	return frames, salt, err
}
