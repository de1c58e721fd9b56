// Package segmenttest provides a disk in memory that can crash, fail and rot.
package segmenttest

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Disk is a segment.Disk in memory that knows what has been synced.
type Disk struct {
	mu      sync.Mutex
	files   map[string]*file
	durable map[string]*file // the directory as last synced
	hook    func(op string) error
}

type file struct {
	disk   *Disk
	data   []byte
	synced int
	cached []segment.Span
}

// NewDisk returns an empty disk.
func NewDisk() *Disk { return &Disk{files: map[string]*file{}, durable: map[string]*file{}} }

// Intercept calls hook before each operation: "create", "write", "sync",
// "syncdir", "remove", "open", "read", "recall" (a read from the page cache) or "stat". The hook may block, and its
// error becomes the operation's. Nil removes it.
func (d *Disk) Intercept(hook func(op string) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hook = hook
}

// Crashed returns the disk as a power cut would leave it now, with nothing
// that was not synced. The original goes on.
func (d *Disk) Crashed() *Disk {
	clone := d.Clone()
	for _, f := range clone.durable {
		f.data = f.data[:f.synced]
	}
	clone.files = maps.Clone(clone.durable)
	return clone
}

// Clone returns the disk as the end of a process would leave it now, synced or not. The original goes on.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	clone, copies := NewDisk(), map[*file]*file{}
	fill := func(to, from map[string]*file) {
		for name, f := range from {
			if copies[f] == nil {
				copies[f] = &file{disk: clone, data: bytes.Clone(f.data), synced: f.synced}
			}
			to[name] = copies[f]
		}
	}
	fill(clone.files, d.files)
	fill(clone.durable, d.durable)
	return clone
}

// Evict empties the page cache.
func (d *Disk) Evict() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.files {
		f.cached = nil
	}
}

// Edit lets change alter a file's bytes in place, as rot would.
func (d *Disk) Edit(name string, change func([]byte)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change(d.files[name].data)
}

// RuinParity spoils the parity of a stored file, so that any other damage to its data is beyond mending.
func RuinParity(file []byte) {
	size := int(binary.LittleEndian.Uint64(file[len(file)-16:]))
	sums := (size+segment.PageSize-1)/segment.PageSize*8 + 16
	_, _ = rand.NewChaCha8([32]byte{}).Read(file[size+sums : len(file)-sums])
}

func (d *Disk) do(op string, act func() error) error {
	d.mu.Lock()
	hook := d.hook
	d.mu.Unlock()
	if hook != nil {
		if err := hook(op); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return act()
}

// with runs act on an existing file.
func (d *Disk) with(op, name string, act func(*file)) error {
	return d.do(op, func() error {
		if d.files[name] == nil {
			return fs.ErrNotExist
		}
		act(d.files[name])
		return nil
	})
}

// Create implements segment.Disk.
func (d *Disk) Create(name string, size int64) (segment.File, error) {
	f := &file{disk: d, data: make([]byte, 0, size)}
	return f, d.do("create", func() error {
		if d.files[name] != nil {
			return fs.ErrExist
		}
		d.files[name] = f
		return nil
	})
}

// Open implements segment.Disk.
func (d *Disk) Open(name string) (opened segment.File, err error) {
	err = d.with("open", name, func(f *file) { opened = f })
	return opened, err
}

// Remove implements segment.Disk.
func (d *Disk) Remove(name string) error {
	return d.with("remove", name, func(*file) { delete(d.files, name) })
}

// Patch implements segment.Disk.
func (d *Disk) Patch(name string, size int64, data []byte, at int64) error {
	return d.with("write", name, func(f *file) {
		f.data = append(f.data, make([]byte, max(0, int(size)-len(f.data)))...)[:size]
		f.synced = int(size)
		copy(f.data[at:], data)
	})
}

// Link implements segment.Disk.
func (d *Disk) Link(from, to string) error {
	return d.do("create", func() error {
		switch {
		case d.files[from] == nil:
			return fs.ErrNotExist
		case d.files[to] != nil:
			return fs.ErrExist
		}
		d.files[to] = d.files[from]
		return nil
	})
}

// Move implements segment.Disk.
func (d *Disk) Move(from, to string) error {
	return d.with("remove", from, func(f *file) { d.files[to] = f; delete(d.files, from) })
}

// Size implements segment.Disk.
func (d *Disk) Size(name string) (size int64, err error) {
	err = d.with("stat", name, func(f *file) { size = int64(len(f.data)) })
	return size, err
}

// Walk implements segment.Disk.
func (d *Disk) Walk(dir string, visit func(name string)) error {
	names, err := d.List()
	for _, name := range names {
		if parent, base := path.Split(name); parent == dir {
			visit(base)
		}
	}
	return err
}

// Path implements segment.Disk. The index is then in memory, so labels last only for one mount.
func (d *Disk) Path(string) string { return "" }

// List returns the names of all files.
func (d *Disk) List() ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.files)), nil
}

// Sync implements segment.Disk.
func (d *Disk) Sync() error {
	return d.do("syncdir", func() error { d.durable = maps.Clone(d.files); return nil })
}

// Space implements segment.Disk. To fill the disk, fail its writes with ENOSPC.
func (d *Disk) Space() (free, total int64, err error) { return 1 << 40, 1 << 40, nil }

func (f *file) Write(p []byte) (int, error) {
	return len(p), f.disk.do("write", func() error { f.data = append(f.data, p...); return nil })
}

func (f *file) ReadAt(p []byte, at int64) (n int, err error) {
	op := "read"
	if f.Cached(at, at+int64(len(p))) {
		op = "recall"
	}
	err = f.disk.do(op, func() (err error) { n, err = bytes.NewReader(f.data).ReadAt(p, at); return err })
	return n, err
}

func (f *file) Sync() error {
	return f.disk.do("sync", func() error { f.synced = len(f.data); return nil })
}

func (f *file) InMemory() bool { return false }
func (f *file) Close() error   { return nil }

func (f *file) Uncache() {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.cached = nil
}

func (f *file) Bypass() { f.Uncache() }

func (f *file) Cached(from, to int64) bool {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return slices.ContainsFunc(f.cached, func(s segment.Span) bool { return s.From <= from && to <= s.To })
}

func (f *file) Cache(spans ...segment.Span) (read int64, err error) {
	for _, span := range spans {
		read += span.To - span.From
	}
	return read, f.disk.do("read", func() error { f.cached = append(f.cached, spans...); return nil })
}
