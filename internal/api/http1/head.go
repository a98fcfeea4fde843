package http1

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"
	"unsafe"
)

const (
	// MaxHeadBytes bounds the request line and the header fields together.
	MaxHeadBytes  = 8 << 10
	maxFieldCount = 128
)

// request is the part of an Exchange that each request resets.
type request struct {
	// Err is the first error in reading the request. If it is set when the handler
	// starts, the head is invalid, and the handler must only write an error response.
	Err       error
	StartTime time.Time
	// Path is the clean path of the request target, without the query.
	Method, Path, Host string
	// ContentLength is 0 for a chunked body.
	ContentLength int64

	head             string
	fieldCount       int
	closesConnection bool
	expectsContinue  bool
	// unreadCount is the part of ContentLength that has not been read.
	unreadCount int64
	// chunks is nil unless a chunked body is not fully read.
	chunks io.Reader
}

// field holds offsets in request.head.
type field struct{ nameStart, nameEnd, valueStart, valueEnd uint16 }

// lowerTokenBytes maps each byte of an RFC 9110 token to its lower case, and others to 0.
var lowerTokenBytes = func() (table [256]byte) {
	for _, character := range []byte("!#$%&'*+-.^_`|~0123456789abcdefghijklmnopqrstuvwxyz") {
		table[character], table[strings.ToUpper(string(character))[0]] = character, character
	}
	return table
}()

func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// readHead consumes the request line and the header fields.
func (e *Exchange) readHead() error {
	data, _ := e.input.Peek(e.input.Buffered())
	var requestLineStart, requestLineEnd, offset int
	for isComplete := false; !isComplete; {
		length := strings.IndexByte(viewString(data[offset:]), '\n')
		if length < 0 {
			var err error
			if data, err = e.extendInput(); err != nil {
				return err
			}
			continue
		}
		if line := viewString(data[offset : offset+length]); length == 0 || strings.IndexByte(line, '\r') != length-1 || strings.IndexByte(line, 0) >= 0 {
			return errors.New("each line of the request head must end with CRLF, and contain no other CR and no NUL")
		}
		switch end := offset + length - 1; {
		case requestLineStart == requestLineEnd: // Empty lines may precede the request line.
			requestLineStart, requestLineEnd = offset, end
		case end == offset:
			isComplete = true
		default:
			if err := e.addField(data[:end], offset); err != nil {
				return err
			}
		}
		offset += length + 1
	}
	e.head = viewString(data[:offset])
	_, _ = e.input.Discard(offset) // These bytes are buffered.
	err := e.interpretHead(e.head[requestLineStart:requestLineEnd])
	if err != nil || e.isBodyBuffered() {
		return err
	}
	// Reading the body overwrites the input buffer.
	e.head, e.Method, e.Host = strings.Clone(e.head), strings.Clone(e.Method), strings.Clone(e.Host)
	e.setReadTimeout(e.StartTime, e.server.TransferTimeout)
	return nil
}

// extendInput reads at least one more byte, and returns all buffered input.
func (e *Exchange) extendInput() ([]byte, error) {
	e.setReadTimeout(e.StartTime, e.server.TransferTimeout)
	if _, err := e.input.Peek(e.input.Buffered() + 1); errors.Is(err, bufio.ErrBufferFull) {
		return nil, fmt.Errorf("the request head exceeds %d bytes", MaxHeadBytes)
	} else if err != nil {
		return nil, fmt.Errorf("the request head is incomplete: %w", err)
	}
	return e.input.Peek(e.input.Buffered())
}

