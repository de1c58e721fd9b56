//go:build linux

package rig

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/faults/disk"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// dataDir has all that a node stores: its segments, and its part of the catalog.
func (r *Rig) dataDir(node int) string { return filepath.Join(r.config.Dir, fmt.Sprint("disk-", node)) }

// HasTwoDisks reports whether a node has a disk for each segment. The others have one for everything.
func HasTwoDisks(node int) bool { return node%2 == 1 }

// diskFlags mounts a node's disks, which are directories in its dataDir, and names them.
func (r *Rig) diskFlags(node int) ([]string, error) {
	a, b := filepath.Join(r.dataDir(node), "a"), filepath.Join(r.dataDir(node), "b")
	if HasTwoDisks(node) {
		return []string{"--segment-dirs", a + "," + b}, errors.Join(os.MkdirAll(a, 0o700), os.MkdirAll(b, 0o700))
	}
	return []string{"--data-dir", a}, os.MkdirAll(a, 0o700)
}

func (r *Rig) glob(node int, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(r.dataDir(node), "*", "*", pattern)) // the patterns are sound
	return paths
}

// Disks returns a node's segments.
func (r *Rig) Disks(node int) (disks []disk.Notes) {
	for _, dir := range r.glob(node, "segment-*[0-9]") {
		disks = append(disks, disk.Notes(dir))
	}
	return disks
}

// CutPower kills some nodes, and drops what their segments had not synced.
func (r *Rig) CutPower(draw *rand.Rand, nodes ...int) (err error) {
	r.Kill(nodes...)
	for _, node := range nodes {
		for _, d := range r.Disks(node) {
			err = errors.Join(err, d.CutPower(draw))
		}
	}
	return err
}

// Wipe kills a node and empties its disks.
func (r *Rig) Wipe(node int) error {
	r.Kill(node)
	return os.RemoveAll(r.dataDir(node))
}

// Snapshot copies a running node's disks. The result kills it and puts them back.
func (r *Rig) Snapshot(node int) (rollBack func() error, err error) {
	r.Signal(syscall.SIGSTOP, node)
	defer r.Signal(syscall.SIGCONT, node)
	time.Sleep(10 * pollPeriod) // for system calls under way
	r.images++
	saved := fmt.Sprint(r.dataDir(node), ".image-", r.images)
	if out, err := exec.Command("cp", "-a", "--sparse=always", r.dataDir(node), saved).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, out)
	}
	return func() error { return errors.Join(r.Wipe(node), os.Rename(saved, r.dataDir(node))) }, nil
}

// StoredFiles returns the files of rows and manifests on a node.
func (r *Rig) StoredFiles(node int) (paths []string) {
	for _, path := range r.glob(node, "segment-*[0-9]/*") {
		if new(segment.Name).UnmarshalText([]byte(filepath.Base(path))) == nil {
			paths = append(paths, path)
		}
	}
	return paths
}

// inCatalog is glob in a member's directories, which are beside the segments or in them.
func (r *Rig) inCatalog(node int, pattern string) []string {
	return append(r.glob(node, "catalog/"+pattern), r.glob(node, "segment-*[0-9]/catalog/"+pattern)...)
}

// CatalogFiles returns a node's promise, and its member's log and database.
func (r *Rig) CatalogFiles(node int) (paths []string) {
	for _, pattern := range []string{"promise", "log-*/member/wal/*.wal", "log-*/member/snap/db"} {
		paths = append(paths, r.inCatalog(node, pattern)...)
	}
	return paths
}

// WipeCatalog deletes a node's part of the catalog. The node must be down.
func (r *Rig) WipeCatalog(node int) (err error) {
	for _, dir := range r.inCatalog(node, "") {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return err
}

// UnplugCatalog takes away the disk with a member's log, so that every path into it fails.
func (r *Rig) UnplugCatalog(node int) (plugIn func() error, err error) {
	logs := r.inCatalog(node, "log-*")
	if len(logs) == 0 {
		return nil, fmt.Errorf("node %d has no log", node)
	}
	mount, away := logs[0], r.dataDir(node)+".unplugged"
	for filepath.Dir(mount) != r.dataDir(node) {
		mount = filepath.Dir(mount)
	}
	plugIn = func() error { return errors.Join(os.Remove(mount), os.Rename(away, mount)) }
	return plugIn, errors.Join(os.Rename(mount, away), os.WriteFile(mount, nil, 0o600))
}

// Blank overwrites the first n bytes of a file with zeros, if it still exists.
func Blank(path string, n int) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = f.Write(make([]byte, n))
	return errors.Join(err, f.Close())
}

// FlipBit spoils one bit in the first half of a file's used bytes, if it still exists.
func FlipBit(draw *rand.Rand, path string) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	for len(data) > 0 && data[len(data)-1] == 0 {
		data = data[:len(data)-1]
	}
	if len(data) < 2 {
		return err // it has only just been made
	}
	at := draw.IntN(len(data) / 2)
	_, err = f.WriteAt([]byte{data[at] ^ 1<<draw.IntN(8)}, int64(at))
	return err
}
