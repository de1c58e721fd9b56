// Package lowly is a trial of ways to run job work behind reads and ingest.
package lowly

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var (
	how, where = os.Getenv("HOW"), os.Getenv("WHERE")
	usual      = unix.SchedAttr{Runtime: uint64(Number("SLICE", 0)) * 1000}
)

// Number reads a trial's setting.
func Number(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return otherwise
}

// Start gives every thread the usual setting.
func Start() {
	tasks, _ := os.ReadDir("/proc/self/task")
	for _, t := range tasks {
		tid, _ := strconv.Atoi(t.Name())
		attr := usual
		_ = unix.SchedSetAttr(tid, &attr, 0)
	}
}

// Enter lowers the calling goroutine, if the trial covers this kind of work.
func Enter(kind string) (leave func()) {
	if !strings.Contains(where, kind) {
		return func() {}
	}
	runtime.LockOSThread()
	attr := map[string]unix.SchedAttr{
		"nice": {Nice: 10}, "nice3": {Nice: 3}, "idle": {Policy: unix.SCHED_IDLE}, "slice": {Runtime: 20e6}, "batch": {Policy: unix.SCHED_BATCH, Runtime: 3e6},
	}[how]
	_ = unix.SchedSetAttr(0, &attr, 0)
	return func() {
		attr := usual
		_ = unix.SchedSetAttr(0, &attr, 0)
		runtime.UnlockOSThread()
	}
}

var (
	mu     sync.Mutex
	inHand int
	clear  = make(chan struct{})
	most   = time.Duration(Number("YIELD", 0)) * time.Millisecond
)

func Urgent() func() {
	mu.Lock()
	defer mu.Unlock()
	if inHand++; inHand == 1 {
		clear = make(chan struct{})
	}
	return func() {
		mu.Lock()
		defer mu.Unlock()
		if inHand--; inHand == 0 {
			close(clear)
		}
	}
}

func Yield(kind string) {
	mu.Lock()
	n, c := inHand, clear
	mu.Unlock()
	if n > 0 && most > 0 && strings.Contains(os.Getenv("AT"), kind) {
		select {
		case <-c:
		case <-time.After(most):
		}
	}
}
