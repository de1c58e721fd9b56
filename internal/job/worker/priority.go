package worker

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// priority picks the trial: "nice", "slice" or neither.
var priority = os.Getenv("CHIRPDB_TASK_PRIORITY")

// lowly runs a task on a thread of low priority. The thread ends with it, since
// it could not be raised again.
func lowly(run func() error) error {
	if priority != "nice" {
		return run()
	}
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 10)
		done <- run()
	}()
	return <-done
}

// setSlice keeps the thread's share, but lets threads with shorter slices go first.
func setSlice(d time.Duration) {
	if priority == "slice" {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(d)}, 0)
	}
}
