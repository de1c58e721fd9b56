package config

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// A directory is held by a POSIX lock on this file. The system says which
// process has such a lock and frees it at that process's end, so there is no
// stale pid file, and a signal never goes to a stranger that reused a pid.
// Closing any descriptor of the file frees the lock, so a process must not ask
// who holds a directory that it holds itself.
const lockFile = "lock"

// Lock holds a directory, making it if need be, until the result is closed or
// the process ends.
func Lock(dir string) (io.Closer, error) {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		f.Close()
		if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
			pid, _ := holder(dir)
			return nil, errs.Conflict.Errorf("process %d is using %s: wait for it to end, or stop it", pid, dir)
		}
		return nil, &os.PathError{Op: "lock", Path: dir, Err: err}
	}
	return f, nil
}

// Lock waits until no other command is changing the cluster's directory, holds
// it, and reads the settings again.
func (c *Cluster) Lock(ctx context.Context) (io.Closer, error) {
	lock, err := Lock(c.Dir)
	for tries := 1; errors.Is(err, errs.Conflict) && ctx.Err() == nil; tries++ {
		if tries == int(2*time.Second/pollPeriod) {
			slog.Warn("waiting for another command", "why", err)
		}
		time.Sleep(pollPeriod)
		lock, err = Lock(c.Dir)
	}
	if err != nil {
		return nil, err
	}
	*c = Cluster{Dir: c.Dir, Dial: c.Dial}
	if err := readSettings(filepath.Join(c.Dir, clusterFile), c); err != nil {
		lock.Close()
		return nil, err
	}
	return lock, nil
}

// holder returns the process that holds a directory, or 0 if none does.
func holder(dir string) (int, error) {
	f, err := os.Open(filepath.Join(dir, lockFile))
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer f.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(f.Fd(), unix.F_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return 0, err
	}
	if lock.Pid <= 0 {
		return 0, errs.Conflict.Errorf("%s is in use by a process on another machine or in another container", dir)
	}
	return int(lock.Pid), nil
}
