package format

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// fileSet is the files of one export: the samples, and any that describe them. No two files can get their names
// at once, so all the old ones lose theirs first, and samples get theirs after their companions. Whenever the
// program stops, samples are never seen without their own companions, or beside the files that they replace.
type fileSet struct {
	files []*pending // each file of samples before its companions
	stale []string   // companions of an earlier export, which this one lacks
}

func (s *fileSet) add(path string) (*pending, error) {
	file, err := newPending(path)
	if err == nil {
		s.files = append(s.files, file)
	}
	return file, err
}

func (s *fileSet) discard() {
	for _, file := range s.files {
		file.discard()
	}
}

// close syncs the files, and frees their descriptors.
func (s *fileSet) close() error {
	for _, file := range s.files {
		if err := file.close(); err != nil {
			return err
		}
	}
	return nil
}

// publish gives the files their names. If it fails, it puts the earlier ones back.
func (s *fileSet) publish() (err error) {
	stale := slices.DeleteFunc(s.stale, func(path string) bool { info, err := os.Stat(path); return err != nil || !info.Mode().IsRegular() })
	if len(s.files) == 1 && len(stale) == 0 {
		return s.files[0].finish()
	}
	if err := s.close(); err != nil {
		return err
	}
	var old []string
	for _, file := range s.files {
		old = append(old, file.target)
	}
	var undo []func() error
	defer func() {
		for i := len(undo) - 1; i >= 0 && err != nil; i-- {
			err = errors.Join(err, undo[i]())
		}
	}()
	var hidden []string
	for _, path := range append(old, stale...) {
		aside := filepath.Join(filepath.Dir(path), ".replaced-"+rand.Text())
		if err := os.Rename(path, aside); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return fmt.Errorf("cannot replace %s: %w; choose another name", path, fileError(errors.Unwrap(err)))
		}
		hidden, undo = append(hidden, aside), append(undo, func() error { return os.Rename(aside, path) })
	}
	oneIn := map[string]*pending{} // by directory
	for _, file := range slices.Backward(s.files) {
		if err := file.rename(); err != nil {
			return err
		}
		oneIn[filepath.Dir(file.target)], undo = file, append(undo, func() error { return os.Remove(file.target) })
	}
	for _, file := range oneIn {
		if err := file.syncName(); err != nil {
			return err
		}
	}
	for _, path := range hidden {
		_ = os.Remove(path) // at worst a hidden file stays
	}
	return nil
}
