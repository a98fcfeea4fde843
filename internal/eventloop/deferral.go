package eventloop

import "time"

// A following loop stops deferring for the last 1 / followerLeadDivisor of a deferral. Unlike the loop that
// ends it, it cannot hold back the tick until it has read its requests.
const followerLeadDivisor time.Duration = 4

// DeferRequestsUntil keeps the sockets of tasks from waking the loop before end. It
// suits a caller that knows that no request can make progress until then.
func (l *Loop) DeferRequestsUntil(end time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deferralEnd = end.Sub(l.startTime)
	l.followerDeferralEnd.Store(int64(l.deferralEnd - max(time.Until(end)/followerLeadDivisor, minRequestPollInterval)))
}

// FollowDeferrals makes l share all but the end of each DeferRequestsUntil of source, from its next poll on.
func (l *Loop) FollowDeferrals(source *Loop) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deferralSource = source
}

func (l *Loop) copyDeferralLocked() {
	if source := l.deferralSource; source != nil {
		l.deferralEnd = l.toInstant(source.startTime.Add(instant(source.followerDeferralEnd.Load())))
	}
}
