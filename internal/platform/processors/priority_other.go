//go:build !linux

package processors

// LowerPriority does nothing, because only Linux has a nice value for each thread.
func LowerPriority() {}

// YieldCore does nothing, because only Linux pins event loops to cores.
func YieldCore() {}
