package main

import (
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/follower/kafka"
	"github.com/beacon-ledger/lamina/internal/follower/webhook"
	"github.com/beacon-ledger/lamina/internal/platform/loopback"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// sinkSecretVariable has no flag, because other users can read a command line.
const sinkSecretVariable string = "LAMINA_TO_SECRET"

// webhookWriteBufferBytes holds a request of the default size. Any more is sent in writes of 32 KiB.
const webhookWriteBufferBytes int = 1<<20 + 4<<10

var errSinkURL error = errors.New("--to is not a URL such as kafka://HOST:PORT,.../TOPIC, " +
	"kafka+tls://USER@HOST:PORT,.../TOPIC or https://HOST/PATH")

// sinkOptions select the destination of a feed. No error repeats the URL, which may hold a secret.
type sinkOptions struct {
	outputPath, cursorPath string

	url, secretPath                  string
	caPath, certificatePath, keyPath string

	saslMechanism string
	isUnordered   bool

	name, cursorTableName string
	maxRequestSize        byteSize
}

// The flags that only some destinations use.
var (
	lineSinkFlags    []string = []string{"output", "cursor-file"}
	networkSinkFlags []string = []string{"to-secret-file", "to-tls-ca", "to-tls-cert", "to-tls-key"}
	kafkaSinkFlags   []string = []string{"kafka-sasl", "kafka-unordered"}
	webhookSinkFlags []string = []string{"webhook-name", "webhook-cursor-table", "webhook-request-size"}
)

func (o *sinkOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.outputPath, "output", "",
		"append to this file, and continue after its last line on a restart, so that it has each transaction once")
	flags.StringVar(&o.cursorPath, "cursor-file", "",
		"save the cursor here each second, and continue from it; refused for a pipe (default with --output: its name + .cursor)")
	flags.StringVar(&o.url, "to", "",
		"send to kafka://HOST:PORT,.../TOPIC, kafka+tls://..., https://HOST/PATH or http://...; "+
			"USER@ before HOST selects SASL or basic authentication")
	flags.StringVar(&o.secretPath, "to-secret-file", "",
		"file with the password of USER, or a webhook's bearer token (default: the variable "+sinkSecretVariable+")")
	flags.StringVar(&o.caPath, "to-tls-ca", "",
		"PEM file of the certificate authorities to trust for --to (default: the system's)")
	flags.StringVar(&o.certificatePath, "to-tls-cert", "", "PEM file of a client certificate for --to")
	flags.StringVar(&o.keyPath, "to-tls-key", "", "PEM file of that certificate's key")
	flags.StringVar(&o.saslMechanism, "kafka-sasl", "scram-sha-512", "scram-sha-512, scram-sha-256 or plain")
	flags.BoolVar(&o.isUnordered, "kafka-unordered", false,
		"spread the transactions over all partitions, instead of keeping their order in partition 0")
	flags.StringVar(&o.name, "webhook-name", "", "name under which a webhook's cursor is saved (required)")
	flags.StringVar(&o.cursorTableName, "webhook-cursor-table", "lamina-feed-cursors",
		"table for that cursor; it is created if it is missing")
	o.maxRequestSize = 1 << 20
	flags.Var(&o.maxRequestSize, "webhook-request-size", "limit on a request that has several transactions")
}

// openSink returns the destination. A webhook's cursor is saved through client.
func (o *sinkOptions) openSink(
	command *cobra.Command, config follower.Config, client *follower.Client,
) (follower.Sink, error) {
	scheme, _, _ := strings.Cut(o.url, "://")
	switch {
	case o.url == "" && !command.Flags().Changed("to"):
		if err := refuseFlags(command, "without --to", networkSinkFlags, kafkaSinkFlags, webhookSinkFlags); err != nil {
			return nil, err
		}
		return follower.OpenLineSink(command.OutOrStdout(), o.outputPath, o.cursorPath)
	case scheme == "kafka" || scheme == "kafka+tls":
		if err := refuseFlags(command, "with Kafka", lineSinkFlags, webhookSinkFlags); err != nil {
			return nil, err
		}
		return o.openKafkaSink(config, scheme == "kafka+tls")
	case scheme == "http" || scheme == "https":
		if err := refuseFlags(command, "with a webhook", lineSinkFlags, kafkaSinkFlags); err != nil {
			return nil, err
		}
		return o.openWebhookSink(config, client)
	}
	return nil, errSinkURL
}

func refuseFlags(command *cobra.Command, circumstance string, nameLists ...[]string) error {
	for _, name := range slices.Concat(nameLists...) {
		if command.Flags().Changed(name) {
			return fmt.Errorf("--%s has no effect %s", name, circumstance)
		}
	}
	return nil
}

func (o *sinkOptions) openKafkaSink(config follower.Config, usesTLS bool) (follower.Sink, error) {
	// url.Parse refuses a list of hosts, so it gets the first one.
	_, rest, _ := strings.Cut(o.url, "://")
	authority, topic, _ := strings.Cut(rest, "/")
	hostsIndex := strings.LastIndexByte(authority, '@') + 1
	brokers := strings.Split(authority[hostsIndex:], ",")
	parsed, err := url.Parse("kafka://" + authority[:hostsIndex] + brokers[0])
	if err != nil || slices.Contains(brokers, "") || topic == "" || strings.ContainsAny(topic, "/?#@") {
		return nil, errSinkURL
	}
	secret, err := o.readSecret(parsed.User)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := o.loadTLS(usesTLS)
	if err != nil {
		return nil, err
	}
	options := []kgo.Opt{kgo.SeedBrokers(brokers...), kgo.ClientID("lamina-feed"), kgo.DisableClientMetrics()}
	if usesTLS {
		options = append(options, kgo.DialTLSConfig(tlsConfig))
	}
	if secret != "" {
		mechanism, err := o.chooseSASLMechanism(parsed.User.Username(), secret, usesTLS)
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.SASL(mechanism))
	}
	sequenceNumber, _, _ := strings.Cut(config.From, "-")
	if _, isPosition := stream.ParseSequenceNumber(sequenceNumber); !isPosition {
		sequenceNumber = ""
	}
	return kafka.NewSink(
		kafka.Config{Topic: topic, ClientOptions: options, IsUnordered: o.isUnordered, AppendAfter: sequenceNumber}), nil
}

