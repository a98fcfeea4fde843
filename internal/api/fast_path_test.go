package api

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// sdkHeads has the headers of several SDKs, after the request line.
var sdkHeads = []string{
	"Host: 127.0.0.1:8000\r\nUser-Agent: aws-sdk-go-v2/1.41.0 ua/2.1 os/linux\r\nContent-Length: 2\r\nAccept-Encoding: identity\r\n" +
		"Amz-Sdk-Invocation-Id: 7d0b\r\nAmz-Sdk-Request: attempt=1; max=3\r\nAuthorization: " + unverifiedAuthorization + "\r\n" +
		"Content-Type: application/x-amz-json-1.0\r\nX-Amz-Date: 20270108T200000Z\r\nX-Amz-Target: DynamoDB_20120810.GetItem\r\n\r\n",
	"content-type: application/x-amz-json-1.0\r\nx-amz-target: DynamoDB_20120810.Query\r\ncontent-length: 16384\r\nhost: Api-1.example.test\r\n" +
		"x-amz-user-agent: aws-sdk-js/3\r\nx-amz-content-sha256: 00\r\nX-Forwarded-For: 192.0.2.1\r\nVia: a\r\nvia: b\r\nConnection: Keep-Alive\r\n\r\n",
}

// memoryConnection has fixed input, and discards its output.
type memoryConnection struct {
	net.Conn
	input io.Reader
}

func (c *memoryConnection) Read(dst []byte) (int, error)     { return c.input.Read(dst) }
func (c *memoryConnection) Write(data []byte) (int, error)   { return len(data), nil }
func (c *memoryConnection) Close() error                     { return nil }
func (c *memoryConnection) SetReadDeadline(time.Time) error  { return nil }
func (c *memoryConnection) SetWriteDeadline(time.Time) error { return nil }

// compareWithLibrary checks that the library reads a fast-path request in the same way, up to the start of the next one.
func compareWithLibrary(t *testing.T, headers []byte) (isFastPath bool) {
	input := append([]byte(requestLine), headers...)
	var actual fastPathRequest
	if actual.parseHead(bytes.Clone(input)) != parsedFastPath {
		return false
	}
	head, body := string(input[:actual.headSize]), strings.Repeat("b", actual.size-actual.headSize)
	var requests []string
	library := (&Server{config: Config{Logger: slog.New(slog.DiscardHandler)}}).newFallbackServer()
	library.ConnState, library.ErrorHandler = nil, nil
	library.Handler = func(exchange *fasthttp.RequestCtx) {
		requests = append(requests, fmt.Sprintf("%s %s %s", exchange.Method(), exchange.Path(), exchange.PostBody()))
		if len(requests) > 1 {
			return
		}
		expected := fallbackRequest{exchange}
		for f := range fieldCount {
			if !bytes.Equal(actual.getField(f), expected.getField(f)) {
				t.Errorf("%q: %s is %q, expected %q", head, fieldNames[f], actual.getField(f), expected.getField(f))
			}
		}
		for line := range strings.Lines(head) {
			if name, _, _ := strings.Cut(line, ":"); !slices.EqualFunc(actual.PeekAll(name), expected.PeekAll(name), bytes.Equal) {
				t.Errorf("%q: %s is %q, expected %q", head, name, actual.PeekAll(name), expected.PeekAll(name))
			}
		}
	}
	err := library.ServeConn(&memoryConnection{input: strings.NewReader(head + body + "GET /next HTTP/1.1\r\nHost: a\r\n\r\n")})
	if err != nil || !slices.Equal(requests, []string{"POST / " + body, "GET /next "}) {
		t.Errorf("%q: the library read %.40q, with error %v", head, requests, err)
	}
	return true
}

func FuzzFastPathRequestMatchesTheLibrary(f *testing.F) {
	for _, head := range sdkHeads {
		f.Add([]byte(head))
	}
	f.Fuzz(func(t *testing.T, headers []byte) { compareWithLibrary(t, headers) })
}

