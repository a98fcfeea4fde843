//go:build !race

// The race detector allocates, and makes sync.Pool drop values.

package faults

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/valyala/fasthttp"

	"github.com/beacon-ledger/lamina/internal/api"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/pki"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const (
	localSecretKey = "0123456789abcdef"

	accountsDefinition = `{"TableName":"accounts","BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"merchant","AttributeType":"S"}],
		"GlobalSecondaryIndexes":[{"IndexName":"merchants","KeySchema":[{"AttributeName":"merchant","KeyType":"HASH"}],"Projection":{"ProjectionType":"KEYS_ONLY"}}],
		"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"NEW_AND_OLD_IMAGES"}}`
	paymentBody = `{"ClientRequestToken":"NUMBER","TransactItems":[` +
		`{"Put":{"TableName":"accounts","Item":{"id":{"S":"payment-NUMBER"},"merchant":{"S":"m"},"amount":{"N":"5"}},"ConditionExpression":"attribute_not_exists(id)"}},` +
		`{"Update":{"TableName":"accounts","Key":{"id":{"S":"payer"}},"UpdateExpression":"ADD balance :a","ExpressionAttributeValues":{":a":{"N":"-5"}}}},` +
		`{"Update":{"TableName":"accounts","Key":{"id":{"S":"m"}},"UpdateExpression":"ADD balance :a","ExpressionAttributeValues":{":a":{"N":"5"}}}}]}`
)

// startLocalAPINode runs an API node with no background work in this process, and connects to it over HTTPS.
func (c *cluster) startLocalAPINode() (net.Conn, *eventloop.Loop) {
	t := c.t
	identity, err := pki.Load(c.getCertificateDirectory())
	laminatest.RequireNoError(t, err)
	loop, err := eventloop.New()
	laminatest.RequireNoError(t, err)
	t.Cleanup(loop.Close)
	backend := store.ConnectOnLoop(loop, identity.Dial, strings.Split(c.getSeeds(), ","), wire.Location{Zone: "zone-0"})
	t.Cleanup(backend.Close)

	config := api.Config{
		Handler: protocol.NewHandler(table.NewService(table.Config{Store: backend})), Loops: []*eventloop.Loop{loop},
		CredentialsFile:    filepath.Join(c.directory, "keys.toml"),
		TLSCertificateFile: filepath.Join(c.directory, "api.crt"), TLSKeyFile: filepath.Join(c.directory, "api.key"),
	}
	roots := laminatest.WriteCertificate(t, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), config.TLSCertificateFile, config.TLSKeyFile)
	keys := fmt.Appendf(nil, "[[key]]\naccess_key_id = 'test'\nsecret_access_key = %q\nwrite = ['*']\nadmin = ['*']", localSecretKey)
	laminatest.RequireNoError(t, os.WriteFile(config.CredentialsFile, keys, 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	laminatest.RequireNoError(t, err)
	server, err := api.NewServer(listener, config)
	laminatest.RequireNoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context()) }) // A failure shows in the calls.
	t.Cleanup(serving.Wait)
	connection, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{RootCAs: roots})
	laminatest.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection, loop
}

func encodeSignedRequest(t *testing.T, operation, body string) []byte {
	request, err := http.NewRequest(http.MethodPost, "https://127.0.0.1/", strings.NewReader(body))
	laminatest.RequireNoError(t, err)
	request.Header.Set("X-Amz-Target", "DynamoDB_20120810."+operation)
	credentials, digest := aws.Credentials{AccessKeyID: "test", SecretAccessKey: localSecretKey}, fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
	laminatest.RequireNoError(t, v4.NewSigner().SignHTTP(context.Background(), credentials, request, digest, "dynamodb", "us-east-1", time.Now()))
	var encoded bytes.Buffer
	laminatest.RequireNoError(t, request.Write(&encoded))
	return encoded.Bytes()
}

// The counts cover TLS, HTTP, the signature, admission, the table layer and the store client. A call
// that runs alone shares no store message, so a busy node allocates less.
func TestSmallCallsStayOnTheLoopAndWithinTheirAllocations(t *testing.T) {
	const roundCount, callsPerRound = 10, 20
	connection, loop := startCluster(t, clusterOptions{storeRoles: slices.Repeat([]string{allRoles}, 3), hasNoWorkload: true}).startLocalAPINode()
	reader, response := bufio.NewReader(connection), new(fasthttp.Response)
	sendRequest := func(request []byte) {
		_, _ = connection.Write(request) // The read reports a failure.
		if err := response.Read(reader); err != nil || response.StatusCode() != http.StatusOK {
			t.Fatalf("the response is %s, with error %v", response.Body(), err)
		}
	}
	sendRequest(encodeSignedRequest(t, "CreateTable", accountsDefinition))
	for _, test := range []struct {
		operation, body    string
		maxAllocationCount float64
	}{
		{"TransactWriteItems", paymentBody, 108},
		{"GetItem", `{"TableName":"accounts","Key":{"id":{"S":"payer"}}}`, 68},
		{"ExecuteStatement", `{"Statement":"SELECT * FROM accounts WHERE id = ?","Parameters":[{"S":"payer"}]}`, 92},
	} {
		// The best round has no hedged read and no retry.
		allocationCount, detachCount := math.Inf(1), int64(math.MaxInt64)
		for round := range roundCount {
			requests := make(chan []byte, 1+callsPerRound) // AllocsPerRun makes one call more.
			for index := range cap(requests) {
				requests <- encodeSignedRequest(t, test.operation, strings.ReplaceAll(test.body, "NUMBER", fmt.Sprint(round, "-", index)))
			}
			previousCount := loop.GetStatistics().DetachCount
			allocationCount = min(allocationCount, testing.AllocsPerRun(callsPerRound, func() { sendRequest(<-requests) }))
			detachCount = min(detachCount, loop.GetStatistics().DetachCount-previousCount)
		}
		if allocationCount > test.maxAllocationCount || detachCount > 0 {
			t.Errorf("%s makes %v allocations and leaves the loop %d times in a round, expected at most %v and 0",
				test.operation, allocationCount, detachCount, test.maxAllocationCount)
		}
	}
}
