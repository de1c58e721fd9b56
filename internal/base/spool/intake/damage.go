package intake

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// The lock file says why the parts can be trusted. It has syncedMark, or the boot in whose page cache they were written.
const syncedMark = "synced"

// boot names this run of the kernel. It is empty if that is not known.
var boot = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
})

func trusted(dir string) bool {
	mark, _ := os.ReadFile(filepath.Join(dir, lockName))
	return string(mark) == syncedMark || len(mark) > 0 && string(mark) == boot()
}

func (s *Spool) trust(mark string) error {
	return os.WriteFile(filepath.Join(s.Dir, lockName), []byte(mark), 0o600)
}

// Stretch is bytes [From, To) of a pipe.
type Stretch struct{ From, To int64 }

// Missing returns what the spool lacks of bytes [from, to). Call it once the pipe is no longer read.
func (s *Spool) Missing(from, to int64) (missing []Stretch) {
	for _, p := range s.parts {
		if end := min(p.from, to); from < end {
			missing = append(missing, Stretch{from, end})
		}
		from = max(from, p.to)
	}
	if from < to {
		missing = append(missing, Stretch{from, to})
	}
	return missing
}

// Blank returns the runs of zeros, from some byte on, that a power cut may have left in an adopted spool.
// A disk is written by pages, so each run reaches to the end of a page or a part.
func (s *Spool) Blank(from int64) (blank []Stretch, _ error) {
	const pageBytes, leastZeros = 4096, 64
	for _, p := range s.parts {
		if !s.doubtful || p.to <= from {
			continue
		}
		data, err := os.ReadFile(s.path(p))
		if err != nil {
			return nil, err
		}
		to := p.from
		for page := range slices.Chunk(data, pageBytes) {
			to += int64(len(page))
			run := Stretch{to - int64(len(page)-len(bytes.TrimRight(page, "\x00"))), to}
			if last := len(blank) - 1; last >= 0 && blank[last].To == run.From {
				blank[last].To = to
			} else if run.To-run.From >= leastZeros && to > max(from, pageBytes) { // the first page may be a padded header
				blank = append(blank, run)
			}
		}
	}
	return blank, nil
}

// Pad has an adopted spool read as zeros in some stretches that it lacks. Its disk does not change.
func (s *Spool) Pad(missing []Stretch) {
	s.padded = missing
}

// readPadding reads the zeros at some offset, if there are any.
func (s *Spool) readPadding(dst []byte, at int64) (n int) {
	for _, zeros := range s.padded {
		if zeros.From <= at && at < zeros.To {
			n = int(min(int64(len(dst)), zeros.To-at))
		}
	}
	clear(dst[:n])
	return n
}
