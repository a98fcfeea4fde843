package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/table"
)

// endpointOptions let a command call an API node under an access key. They use only the SDK's
// signer, so no call goes to any address but the given one.
type endpointOptions struct {
	url, caFile, region string
	credentials         aws.Credentials
}

func (o *endpointOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.url, "endpoint", "",
		"URL of an API node, to call it under an access key instead of reading the store")
	o.addAccessFlags(command)
}

func (o *endpointOptions) addAccessFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.credentials.AccessKeyID, "access-key", "lamina", "access key id for --endpoint")
	flags.StringVar(&o.credentials.SecretAccessKey, "secret-key", "",
		"secret key for --endpoint; LAMINA_SECRET_KEY keeps it out of the process list")
	flags.StringVar(&o.caFile, "tls-ca", "",
		"PEM file of the certificate authorities to trust for --endpoint (default: the system's)")
	flags.StringVar(&o.region, "signing-region", "us-east-1", "region in the signature for --endpoint, and so in ARNs")
}

// callOperation sends input as JSON, and decodes the response into output.
func (o *endpointOptions) callOperation(ctx context.Context, operation string, input, output any) error {
	if err := checkEndpointURL(o.url); err != nil {
		return err
	}
	body, err := json.Marshal(input)
	if err != nil {
		return err
	}
	transport, err := o.newTransport()
	if err != nil {
		return err
	}
	defer transport.CloseIdleConnections()
	var response bytes.Buffer
	if err := o.sendCall(ctx, transport, o.url, operation, body, &response); err != nil {
		return fmt.Errorf("call %s: %w", o.url, err)
	}
	return json.Unmarshal(response.Bytes(), output)
}

func checkEndpointURL(text string) error {
	if parsed, err := url.Parse(text); err != nil || parsed.Host == "" ||
		(parsed.Scheme != "http" && parsed.Scheme != "https") {
		return fmt.Errorf("--endpoint %q is not a URL such as https://HOST:PORT", text)
	}
	return nil
}

// newTransport returns a transport that uses no proxy. With HTTP/2, every retry would use the same dead connection.
func (o *endpointOptions) newTransport() (transport *http.Transport, err error) {
	transport = &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(true)
	if o.caFile != "" {
		transport.TLSClientConfig, err = loadClientTLS("--tls-ca", o.caFile)
	}
	return transport, err
}

// responseError is an error response of an API node.
type responseError struct {
	status        int
	code, message string
}

func (e *responseError) Error() string { return e.code + ": " + e.message }

// isRefusal reports whether err is a response that a retry would not change. A retry has a new date, and
// may reach a node with another clock.
func isRefusal(err error) bool {
	failure, isResponse := errors.AsType[*responseError](err)
	return isResponse && failure.status < http.StatusInternalServerError &&
		failure.status != http.StatusRequestTimeout && failure.code != string(table.CodeThrottling) &&
		!auth.IsClockSkewMessage(failure.message)
}

// sendCall writes the body of a successful response to output. It follows no redirect.
func (o *endpointOptions) sendCall(
	ctx context.Context, transport http.RoundTripper, endpointURL, operation string, body []byte, output *bytes.Buffer,
) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpointURL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/x-amz-json-1.0")
	request.Header.Set("X-Amz-Target", "DynamoDB_20120810."+operation)
	// The feed repeats only conditional writes, so each attempt may be its own invocation.
	request.Header.Set("Amz-Sdk-Invocation-Id", rand.Text())
	digest := sha256.Sum256(body)
	err = v4.NewSigner().
		SignHTTP(ctx, o.credentials, request, hex.EncodeToString(digest[:]), "dynamodb", o.region, time.Now())
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		_, err := output.ReadFrom(response.Body)
		return err
	}
	var failure struct {
		Type    string `json:"__type"`
		Message string
	}
	if err := json.NewDecoder(response.Body).Decode(&failure); err != nil || failure.Type == "" {
		return fmt.Errorf("answered %s, which is not a response of an API node", response.Status)
	}
	_, code, _ := strings.Cut(failure.Type, "#")
	return &responseError{response.StatusCode, code, failure.Message}
}

// loadClientTLS returns a configuration that trusts the authorities in caFile, the value of flagName.
func loadClientTLS(flagName, caFile string) (*tls.Config, error) {
	certificates, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", flagName, err)
	}
	config := &tls.Config{RootCAs: x509.NewCertPool(), ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	if !config.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s %s contains no PEM certificate", flagName, caFile)
	}
	return config, nil
}
