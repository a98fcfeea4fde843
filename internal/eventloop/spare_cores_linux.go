package eventloop

// CountSpareCores returns how many of the process's cores no busy loop of the machine needs, up to
// maxCount. Without ScheduleThreads that is unknown, and it returns maxCount.
func (l *Loop) CountSpareCores(maxCount int) int {
	poller, isEpoll := l.poller.(*epollPoller)
	if !isEpoll || poller.binding.Load() == nil {
		return maxCount
	}
	return poller.binding.Load().scheduler.countSpareCores(maxCount)
}

// countSpareCores claims the cores briefly. A loop that misses a claim meanwhile gets it in the next interval.
func (s *threadScheduler) countSpareCores(maxCount int) int {
	s.mutex.Lock()
	allowed, spareCount := s.allowed, 0
	for _, b := range s.bindings {
		if b.lacksCore {
			spareCount--
		}
	}
	s.mutex.Unlock()
	for ; spareCount < maxCount; spareCount++ {
		claim := claimCore(s.namespace, &allowed, 0)
		if claim == nil {
			break
		}
		claim.release()
		allowed.Clear(claim.core)
	}
	return max(spareCount, 0)
}
