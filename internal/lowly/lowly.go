// Package lowly is a trial of ways to run job work behind reads and ingest.
package lowly

import (
	"os"
	"runtime"
	"strconv"
	"strings"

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
