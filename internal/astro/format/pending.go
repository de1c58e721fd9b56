package format

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// pending is a file that gets its name only once it is whole. Its errors give
// that name, not the hidden one.
type pending struct {
	file   *renameio.PendingFile
	path   string
	target string // path, with symbolic links followed
	// File systems take one write to a file at a time, and those that wait in the
	// kernel spin on cores that reading needs.
	writing sync.Mutex
	closed  bool
}

func newPending(path string) (*pending, error) { return newPendingWith(path, 0o666) }

func newPendingWith(path string, perm fs.FileMode) (*pending, error) {
	if old, err := os.Stat(path); err == nil && !old.Mode().IsRegular() {
		return nil, errs.Invalid.Errorf("cannot write %s, which is a directory, a pipe or a device; name a file", path)
	}
	p := &pending{path: path, target: followLinks(path)}
	var err error
	p.file, err = renameio.NewPendingFile(p.target, renameio.WithTempDir(filepath.Dir(p.target)), renameio.WithPermissions(perm))
	return p, p.explain(err)
}

// followLinks returns the file that writing to path would write, which need not
// exist yet. Renaming onto a symbolic link would replace the link instead.
func followLinks(path string) string {
	for step := range linksFrom(path) {
		path = step
	}
	return path
}

// linksFrom yields path and each name that it leads to, with the links in their directories followed.
func linksFrom(path string) iter.Seq[string] {
	const maxLinks = 40 // as in Linux
	return func(yield func(string) bool) {
		for range maxLinks + 1 {
			dir, name := filepath.Split(path)
			if resolved, err := filepath.EvalSymlinks(cmp.Or(dir, ".")); err == nil {
				path = filepath.Join(resolved, name)
			}
			next, err := os.Readlink(path)
			if !yield(path) || err != nil {
				return
			}
			if !filepath.IsAbs(next) {
				next = filepath.Dir(path) + string(filepath.Separator) + next
			}
			path = next
		}
	}
}

func (p *pending) explain(err error) error {
	if err == nil {
		return nil
	}
	remedy := "choose a directory that exists and that you may write to"
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG) {
		remedy = "free some space, choose another disk, or write fewer --samples"
	}
	return fmt.Errorf("cannot write %s: %w; %s", p.path, fileError(cmp.Or(errors.Unwrap(err), err)), remedy)
}

// writeAt may be called concurrently.
func (p *pending) writeAt(data []byte, at int64) error {
	p.writing.Lock()
	_, err := p.file.WriteAt(data, at)
	p.writing.Unlock()
	startWriteback(p.file.File, at, int64(len(data)))
	return p.explain(err)
}

// close syncs a file that is whole. A full disk may show only then.
func (p *pending) close() error {
	if p.closed {
		return nil
	}
	p.closed = true
	return p.explain(cmp.Or(p.file.Sync(), p.file.Close()))
}

func (p *pending) rename() error { return p.explain(os.Rename(p.file.Name(), p.target)) }

// syncName makes the name durable, since the user may next drop the signal.
func (p *pending) syncName() error {
	if err := disk.SyncDir(filepath.Dir(p.target)); !errors.Is(err, fs.ErrPermission) { // a drop box can't be opened
		return p.explain(err)
	}
	return nil
}

// finish closes a file, and gives it its name.
func (p *pending) finish() error {
	if err := p.close(); err != nil {
		return err
	} else if err := p.rename(); err != nil {
		return err
	}
	return p.syncName()
}

// discard removes an unfinished file. At worst a hidden file stays.
func (p *pending) discard() { _ = p.file.Cleanup() }

// WriteFile writes a small file, which appears whole or not at all.
func WriteFile(path string, data []byte) error {
	file, err := newPending(path)
	if err != nil {
		return err
	}
	defer file.discard()
	if err := file.writeAt(data, 0); err != nil {
		return err
	}
	return file.finish()
}