// addField parses the line data[start:], and converts its name to lower case.
func (e *Exchange) addField(data []byte, start int) error {
	nameEnd := start
	for ; nameEnd < len(data) && lowerTokenBytes[data[nameEnd]] != 0; nameEnd++ {
		data[nameEnd] = lowerTokenBytes[data[nameEnd]]
	}
	if nameEnd == start || nameEnd == len(data) || data[nameEnd] != ':' {
		return errors.New("each header line must start with a name and a colon")
	}
	if e.fieldCount == maxFieldCount {
		return fmt.Errorf("the request has more than %d header fields", maxFieldCount)
	}
	valueStart, valueEnd := nameEnd+1, len(data)
	for valueStart < valueEnd && isWhitespace(data[valueStart]) {
		valueStart++
	}
	for valueStart < valueEnd && isWhitespace(data[valueEnd-1]) {
		valueEnd--
	}
	e.fields[e.fieldCount] = field{uint16(start), uint16(nameEnd), uint16(valueStart), uint16(valueEnd)}
	e.fieldCount++
	return nil
}

func isWhitespace(character byte) bool { return character == ' ' || character == '\t' }

// interpretHead parses the request line and the fields that control framing.
func (e *Exchange) interpretHead(requestLine string) error {
	method, rest, _ := strings.Cut(requestLine, " ")
	target, version, _ := strings.Cut(rest, " ")
	isLegacy := version == "HTTP/1.0"
	if !isToken(method) || (version != "HTTP/1.1" && !isLegacy) {
		return errors.New("the request line must be a method, a target and HTTP/1.1 or HTTP/1.0")
	}
	if e.Method, e.Path, e.closesConnection = method, "/", isLegacy; target != "/" {
		parsed, err := url.ParseRequestURI(target)
		if err != nil {
			return errors.New("the request target is not a valid path or URL")
		}
		e.Path = path.Clean("/" + parsed.Path)
	}
	hostCount, framingCount := 0, 0
	for _, f := range e.fields[:e.fieldCount] {
		switch value := e.head[f.valueStart:f.valueEnd]; e.head[f.nameStart:f.nameEnd] {
		case "host":
			e.Host = value
			hostCount++
		case "content-length":
			length, err := strconv.ParseUint(value, 10, 63)
			if err != nil {
				return errors.New("the Content-Length header is not a non-negative integer")
			}
			e.ContentLength, e.unreadCount = int64(length), int64(length)
			framingCount++
		case "transfer-encoding":
			if isLegacy || !isToken(value) || !strings.EqualFold(value, "chunked") {
				return errors.New("the only supported Transfer-Encoding is chunked, with HTTP/1.1")
			}
			e.startChunkedBody()
			framingCount++
		case "connection":
			e.closesConnection = e.closesConnection || ContainsToken(value, "close")
		case "expect":
			e.expectsContinue = !isLegacy && strings.EqualFold(value, "100-continue")
		}
	}
	if framingCount > 1 {
		return errors.New("the request has more than one Content-Length or Transfer-Encoding header")
	}
	if hostCount > 1 || (hostCount == 0 && !isLegacy) {
		return fmt.Errorf("the request has %d Host headers, expected 1", hostCount)
	}
	return nil
}

func isToken(text string) bool {
	for i := range len(text) {
		if lowerTokenBytes[text[i]] == 0 {
			return false
		}
	}
	return text != ""
}

// ContainsToken reports whether a comma-separated header value has token, in any letter case.
func ContainsToken(value, token string) bool {
	for element := range strings.SplitSeq(value, ",") {
		if strings.EqualFold(strings.TrimSpace(element), token) {
			return true
		}
	}
	return false
}

// FindHeader returns the value of one of the fields with the lower-case name.
// valueIndex is 0 for the first of them.
func (e *Exchange) FindHeader(name string, valueIndex int) (value string, found bool) {
	if e.head == "" {
		return "", false
	}
	for _, f := range e.fields[:e.fieldCount] {
		if e.head[f.nameStart:f.nameEnd] == name {
			if valueIndex--; valueIndex < 0 {
				return e.head[f.valueStart:f.valueEnd], true
			}
		}
	}
	return "", false
}

// GetHeader returns the first value of the field with the lower-case name, or "".
func (e *Exchange) GetHeader(name string) string {
	value, _ := e.FindHeader(name, 0)
	return value
}
