package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os/signal"
	"strings"
	"sync"
	"syscall"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// startSource returns the lines that copyLines writes, and then its error.
func startSource(copyLines func(io.Writer) error) io.Reader {
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(copyLines(writer)) }()
	return reader
}

func createTopic(brokerAndTopic string) error {
	broker, topic, _ := strings.Cut(brokerAndTopic, "/")
	admin, err := kadm.NewOptClient(kgo.SeedBrokers(broker))
	if err != nil {
		return err
	}
	defer admin.Close()
	_, err = admin.CreateTopic(context.Background(), 1, 1, nil, topic)
	return err
}

func copyTopic(lines io.Writer, brokerAndTopic string) error {
	broker, topic, _ := strings.Cut(brokerAndTopic, "/")
	client, err := kgo.NewClient(kgo.SeedBrokers(broker), kgo.ConsumeTopics(topic),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords())
	if err != nil {
		return err
	}
	defer client.Close()
	ctx := context.Background()
	ends, err := kadm.NewClient(client).ListEndOffsets(ctx, topic)
	var text []byte
	for next := int64(0); err == nil && next < ends[topic][0].Offset; {
		fetches := client.PollFetches(ctx)
		text = text[:0]
		for message := range fetches.RecordsAll() {
			next = message.Offset + 1
			if !message.Attrs.IsControl() {
				text = append(append(text, message.Value...), '\n')
			}
		}
		_, writeError := lines.Write(text)
		err = errors.Join(writeError, fetches.Err())
	}
	return err
}

// copyRequests does not deduplicate, so a repeated request fails the check.
func copyRequests(lines io.Writer, address string) error {
	var mutex sync.Mutex
	var body bytes.Buffer
	server := &http.Server{Addr: address, Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		body.Reset()
		_, err := body.ReadFrom(request.Body)
		if err == nil {
			_, err = lines.Write(convertToLines(body.Bytes()))
		}
		if err != nil {
			response.WriteHeader(http.StatusInternalServerError)
		}
	})}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	result := make(chan error, 1)
	go func() { result <- server.ListenAndServe() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return server.Shutdown(context.Background())
	}
}

// convertToLines changes body in place.
func convertToLines(body []byte) []byte {
	text := append(bytes.TrimSuffix(bytes.TrimPrefix(body, []byte(`{"Transactions":[`)), []byte(`]}`)), '\n')
	for rest := text; ; {
		index := bytes.Index(rest, []byte(`,{"Records":[`))
		if index < 0 {
			return text
		}
		rest[index] = '\n'
		rest = rest[index+1:]
	}
}
