// Package invariants turns on assertions in test binaries, the simulation included.
//
// A seed does not reproduce goroutine scheduling, so the first run that breaks an
// invariant must stop at the cause. A released binary skips the checks: a panic there
// would turn a doubtful assertion into an outage.
//
//	if invariants.Enabled && trimVersion > savedVersion {
//		invariants.Failf("trim version %d is past saved version %d", trimVersion, savedVersion)
//	}
package invariants

import (
	"fmt"
	"runtime/debug"
	"testing"
)

// Enabled is true in a binary that "go test" has built.
var Enabled = testing.Testing()

// Failf ends the process with the caller's stack. It panics on a new goroutine, because
// the callers' recovery of panics would turn the failure into an error response.
func Failf(format string, arguments ...any) {
	go panic(fmt.Sprintf("invariant violated: %s\n%s", fmt.Sprintf(format, arguments...), debug.Stack()))
	select {}
}
