package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
)

// A folder of dumps may be too large to read at every run. So a run rereads the files that have changed or were damaged,
// and a share of the rest, beginning with those that have waited longest. The share gets through all in rereadAll.
const (
	rereadAll = 90 * 24 * time.Hour
	// rereadEachRun is added to every run's share, so that a small folder is reread whole.
	rereadEachRun = 1 << 30
)

// rereadLog is what the runs for one pattern of files remember. It is in the user's cache, since its loss only begins the round again.
type rereadLog struct {
	Files map[string]rereadFile `json:"files"`
	// LastRun is when a share was last taken. Overdrawn is the bytes by which whole files passed it, and is taken from the next.
	LastRun   time.Time `json:"last_run"`
	Overdrawn int64     `json:"overdrawn"`

	path     string
	unusable error
}

// rereadFile is a file as it was last seen.
type rereadFile struct {
	Size     int64     `json:"size"`
	Modified time.Time `json:"modified"`
	// Read is when it was last found sound, or zero.
	Read time.Time `json:"read,omitzero"`
	// Suspect is set from when it is seen to have changed or to be damaged, until it is found sound.
	Suspect bool `json:"suspect,omitempty"`
}

func openRereadLog(pattern string) *rereadLog {
	cache, noCache := os.UserCacheDir()
	absolute, err := filepath.Abs(pattern)
	name := fmt.Sprintf("%.16x.json", sha256.Sum256([]byte(absolute+"\n"+pattern))) // its paths are spelt as the pattern is
	log := &rereadLog{path: filepath.Join(cache, "chirpdb", "dumps", name), unusable: cmp.Or(noCache, err)}
	if text, err := os.ReadFile(log.path); err == nil {
		_ = json.Unmarshal(text, log) // what can't be read is forgotten
	}
	return log
}

func (l *rereadLog) save() error {
	text, err := json.Marshal(l)
	if err := cmp.Or(l.unusable, err); err != nil {
		return err
	}
	if err := disk.MkdirAll(filepath.Dir(l.path), 0o700); err != nil {
		return err
	}
	return disk.WriteFile(l.path, text)
}

// takeDue returns those of a folder's files that this run is to read. fresh are those that it has written, which wait for a later run.
func (l *rereadLog) takeDue(paths, fresh []string, now time.Time) (due []string) {
	isFresh := map[string]bool{}
	for _, path := range fresh {
		isFresh[path] = true
	}
	files, total := map[string]rereadFile{}, int64(0)
	var waiting []string
	for _, path := range paths {
		stat, err := os.Stat(path)
		if err != nil || !stat.Mode().IsRegular() {
			continue
		}
		file := rereadFile{Size: stat.Size(), Modified: stat.ModTime()}
		if was, known := l.Files[path]; known && !isFresh[path] {
			file.Read, file.Suspect = was.Read, was.Suspect || was.Size != file.Size || !was.Modified.Equal(file.Modified)
		}
		if file.Suspect {
			due = append(due, path)
		} else if !isFresh[path] {
			waiting = append(waiting, path)
		}
		files[path], total = file, total+file.Size
	}
	slices.SortStableFunc(waiting, func(a, b string) int { return files[a].Read.Compare(files[b].Read) })
	elapsed := min(max(0, now.Sub(cmp.Or(l.LastRun, now))), rereadAll)
	share := rereadEachRun + int64(float64(total)*elapsed.Seconds()/rereadAll.Seconds()) - l.Overdrawn
	for _, path := range waiting {
		if share <= 0 {
			break
		}
		due, share = append(due, path), share-files[path].Size
	}
	l.Files, l.LastRun, l.Overdrawn = files, now, max(0, -share)
	return due
}

// noteSound records that a file has been read, or written again.
func (l *rereadLog) noteSound(path string, now time.Time) {
	if stat, err := os.Stat(path); err == nil {
		l.Files[path] = rereadFile{Size: stat.Size(), Modified: stat.ModTime(), Read: now}
	}
}

// noteDamaged has every run read a file, until it is sound or has gone.
func (l *rereadLog) noteDamaged(path string) {
	file := l.Files[path]
	file.Suspect = true
	l.Files[path] = file
}
