package disk

import (
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// shunTime is how long a directory that has spoiled a scratch file gets no others.
const shunTime = 10 * time.Minute

// Spoilers is the directories that have lately failed to give back what a scratch file was given.
type Spoilers struct {
	last sync.Map // of directory to time
}

// Add notes that a directory has just done so.
func (s *Spoilers) Add(dir string) { s.last.Store(dir, monotonic.Now()) }

// Has reports whether a directory should get no scratch files.
func (s *Spoilers) Has(dir string) bool {
	at, ok := s.last.Load(dir)
	return ok && time.Since(at.(time.Time)) < shunTime
}
