package compatibility

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/table"
)

const (
	accessKeyID = "GOLDEN"
	region      = "eu-west-1"
	callTimeout = 20 * time.Second
	// maxRecordedStringSize is the length above which a transcript holds a string's digest.
	maxRecordedStringSize = 256
)

// call is one request and, in a transcript, its response.
type call struct {
	Operation      string          `json:"operation"`
	IdempotencyKey string          `json:"idempotency_key,omitempty"`
	InvocationID   string          `json:"invocation_id,omitempty"`
	Body           json.RawMessage `json:"body"`
	Status         int             `json:"status"`
	Response       map[string]any  `json:"response"`
}

// client sends calls to one API node.
type client struct {
	t         *testing.T
	transport func(request call, body []byte) (status int, response []byte)
}

func newHandlerClient(t *testing.T, service *table.Service) client {
	return newHandlerClientAs(t, service, protocol.Request{AccessKeyID: accessKeyID})
}

// newHandlerClientAs returns a client whose requests have the access key, credentials and IsRetry of caller.
func newHandlerClientAs(t *testing.T, service *table.Service, caller protocol.Request) client {
	handler := protocol.NewHandler(service)
	return client{t, func(request call, body []byte) (int, []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		response := handler.Handle(ctx, &protocol.Request{
			Operation: request.Operation, Body: body, AccessKeyID: caller.AccessKeyID, Region: region, Rights: auth.GrantAll(),
			Credentials: caller.Credentials, IsRetry: caller.IsRetry,
			IdempotencyKey: request.IdempotencyKey, InvocationID: request.InvocationID,
		}, nil)
		if response.InternalError != nil {
			t.Errorf("%s: internal error: %v", request.Operation, response.InternalError)
		}
		return response.Status, response.Body
	}}
}

// sendCall returns request with its status and response.
func (c client) sendCall(request call) call {
	c.t.Helper()
	status, body := c.transport(request, expandFillers(request.Body))
	request.Status, request.Response = status, nil
	if err := json.Unmarshal(body, &request.Response); err != nil {
		c.t.Fatalf("%s: response %.200s: %v", request.Operation, body, err)
	}
	replaceLongStrings(request.Response)
	return request
}

// requireSuccess sends a call without a token.
func (c client) requireSuccess(operation, format string, arguments ...any) call {
	c.t.Helper()
	result := c.sendCall(newCall(operation, format, arguments...))
	if result.Status != http.StatusOK {
		c.t.Fatalf("%s %.300s: status %d, response %v", operation, result.Body, result.Status, result.Response)
	}
	return result
}

func newCall(operation, format string, arguments ...any) call {
	return call{Operation: operation, Body: fmt.Appendf(nil, format, arguments...)}
}

// getMember returns the part of value at a path of member names and indexes, or nil.
func getMember(value any, path ...any) any {
	for _, step := range path {
		switch container := value.(type) {
		case map[string]any:
			value = container[step.(string)]
		case []any:
			if step.(int) >= len(container) {
				return nil
			}
			value = container[step.(int)]
		default:
			return nil
		}
	}
	return value
}

var fillerPattern = regexp.MustCompile(`@filler:(\w+):(\d+)@`)

// expandFillers replaces each "@filler:SEED:SIZE@" by SIZE hexadecimal digits that
// depend only on SEED. Transcripts depend on this function's output.
func expandFillers(body []byte) []byte {
	return fillerPattern.ReplaceAllFunc(body, func(macro []byte) []byte {
		match := fillerPattern.FindSubmatch(macro)
		size, _ := strconv.Atoi(string(match[2])) // The pattern matches only digits.
		var filler []byte
		for sum := sha256.Sum256(match[1]); len(filler) < size; sum = sha256.Sum256(sum[:]) {
			filler = hex.AppendEncode(filler, sum[:])
		}
		return filler[:size]
	})
}

func replaceLongStrings(value any) any {
	switch typed := value.(type) {
	case map[string]any:
		for name, member := range typed {
			typed[name] = replaceLongStrings(member)
		}
	case []any:
		for index, element := range typed {
			typed[index] = replaceLongStrings(element)
		}
	case string:
		if len(typed) > maxRecordedStringSize {
			return fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(typed)))
		}
	}
	return value
}
