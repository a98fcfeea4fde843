package api

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
)

// A fast-path request is what an SDK sends for a small call: a POST to "/" with a small body of a
// declared length, in the strictest spelling, and with no other HTTP feature. This file parses
// those in place and encodes their responses. It reports no error; the library gets all other input.

const (
	requestLine     = "POST / HTTP/1.1\r\n"
	jsonContentType = "application/x-amz-json-1.0"

	maxFastPathHeaderCount = 24
	maxFastPathBodyBytes   = admission.SmallCallCost / admission.RequestByteCost
)

// field is a request header that the server interprets.
type field uint8

const (
	fieldHost field = iota
	fieldContentLength
	fieldContentType
	fieldContentEncoding
	fieldUserAgent
	fieldAuthorization
	fieldDate
	fieldTarget
	fieldIdempotencyKey
	fieldInvocationID
	fieldAttempt
	// The SDK for PHP sent these in place of the two above, up to version 3.391.
	fieldLegacyInvocationID
	fieldLegacyAttempt
	fieldAcceptEncoding
	fieldPriority
	fieldForwardedFor
	fieldConnection
	fieldTiming
	fieldCount
)

var fieldNames = [fieldCount]string{
	fieldHost: "host", fieldContentLength: "content-length", fieldContentType: "content-type", fieldContentEncoding: "content-encoding",
	fieldUserAgent: "user-agent", fieldAuthorization: "authorization", fieldDate: "x-amz-date", fieldTarget: "x-amz-target",
	fieldIdempotencyKey: "idempotency-key", fieldInvocationID: "amz-sdk-invocation-id", fieldAttempt: "amz-sdk-request",
	fieldAcceptEncoding: "accept-encoding", fieldPriority: "lamina-priority", fieldForwardedFor: "x-forwarded-for", fieldConnection: "connection",
	fieldTiming: "lamina-timing", fieldLegacyInvocationID: "aws-sdk-invocation-id", fieldLegacyAttempt: "aws-sdk-retry",
}

// fieldsByLength lists the fields by the length of their names.
var fieldsByLength = func() (table [24][]field) {
	for f, name := range fieldNames {
		table[len(name)] = append(table[len(name)], field(f))
	}
	return table
}()

func findField(lowerCaseName string) (field, bool) {
	for _, f := range fieldsByLength[min(len(lowerCaseName), len(fieldsByLength)-1)] {
		if fieldNames[f] == lowerCaseName {
			return f, true
		}
	}
	return 0, false
}

// lowerCaseNameBytes is 0 for a byte that no fast-path header name has.
var lowerCaseNameBytes = func() (table [256]byte) {
	for _, character := range []byte("abcdefghijklmnopqrstuvwxyz0123456789-") {
		table[character], table[bytes.ToUpper([]byte{character})[0]] = character, character
	}
	return table
}()

type parseResult uint8

const (
	parsedIncomplete parseResult = iota
	parsedFastPath
	parsedOther // invalid, or valid but not for the fast path
)

// span is a part of fastPathRequest.input.
type span struct{ start, end uint16 }

// fastPathRequest locates the parts of a fast-path request in its input. It implements requestSource.
type fastPathRequest struct {
	input []byte
	// The body is input[headSize:size], once input is that long.
	headSize, size int
	fields         [fieldCount]span
	peeked         [1][]byte
	otherCount     int
	others         [maxFastPathHeaderCount]struct{ name, value span }
}

// parseHead converts the header names in input to lower case.
func (r *fastPathRequest) parseHead(input []byte) parseResult {
	if !bytes.HasPrefix(input, []byte(requestLine)) {
		if strings.HasPrefix(requestLine, viewString(input)) {
			return parsedIncomplete
		}
		return parsedOther
	}
	r.input, r.fields, r.otherCount = input, [fieldCount]span{}, 0
	for start := len(requestLine); ; {
		lineSize := bytes.IndexByte(input[start:], '\n')
		if lineSize < 0 && len(input) < maxHeaderBytes {
			return parsedIncomplete
		}
		end := start + lineSize - 1
		switch {
		case lineSize < 1 || input[end] != '\r' || end+2 >= maxHeaderBytes:
			return parsedOther
		case end == start:
			r.headSize = end + 2
			return r.checkFields()
		case !r.addHeader(start, end):
			return parsedOther
		}
		start = end + 2
	}
}

func (r *fastPathRequest) addHeader(start, end int) (isFastPath bool) {
	line, colon := r.input[:end], start
	for ; colon < end && lowerCaseNameBytes[line[colon]] != 0; colon++ {
		line[colon] = lowerCaseNameBytes[line[colon]]
	}
	valueStart := colon + 2
	if colon == start || valueStart >= end || line[colon] != ':' || line[colon+1] != ' ' || line[valueStart] == ' ' || line[end-1] == ' ' ||
		!isPrintableASCII(line[valueStart:]) {
		return false
	}
	name, value := viewString(line[start:colon]), span{uint16(valueStart), uint16(end)}
	if f, isField := findField(name); isField {
		isFirst := r.fields[f] == span{}
		r.fields[f] = value
		return isFirst
	}
	switch name {
	case "transfer-encoding", "expect", "origin", "upgrade", "trailer", "cookie":
		return false
	}
	if r.otherCount == len(r.others) {
		return false
	}
	r.others[r.otherCount].name, r.others[r.otherCount].value = span{uint16(start), uint16(colon)}, value
	r.otherCount++
	return true
}

