package config

import (
	"os/exec"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// startPinned starts a process on part number i of n equal parts of our cores.
func startPinned(cmd *exec.Cmd, i, n int) error {
	var ours, its unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return err
	}
	from := i * ours.Count() / n
	to := max(from+1, (i+1)*ours.Count()/n)
	for core, rank := 0, 0; rank < to; core++ {
		if ours.IsSet(core) {
			if rank >= from {
				its.Set(core)
			}
			rank++
		}
	}
	// A child inherits the cores of the thread that starts it. That thread stays
	// locked, and so is never used again.
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := unix.SchedSetaffinity(0, &its)
		if err == nil {
			cmd.Args = append(cmd.Args, "--cores", strconv.Itoa(to-from))
			err = cmd.Start()
		}
		done <- err
	}()
	return <-done
}
