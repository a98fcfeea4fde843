package http1

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

const (
	postPrefix    = "POST / HTTP/1.1\r\nHost: h\r\n"
	chunkedPrefix = postPrefix + "Transfer-Encoding: Chunked\r\n\r\n"
	nextRequest   = "GET /next HTTP/1.1\r\nHost: h\r\n\r\n"
)

func describeRequest(method, host, tag string, body []byte) string {
	return fmt.Sprintf("%s %s [%s] %s", method, host, tag, body)
}

func echoRequest(exchange *Exchange) {
	body, isBuffered := exchange.TakeBufferedBody()
	if !isBuffered {
		body, _ = io.ReadAll(exchange) // The error is in exchange.Err.
	}
	if exchange.Err != nil {
		exchange.WriteResponse(http.StatusBadRequest, nil, []byte(exchange.Err.Error()))
		return
	}
	exchange.WriteResponse(http.StatusOK, nil, []byte(describeRequest(exchange.Method, exchange.Host, exchange.GetHeader("x-tag"), body)))
}

func newServer(handle func(*Exchange)) *Server {
	return &Server{NewHandler: func() func(*Exchange) { return handle }, TransferTimeout: 8 * time.Second, IdleTimeout: 80 * time.Second, MaxConnections: 1}
}

// scriptedConnection has a fixed input and records its output.
type scriptedConnection struct {
	net.Conn
	input  io.Reader
	output bytes.Buffer
}

func (c *scriptedConnection) Read(dst []byte) (int, error)   { return c.input.Read(dst) }
func (c *scriptedConnection) Write(data []byte) (int, error) { return c.output.Write(data) }

func serveInput(input io.Reader, handle func(*Exchange)) (output *bytes.Buffer) {
	pipe, _ := net.Pipe()
	connection := &scriptedConnection{Conn: pipe, input: input}
	newExchange(newServer(handle), connection).serveRequests(handle)
	return &connection.output
}

// readResponse returns the status and the body, or "" at the end of the stream.
func readResponse(reader *bufio.Reader) string {
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // A truncated body fails the caller's comparison.
	return fmt.Sprintf("%d %s", response.StatusCode, body)
}

// framingCases maps a request to a prefix of its response.
var framingCases = map[string]string{
	postPrefix + "Content-Length: 2\r\nx-TAG: \t a b \r\nX-Tag: second\r\n\r\n{}":       "200 POST h [a b] {}",
	postPrefix + "X-Tag: a\r\nContent-Length: 20000\r\n\r\n" + strings.Repeat("x", 2e4): "200 POST h [a] " + strings.Repeat("x", 2e4),
	"\r\nPOST http://h/?query HTTP/1.1\r\nHost: h\r\n\r\n":                              "200 POST h [] ",
	chunkedPrefix + "1;extension\r\n{\r\n1\r\n}\r\n0\r\nX-Tag: trailer\r\n\r\n":         "200 POST h [] {}",

	postPrefix + "Content-Length: 2\r\nContent-Length: 2\r\n\r\n{}":                 "400 the request has more than one",
	postPrefix + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n": "400 the request has more than one",
	postPrefix + "Transfer-Encoding: gzip, chunked\r\n\r\n":                         "400 the only supported",
	postPrefix + "Transfer-Encoding: chun\u212aed\r\n\r\n":                          "400 the only supported",
	postPrefix + "Content-Length: +2\r\n\r\n{}":                                     "400 the Content-Length",
	postPrefix + "Content-Length: 9223372036854775808\r\n\r\n":                      "400 the Content-Length",
	postPrefix + "Content-Length: 999\r\n\r\n":                                      "400 the body is shorter",
	postPrefix + "Content-Length : 2\r\n\r\n{}":                                     "400 each header line",
	postPrefix + "X-Tag: a\r\n folded\r\n\r\n":                                      "400 each header line",
	postPrefix + "X-Tag: a\nContent-Length: 2\r\n\r\n{}":                            "400 each line of the request head",
	postPrefix + "X-Tag: a\rb\r\n\r\n":                                              "400 each line of the request head",
	postPrefix + "X-Tag: a\x00b\r\n\r\n":                                            "400 each line of the request head",
	postPrefix + "Host: other\r\n\r\n":                                              "400 the request has 2 Host",
	postPrefix + strings.Repeat("a:\r\n", maxFieldCount) + "\r\n":                   "400 the request has more than 128",
	postPrefix + "X-Tag: " + strings.Repeat("x", MaxHeadBytes) + "\r\n\r\n":         "400 the request head exceeds",
	chunkedPrefix + "z\r\n":                                                         "400 invalid byte in chunk length",
	chunkedPrefix + "0\r\n\n":                                                       "400 each line of the trailer",
	"POST / HTTP/1.1\r\n\r\n":                                                       "400 the request has 0 Host",
	"POST x HTTP/1.1\r\nHost: h\r\n\r\n":                                            "400 the request target",
	"PRI * HTTP/2.0\r\n\r\n":                                                        "400 the request line",
}