func isPrintableASCII(text []byte) bool {
	const ones = 0x0101010101010101
	for ; len(text) >= 8; text = text[8:] {
		// A byte is outside ' ' to '~' if its high bit is set, or becomes set by subtracting ' ' or by adding 1.
		if word := binary.LittleEndian.Uint64(text); (word|(word-ones*' ')|(word+ones))&(ones*0x80) != 0 {
			return false
		}
	}
	for _, character := range text {
		if character < ' ' || character > '~' {
			return false
		}
	}
	return true
}

func (r *fastPathRequest) checkFields() parseResult {
	bodySize, hasLength := parseDecimal(r.getField(fieldContentLength), maxFastPathBodyBytes)
	connection := r.getField(fieldConnection)
	if !hasLength || !isPlainHost(r.getField(fieldHost)) || (len(connection) > 0 && !bytes.EqualFold(connection, []byte("keep-alive"))) {
		return parsedOther
	}
	r.size = r.headSize + bodySize
	return parsedFastPath
}

func parseDecimal(digits []byte, maxValue int) (value int, isValid bool) {
	for _, digit := range digits {
		value = 10*value + int(digit-'0')
		if digit-'0' > 9 || value > maxValue {
			return 0, false
		}
	}
	return value, len(digits) == 1 || (len(digits) > 1 && digits[0] != '0')
}

// isPlainHost accepts a host name or an IPv4 address, with an optional port.
func isPlainHost(host []byte) bool {
	for index, character := range host {
		if character != '.' && lowerCaseNameBytes[character] == 0 {
			_, isPort := parseDecimal(host[index+1:], 1<<16-1)
			return index > 0 && character == ':' && isPort
		}
	}
	return len(host) > 0
}

func (r *fastPathRequest) getField(f field) []byte { return r.input[r.fields[f].start:r.fields[f].end] }

// PeekAll implements auth.Headers.
func (r *fastPathRequest) PeekAll(name string) [][]byte {
	values := r.peeked[:0]
	f, isField := findField(name)
	if !isField {
		name = strings.ToLower(name)
		f, isField = findField(name)
	}
	if isField && r.fields[f] != (span{}) {
		return append(values, r.getField(f))
	}
	for _, header := range r.others[:r.otherCount] {
		if string(r.input[header.name.start:header.name.end]) == name {
			values = append(values, r.input[header.value.start:header.value.end])
		}
	}
	return values
}

func (r *fastPathRequest) receiveBody(c *connection) ([]byte, error) {
	body := r.input[r.headSize:r.size]
	return body, admission.Spend(c.ticket, admission.RequestByteCost*len(body))
}

// appendResponseHead encodes the headers that setResponse gives to the library.
func (c *connection) appendResponseHead(dst []byte) []byte {
	response := &c.response
	if response.Status == http.StatusOK {
		dst = append(dst, "HTTP/1.1 200 OK"...)
	} else {
		dst = strconv.AppendInt(append(dst, "HTTP/1.1 "...), int64(response.Status), 10)
		dst = append(append(dst, ' '), http.StatusText(response.Status)...)
	}
	dst = append(append(dst, "\r\nDate: "...), c.server.formatDate(c.endTime)...)
	dst = strconv.AppendInt(append(dst, "\r\nContent-Type: "+jsonContentType+"\r\nContent-Length: "...), int64(len(response.Body)), 10)
	dst = append(append(dst, "\r\nx-amzn-RequestId: "...), c.requestID[:]...)
	dst = strconv.AppendUint(append(dst, "\r\nx-amz-crc32: "...), uint64(crc32.ChecksumIEEE(response.Body)), 10)
	if c.isCompressed {
		dst = append(dst, "\r\nContent-Encoding: gzip"...)
	}
	if response.RetryAfter > 0 {
		dst = strconv.AppendInt(append(dst, "\r\nx-amz-retry-after: "...), response.RetryAfter.Milliseconds(), 10)
	}
	if c.serverTiming != nil {
		dst = append(append(dst, "\r\nServer-Timing: "...), c.serverTiming...)
	}
	if c.closesConnection {
		dst = append(dst, "\r\nConnection: close"...)
	}
	return append(dst, "\r\n\r\n"...)
}

// formattedDate is the value of the Date header during one second.
type formattedDate struct {
	unixSecond int64
	text       string
}

func (s *Server) formatDate(now time.Time) string {
	date := s.date.Load()
	if date == nil || date.unixSecond != now.Unix() {
		date = &formattedDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		s.date.Store(date)
	}
	return date.text
}