func (o *sinkOptions) chooseSASLMechanism(user, password string, usesTLS bool) (sasl.Mechanism, error) {
	if user == "" {
		return nil, errors.New("a secret for Kafka needs a user, as in --to kafka+tls://USER@HOST:PORT/TOPIC")
	}
	switch strings.ToLower(o.saslMechanism) {
	case "scram-sha-512":
		return scram.Auth{User: user, Pass: password}.AsSha512Mechanism(), nil
	case "scram-sha-256":
		return scram.Auth{User: user, Pass: password}.AsSha256Mechanism(), nil
	case "plain":
		if !usesTLS {
			return nil, errors.New("--kafka-sasl plain would send the password unencrypted; use kafka+tls://")
		}
		return plain.Auth{User: user, Pass: password}.AsMechanism(), nil
	}
	return nil, fmt.Errorf("--kafka-sasl is %q; it must be scram-sha-512, scram-sha-256 or plain", o.saslMechanism)
}

func (o *sinkOptions) openWebhookSink(config follower.Config, client *follower.Client) (follower.Sink, error) {
	parsed, err := url.Parse(o.url)
	switch {
	case err != nil || parsed.Hostname() == "":
		return nil, errSinkURL
	case o.name == "":
		return nil, errors.New("--webhook-name is required: the cursor is saved under it")
	case slices.ContainsFunc(config.TableNames, func(name string) bool {
		return name == o.cursorTableName || strings.HasSuffix(name, "/"+o.cursorTableName)
	}):
		return nil, fmt.Errorf("--tables has the cursor table %s, so each save would be another change",
			o.cursorTableName)
	}
	secret, err := o.readSecret(parsed.User)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := o.loadTLS(parsed.Scheme == "https")
	if err != nil {
		return nil, err
	}
	var authorization string
	switch {
	case secret == "":
	case parsed.Scheme == "http" && !loopback.IsHost(parsed.Host):
		return nil, errors.New("--to would send the secret unencrypted; use https://")
	case parsed.User != nil:
		authorization = "Basic " + base64.StdEncoding.EncodeToString([]byte(parsed.User.Username()+":"+secret))
	default:
		authorization = "Bearer " + secret
	}
	return webhook.NewSink(webhook.Config{
		URL: parsed, Authorization: authorization, MaxRequestBytes: int(min(o.maxRequestSize, 1<<30)),
		Transport:     newWebhookTransport(parsed.Host, tlsConfig),
		CallOperation: client.CallOperation, TableName: o.cursorTableName, Name: o.name, Logger: config.Logger,
		ReplacedCursor: config.ReplacedCursor,
	}), nil
}

func newWebhookTransport(host string, tlsConfig *tls.Config) *http.Transport {
	transport := &http.Transport{TLSClientConfig: tlsConfig, WriteBufferSize: webhookWriteBufferBytes}
	if !loopback.IsHost(host) { // ProxyFromEnvironment exempts fewer spellings of loopback.
		transport.Proxy = http.ProxyFromEnvironment
	}
	return transport
}

// readSecret returns "" if there is none. user is the URL's, or nil.
func (o *sinkOptions) readSecret(user *url.Userinfo) (string, error) {
	const sources = "--to-secret-file or " + sinkSecretVariable
	if _, hasPassword := user.Password(); hasPassword {
		return "", errors.New("--to has a password, which other users could read; move it to " + sources)
	}
	secret := os.Getenv(sinkSecretVariable)
	if o.secretPath != "" {
		content, err := os.ReadFile(o.secretPath)
		if err != nil {
			return "", fmt.Errorf("read --to-secret-file: %w", err)
		}
		secret = string(content)
	}
	switch secret = strings.TrimSpace(strings.TrimPrefix(secret, "\uFEFF")); {
	case secret == "" && (user != nil || o.secretPath != ""):
		return "", errors.New("the secret for --to is empty; put it in " + sources)
	case strings.ContainsFunc(secret, unicode.IsControl):
		return "", errors.New("the secret for --to must be one line of UTF-8, without control characters")
	}
	return secret, nil
}

func (o *sinkOptions) loadTLS(usesTLS bool) (config *tls.Config, err error) {
	if !usesTLS && o.caPath+o.certificatePath+o.keyPath != "" {
		return nil, errors.New("the --to-tls flags need kafka+tls:// or https:// in --to")
	}
	config = new(tls.Config)
	if o.caPath != "" {
		config, err = loadClientTLS("--to-tls-ca", o.caPath)
		if err != nil {
			return nil, err
		}
	}
	if o.certificatePath+o.keyPath != "" {
		// Each handshake reads the files, which a renewal replaces. A resumed session would keep the old certificate.
		config.ClientSessionCache = nil
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			certificate, err := tls.LoadX509KeyPair(o.certificatePath, o.keyPath)
			if err != nil {
				return nil, fmt.Errorf("load --to-tls-cert and --to-tls-key: %w", err)
			}
			return &certificate, nil
		}
		if _, err := config.GetClientCertificate(nil); err != nil {
			return nil, err
		}
	}
	return config, nil
}
