// Package deploy tests the files in the directory deploy: the alert rules, the
// dashboard, the Helm chart and the release archive. It needs promtool, helm and gcc.
// Run it with `go test -tags deploy -count 1 ./test/deploy`.
package deploy
