package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/platform/durable"
)

// Open returns the Log in directory and its content, whose Snapshot is nil if
// the Log is empty. With ErrCorrupt, the content is only the newest intact Snapshot.
func Open(fs vfs.FS, directory string) (*Log, Update, error) {
	l := New(fs, directory)
	numbers, err := l.listSegments()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, Update{}, err
	}
	var updates []Update // of consecutive frames, up to l.lastFrame
	var segments []segment
	var intact Update
	var last frame
	var damage error
	for _, number := range numbers {
		frames, salt, err := l.readSegment(number)
		if errors.Is(err, ErrCorrupt) {
			damage = fmt.Errorf("%s: %w", l.getPath(number), err)
		} else if err != nil {
			return nil, Update{}, fmt.Errorf("read %s: %w", l.getPath(number), err)
		}
		segments = append(segments, segment{number: number, salt: salt})
		for _, frame := range frames {
			update, err := frame.decodeUpdate()
			if err != nil {
				return nil, Update{}, fmt.Errorf("%w: frame %d in %s: %w", ErrCorrupt, frame.number, l.getPath(number), err)
			}
			if frame.number != last.number+1 {
				updates = nil
			}
			updates = append(updates, update)
			intact.Snapshot = cmp.Or(update.Snapshot, intact.Snapshot)
			segments[len(segments)-1].recordFrame(frame.number, update.Entries)
			last, l.segments = frame, segments
		}
	}
	if damage != nil {
		return nil, intact, damage
	}
	syncedFrame, err := durable.ReadWatermark[uint64](fs, l.getWatermarkPath())
	if err != nil {
		return nil, Update{}, err
	}
	if last.number < syncedFrame {
		return nil, intact, fmt.Errorf("%w: it ends at frame %d, but %s shows that frame %d was synced", ErrCorrupt, last.number, l.getWatermarkPath(), syncedFrame)
	}
	if len(updates) == 0 {
		return l, Update{}, nil
	}
	l.firstFrame, l.lastFrame = last.firstNumber, last.number
	neededCount := int(l.lastFrame - l.firstFrame + 1)
	if neededCount > len(updates) {
		return nil, intact, fmt.Errorf("%w: frame %d in %s is damaged or missing", ErrCorrupt, l.lastFrame-uint64(len(updates)), directory)
	}
	content, err := mergeUpdates(updates[len(updates)-neededCount:])
	if err != nil {
		return nil, Update{}, fmt.Errorf("%w: %s: %w", ErrCorrupt, directory, err)
	}
	if err := l.resumeAfter(last); err != nil {
		return nil, Update{}, errors.Join(err, l.Close())
	}
	return l, content, nil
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

func mergeUpdates(updates []Update) (Update, error) {
	content := Update{HardState: updates[len(updates)-1].HardState, IsReset: true}
	for _, update := range updates {
		if update.Snapshot != nil {
			content.Snapshot = update.Snapshot
		}
		if update.Snapshot != nil || update.Claims != nil {
			content.Claims = update.Claims
		}
	}
	if content.Snapshot == nil {
		return Update{}, errors.New("no frame has a snapshot")
	}
	firstIndex := content.Snapshot.GetMetadata().GetIndex() + 1
	for _, update := range updates {
		for _, entry := range update.Entries {
			switch index := entry.GetIndex(); {
			case index < firstIndex:
				content.Entries = nil
			case index-firstIndex > uint64(len(content.Entries)):
				return Update{}, fmt.Errorf("entry %d has no predecessor", index)
			default:
				content.Entries = append(content.Entries[:index-firstIndex], entry)
			}
		}
	}
	return content, nil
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