func TestMutatedRequestsMatchTheLibrary(t *testing.T) {
	names := append([]string{"Transfer-Encoding", "Expect", "Cookie", "Trailer", "Upgrade", "TE", "Range", "Set-Cookie", "Date", "Server"}, fieldNames[:]...)
	values := []string{"chunked", "close", "100-continue", "a=b;c", "007", "-1", "multipart/form-data; boundary=x", "a:b", "a:", "[::1]"}
	random := rand.New(rand.NewPCG(1, 1))
	for _, head := range sdkHeads {
		laminatest.RequireEqual(t, "whether an SDK's request takes the fast path", compareWithLibrary(t, []byte(head)), true)
		for range 3000 {
			mutated := []byte(head)
			mutated[random.IntN(len(mutated))] = "\r\n\t :;,\x00\x7f\xffaZ9_%"[random.IntN(15)]
			compareWithLibrary(t, mutated)
		}
	}
	for _, rest := range []string{"Host: a\r\n\r\n", "Content-Length: 1\r\n\r\n", "Host: a\r\nContent-Length: 1\r\n\r\n"} {
		for _, name := range names {
			for _, value := range values {
				compareWithLibrary(t, []byte(name+": "+value+"\r\n"+rest))
			}
		}
	}
}

func TestFastPathResponsesMatchThoseOfTheLibrary(t *testing.T) {
	server := startServer(t, Config{Handler: echoHandler})
	for _, headers := range [][]string{nil, {"Accept-Encoding", "gzip"}, {"Authorization", "none"}, {"Authorization", "none", "Amz-Sdk-Request", "attempt=2"}} {
		body := strings.Repeat("x", maxFastPathBodyBytes)
		responses := []testResponse{server.sendCall(body, headers...), server.sendCall(body, append(headers, "Cookie", "not=plain")...)}
		for _, response := range responses {
			for _, name := range []string{"Date", "X-Amzn-Requestid"} {
				response.header.Set(name, fmt.Sprint(len(response.header.Get(name)), " bytes"))
			}
		}
		laminatest.RequireEqual(t, fmt.Sprint("response to ", headers), fmt.Sprint(responses[0]), fmt.Sprint(responses[1]))
	}
}

func TestPipelinedRequestsAreAnsweredInOrderHoweverTheyAreSplit(t *testing.T) {
	server := startServer(t, Config{Handler: echoHandler})
	connection, receiveResponse := server.startUpload(0, "")
	receiveResponse().requireContent(t, 200, "")
	random := rand.New(rand.NewPCG(1, 1))
	var input []byte
	bodies := make([]string, 300)
	for index := range bodies {
		bodies[index] = fmt.Sprint(index, strings.Repeat("x", []int{0, 100, initialInputBytes, maxFastPathBodyBytes}[random.IntN(4)]))
		input = fmt.Appendf(input, "%sHost: localhost\r\nAuthorization: %s\r\nX-Amz-Target: DynamoDB_20120810.%s\r\nContent-Length: %d\r\n%s\r\n%s",
			requestLine, unverifiedAuthorization, []string{"GetItem", "ListTables"}[random.IntN(2)], len(bodies[index]),
			[]string{"", "", "Cookie: a=b\r\n"}[random.IntN(3)], bodies[index])
	}
	go func() {
		for len(input) > 0 {
			size := 1 + random.IntN(min(len(input), 4000))
			if next := bytes.Index(input[1:], []byte(requestLine)); next >= 0 && random.IntN(2) == 0 {
				size = next + 1 // The library returns a connection only between two requests.
			}
			_, _ = connection.Write(input[:size]) // A failure shows in the responses.
			input = input[size:]
			server.loops.setActiveCount(1 + int(random.Int32N(2)))
			time.Sleep(100 * time.Microsecond)
		}
	}()
	for _, body := range bodies {
		laminatest.RequireEqual(t, "response", receiveResponse().body, body)
	}
}

func TestPipelinedRequestsThatNeverWaitLetOtherJobsRun(t *testing.T) {
	const requestCount = 50
	server := startServer(t, Config{Handler: echoHandler})
	connection, receiveResponse := server.startUpload(0, "")
	receiveResponse().requireContent(t, 200, "")
	for line, status := range map[string]int{requestLine: 400, "GET / HTTP/1.1\r\n": 200} {
		previousCount := server.config.Loops[0].GetStatistics().JobCount
		fmt.Fprint(connection, strings.Repeat(line+"Host: localhost\r\nContent-Length: 0\r\n\r\n", requestCount))
		for range requestCount {
			receiveResponse().requireContent(t, status, "")
		}
		if jobCount := server.config.Loops[0].GetStatistics().JobCount - previousCount; jobCount < requestCount-1 {
			t.Errorf("%d times %q ran as %d jobs, expected one for each", requestCount, line, jobCount)
		}
	}
}
