package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
)

// lostResponseConnection ends when a response arrives.
type lostResponseConnection struct{ net.Conn }

func (c lostResponseConnection) Read(buffer []byte) (int, error) {
	_, _ = c.Conn.Read(buffer)
	return 0, io.EOF
}

// stalledHeadConnection sends only the request line.
type stalledHeadConnection struct {
	net.Conn
	hasWritten bool
}

func (c *stalledHeadConnection) Write(data []byte) (byteCount int, err error) {
	if !c.hasWritten {
		c.hasWritten = true
		_, err = c.Conn.Write(data[:len("POST / HTTP/1.1\r\n")])
	}
	return len(data), err
}

func TestSDKGetsNoClientErrorIfTheRetryOfACommittedWriteStallsInItsHead(t *testing.T) {
	server := startServer(t, Config{Handler: echoHandler, TransferTimeout: time.Second})
	var dialCount atomic.Int32
	config := server.getSDKConfig("KEY", testSecret)
	config.RetryMaxAttempts = 2
	config.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if dialCount.Add(1) == 1 {
			return lostResponseConnection{socket}, err
		}
		return &stalledHeadConnection{Conn: socket}, err
	}}}
	_, err := dynamodb.NewFromConfig(config).PutItem(t.Context(), &dynamodb.PutItemInput{TableName: aws.String("accounts"), Item: map[string]types.AttributeValue{}})
	response, hasResponse := errors.AsType[*awshttp.ResponseError](err)
	if err == nil || dialCount.Load() != 2 || (hasResponse && response.HTTPStatusCode()/100 == 4) {
		t.Errorf("error %v after %d connections, expected an unknown outcome after 2", err, dialCount.Load())
	}
}