func TestFramingDecidesWhetherTheNextRequestIsServed(t *testing.T) {
	for input, expected := range framingCases {
		for _, source := range []io.Reader{strings.NewReader(input + nextRequest), iotest.OneByteReader(strings.NewReader(input + nextRequest))} {
			output := bufio.NewReader(serveInput(source, echoRequest))
			first, second := readResponse(output), readResponse(output)
			if !strings.HasPrefix(first, expected) || second != map[string]string{"200": "200 GET h [] "}[expected[:3]] {
				t.Errorf("responses to %.150q are %.100q and %q, expected %.100q first", input, first, second, expected)
			}
		}
	}
}

func TestLastResponseOfAConnectionSaysSo(t *testing.T) {
	ignoreBody := func(exchange *Exchange) { exchange.WriteResponse(http.StatusOK, nil, []byte(exchange.Path)) }
	for input, expectedBody := range map[string]string{
		"GET /a/../ready?x HTTP/1.0\r\n\r\n":                                     "/ready",
		"HEAD / HTTP/1.1\r\nHost: h\r\nConnection: TE, Close\r\n\r\n":            "",
		postPrefix + fmt.Sprintf("Content-Length: %d\r\n\r\n", len(nextRequest)): "/",
	} {
		output := serveInput(strings.NewReader(input+nextRequest), ignoreBody).String()
		if strings.Count(output, "HTTP/1.1") != 1 || !strings.HasSuffix(output, "Connection: close\r\n\r\n"+expectedBody) {
			t.Errorf("output for %q is %q, expected one response with the body %q", input, output, expectedBody)
		}
	}
}

func FuzzAcceptedRequestsMatchNetHTTP(f *testing.F) {
	for input := range framingCases {
		f.Add(input + nextRequest)
	}
	f.Fuzz(func(t *testing.T, input string) {
		var actual, expected []string
		serveInput(iotest.HalfReader(strings.NewReader(input)), func(exchange *Exchange) {
			if body, err := io.ReadAll(exchange); err == nil {
				actual = append(actual, describeRequest(exchange.Method, "", exchange.GetHeader("x-tag"), body))
			}
			exchange.WriteResponse(http.StatusOK, nil, nil)
		})
		reference := bufio.NewReader(strings.NewReader(input))
		for len(expected) < len(actual) {
			if prefix, _ := reference.Peek(2); string(prefix) == "\r\n" {
				_, _ = reference.Discard(2)
				continue
			}
			request, err := http.ReadRequest(reference)
			if err != nil { // net/http also refuses control characters that do not affect framing.
				actual = actual[:len(expected)]
				break
			}
			body, _ := io.ReadAll(request.Body) // A truncated body fails the comparison.
			expected = append(expected, describeRequest(request.Method, "", request.Header.Get("X-Tag"), body))
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("requests are %q, expected %q", actual, expected)
		}
	})
}

func connectClient(t *testing.T, server *Server) (net.Conn, *bufio.Reader) {
	client, connection := net.Pipe()
	if !server.startConnection(connection) || server.startConnection(connection) {
		t.Fatal("the server did not accept exactly MaxConnections connections")
	}
	return client, bufio.NewReader(client)
}

func TestTimeoutsHoldOnABusyConnection(t *testing.T) {
	for lastInput, timeout := range map[string]time.Duration{"": 80 * time.Second, "POST": 8 * time.Second, chunkedPrefix: 8 * time.Second, nextRequest: 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			server := newServer(echoRequest)
			client, reader := connectClient(t, server)
			for i := range 300 {
				time.Sleep(time.Duration(i) * 10 * time.Millisecond)
				if fmt.Fprint(client, nextRequest); readResponse(reader) == "" {
					t.Fatalf("request %d has no response", i)
				}
			}
			start := time.Now()
			if fmt.Fprint(client, lastInput); lastInput != nextRequest { // Otherwise the response is never read.
				_, _ = io.Copy(io.Discard, reader)
			}
			if server.goroutines.Wait(); time.Since(start) > timeout || time.Since(start) < timeout*7/8 {
				t.Errorf("after %q the connection closed in %v, expected about %v", lastInput, time.Since(start), timeout)
			}
		})
	}
}

func TestShutdownCompletesAStartedRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newServer(echoRequest)
		client, reader := connectClient(t, server)
		fmt.Fprint(client, postPrefix)
		go server.Shutdown()
		time.Sleep(2 * firstRequestTimeout)
		fmt.Fprint(client, "\r\n")
		if first, second := readResponse(reader), readResponse(reader); first != "200 POST h [] " || second != "" {
			t.Errorf("responses are %q and %q, expected one success", first, second)
		}
		time.Sleep(2 * shutdownPollInterval)
	})
}
