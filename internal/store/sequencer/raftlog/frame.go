package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	formatVersion = 3
	// unsaltedVersion is the format of 0.1.0, whose segments have no salt. It is only read.
	unsaltedVersion = 2

	unsaltedMagic = "LMNQ"
	saltedMagic   = "LMNS"
	saltSize      = 8

	checksumOffset    = 4
	lengthOffset      = 12
	versionOffset     = 16
	numberOffset      = 17
	firstNumberOffset = 25
	headerSize        = 33

	// firstFrameOffset follows the frame that holds a segment's salt.
	firstFrameOffset = headerSize + saltSize
)

// frame is the unit of one write and one sync.
type frame struct {
	number uint64
	// firstNumber is the oldest frame that the log needs once this one is durable.
	firstNumber uint64
	// encoded is the whole frame, and preceding is the part of its segment before it.
	encoded, preceding []byte
}

// sealFrame completes the header at the start of encoded. salt 0 makes an unsalted frame.
func sealFrame(encoded []byte, salt uint64) {
	copy(encoded, getMagic(salt))
	binary.LittleEndian.PutUint32(encoded[lengthOffset:], uint32(len(encoded)-headerSize))
	encoded[versionOffset] = formatVersion
	binary.LittleEndian.PutUint64(encoded[checksumOffset:], xxh3.HashSeed(encoded[lengthOffset:], salt))
}

func getMagic(salt uint64) string {
	if salt == 0 {
		return unsaltedMagic
	}
	return saltedMagic
}

// buildEmptySegment returns the content of a new segment. Its first frame is
// unsalted, so that every release can read the format version.
func buildEmptySegment(salt uint64) []byte {
	content := make([]byte, segmentSize)
	binary.LittleEndian.PutUint64(content[headerSize:], salt)
	sealFrame(content[:firstFrameOffset], 0)
	return content
}

// encodeFrame overwrites buffer with the frame of update.
func encodeFrame(buffer []byte, salt, number, firstNumber uint64, update *Update) ([]byte, error) {
	message := &raftpb.Message{
		Term: &update.Term, Vote: &update.Vote, Commit: &update.Commit, Snapshot: update.Snapshot, Entries: update.Entries, Context: update.Claims,
	}
	if update.IsStaged {
		message.Reject = &update.IsStaged // Stored format: the field has no other meaning in a frame.
	}
	encoded, err := proto.MarshalOptions{}.MarshalAppend(append(buffer[:0], make([]byte, headerSize)...), message)
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint64(encoded[numberOffset:], number)
	binary.LittleEndian.PutUint64(encoded[firstNumberOffset:], firstNumber)
	sealFrame(encoded, salt)
	return encoded, nil
}

// measureFrame returns the size of the intact frame at the start of input, or 0.
func measureFrame(input []byte, salt uint64) int {
	if len(input) < headerSize || string(input[:checksumOffset]) != getMagic(salt) {
		return 0
	}
	size := headerSize + int(binary.LittleEndian.Uint32(input[lengthOffset:]))
	if size > len(input) || xxh3.HashSeed(input[lengthOffset:size], salt) != binary.LittleEndian.Uint64(input[checksumOffset:]) {
		return 0
	}
	return size
}

// readSalt returns the salt of a segment, or 0 if it has unsaltedVersion or is empty.
func readSalt(content []byte) (uint64, error) {
	size := measureFrame(content, 0)
	switch {
	case size == 0 && bytes.Contains(content, []byte(saltedMagic)):
		return 0, fmt.Errorf("%w: the salt at offset 0 is damaged", ErrCorrupt)
	case size == 0 || content[versionOffset] == unsaltedVersion:
		return 0, nil
	case content[versionOffset] == formatVersion && size == firstFrameOffset:
		return binary.LittleEndian.Uint64(content[headerSize:]), nil
	default:
		return 0, fmt.Errorf("format version %d is newer than the supported version %d; run a newer release", content[versionOffset], formatVersion)
	}
}

// scanFrames returns every intact frame of a segment, also those after a damaged one.
func scanFrames(content []byte, salt uint64) []frame {
	var frames []frame
	for offset := 0; ; {
		distance := bytes.Index(content[offset:], []byte(getMagic(salt)))
		if distance < 0 {
			return frames
		}
		offset += distance
		size := measureFrame(content[offset:], salt)
		if size == 0 {
			offset++
			continue
		}
		encoded := content[offset : offset+size]
		frames = append(frames, frame{
			number:      binary.LittleEndian.Uint64(encoded[numberOffset:]),
			firstNumber: binary.LittleEndian.Uint64(encoded[firstNumberOffset:]),
			encoded:     encoded,
			preceding:   content[:offset],
		})
		offset += size
	}
}

func (f frame) decodeUpdate() (Update, error) {
	var message raftpb.Message
	err := proto.Unmarshal(f.encoded[headerSize:], &message)
	hardState := HardState{message.GetTerm(), message.GetVote(), message.GetCommit()}
	return Update{HardState: hardState, Snapshot: message.Snapshot, Entries: message.Entries, Claims: message.Context, IsStaged: message.GetReject()}, err
}
