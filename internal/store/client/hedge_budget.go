package client

// These are the credits and bursts of the client's two peerhealth.HedgeBudget.
const (
	// In the long run about a fifth of the read messages are hedged at most. The
	// burst covers the messages in flight when a node fails.
	hedgeCreditPerRead = 2
	readHedgeBurst     = 200

	// In the long run the budget allows one hedge for two batches, which adds a sixth to the load of the log nodes.
	hedgeCreditPerBatch = 5
	appendHedgeBurst    = 16
)
