// Package browser tests the status page of a real cluster in Chromium or Chrome.
// Run it with `go test -tags browser -count 1 ./test/browser`. With -screenshots DIRECTORY,
// it saves the page at each step.
package browser
