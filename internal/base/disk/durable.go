// Package disk changes files and directories so that a power cut after a call
// has returned does not undo it.
//
// Syncing a file does not sync its name, and renameio syncs only the file.
package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// SyncDir makes lasting the names that have been added to a directory or removed from it.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return Sync(dir)
}

// Sync waits for a file's writes, and reports any that failed. It passes what can't be synced and need
// not be: a pipe, a tape, or a directory on some network and FUSE file systems.
func Sync(file *os.File) error {
	if err := file.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// MkdirAll is os.MkdirAll with each entry synced. That includes the last one that
// exists already, since whoever made it may not have synced it yet, or may have crashed.
func MkdirAll(path string, perm fs.FileMode) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	parent := filepath.Dir(path)
	_, err = os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := MkdirAll(parent, perm); err != nil {
			return err
		}
	} else if unix.Access(parent, unix.R_OK|unix.W_OK) != nil {
		return os.MkdirAll(path, perm) // this user did not make it
	}
	if err := os.MkdirAll(path, perm); err != nil { // which refuses anything but a directory
		return err
	}
	return syncDir(parent)
}

// syncDir is replaced in a test.
var syncDir = SyncDir

// WriteFile replaces a file in one step. Only its owner may read the new one,
// whoever could read the old.
func WriteFile(path string, data []byte) error {
	dir := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(dir), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes a temporary file
	if _, err := file.Write(data); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDir(dir)
}
