package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestBadOptionNamesItsFixAndCreatesNothing(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "absent")
	for commandLine, expected := range map[string]string{
		"api --listen 0.0.0.0:0 --stream-retention 0s":             "Error: credentials are needed",
		"dev --listen :0 --request-timeout 1h --data-dir DIR":      "Error: credentials are needed",
		"dev --listen :0 --credentials-file FILE --data-dir DIR":   "--allow-plain-http",
		"dev --listen 8000 --data-dir DIR":                         "--listen expects HOST:PORT",
		"api --slow-call-threshold 0s":                             "must be a positive duration",
		"api --request-timeout 1m":                                 "at most 30s",
		"api --max-in-flight-bytes 256":                            "at least 32 MiB",
		"api --max-in-flight-requests 0":                           "at least 1",
		"api --stream-retention 7d":                                "lamina api --help",
		"api":                                                      "--join is required",
		"store --zone a --data-dir DIR --cache-size 8":             "give a unit",
		"store --zone a --data-dir DIR --roles cache":              "choose from",
		"cluster --store-nodes 2 --data-dir DIR":                   "at least 3",
		"verify --data-dir DIR":                                    "is not a data directory",
		"verify --data-dir DIR --fdb-cluster-file DIR/fdb.cluster": "set one of them",
		"status --certs-dir DIR":                                   "--join is required",
		"lookup --data-dir DIR":                                    "lamina lookup TOKEN",
		"recover --data-dir DIR":                                   "--accept-data-loss",
		"recover --data-dir DIR --dry-run":                         "data directory of a store node",
		"certs rotate-ca --certs-dir DIR":                          "lamina certs create",
	} {
		arguments := strings.Fields(commandLine)
		for i := range arguments {
			arguments[i] = strings.Replace(arguments[i], "DIR", directory, 1)
		}
		requireContains(t, runCommand(t, 1, arguments...), expected)
		if _, err := os.Stat(directory); err == nil {
			t.Fatalf("lamina %s created its directory", commandLine)
		}
	}
}
