package main

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

func TestClockResetAndItsStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 3})
		for index, step := range []struct {
			clockOffset                    time.Duration
			isConfirmed                    bool
			expectedStatus, expectedOutput string
		}{
			{0, true, "Problems:[]", "needs no reset"},
			{30 * time.Second, true, "Problems:[]", "needs no reset"},
			{0, false, "30s ahead of the store nodes' clocks", "add --yes to set the cluster time back by 30s"},
			{0, false, "Wait 50m0s for the offset to vanish, or run `lamina clock reset`. IsWarning:true", "add --yes"},
			{time.Hour, true, "then run `lamina clock reset`. IsWarning:false", "correct the wrong ones first"},
			{-time.Hour, true, "1h0m0s behind this machine's", "correct the wrong ones first"},
			{0, true, "Action:Run `lamina clock reset`. IsWarning:false", "The cluster time is now"},
			{0, true, "Problems:[]", "needs no reset"},
		} {
			for _, machine := range cluster.Machines {
				machine.SetClockOffset(step.clockOffset)
			}
			time.Sleep(3 * time.Second)
			findings, err := checkClock(t.Context(), cluster.Admin)
			if status := fmt.Sprintf("%+v", findings); err != nil || !strings.Contains(status, step.expectedStatus) {
				t.Errorf("step %d: the status is %s with the error %v, expected %q", index, status, err, step.expectedStatus)
			}
			var output bytes.Buffer
			command := &cobra.Command{}
			command.SetOut(&output)
			err = resetClock(t.Context(), command, cluster.Admin, step.isConfirmed, 5*time.Second)
			if actual := fmt.Sprint(output.String(), err); !strings.Contains(actual, step.expectedOutput) {
				t.Errorf("step %d: the command printed %q, expected %q", index, actual, step.expectedOutput)
			}
		}
		at, err := cluster.Admin.GetReadVersion(t.Context())
		if err != nil || time.Until(at.WallTime).Abs() > time.Second {
			t.Errorf("the read version is %+v with the error %v, expected the time %v", at, err, time.Now())
		}
	})
}
