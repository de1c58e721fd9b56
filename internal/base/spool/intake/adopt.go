package intake

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// ErrBusy says that another process has a spool.
var ErrBusy = errs.Conflict.Errorf("another command is at work on it")

// List returns the directories of this user's spools in root, in the order in which their first bytes came.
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

// Began returns when a spool's first byte came, by its directory's name. That is the zero time if it has been renamed.
func Began(dir string) time.Time {
	stamp, _, _ := strings.Cut(strings.TrimPrefix(filepath.Base(dir), dirPrefix), "-")
	at, _ := time.Parse(dirTime, stamp)
	return at
}

// Is reports whether a path is a spool's directory.
func Is(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir() && strings.HasPrefix(filepath.Base(path), dirPrefix)
}

// Look returns a spool as it is now, only to be read. Another process may be at work on it.
func Look(dir string) (*Spool, error) {
	s := newSpool(dir, func(string) {})
	s.adopted, s.placed, s.ended, s.unsummed = true, true, io.EOF, true
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		s.unsummed = s.unsummed && !strings.HasSuffix(e.Name(), sumsSuffix)
		offset, isPart := strings.CutSuffix(e.Name(), partSuffix)
		from, bad := strconv.ParseInt(offset, 10, 64)
		if !isPart || bad != nil || from < s.end {
			continue
		}
		info, err := e.Info()
		if err != nil {
			return nil, err
		}
		if to := from + info.Size(); to > from { // a spool ends at its last byte, whatever files a full disk has left empty
			s.parts, s.end = append(s.parts, &part{Stretch: Stretch{from, to}, full: to, written: to}), to
		}
	}
	return s, err
}

// Adopt locks a spool that another process has left. It ends where that stopped reading the pipe.
// The caller must end with Keep, Remove or Release.
func Adopt(dir string, note func(string)) (*Spool, error) {
	held, err := lock(dir)
	if err != nil {
		return nil, err
	}
	s, err := Look(dir)
	if err == nil {
		s.record, err = Record(dir)
		if errors.Is(err, os.ErrNotExist) && s.end > 0 { // a power cut may take it
			err = nil
		}
	}
	if err == nil && s.unsummed && !trusted(dir) {
		s.blank, err = findBlanks(dir, s.parts)
	}
	if err != nil {
		held.Close()
		return nil, err
	}
	s.lock, s.note = held, note
	s.startFiler()
	return s, nil
}

// Reached says that an adopted spool's pipe is known to have reached some offset. Any bytes before it that the spool lacks are lost.
func (s *Spool) Reached(end int64) { s.update(func() { s.end = max(s.end, end) }) }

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
