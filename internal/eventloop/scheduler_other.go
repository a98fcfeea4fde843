//go:build !linux

package eventloop

// ScheduleThreads does nothing on this system.
func ScheduleThreads(...*Loop) (stop func()) { return func() {} }
