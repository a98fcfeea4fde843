package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/durable"
	"github.com/beacon-ledger/lamina/internal/pki"
	"github.com/beacon-ledger/lamina/internal/store"
)

// StartGateVariable, when set, makes a node wait for the end of its standard
// input before it starts. That lets nodes.json exist before any node serves.
const StartGateVariable = "LAMINA_START_GATE"

const (
	startTimeout = time.Minute
	stopTimeout  = 20 * time.Second
)

// Run starts the nodes, writes nodes.json, and stops the nodes when ctx ends.
// It neither returns nor restarts a node when one exits.
func Run(ctx context.Context, options Options, logger *slog.Logger) error {
	if err := options.validate(); err != nil {
		return err
	}
	if err := pki.Create(options.getCertificateDirectory()); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(options.Directory, "LOCK"))
	if err != nil {
		return fmt.Errorf("cannot lock data directory %s; is another cluster using it? %w", options.Directory, err)
	}
	defer lock.Close()

	// The API nodes start last and stop first, so that their calls find a store.
	var storeGroup, apiGroup processGroup
	defer storeGroup.stop()
	defer apiGroup.stop()
	nodes := options.planNodes()
	for i := range nodes {
		group := &storeGroup
		if i < options.APINodeCount {
			group = &apiGroup
		}
		if err := group.startProcess(&nodes[i], options.Directory, logger); err != nil {
			return err
		}
	}
	listing, _ := json.MarshalIndent(nodes, "", "  ") // Node has no field that can fail
	if err := durable.WriteFile(vfs.Default, filepath.Join(options.Directory, "nodes.json"), listing); err != nil {
		return err
	}
	storeGroup.openGates()
	if err := waitForStore(ctx, &options); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return fmt.Errorf("the store did not start; see the logs in %s: %w", options.Directory, err)
	}
	apiGroup.openGates()
	logger.Info("cluster is running", "endpoint", "http://"+nodes[0].Address, "directory", options.Directory)
	<-ctx.Done()
	return nil
}

func waitForStore(ctx context.Context, options *Options) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	identity, err := pki.Load(options.getCertificateDirectory())
	if err != nil {
		return err
	}
	connection := store.Connect(identity.Dial, options.getStoreAddresses(), "")
	defer connection.Close()
	return connection.InitializeAndWait(ctx, options.getStoreAddresses())
}

// processGroup is a set of node processes that start and stop together.
type processGroup struct {
	gates   []func() error
	cancels []context.CancelFunc
	waiters sync.WaitGroup
}

func (g *processGroup) startProcess(node *Node, logDirectory string, logger *slog.Logger) error {
	logFile, err := os.OpenFile(filepath.Join(logDirectory, node.Name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	ctx, cancel := context.WithCancel(context.Background())
	g.cancels = append(g.cancels, cancel)
	command := exec.CommandContext(ctx, node.Argv[0], node.Argv[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), StartGateVariable+"=1"), logFile, logFile
	command.WaitDelay = stopTimeout
	command.Cancel = func() error {
		// SIGCONT lets a paused node see the SIGTERM.
		return errors.Join(command.Process.Signal(syscall.SIGTERM), command.Process.Signal(syscall.SIGCONT))
	}
	gate, err := command.StdinPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	node.PID, g.gates = command.Process.Pid, append(g.gates, gate.Close)
	g.waiters.Go(func() {
		if err := command.Wait(); ctx.Err() == nil {
			logger.Warn("node exited", "node", node.Name, "error", err, "log", logFile.Name())
		}
	})
	return nil
}

func (g *processGroup) openGates() {
	for _, closeInput := range g.gates {
		_ = closeInput() // fails only if the process has exited, which is logged
	}
}

func (g *processGroup) stop() {
	for _, cancel := range g.cancels {
		cancel()
	}
	g.waiters.Wait()
}
