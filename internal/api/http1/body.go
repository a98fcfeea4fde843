package http1

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http/httputil"
	"time"
)

func (e *Exchange) startChunkedBody() { e.chunks = httputil.NewChunkedReader(&e.input) }

func (e *Exchange) isBodyBuffered() bool {
	return e.chunks == nil && e.unreadCount <= int64(e.input.Buffered())
}

func (e *Exchange) isFullyRead() bool { return e.Err == nil && e.chunks == nil && e.unreadCount == 0 }

// TakeBufferedBody consumes the whole body without a copy. It returns false, and
// consumes nothing, if the body must be read with Read.
func (e *Exchange) TakeBufferedBody() (body []byte, isBuffered bool) {
	if e.Err != nil || !e.isBodyBuffered() {
		return nil, false
	}
	body, _ = e.input.Peek(int(e.unreadCount)) // These bytes are buffered.
	_, _ = e.input.Discard(len(body))
	e.unreadCount = 0
	return body[:len(body):len(body)], true
}

// Read implements io.Reader for the request body. Every error except io.EOF is kept in Err.
func (e *Exchange) Read(dst []byte) (byteCount int, err error) {
	if e.isFullyRead() {
		return 0, io.EOF
	}
	if e.Err == nil && e.expectsContinue {
		e.expectsContinue = false
		e.setWriteTimeout(time.Now())
		_, e.Err = io.WriteString(e.connection, "HTTP/1.1 100 Continue\r\n\r\n")
	}
	switch {
	case e.Err != nil:
	case e.chunks != nil:
		if byteCount, e.Err = e.chunks.Read(dst); errors.Is(e.Err, io.EOF) {
			e.chunks, e.Err = nil, e.skipTrailer()
		}
	default:
		byteCount, e.Err = e.input.Read(dst[:min(int64(len(dst)), e.unreadCount)])
		if e.unreadCount -= int64(byteCount); e.unreadCount == 0 {
			e.Err = nil // TLS can return the end of the stream with its last bytes.
		} else if errors.Is(e.Err, io.EOF) {
			e.Err = errors.New("the body is shorter than Content-Length")
		}
	}
	return byteCount, e.Err
}

func (e *Exchange) skipTrailer() error {
	for range maxFieldCount {
		switch line, err := e.input.ReadSlice('\n'); {
		case errors.Is(err, io.EOF):
			return io.ErrUnexpectedEOF
		case err != nil:
			return err
		case len(line) == 1 || bytes.IndexByte(line, '\r') != len(line)-len("\r\n"):
			return errors.New("each line of the trailer must end with CRLF")
		case len(line) == len("\r\n"):
			return nil
		}
	}
	return fmt.Errorf("the trailer has %d or more fields", maxFieldCount)
}
