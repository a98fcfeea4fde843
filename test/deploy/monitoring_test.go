//go:build deploy

package deploy

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestMain(m *testing.M) { laminatest.RunTests(m) }

// runCommand returns the standard output of a command that runs in the repository's root.
func runCommand(t *testing.T, executable string, arguments ...string) string {
	t.Helper()
	command := laminatest.NewCommand(t, executable, arguments...)
	command.Dir, command.Stderr = "../..", t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", executable, arguments, err, output)
	}
	return string(output)
}

func TestAlertsFireWhenExpected(t *testing.T) {
	runCommand(t, "promtool", "check", "rules", "deploy/alerts.yml")
	runCommand(t, "promtool", "test", "rules", "test/deploy/testdata/alerts_test.yml")
}

// A test in cmd/lamina checks the metrics' names.
func TestDashboardQueriesAreValid(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	laminatest.RequireNoError(t, json.Unmarshal([]byte(laminatest.ReadFile(t, "../../deploy/grafana-dashboard.json")), &dashboard))
	var rules []map[string]string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules = append(rules, map[string]string{"record": "query", "expr": strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")})
		}
	}
	if len(rules) == 0 {
		t.Fatal("the dashboard has no query")
	}
	encoded, err := json.Marshal(map[string]any{"groups": []any{map[string]any{"name": "dashboard", "rules": rules}}})
	laminatest.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "rules.yml")
	laminatest.RequireNoError(t, os.WriteFile(path, encoded, 0o600))
	runCommand(t, "promtool", "check", "rules", "--lint=none", path)
}
