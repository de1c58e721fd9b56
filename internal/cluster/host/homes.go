package host

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// What a home holds.
const (
	promiseFile = "promise"
	probeFile   = "probe"
	// floorFile has where the node's log started when it last cleared away the others. It is in Config.Fixed, and beside any that were missed.
	floorFile = "floor"
	asideDir  = "lost+found"
	// logName takes the incarnation and the member's id.
	logName = "log-%d-%x"
	// These are release 0.2.0's.
	oldLogName  = "member-%d"
	witnessFile = "witness"
	eraFile     = "era"
)

// A home is a directory in which the member may keep its promise and its log. Its disk may fail or hang at any time.
type home struct {
	dir string
	// readOnly is set if the disk is not the node's to change.
	readOnly bool
	// overdue counts the operations that were given up on, and have yet to return.
	overdue atomic.Int32
	// reading is how long the last reading of its logs took.
	reading atomic.Int64
	rest    atomic.Pointer[rest]
}

var errHung = errors.New("does not answer")

// within runs f, and gives up on it after a limit. f must share no variable with its caller.
func within[T any](h *home, limit time.Duration, f func() (T, error)) (value T, err error) {
	hung := fmt.Errorf("the disk of %s %w", h.dir, errHung)
	if h.overdue.Load() > 0 {
		return value, hung
	}
	type result struct {
		value T
		err   error
	}
	done := make(chan result, 1)
	go func() {
		value, err := f()
		done <- result{value, err}
	}()
	if r, ended := sleep.Await(done, &limit); ended {
		return r.value, r.err
	}
	h.overdue.Add(1)
	go func() {
		<-done
		h.overdue.Add(-1)
	}()
	return value, hung
}

func (h *home) do(limit time.Duration, f func() error) error {
	_, err := within(h, limit, func() (any, error) { return nil, f() })
	return err
}

// write replaces a file. It makes the home but never its parent, which may be on a disk that is not mounted.
func (h *home) write(name string, data []byte) error {
	if err := os.Mkdir(h.dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errors.Join(disk.WriteFile(filepath.Join(h.dir, name), data), disk.SyncDir(filepath.Dir(h.dir)))
}

// rewrite is write for a small file whose size never changes. On a full disk it uses the old file's own block.
func (h *home) rewrite(name string, data []byte) error {
	err := h.write(name, data)
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	file, absent := os.OpenFile(filepath.Join(h.dir, name), os.O_WRONLY, 0)
	if absent != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, disk.Sync(file), file.Close())
}

// sealed ends a small file's contents with their checksum.
func sealed(body []byte) []byte {
	return binary.LittleEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
}

// readSealed fills v from such a file, and leaves it alone if the file is missing or damaged.
func readSealed(path string, v any) {
	text, _ := os.ReadFile(path)
	if size := binary.Size(v); len(text) > size && string(sealed(text[:size:size])) == string(text) {
		_, _ = binary.Decode(text, binary.LittleEndian, v) // it is long enough
	}
}

// readFloor returns the zero Position if it can't be read.
func (h *home) readFloor() (floor recovery.Position) {
	readSealed(filepath.Join(h.dir, floorFile), &floor)
	return floor
}

func (h *home) writeFloor(floor recovery.Position) error {
	text, _ := binary.Append(nil, binary.LittleEndian, floor) // its size is fixed
	return h.rewrite(floorFile, sealed(text))
}

// storedLog is a member's directory.
type storedLog struct {
	home *home
	dir  string
	end  recovery.Position
	// err is fs.ErrNotExist if the member never had a log, and anything else if that is damaged.
	err error
}

// same reports whether o is this log in another home, by a copy or a link.
func (l storedLog) same(o storedLog) bool {
	return l.end == o.end && filepath.Base(l.dir) == filepath.Base(o.dir)
}

// removeSpares frees the room that etcd sets aside for the log's next file. On a full disk, the next member needs that.
func (l storedLog) removeSpares() {
	spares, _ := fs.Glob(os.DirFS(l.dir), "member/wal/*.tmp") // the pattern is sound
	for _, spare := range spares {
		_ = os.Remove(filepath.Join(l.dir, spare)) // it only saves room
	}
}

func parseLogName(name string) (incarnation uint64, ok bool) {
	_, errNew := fmt.Sscanf(name, logName, &incarnation, new(uint64))
	_, errOld := fmt.Sscanf(name, oldLogName, &incarnation)
	return incarnation, errNew == nil || errOld == nil
}

// logs lists the home's members' directories, giving only the incarnation of each.
func (h *home) logs() (logs []storedLog, err error) {
	entries, err := os.ReadDir(h.dir)
	for _, e := range entries {
		if incarnation, ok := parseLogName(e.Name()); ok {
			logs = append(logs, storedLog{home: h, dir: filepath.Join(h.dir, e.Name()), end: recovery.Position{Incarnation: incarnation}})
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return logs, err
}

// contents is what a home holds.
type contents struct {
	promise          uint64
	witnessed, floor recovery.Position
	// marked is set if it has founderFile.
	marked bool
	logs   []storedLog
}

func (h *home) read(members Members) (c contents, err error) {
	readSealed(filepath.Join(h.dir, promiseFile), &c.promise)
	var witness struct {
		Format uint32
		Mark   recovery.Position
	}
	readSealed(filepath.Join(h.dir, witnessFile), &witness)
	_, err = os.Stat(filepath.Join(h.dir, founderFile))
	c.witnessed, c.floor, c.marked = witness.Mark, h.readFloor(), err == nil
	c.logs, err = h.logs()
	for i, l := range c.logs {
		if !h.readOnly {
			l.removeSpares()
		}
		log, err := members.ReadLog(l.dir)
		c.logs[i].end.Term, c.logs[i].end.Index, c.logs[i].err = log.Term, log.Index, err
	}
	return c, err
}

// prune clears away every log but keep. Those from before a restore are set aside, since they may hold what it lost.
func (h *home) prune(keep string, restored uint64) error {
	logs, err := h.logs()
	for _, l := range logs {
		switch aside := filepath.Join(h.dir, asideDir); {
		case filepath.Base(l.dir) == filepath.Base(keep): // two homes may be one, by a link
		case l.end.Incarnation < restored:
			err = errors.Join(err, disk.MkdirAll(aside, 0o700), os.Rename(l.dir, filepath.Join(aside, filepath.Base(l.dir))))
		default:
			err = errors.Join(err, os.RemoveAll(l.dir))
		}
	}
	for _, name := range []string{founderFile, witnessFile, eraFile, restoreFile, reachedFile} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(h.dir, name)))
	}
	return err
}
