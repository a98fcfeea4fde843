package runtimetune

// While a process makes system calls, the Go runtime's monitor thread wakes about
// 5,000 times a second, which takes a sixth of a virtual core. This file gives that
// thread, the first that the runtime creates, a timer slack of 1 ms. Without
// privileges, inheritance is the only way to set another thread's slack.

/*
#cgo LDFLAGS: -Wl,-wrap,pthread_create

#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>

static const unsigned long monitorSlackNanoseconds = 1000000;

int __real_pthread_create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);

int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *), void *argument) {
	static unsigned long processSlackNanoseconds; // 0 until the first call, when there is one thread
	unsigned long ownSlackNanoseconds = prctl(PR_GET_TIMERSLACK), childSlackNanoseconds = processSlackNanoseconds;
	if (processSlackNanoseconds == 0) {
		processSlackNanoseconds = ownSlackNanoseconds;
		const char *isEnabled = getenv("LAMINA_RUNTIME_TUNING");
		childSlackNanoseconds = isEnabled != NULL && strcmp(isEnabled, "false") == 0 ? ownSlackNanoseconds : monitorSlackNanoseconds;
	}
	prctl(PR_SET_TIMERSLACK, childSlackNanoseconds); // the monitor creates threads too
	int result = __real_pthread_create(thread, attributes, start, argument);
	prctl(PR_SET_TIMERSLACK, ownSlackNanoseconds);
	return result;
}
*/
import "C"

import (
	"os"
	"syscall"
)

// removeTimerSlack replaces the process, because the monitor thread starts before any flag is parsed.
func removeTimerSlack() error {
	if os.Getenv(EnvironmentVariable) == "false" {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.Setenv(EnvironmentVariable, "false"); err != nil {
		return err
	}
	return syscall.Exec(executable, os.Args, os.Environ())
}
