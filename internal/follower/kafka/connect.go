package kafka

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/beacon-ledger/lamina/internal/follower"
)

const readTimeout time.Duration = 30 * time.Second

// topicReader is a short-lived client, so that no cached metadata outlives a failure.
type topicReader struct {
	admin   *kadm.Client
	options []kgo.Opt
}

func (s *Sink) runWithReader(ctx context.Context, read func(context.Context, *topicReader) error) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	// Other requests retry until ctx ends, and then hide the cause.
	options, err := selectSeedBroker(ctx, s.config.ClientOptions)
	if err != nil {
		return err
	}
	client, err := kgo.NewClient(options...)
	if err != nil {
		return &follower.RefusalError{Cause: err}
	}
	defer client.Close()
	return convertError(read(ctx, &topicReader{kadm.NewClient(client), options}))
}

// selectSeedBroker returns options with only the seed that answers first, since a client returns to each of its
// seeds in turn, and waits 10 s for a silent one. Its error is a refusal only if every seed has refused.
func selectSeedBroker(ctx context.Context, options []kgo.Opt) ([]kgo.Opt, error) {
	client, err := kgo.NewClient(options...)
	if err != nil {
		return nil, &follower.RefusalError{Cause: err}
	}
	seeds, _ := client.OptValue(kgo.SeedBrokers).([]string)
	client.Close()
	var pings sync.WaitGroup
	defer pings.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type pingResult struct {
		options []kgo.Opt
		err     error
	}
	results := make(chan pingResult, len(seeds))
	for _, seed := range seeds {
		pings.Go(func() {
			seedOptions := append(slices.Clone(options), kgo.SeedBrokers(seed))
			client, err := kgo.NewClient(seedOptions...)
			if err == nil {
				defer client.Close()
				err = client.Ping(ctx)
			}
			results <- pingResult{seedOptions, err}
		})
	}
	var failures []error
	for range seeds {
		result := <-results
		if result.err == nil {
			return result.options, nil
		}
		failures = append(failures, result.err)
	}
	err = fmt.Errorf("connect to the brokers: %w", errors.Join(failures...))
	if slices.ContainsFunc(failures, func(failure error) bool { return !follower.IsRefusal(convertError(failure)) }) {
		return nil, err
	}
	return nil, convertError(err)
}

func isAnyOf(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// convertError marks the errors that only a change of the configuration removes.
func convertError(err error) error {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	isPermanent := isAnyOf(err,
		kerr.SaslAuthenticationFailed, kerr.UnsupportedSaslMechanism, kerr.IllegalSaslState,
		kerr.TopicAuthorizationFailed, kerr.TransactionalIDAuthorizationFailed, kerr.ClusterAuthorizationFailed,
		kerr.InvalidTopicException, kerr.PolicyViolation, kerr.InvalidRecord, kerr.InvalidTransactionTimeout,
	)
	if isUntrusted || isPermanent {
		return &follower.RefusalError{Cause: err}
	}
	return err
}
