package api

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestConnectionLimitFollowsItsMemory(t *testing.T) {
	server := startServer(t, Config{Handler: protocol.NewHandler(table.NewService(table.Config{Store: kvtest.NewModel()})), MaxConnectionBytes: 5000 << 10})
	laminatest.RequireEqual(t, "MaxConnections", server.config.MaxConnections, 100)
}
