package sequencer

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// Each of two rounds has the answers of three of five voters.
func TestStepNeedsAMajorityOfAllVoters(t *testing.T) {
	const step = 2 * time.Hour
	for _, testCase := range []struct {
		offsets          []time.Duration
		outage, expected time.Duration
	}{
		{[]time.Duration{0, step, step}, 0, 0},
		{[]time.Duration{0, -step, -step}, 0, 0},
		{[]time.Duration{0, step, step}, 3 * step, 0},
		{[]time.Duration{0, 0, -100 * step}, step, 0},
		{[]time.Duration{step, step, step}, 0, step},
	} {
		synctest.Test(t, func(t *testing.T) {
			var clock medianClock
			lastRecordTime := time.Now().Add(-testCase.outage)
			for range 2 {
				round := &clockRound{startTime: time.Now(), samplesByName: map[string]clockSample{}}
				for voter, offset := range testCase.offsets {
					round.samplesByName[fmt.Sprint(voter)] = clockSample{time.Now().Add(offset), time.Now()}
				}
				clock.rounds = append(clock.rounds, round)
				time.Sleep(clockRoundTimeout)
				clock.evaluateRounds(5, lastRecordTime)
			}
			if actual := time.Until(clock.getTime()); actual != testCase.expected {
				t.Errorf("with %+v the clock is ahead by %v", testCase, actual)
			}
		})
	}
}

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
