package laminatest

import (
	"reflect"
	"testing"
	"time"
)

// WaitTimeout detects a system that makes no progress. It is not a speed target.
const WaitTimeout = 90 * time.Second

// RequireNoError ends the test if err is not nil.
func RequireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireEqual ends the test unless actual and expected are deeply equal.
func RequireEqual[T any](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", description, actual, expected)
	}
}

// WaitUntil polls check until it returns nil.
func WaitUntil(t *testing.T, description string, check func() error) {
	t.Helper()
	pollUntil(t, WaitTimeout, description, check)
}

func pollUntil(t *testing.T, timeout time.Duration, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting for %s: %v", timeout, description, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}
