package sequencer

import (
	"testing"
	"time"
)

func TestRetainedBytesFollowTheUntrimmedRecords(t *testing.T) {
	t.Parallel()
	runCluster(t, 1, 0, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		time.Sleep(4 * verdictRetention)
		untrimmedBytes := node.GetState().RetainedBytes
		if err := c.trimOrder(node); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if actual := node.GetState().RetainedBytes; actual < untrimmedBytes/5 || actual > untrimmedBytes/2 {
			t.Errorf("%d bytes are retained after the trim, expected about a quarter of %d", actual, untrimmedBytes)
		}
	})
}
