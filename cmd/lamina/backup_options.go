package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// methodSaveLog asks an API node to save a part of the backup's log.
const methodSaveLog rpc.Method = 129

const (
	minBackupRetention   = time.Minute
	localBackupDirectory = "backup"
)

// backupOptions configure the backups, exports and imports of an API node.
type backupOptions struct {
	locationURL string
	retention   time.Duration
	isOnDemand  bool
	buckets     []string
	// isLocal is set in `lamina dev`. Elsewhere, the absence of a bucket's directory may mean that its volume is unmounted.
	isLocal bool
	// clusterID is that of the certificates. In `lamina dev` it is the result of resolveDevClusterID.
	clusterID string
}

func (o *backupOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.locationURL, "backup-url", "", "directory or s3://BUCKET/PREFIX for the continuous backup; the same on every API node")
	flags.DurationVar(&o.retention, "backup-retention", backup.DefaultRetention, "time for which the cluster stays restorable; a table's longer recovery period extends it")
	flags.BoolVar(&o.isOnDemand, "backup-on-demand", false, "back up only while a table has point-in-time recovery, or CreateBackup needs it")
	flags.StringArrayVar(&o.buckets, "bucket", nil, "NAME=URL of a directory or S3 location that exports and imports may name as S3Bucket; repeatable")
}

// setLocalDefault gives a node with no --backup-url the location that a local data directory offers.
func (o *backupOptions) setLocalDefault(dataDirectory string) {
	o.isLocal = true
	if o.locationURL == "" {
		o.locationURL, o.isOnDemand = filepath.Join(dataDirectory, localBackupDirectory), true
	}
}

// getBackupArguments is setLocalDefault for the API nodes of `lamina cluster`, which also get apiArguments.
func getBackupArguments(dataDirectory, locationURL string, apiArguments []string) []string {
	switch {
	case slices.ContainsFunc(apiArguments, func(argument string) bool { return strings.HasPrefix(argument, "--backup-url") }):
		return nil
	case locationURL != "":
		return []string{"--backup-url", locationURL}
	default:
		return []string{"--backup-url", filepath.Join(dataDirectory, localBackupDirectory), "--backup-on-demand"}
	}
}

// checkBackups is the status check of a built-in store.
func checkBackups(ctx context.Context, backend kv.Store) (health.Findings, error) {
	if err := restore.CheckComplete(ctx, backend); errors.Is(err, restore.ErrIncomplete) {
		problem := health.Problem{Message: "the cluster serves nothing, because its restore is not complete", Action: "Let `lamina restore` finish, or run it again."}
		return health.Findings{Problems: []health.Problem{problem}}, nil
	}
	return capture.CheckHealth(ctx, backend)
}

// configureService opens the locations, without contacting them. peers may be nil.
func (o *backupOptions) configureService(ctx context.Context, config *table.Config, backend kv.Store, peers *peerEndpoint) (err error) {
	config.Buckets, err = blob.OpenBuckets(ctx, o.buckets)
	if err != nil {
		return fmt.Errorf("--bucket: %w", err)
	}
	if o.isLocal {
		config.Buckets.CreateDirectories()
	}
	connection, isBuiltIn := backend.(*store.Connection)
	switch {
	case o.locationURL == "":
		return nil
	case !isBuiltIn:
		return errors.New("--backup-url needs the built-in store; back up FoundationDB with its own tool, fdbbackup")
	case o.retention < minBackupRetention:
		return fmt.Errorf("--backup-retention must be at least %v, such as 168h", minBackupRetention)
	}
	config.Backup = backup.Options{Feed: connection.Feed, ClusterID: o.clusterID, Retention: o.retention, IsOnDemand: o.isOnDemand}
	config.Backup.Location, err = blob.Open(ctx, o.locationURL)
	if err != nil {
		return fmt.Errorf("--backup-url: %w", err)
	}
	if err := config.Buckets.CheckDisjoint(config.Backup.Location); err != nil {
		return fmt.Errorf("--bucket and the backup's location: %w", err)
	}
	if peers != nil {
		config.Backup.CallPeer = func(ctx context.Context, address string, message []byte) ([]byte, error) {
			return peers.client.Call(ctx, address, methodSaveLog, message)
		}
	}
	return nil
}
