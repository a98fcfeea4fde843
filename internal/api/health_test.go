package api

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestExpiringCertificateAndFailedReloadAreProblems(t *testing.T) {
	t.Parallel()
	directory, registry := t.TempDir(), prometheus.NewRegistry()
	config := Config{
		Handler: echoHandler, Registerer: registry, CredentialsFile: filepath.Join(directory, "credentials.toml"),
		TLSCertificateFile: filepath.Join(directory, "api.crt"), TLSKeyFile: filepath.Join(directory, "api.key"),
	}
	writeFile(t, config.CredentialsFile, formatKey("KEY", ""))
	writeCertificate(t, config) // It lasts one hour.
	server := startServer(t, config)
	if problems := server.ListProblems(); len(problems) != 1 || !problems[0].IsWarning || !strings.Contains(problems[0].Message, "expires on") {
		t.Errorf("problems are %v, expected a warning of the certificate's expiry", problems)
	}
	families, err := registry.Gather()
	requireSuccess(t, err)
	var remaining time.Duration
	for _, family := range families {
		if family.GetName() == "lamina_api_certificate_expiry_timestamp_seconds" {
			remaining = time.Until(time.Unix(int64(family.GetMetric()[0].GetGauge().GetValue()), 0))
		}
	}
	if remaining <= 0 || remaining > time.Hour {
		t.Errorf("the metric gives the certificate %v, expected up to an hour", remaining)
	}

	writeFile(t, config.CredentialsFile, formatKey("KEY", "read = oops"))
	waitUntil(t, "the failure is a problem", func() bool { return len(server.ListProblems()) == 2 })
	if problem := server.ListProblems()[0]; problem.IsWarning || !strings.Contains(problem.Message, "credentials.toml") || strings.Contains(problem.Message, testSecret) {
		t.Errorf("the problem is %v, expected one that names the file and holds no secret", problem)
	}
}
