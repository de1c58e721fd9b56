package intake

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// ErrBusy says that another process has a spool.
var ErrBusy = errs.Conflict.Errorf("another command is at work on it")

// List returns the directories of this user's spools in root, oldest first.
func List(root string) (dirs []string) {
	entries, _ := os.ReadDir(root) // Take says if it is of no use
	for _, e := range entries {
		if info, err := e.Info(); err == nil && info.IsDir() && strings.HasPrefix(e.Name(), dirPrefix) {
			if stat, ok := info.Sys().(*syscall.Stat_t); ok && int(stat.Uid) == os.Geteuid() {
				dirs = append(dirs, filepath.Join(root, e.Name()))
			}
		}
	}
	return dirs
}

// Record returns a spool's record. It may change unless the caller has adopted the spool.
func Record(dir string) ([]byte, error) { return os.ReadFile(filepath.Join(dir, recordName)) }

// Is reports whether a path is a spool's directory.
func Is(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir() && strings.HasPrefix(filepath.Base(path), dirPrefix)
}

// Look returns a spool as it is now, for End, Missing and Matches. Another process may be at work on it.
func Look(dir string) (_ *Spool, err error) {
	s := &Spool{Dir: dir, stop: func() {}, stopped: make(chan struct{}), changed: make(chan struct{}), ended: io.EOF}
	close(s.stopped)
	if s.parts, err = s.partsOnDisk(); len(s.parts) > 0 {
		s.end = s.parts[len(s.parts)-1].to
	}
	return s, err
}

// Adopt locks a spool that another process has left. It ends where that stopped reading the pipe.
// The caller must end with Keep, Remove or Release.
func Adopt(dir string) (*Spool, error) {
	held, err := lock(dir)
	if err != nil {
		return nil, err
	}
	s, err := Look(dir)
	if err == nil {
		if s.record, err = Record(dir); errors.Is(err, os.ErrNotExist) && s.end > 0 { // a power cut may take it
			err = nil
		}
	}
	if err != nil {
		held.Close()
		return nil, err
	}
	s.lock, s.doubtful = held, !trusted(dir)
	return s, nil
}

// Release unlocks an adopted spool.
func (s *Spool) Release() { s.lock.Close() }

// Matches reports whether an adopted spool has no other bytes than these, from some offset on. It may lack some.
func (s *Spool) Matches(data []byte, at int64) bool {
	for _, p := range s.parts {
		from, to := max(p.from, at), min(p.to, at+int64(len(data)))
		if from >= to {
			continue
		}
		own := make([]byte, to-from)
		if _, err := s.readPart(p, own, from); err != nil || !bytes.Equal(own, data[from-at:to-at]) {
			return false
		}
	}
	return true
}

func lock(dir string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(dir, lockName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil { //nolint:gosec // A descriptor is small.
		return file, nil
	}
	if file.Close(); errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, ErrBusy
	}
	return nil, &os.PathError{Op: "lock", Path: dir, Err: err}
}

func (s *Spool) partsOnDisk() (parts []part, _ error) {
	entries, err := os.ReadDir(s.Dir)
	for _, e := range entries {
		offset, isPart := strings.CutSuffix(e.Name(), partSuffix)
		if from, bad := strconv.ParseInt(offset, 10, 64); isPart && bad == nil {
			info, err := e.Info()
			if err != nil {
				return nil, err
			}
			parts = append(parts, part{from: from, to: from + info.Size()})
		}
	}
	return parts, err
}
