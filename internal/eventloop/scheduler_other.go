//go:build !linux

package eventloop

// ScheduleThreads does nothing on this system.
func ScheduleThreads(...*Loop) (stop func()) { return func() {} }

// CountSpareCores returns maxCount, because only Linux pins loops.
func (l *Loop) CountSpareCores(maxCount int) int { return maxCount }
