// Command loadgen sends the flows of a JSON file to API nodes on loopback, and prints one JSON result for each flow.
// Every count is of attempts. It stops when the last flow's duration ends.
package main

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

type flowConfig struct {
	Name, Operation string
	Endpoints       []string
	// Each call uses a random element of Bodies. "@R1000@" becomes a random integer below 1000,
	// "@U@" a unique id, "@C@" the connection's index, and "@N@" the last value of NextField.
	Bodies []string
	// NextField names a string member of the response. NextValues has its initial value for each connection.
	NextField  string
	NextValues []string
	// Connection i uses AccessKeys[i % len(AccessKeys)].
	AccessKeys  []string
	SecretKey   string
	Headers     map[string]string
	Connections int
	// Rate is the calls per second of the whole flow, or 0 for a closed loop.
	Rate                                         float64
	StartSeconds, DurationSeconds                float64
	TimeoutSeconds, ErrorDelaySeconds            float64
	UploadBytesPerSecond, DownloadBytesPerSecond float64
	// A call is repeated up to MaxRetries times, after a random delay below 25 ms << retryCount, as in an SDK. Only reads may set it.
	MaxRetries int
	// These set TCP_MAXSEG and SO_RCVBUF, unless they are 0.
	SegmentBytes, ReceiveBufferBytes int
}

type flowResult struct {
	mutex          sync.Mutex
	latencies      []float64
	Counts         map[string]int
	CountsBySecond []map[string]int
	Messages       map[string]string
	P50, P99, Max  float64
}

var placeholderPattern = regexp.MustCompile(`@(R\d+|U|C|N)@`)

type template struct{ literals, placeholders []string }

func parseTemplate(text string) template {
	return template{placeholderPattern.Split(text, -1), placeholderPattern.FindAllString(text, -1)}
}

func (t template) renderBody(dst []byte, connectionIndex int, nextValue string) []byte {
	for index, placeholder := range t.placeholders {
		dst = append(dst, t.literals[index]...)
		switch placeholder[1] {
		case 'U':
			dst = fmt.Appendf(dst, "%016x", rand.Uint64())
		case 'C':
			dst = strconv.AppendInt(dst, int64(connectionIndex), 10)
		case 'N':
			dst = append(dst, nextValue...)
		default:
			limit, _ := strconv.Atoi(placeholder[2 : len(placeholder)-1])
			dst = strconv.AppendInt(dst, int64(rand.IntN(limit)), 10)
		}
	}
	return append(dst, t.literals[len(t.literals)-1]...)
}

func computeHMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

type client struct {
	config       *flowConfig
	endpoint     string
	accessKey    string
	signingKey   []byte
	signingScope string
	socket       net.Conn
	reader       *bufio.Reader
	response     bytes.Buffer
}

func (c *client) buildHead(body []byte) []byte {
	service := "DynamoDB"
	if slices.Contains([]string{"GetRecords", "GetShardIterator", "DescribeStream", "ListStreams"}, c.config.Operation) {
		service = "DynamoDBStreams"
	}
	target, timestamp := service+"_20120810."+c.config.Operation, time.Now().UTC().Format("20060102T150405Z")
	if scope := timestamp[:8] + "/us-east-1/dynamodb/aws4_request"; scope != c.signingScope {
		c.signingScope, c.signingKey = scope, []byte("AWS4"+c.config.SecretKey)
		for _, part := range strings.Split(scope, "/") {
			c.signingKey = computeHMAC(c.signingKey, []byte(part))
		}
	}
	const signedHeaders = "host;x-amz-date;x-amz-target"
	canonical := fmt.Appendf(nil, "POST\n/\n\nhost:%s\nx-amz-date:%s\nx-amz-target:%s\n\n%s\n%x", c.endpoint, timestamp, target, signedHeaders, sha256.Sum256(body))
	signature := computeHMAC(c.signingKey, fmt.Appendf(nil, "AWS4-HMAC-SHA256\n%s\n%s\n%x", timestamp, c.signingScope, sha256.Sum256(canonical)))
	head := fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: %s\r\nContent-Type: application/x-amz-json-1.0\r\nX-Amz-Date: %s\r\nX-Amz-Target: %s\r\n"+
		"Amz-Sdk-Invocation-Id: %016x%016x\r\nAuthorization: AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x\r\nContent-Length: %d\r\n",
		c.endpoint, timestamp, target, rand.Uint64(), rand.Uint64(), c.accessKey, c.signingScope, signedHeaders, signature, len(body))
	for name, value := range c.config.Headers {
		head = fmt.Appendf(head, "%s: %s\r\n", name, value)
	}
	return append(head, "\r\n"...)
}

// copyAtRate is io.Copy at bytesPerSecond, or without a limit if that is 0.
func copyAtRate(dst io.Writer, source io.Reader, bytesPerSecond float64) error {
	if bytesPerSecond == 0 {
		_, err := io.Copy(dst, source)
		return err
	}
	const stepBytes = 32 << 10
	for start, total := time.Now(), 0.0; ; total += stepBytes {
		time.Sleep(time.Until(start.Add(convertSeconds(total / bytesPerSecond))))
		if _, err := io.CopyN(dst, source, stepBytes); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (c *client) configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		if c.config.SegmentBytes > 0 {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, c.config.SegmentBytes)
		}
		if c.config.ReceiveBufferBytes > 0 {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, c.config.ReceiveBufferBytes)
		}
	})
}

