package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
)

// namedLocation reports locationURL as its URL.
type namedLocation struct {
	blob.Location
	locationURL string
}

func (l namedLocation) String() string { return l.locationURL }

func TestS3URLOfRelease020IsMigratedWhileNoChainRuns(t *testing.T) {
	const storedURL, fullURL = "s3://backups/eu west/", "s3://backups/eu%20west/?region=eu-west-1"
	for configuredURL, expectedURL := range map[string]string{fullURL: fullURL, "s3://other/?region=eu-west-1": storedURL} {
		t.Run(configuredURL, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				restartWithURL := func(locationURL string) {
					s.killAPINode()
					s.location = &faultyLocation{Location: namedLocation{s.location.Location, locationURL}}
					s.startAPINode()
				}
				restartWithURL(storedURL)
				s.waitUntil("the state has the URL", func() bool { return s.getStatus().Location == storedURL })
				s.setRecovery("accounts", false)
				s.waitUntil("the chain has stopped", func() bool { return s.getStatus().Chain == nil })
				restartWithURL(configuredURL)
				time.Sleep(30 * time.Second) // The earlier coordinator's lease ends.
				if actualURL := s.getStatus().Location; actualURL != expectedURL {
					t.Errorf("State.Location is %q, expected %q", actualURL, expectedURL)
				}
			})
		})
	}
}
