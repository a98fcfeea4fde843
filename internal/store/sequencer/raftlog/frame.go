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
	frameMagic    = "LMNQ"
	formatVersion = 2

	checksumOffset    = 4
	lengthOffset      = 12
	versionOffset     = 16
	numberOffset      = 17
	firstNumberOffset = 25
	headerSize        = 33
)

// frame is the unit of one write and one sync.
type frame struct {
	number uint64
	// firstNumber is the oldest frame that the log needs once this one is durable.
	firstNumber uint64
	payload     []byte
}

func appendFrame(buffer []byte, number, firstNumber uint64, update *Update) ([]byte, error) {
	start := len(buffer)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(append(buffer, make([]byte, headerSize)...), &raftpb.Message{
		Term: &update.Term, Vote: &update.Vote, Commit: &update.Commit, Snapshot: update.Snapshot, Entries: update.Entries,
	})
	if err != nil {
		return nil, err
	}
	encoded := buffer[start:]
	copy(encoded, frameMagic)
	binary.LittleEndian.PutUint32(encoded[lengthOffset:], uint32(len(encoded)-headerSize))
	encoded[versionOffset] = formatVersion
	binary.LittleEndian.PutUint64(encoded[numberOffset:], number)
	binary.LittleEndian.PutUint64(encoded[firstNumberOffset:], firstNumber)
	binary.LittleEndian.PutUint64(encoded[checksumOffset:], xxh3.Hash(encoded[lengthOffset:]))
	return buffer, nil
}

// measureFrame returns the size of the intact frame at the start of input, or 0.
func measureFrame(input []byte) int {
	if len(input) < headerSize || string(input[:checksumOffset]) != frameMagic {
		return 0
	}
	size := headerSize + int(binary.LittleEndian.Uint32(input[lengthOffset:]))
	if size > len(input) || xxh3.Hash(input[lengthOffset:size]) != binary.LittleEndian.Uint64(input[checksumOffset:]) {
		return 0
	}
	return size
}

// scanFrames returns every intact frame of a segment, also those after a
// damaged one, and the offset at which the last of them ends.
func scanFrames(content []byte) (frames []frame, endOffset int, err error) {
	for offset := 0; ; {
		distance := bytes.Index(content[offset:], []byte(frameMagic))
		if distance < 0 {
			return frames, endOffset, nil
		}
		offset += distance
		input := content[offset:]
		size := measureFrame(input)
		if size == 0 {
			offset++
			continue
		}
		if input[versionOffset] != formatVersion {
			return nil, 0, fmt.Errorf("format version %d is not the supported version %d", input[versionOffset], formatVersion)
		}
		frames = append(frames, frame{binary.LittleEndian.Uint64(input[numberOffset:]), binary.LittleEndian.Uint64(input[firstNumberOffset:]), input[headerSize:size]})
		offset += size
		endOffset = offset
	}
}

func (f frame) decodeUpdate() (Update, error) {
	var message raftpb.Message
	err := proto.Unmarshal(f.payload, &message)
	return Update{HardState: HardState{message.GetTerm(), message.GetVote(), message.GetCommit()}, Snapshot: message.Snapshot, Entries: message.Entries}, err
}
