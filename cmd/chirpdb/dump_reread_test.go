package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestRunsRereadALargeFolderInTurnAndAChangedFileAtOnce(t *testing.T) {
	const files, size = 10, 100 * rereadEachRun // sparse
	dir, log, now := t.TempDir(), &rereadLog{}, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	var paths []string
	for i := range files {
		paths = append(paths, filepath.Join(dir, fmt.Sprint(i)))
		if os.WriteFile(paths[i], nil, 0o600) != nil || os.Truncate(paths[i], size) != nil {
			t.Fatal("a sparse file could not be made")
		}
	}
	if due := log.takeDue(paths, paths, now); len(due) > 0 {
		t.Fatalf("the run that wrote them rereads %v", due)
	}
	var read []string
	for end := now.Add(rereadAll * 9 / 10); now.Before(end); now = now.Add(24 * time.Hour) {
		due := log.takeDue(paths, nil, now)
		for _, path := range due {
			log.noteSound(path, now)
		}
		if read = append(read, due...); len(due) > 1 {
			t.Fatalf("one day's run rereads %v", due)
		}
	}
	if !slices.Equal(read, paths) {
		t.Fatalf("the runs reread %v", read)
	}

	log.noteDamaged(paths[3])
	if err := os.Chtimes(paths[9], now, now); err != nil {
		t.Fatal(err)
	}
	for range 2 { // since neither is found sound
		if due := log.takeDue(paths, nil, now); !slices.Contains(due, paths[3]) || !slices.Contains(due, paths[9]) {
			t.Errorf("a run rereads only %v", due)
		}
	}
}
