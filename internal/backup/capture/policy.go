package capture

import (
	"context"
	"maps"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// Policy is what the users of the backup need from it.
type Policy struct {
	IsRequired bool
	// RequiredUntil keeps a running backup going until it can restore that time.
	RequiredUntil archive.Second
	Retention     time.Duration
	// PinnedTime, if it is not 0, stays restorable past the retention.
	PinnedTime archive.Second
}

const (
	optionsInterval = time.Minute
	// A node's options outlast it by these store times. A deletion cannot be undone, so a retention lasts longer.
	retentionLifetime  = 24 * time.Hour
	continuityLifetime = 10 * time.Minute
)

// nodeOptions has the options of all recent nodes, each with the store time at which it lapses.
// The coordinator follows those that keep the most, so one node's mistake loses no history.
type nodeOptions struct {
	RetentionDeadlines map[time.Duration]time.Duration
	// ContinuityDeadline is that of the nodes without Config.IsOnDemand.
	ContinuityDeadline time.Duration `json:",omitempty"`
}

// readNodeOptions returns the stored options that have not lapsed, and this node's.
func (r *Runner) readNodeOptions(ctx context.Context, transaction *kv.Transaction) (*nodeOptions, error) {
	options, err := metadata.ReadValue[nodeOptions](ctx, transaction, keys.BackupNodeOptions())
	if err != nil {
		return nil, err
	}
	now := transaction.At.StoreTime
	if options == nil {
		// Release 0.2.0 stored only the coordinator's retention.
		state, _, err := jobs.Read[State](ctx, transaction, keys.BackupCoordinator())
		if err != nil {
			return nil, err
		}
		options = &nodeOptions{RetentionDeadlines: map[time.Duration]time.Duration{state.Retention: now + retentionLifetime}}
	}
	maps.DeleteFunc(options.RetentionDeadlines, func(_, deadline time.Duration) bool { return deadline <= now })
	options.RetentionDeadlines[r.config.Retention] = now + retentionLifetime
	if !r.config.IsOnDemand {
		options.ContinuityDeadline = now + continuityLifetime
	}
	return options, nil
}

// publishOptions keeps this node's options in the store until ctx ends.
func (r *Runner) publishOptions(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		err := jobs.RunTransaction(ctx, r.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
			options, err := r.readNodeOptions(ctx, transaction)
			if err != nil {
				return err
			}
			return metadata.WriteValue(transaction, keys.BackupNodeOptions(), options)
		})
		delay = optionsInterval
		if err != nil {
			delay = retryDelay
		}
	}
}

// updatePolicy adds the nodes' options to the result of Config.UpdatePolicy.
func (r *Runner) updatePolicy(ctx context.Context, transaction *kv.Transaction) (Policy, error) {
	options, err := r.readNodeOptions(ctx, transaction)
	if err != nil {
		return Policy{}, err
	}
	policy, err := r.config.UpdatePolicy(ctx, transaction)
	policy.IsRequired = policy.IsRequired || transaction.At.StoreTime < options.ContinuityDeadline
	for retention := range options.RetentionDeadlines {
		policy.Retention = max(policy.Retention, retention)
	}
	return policy, err
}
