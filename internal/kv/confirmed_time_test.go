package kv

import (
	"testing"
	"time"
)

func TestConfirmedTimeFollowsOnlyAForwardStepThatLasts(t *testing.T) {
	const step = time.Hour
	for _, stepTime := range []time.Duration{time.Second, ClockConfirmationDelay - time.Second, ClockConfirmationDelay} {
		var history ClockHistory
		history.AddReading(0, time.Unix(0, 0))
		for storeTime := time.Second; storeTime <= stepTime+2*ClockConfirmationDelay; storeTime += time.Second {
			clockTime, age := time.Unix(0, 0).Add(storeTime), storeTime-stepTime
			if age >= 0 {
				clockTime = clockTime.Add(step)
			}
			history.AddReading(storeTime, clockTime)
			lead := history.GetLead(clockTime, storeTime, clockTime).OverConfirmed
			if (age >= 0 && age < ClockConfirmationDelay && lead != step) || (age == 2*ClockConfirmationDelay && lead != 0) {
				t.Fatalf("%v after a step of %v at %v, the lead is %v", age, step, stepTime, lead)
			}
		}
	}
}
