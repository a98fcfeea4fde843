package follower

const (
	HedgeDelay   = hedgeDelay
	WindowFactor = windowFactor
)
