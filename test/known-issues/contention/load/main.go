// Command load runs classes of closed-loop clients, and prints each class's answers and latencies as JSON.
//
// It reads a configuration from standard input. In a body, @U is a number that is unique to the call, @R(n) a random
// number below n, and @D(n) one that differs from the call's other @D(n). Each call is one attempt with its own invocation id.
package main

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type clientClass struct {
	Name, Operation, Body string
	// With CallsPerSecond, calls start at that rate, unless all ClientCount clients are waiting for an answer.
	CallsPerSecond float64
	ClientCount    int
	// Endpoints replaces those of the configuration.
	Endpoints                                []string
	PauseSeconds, StartSeconds, LimitSeconds float64
}

type configuration struct {
	Endpoints       []string
	DurationSeconds float64
	Classes         []clientClass
}

type classResult struct {
	Answers                            map[string]int
	MedianMillis, P99Millis, MaxMillis int64
	// SuccessesBySecond counts the answers that are not retryable errors.
	SuccessesBySecond []int
	LastError         string
	latencies         []time.Duration
	mutex             sync.Mutex
}

var (
	httpClient         = &http.Client{Timeout: 8 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 4096, DisableCompression: true}}
	placeholderPattern = regexp.MustCompile(`@U|@[RD]\(\d+\)`)
	lastCallNumber     atomic.Int64
)

func computeMAC(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

func computeHash(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// sendCall returns "OK", or the error's code and text.
func sendCall(endpoint, operation string, body []byte) (code, message string) {
	now, invocationID := time.Now().UTC().Format("20060102T150405Z"), fmt.Sprint(rand.Uint64())
	request, _ := http.NewRequest(http.MethodPost, "http://"+endpoint+"/", bytes.NewReader(body))
	var names []string
	lines := ""
	for _, header := range [][2]string{
		{"amz-sdk-invocation-id", invocationID}, {"content-type", "application/x-amz-json-1.0"}, {"host", endpoint},
		{"x-amz-date", now}, {"x-amz-target", "DynamoDB_20120810." + operation},
	} {
		names, lines = append(names, header[0]), lines+header[0]+":"+header[1]+"\n"
		request.Header.Set(header[0], header[1])
	}
	scope, key := now[:8]+"/us-east-1/dynamodb/aws4_request", []byte("AWS4"+os.Getenv("AWS_SECRET_ACCESS_KEY"))
	for part := range strings.SplitSeq(scope, "/") {
		key = computeMAC(key, part)
	}
	signedNames := strings.Join(names, ";")
	canonical := "POST\n/\n\n" + lines + "\n" + signedNames + "\n" + computeHash(body)
	signature := computeMAC(key, "AWS4-HMAC-SHA256\n"+now+"\n"+scope+"\n"+computeHash([]byte(canonical)))
	request.Header.Set("Authorization", fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x",
		os.Getenv("AWS_ACCESS_KEY_ID"), scope, signedNames, signature))
	response, err := httpClient.Do(request)
	if err != nil {
		return "TransportError", err.Error()
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return "TransportError", err.Error()
	}
	if response.StatusCode == http.StatusOK {
		return "OK", ""
	}
	var failure struct {
		Type    string `json:"__type"`
		Message string
	}
	_ = json.Unmarshal(data, &failure)
	return failure.Type[strings.IndexByte(failure.Type, '#')+1:], failure.Message
}

// compileBody returns a function that replaces the placeholders of template.
func compileBody(template string) func() []byte {
	literals, placeholders := placeholderPattern.Split(template, -1), placeholderPattern.FindAllString(template, -1)
	return func() []byte {
		body, callNumber, used := []byte(literals[0]), lastCallNumber.Add(1), []int64{}
		for i, placeholder := range placeholders {
			number := callNumber
			if placeholder != "@U" {
				limit, _ := strconv.ParseInt(placeholder[3:len(placeholder)-1], 10, 64)
				for number = rand.N(limit); placeholder[1] == 'D' && slices.Contains(used, number); {
					number = rand.N(limit)
				}
				if placeholder[1] == 'D' {
					used = append(used, number)
				}
			}
			body = append(strconv.AppendInt(body, number, 10), literals[i+1]...)
		}
		return body
	}
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func (r *classResult) recordAnswer(code, message string, latency, elapsed time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Answers[code]++
	r.latencies = append(r.latencies, latency)
	if code != "OK" && code != "ConditionalCheckFailedException" && code != "TransactionCanceledException" {
		r.LastError = message
	} else if second := int(elapsed.Seconds()); second < len(r.SuccessesBySecond) {
		r.SuccessesBySecond[second]++
	}
}

// sendPermits drops the permits that no client is waiting for.
func sendPermits(permits chan<- struct{}, callsPerSecond float64, endTime time.Time) {
	defer close(permits)
	for permitCount, startTime := 0.0, time.Now(); time.Now().Before(endTime); time.Sleep(time.Millisecond) {
		for ; permitCount < callsPerSecond*time.Since(startTime).Seconds(); permitCount++ {
			select {
			case permits <- struct{}{}:
			default:
			}
		}
	}
}

func main() {
	var config configuration
	if err := json.NewDecoder(os.Stdin).Decode(&config); err != nil {
		log.Fatal(err)
	}
	var clients sync.WaitGroup
	results, startTime := map[string]*classResult{}, time.Now()
	for _, class := range config.Classes {
		result := &classResult{Answers: map[string]int{}, SuccessesBySecond: make([]int, int(config.DurationSeconds))}
		results[class.Name] = result
		buildBody, endpoints, limitSeconds := compileBody(class.Body), config.Endpoints, config.DurationSeconds
		if class.Endpoints != nil {
			endpoints = class.Endpoints
		}
		if class.LimitSeconds > 0 {
			limitSeconds = class.LimitSeconds
		}
		var permits chan struct{}
		if class.CallsPerSecond > 0 {
			permits = make(chan struct{})
			go sendPermits(permits, class.CallsPerSecond, startTime.Add(convertSeconds(limitSeconds)))
		}
		clients.Add(class.ClientCount)
		for range class.ClientCount {
			go func() {
				defer clients.Done()
				time.Sleep(convertSeconds(class.StartSeconds))
				for time.Since(startTime) < convertSeconds(limitSeconds) {
					if permits != nil {
						if _, isOpen := <-permits; !isOpen {
							return
						}
					}
					body, callTime := buildBody(), time.Now()
					code, message := sendCall(endpoints[rand.N(len(endpoints))], class.Operation, body)
					result.recordAnswer(code, message, time.Since(callTime), time.Since(startTime))
					if code == "ThrottlingException" || code == "TransportError" {
						time.Sleep(rand.N(50 * time.Millisecond))
					}
					time.Sleep(convertSeconds(class.PauseSeconds))
				}
			}()
		}
	}
	clients.Wait()
	for _, result := range results {
		slices.Sort(result.latencies)
		if len(result.latencies) > 0 {
			getPercentile := func(percent int) int64 { return result.latencies[(len(result.latencies)-1)*percent/100].Milliseconds() }
			result.MedianMillis, result.P99Millis, result.MaxMillis = getPercentile(50), getPercentile(99), getPercentile(100)
		}
	}
	if err := json.NewEncoder(os.Stdout).Encode(results); err != nil {
		log.Fatal(err)
	}
}
