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

func (r *Rig) glob(node int, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(r.dataDir(node), "*", pattern)) // the patterns are sound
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
	saved := r.dataDir(node) + ".old"
	if out, err := exec.Command("cp", "-a", r.dataDir(node), saved).CombinedOutput(); err != nil {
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

// CatalogFiles returns a node's witness file, and its member's log and database.
func (r *Rig) CatalogFiles(node int) (paths []string) {
	for _, pattern := range []string{"catalog/witness", "catalog/member-*/member/wal/*.wal", "catalog/member-*/member/snap/db"} {
		paths = append(paths, r.glob(node, pattern)...)
	}
	return paths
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
