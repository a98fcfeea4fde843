package sequencer

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestClockStepsOnlyAfterTwoRoundsAgree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock medianClock
		for index, step := range []struct {
			offsets  []time.Duration
			expected time.Duration
		}{
			{[]time.Duration{0, 0, time.Hour}, 0},
			{[]time.Duration{0, time.Hour, time.Hour}, 0}, // one clock was corrected between the two samples
			{[]time.Duration{0, time.Hour}, 0},
			{[]time.Duration{time.Hour, time.Hour, 0}, 0},
			{[]time.Duration{time.Hour, time.Hour, 0}, time.Hour},
		} {
			round := &clockRound{startTime: time.Now(), samplesByName: map[string]clockSample{}}
			for voter, offset := range step.offsets {
				round.samplesByName[fmt.Sprint(voter)] = clockSample{time.Now().Add(offset), time.Now()}
			}
			clock.rounds = append(clock.rounds, round)
			time.Sleep(clockRoundTimeout)
			clock.evaluateRounds(3, time.Now())
			if actual := time.Until(clock.getTime()); actual != step.expected {
				t.Fatalf("after round %d the clock is ahead by %v, expected %v", index, actual, step.expected)
			}
		}
	})
}