func (c *client) exchangeMessages(body []byte) (statusCode int, err error) {
	timeout := convertSeconds(c.config.TimeoutSeconds)
	if c.socket == nil {
		dialer := net.Dialer{Timeout: timeout, Control: c.configureSocket}
		c.socket, err = dialer.Dial("tcp", c.endpoint)
		if err != nil {
			return 0, err
		}
		c.reader = bufio.NewReader(c.socket)
	}
	_ = c.socket.SetDeadline(time.Now().Add(timeout))
	if c.config.UploadBytesPerSecond > 0 {
		err = copyAtRate(c.socket, io.MultiReader(bytes.NewReader(c.buildHead(body)), bytes.NewReader(body)), c.config.UploadBytesPerSecond)
	} else {
		_, err = (&net.Buffers{c.buildHead(body), body}).WriteTo(c.socket)
	}
	if err != nil {
		return 0, err
	}
	reply, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	var source io.Reader = reply.Body
	if reply.Header.Get("Content-Encoding") == "gzip" {
		source, err = gzip.NewReader(source)
		if err != nil {
			return 0, err
		}
	}
	c.response.Reset()
	var destination io.Writer = &c.response
	if reply.StatusCode == http.StatusOK && c.config.NextField == "" {
		destination = io.Discard
	}
	if err := copyAtRate(destination, source, c.config.DownloadBytesPerSecond); err != nil {
		return 0, err
	}
	if reply.Close {
		c.closeSocket()
	}
	return reply.StatusCode, nil
}

func (c *client) closeSocket() {
	if c.socket != nil {
		c.socket.Close()
	}
	c.socket = nil
}

// sendAttempt returns "OK", an error code of the protocol, or "NetworkError".
func (c *client) sendAttempt(body []byte) (code string) {
	statusCode, err := c.exchangeMessages(body)
	if err != nil {
		c.closeSocket()
		c.response.Reset()
		c.response.WriteString(err.Error())
		return "NetworkError"
	}
	if statusCode == http.StatusOK {
		return "OK"
	}
	_, rest, _ := bytes.Cut(c.response.Bytes(), []byte("#"))
	name, _, _ := bytes.Cut(rest, []byte(`"`))
	return string(name)
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func (r *flowResult) recordAttempt(code string, response []byte, latency time.Duration, second int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.CountsBySecond) <= second {
		r.CountsBySecond = append(r.CountsBySecond, map[string]int{})
	}
	r.Counts[code]++
	r.CountsBySecond[second][code]++
	r.latencies = append(r.latencies, float64(latency.Microseconds())/1000)
	if code != "OK" {
		r.Messages[code] = string(response[:min(len(response), 300)])
	}
}

func runConnection(config *flowConfig, templates []template, index int, origin time.Time, result *flowResult) {
	c := &client{config: config, endpoint: config.Endpoints[index%len(config.Endpoints)], accessKey: config.AccessKeys[index%len(config.AccessKeys)]}
	defer c.closeSocket()
	var interval time.Duration
	var nextValue string
	var body []byte
	if config.Rate > 0 {
		interval = convertSeconds(float64(config.Connections) / config.Rate)
	}
	if len(config.NextValues) > 0 {
		nextValue = config.NextValues[index%len(config.NextValues)]
	}
	endTime := origin.Add(convertSeconds(config.StartSeconds + config.DurationSeconds))
	dueTime := origin.Add(convertSeconds(config.StartSeconds) + rand.N(interval+1))
	for dueTime.Before(endTime) {
		time.Sleep(time.Until(dueTime))
		body = templates[rand.IntN(len(templates))].renderBody(body[:0], index, nextValue)
		start := time.Now()
		code := c.sendAttempt(body)
		result.recordAttempt(code, c.response.Bytes(), time.Since(start), int(time.Since(origin).Seconds()))
		for retryCount := 1; code != "OK" && retryCount <= config.MaxRetries && time.Now().Before(endTime); retryCount++ {
			time.Sleep(rand.N(25 * time.Millisecond << retryCount))
			start = time.Now()
			code = c.sendAttempt(body)
			result.recordAttempt(code, c.response.Bytes(), time.Since(start), int(time.Since(origin).Seconds()))
		}
		if marker := []byte(`"` + config.NextField + `":"`); code == "OK" && config.NextField != "" {
			if offset := bytes.LastIndex(c.response.Bytes(), marker); offset >= 0 {
				value, _, _ := bytes.Cut(c.response.Bytes()[offset+len(marker):], []byte(`"`))
				nextValue = string(value)
			}
		} else if code != "OK" {
			time.Sleep(rand.N(2*convertSeconds(config.ErrorDelaySeconds) + 1))
		}
		dueTime = dueTime.Add(interval)
		if dueTime.Before(time.Now()) {
			dueTime = time.Now()
		}
	}
}

func main() {
	var configs []*flowConfig
	if err := json.NewDecoder(os.Stdin).Decode(&configs); err != nil {
		log.Fatalf("decode the flows on standard input: %v", err)
	}
	var connections sync.WaitGroup
	results, origin := map[string]*flowResult{}, time.Now()
	for _, config := range configs {
		for _, endpoint := range config.Endpoints {
			if !strings.HasPrefix(endpoint, "127.0.0.1:") {
				log.Fatalf("endpoint %q is not on 127.0.0.1", endpoint)
			}
		}
		result := &flowResult{Counts: map[string]int{}, Messages: map[string]string{}}
		results[config.Name] = result
		var templates []template
		for _, body := range config.Bodies {
			templates = append(templates, parseTemplate(body))
		}
		for index := range config.Connections {
			connections.Add(1)
			go func() {
				defer connections.Done()
				runConnection(config, templates, index, origin, result)
			}()
		}
	}
	connections.Wait()
	for _, result := range results {
		if count := len(result.latencies); count > 0 {
			slices.Sort(result.latencies)
			result.P50, result.P99, result.Max = result.latencies[count/2], result.latencies[count*99/100], result.latencies[count-1]
		}
	}
	_ = json.NewEncoder(os.Stdout).Encode(results)
}
