package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/spf13/cobra"
)

// endpointOptions let a command call an API node under an access key.
type endpointOptions struct {
	url, caFile string
	credentials aws.Credentials
}

func (o *endpointOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.url, "endpoint", "", "URL of an API node, to call it under an access key instead of reading the store")
	flags.StringVar(&o.credentials.AccessKeyID, "access-key", "lamina", "access key id for --endpoint")
	flags.StringVar(&o.credentials.SecretAccessKey, "secret-key", "", "secret key for --endpoint; LAMINA_SECRET_KEY keeps it out of the process list")
	flags.StringVar(&o.caFile, "tls-ca", "", "PEM file of the certificate authorities to trust for --endpoint (default: the system's)")
}

// callOperation sends input as JSON, and decodes the response into output.
func (o *endpointOptions) callOperation(ctx context.Context, operation string, input, output any) error {
	request, err := o.buildRequest(ctx, operation, input)
	if err != nil {
		return err
	}
	transport := &http.Transport{DisableKeepAlives: true}
	if o.caFile != "" {
		transport.TLSClientConfig, err = loadClientTLS(o.caFile)
		if err != nil {
			return err
		}
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("call %s: %w", o.url, err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return json.NewDecoder(response.Body).Decode(output)
	}
	var failure struct {
		Type    string `json:"__type"`
		Message string
	}
	if err := json.NewDecoder(response.Body).Decode(&failure); err != nil {
		return fmt.Errorf("%s answered %s, which is not a response of an API node", o.url, response.Status)
	}
	_, code, _ := strings.Cut(failure.Type, "#")
	return fmt.Errorf("%s: %s", code, failure.Message)
}

func (o *endpointOptions) buildRequest(ctx context.Context, operation string, input any) (*http.Request, error) {
	body, err := json.Marshal(input)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, o.url, bytes.NewReader(body))
	if err != nil || (request.URL.Scheme != "http" && request.URL.Scheme != "https") {
		return nil, fmt.Errorf("--endpoint %q is not a URL such as https://HOST:PORT", o.url)
	}
	request.Header.Set("Content-Type", "application/x-amz-json-1.0")
	request.Header.Set("X-Amz-Target", "DynamoDB_20120810."+operation)
	digest := sha256.Sum256(body)
	return request, v4.NewSigner().SignHTTP(ctx, o.credentials, request, hex.EncodeToString(digest[:]), "dynamodb", "us-east-1", time.Now())
}

// loadClientTLS returns a configuration that trusts the authorities in the file of --tls-ca.
func loadClientTLS(caFile string) (*tls.Config, error) {
	certificates, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read --tls-ca: %w", err)
	}
	config := &tls.Config{RootCAs: x509.NewCertPool(), ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	if !config.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("--tls-ca %s contains no PEM certificate", caFile)
	}
	return config, nil
}
