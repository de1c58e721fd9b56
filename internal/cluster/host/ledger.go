package host

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// The files of a node's two ledgers.
const (
	marksFile = "witness"
	erasFile  = "era"
)

// record is the whole file. It is overwritten in place, within one sector, so it cannot be torn.
type record struct {
	Format uint32
	Mark   catalog.Mark
	Sum    uint32
}

func (r record) encode() []byte {
	r.Format = format
	b, _ := binary.Append(nil, binary.LittleEndian, r) // fails only for types of varying size
	body := b[:len(b)-4]
	return binary.LittleEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
}

// A ledger is a witness's memory: the furthest mark that it has been told.
type ledger struct {
	path string

	mu   sync.Mutex
	told catalog.Mark

	writing sync.Mutex // taken before mu
	synced  catalog.Mark
	file    *os.File // opened at the first write
}

// openLedger takes a missing or damaged file as blank, which readers allow for.
func openLedger(path string) *ledger {
	l := &ledger{path: path}
	b, err := os.ReadFile(path)
	var r record
	if _, short := binary.Decode(b, binary.LittleEndian, &r); short == nil && string(r.encode()) == string(b) {
		l.told = r.Mark
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("this node's witness file is unreadable, and starts blank", "path", path, "error", err)
	}
	return l
}

func (l *ledger) last() catalog.Mark {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.told
}

// save returns once mark, or a later one, is on disk. Callers that wait together share one sync.
func (l *ledger) save(mark catalog.Mark) error {
	l.mu.Lock()
	if l.told.Before(mark) {
		l.told = mark
	}
	l.mu.Unlock()

	l.writing.Lock()
	defer l.writing.Unlock()
	if !l.synced.Before(mark) {
		return nil
	}
	if l.file == nil {
		file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		if err := disk.SyncDir(filepath.Dir(l.path)); err != nil {
			return errors.Join(err, file.Close())
		}
		l.file = file
	}
	mark = l.last()
	if _, err := l.file.WriteAt(record{Mark: mark}.encode(), 0); err != nil {
		return err
	}
	if err := fileutil.Fdatasync(l.file); err != nil {
		return err
	}
	l.synced = mark
	return nil
}

func (l *ledger) close() {
	l.writing.Lock()
	defer l.writing.Unlock()
	_ = l.file.Close() // all is synced; a nil file is allowed
}
