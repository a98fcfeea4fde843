package eventloop

import "testing"

func TestPollerThatMayNotHoldProcessorParksWhenBusy(t *testing.T) {
	created, err := newSystemPoller(false)
	if err != nil {
		t.Fatal(err)
	}
	defer created.close()
	p := created.(*epollPoller)
	p.setShortSleepCount(minShortSleepCount)
	p.wake()
	p.collectEvents(maxShortSleep, false)
	if !p.isParkingEnabled {
		t.Errorf("the poller did not park after %d short sleeps", minShortSleepCount)
	}
}
