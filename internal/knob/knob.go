// Package knob is temporary.
package knob

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"
)

var plans []map[string]int
var period int64 = 4

func parse(m map[string]int, text string) {
	for _, pair := range strings.Split(text, ",") {
		name, value, _ := strings.Cut(pair, "=")
		m[name], _ = strconv.Atoi(value)
	}
}

func init() {
	for _, text := range strings.Split(os.Getenv("X_PLAN"), ";") {
		m := map[string]int{}
		parse(m, os.Getenv("X_BASE"))
		parse(m, text)
		plans = append(plans, m)
	}
	if p, err := strconv.Atoi(os.Getenv("X_PERIOD")); err == nil {
		period = int64(p)
	}
}

func Get(name string, fallback int) int {
	m := plans[0]
	if len(plans) > 1 {
		m = plans[time.Now().Unix()/period%int64(len(plans))]
	}
	if v, ok := m[name]; ok {
		return v
	}
	return fallback
}

func On(name string) bool { return Get(name, 0) != 0 }

func Micros(name string, fallback time.Duration) time.Duration {
	return time.Duration(Get(name, int(fallback/time.Microsecond))) * time.Microsecond
}

func init() {
	if len(plans) > 1 && len(os.Args) > 1 && os.Args[1] == "api" {
		go func() {
			for range time.Tick(50 * time.Millisecond) {
				if n := Get("procs", 4); n != runtime.GOMAXPROCS(0) {
					runtime.GOMAXPROCS(n)
				}
			}
		}()
	}
}
