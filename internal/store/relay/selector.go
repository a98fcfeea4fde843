package relay

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/store/peerhealth"
)

// failureAvoidance is how long a relay that has failed is not used. Each new attempt can cost a hedge.
const failureAvoidance = 2 * time.Second

// Selector chooses a relay by its health. Its zero value is ready, and it is safe for concurrent use.
type Selector struct{ health peerhealth.Tracker }

// IsUsable reports whether address names a relay that has not failed recently.
func (s *Selector) IsUsable(address string) bool {
	return address != "" && time.Since(s.health.GetFailureTime(address)) >= failureAvoidance
}

// RecordFailure notes that the relay at address has failed or been late.
func (s *Selector) RecordFailure(address string) { s.health.RecordFailure(address) }
