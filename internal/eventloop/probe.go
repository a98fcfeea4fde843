package eventloop

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	_ "unsafe"

	"golang.org/x/sys/unix"
)

//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	pad     [3]byte
	alignme uint64
}

var probeFile = func() *os.File {
	if d := os.Getenv("X_PROBE"); d != "" {
		f, _ := os.Create(fmt.Sprint(d, "/probe-", os.Getpid()))
		return f
	}
	return nil
}()
var probeCount atomic.Int32

func X(name string, def float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("X_"+name), 64); err == nil {
		return v
	}
	return def
}

type probe struct {
	id, tid                      int
	fds                          map[int]int
	yielded, start, second       time.Time
	cpu, wait, longest           time.Duration
	faults                       int64
	job                          func()
	gc                           bool
	moves, turns, gcTurns, parks int
	busy, waited                 time.Duration
}

func (p *probe) sample(tid int) (cpu, wait time.Duration, faults int64) {
	fd, ok := p.fds[tid]
	if !ok {
		fd, _ = unix.Open(fmt.Sprintf("/proc/self/task/%d/schedstat", tid), 0, 0)
		p.fds[tid] = fd
	}
	var b [64]byte
	n := rawPread(fd, b[:])
	f := 0
	for _, c := range b[:n] {
		if c == ' ' {
			f++
		} else if f == 1 {
			wait = wait*10 + time.Duration(c-'0')
		}
	}
	var ts unix.Timespec
	rawClock(&ts)
	return time.Duration(ts.Nano()), wait, 0
}

// turn is called after each poll. slept is the time in it, allowed its timeout.
func (p *probe) turn(slept, allowed time.Duration, parking bool) {
	if probeFile == nil {
		return
	}
	if p.fds == nil {
		p.fds, p.id = map[int]int{}, int(probeCount.Add(1))-1
	}
	now, tid := time.Now(), unix.Gettid()
	cpu, wait, _ := p.sample(tid)
	gc := writeBarrier.enabled
	wall := now.Sub(p.start) - min(slept, allowed)
	dc, dw := cpu-p.cpu, wait-p.wait
	if tid != p.tid {
		dc, dw = -1e6, 0
		p.moves++
	}
	if !p.start.IsZero() {
		p.busy += wall
		p.waited += dw
		if max(wall, dw) > 2*time.Millisecond {
			name := "-"
			if p.job != nil && p.longest > wall/2 {
				name = runtime.FuncForPC(reflect.ValueOf(p.job).Pointer()).Name()
				name = strings.NewReplacer("(*", "", ")", "", "-fm", "").Replace(name[strings.LastIndexByte(name, '.')-8:])
			} else if slept-allowed > wall/2 {
				name = "oversleep"
			}
			fmt.Fprintf(probeFile, "E %d %d %.1f %.1f %.1f %v %s\n", now.UnixMilli(), p.id, max(wall, dw).Seconds()*1e3, dc.Seconds()*1e3, dw.Seconds()*1e3, gc || p.gc, name)
		}
	}
	if xYield && now.Sub(p.yielded) > 4*time.Millisecond {
		p.yielded = now
		goyield()
	}
	p.turns++
	if parking {
		p.parks++
	}
	if now.Sub(p.second) > time.Second {
		fmt.Fprintf(probeFile, "S %d %d %.0f %.0f %d %d %d\n", now.UnixMilli(), p.id, p.busy.Seconds()*1e3, p.waited.Seconds()*1e3, p.turns, p.moves, p.parks)
		p.second, p.busy, p.waited, p.turns, p.moves, p.parks = now, 0, 0, 0, 0, 0
	}
	p.start, p.tid, p.cpu, p.wait, p.gc, p.longest, p.job = now, tid, cpu, wait, gc, 0, nil
}

//go:linkname goyield runtime.goyield
func goyield()

var xYield, xAvoid = X("YIELD", 0) > 0, X("AVOID", 0) > 0

func (s *threadScheduler) avoid() {
	free := s.allowed
	content, _ := os.ReadFile("/proc/net/unix")
	for _, part := range strings.Split(string(content), claimNamespace)[1:] {
		core, _ := strconv.Atoi(strings.Fields(part)[0])
		free.Clear(core)
	}
	if free.Count() == 0 {
		free = s.allowed
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if free == s.free {
		return
	}
	s.free = free
outer:
	for _, id := range listThreadIDs() {
		for _, b := range s.bindings {
			if b.threadID.Load() == int64(id) {
				continue outer
			}
		}
		if id != unix.Gettid() {
			s.resetThreadLocked(id)
		}
	}
}

func Note(k string, d time.Duration) {
	if probeFile != nil {
		fmt.Fprintf(probeFile, "%s %d %d\n", k, time.Now().UnixMilli(), d.Microseconds())
	}
}
