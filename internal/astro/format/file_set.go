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

// fileSet is the files of one export: the samples, and any that describe them. No two files can get
// their names at once, so the old samples lose theirs first and the new ones get theirs last. Whenever
// the program stops, samples are never seen without their own companions, or beside another export's.
type fileSet struct {
	files []*pending // the samples first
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

// publish gives the files their names. If it fails, it puts the earlier ones back.
func (s *fileSet) publish() (err error) {
	stale := slices.DeleteFunc(s.stale, func(path string) bool { info, err := os.Stat(path); return err != nil || !info.Mode().IsRegular() })
	if len(s.files) == 1 && len(stale) == 0 {
		return s.files[0].finish()
	}
	var old []string
	for _, file := range s.files {
		if err := file.explain(file.file.Sync()); err != nil { // a full disk may show only now
			return err
		}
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
	for _, file := range slices.Backward(s.files) {
		if err := file.finish(); err != nil {
			return err
		}
		undo = append(undo, func() error { return os.Remove(file.target) })
	}
	for _, path := range hidden {
		_ = os.Remove(path) // at worst a hidden file stays
	}
	return nil
}
