package sql

import (
	"context"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// However small a node's budget is, it has this much for SQL.
const (
	leastShared = 96 << 20
	leastKept   = 128 << 20
)

// room is the memory of a node's SELECTs, which they take as they grow. Most of it is shared. The rest is
// a reserve for one at a time, in which any can finish: so those that wait never wait for each other.
type room struct {
	setAside func(bytes int64)

	mu struct {
		sync.Mutex
		shared   int64 // that is free
		reserved bool
		freed    chan struct{}
	}
}

func newRoom(size int64, setAside func(bytes int64)) *room {
	r := &room{setAside: setAside}
	r.mu.shared, r.mu.freed = max(size-query.MaxMemory, leastShared), make(chan struct{})
	return r
}

// share is what one SELECT has of a room.
type share struct {
	*room
	bytes     int64
	inReserve bool
}

var errNoRoom = pg.OutOfMemory.Errorf("other queries have this node's memory: finish or close this session's other results, and it will wait its turn")

// grow takes more, once there is some. A query must not wait if its session has another result open, which may be what has it.
func (s *share) grow(ctx context.Context, bytes int64, mayWait bool) error {
	for {
		freed := s.take(bytes)
		if freed == nil {
			s.setAside(bytes)
			return nil
		} else if !mayWait {
			return errNoRoom
		}
		select {
		case <-freed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// take returns nil if it got the bytes, or else a channel that is closed when it is worth trying again.
func (s *share) take(bytes int64) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.inReserve:
	case bytes <= s.mu.shared:
		s.mu.shared -= bytes
	case s.mu.reserved:
		return s.mu.freed
	default:
		s.mu.reserved, s.inReserve = true, true
		s.free(s.bytes)
	}
	s.bytes += bytes
	return nil
}

func (s *share) release() {
	if s.bytes == 0 {
		return
	}
	s.setAside(-s.bytes)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inReserve {
		s.mu.reserved, s.bytes = false, 0
	}
	s.free(s.bytes)
}

// free adds to the shared memory, and wakes those that wait. The lock is held.
func (r *room) free(bytes int64) {
	r.mu.shared += bytes
	close(r.mu.freed)
	r.mu.freed = make(chan struct{})
}

// keptStep is what a session may keep without asking, and the unit in which it asks for more.
const keptStep = 256 << 10

// Keep sets how much memory the session has for its statements and their parameters.
// It fails only if that is more than before. Set it to 0 when the session ends.
func (s *Session) Keep(bytes int64) error { return s.keep(bytes, 0) }

func (s *Session) keep(statements, rows int64) error {
	more := ((statements+rows)/keptStep - (s.kept.statements+s.kept.rows)/keptStep) * keptStep
	if more < 0 {
		s.keeping.give(s.caller.Name, -more)
	} else if more > 0 && !s.keeping.try(s.caller.Name, more) {
		return pg.LimitExceeded.Errorf("the statements of a user's sessions on this node, with their parameters and lists of names, keep at most %d MiB, "+
			"or less while others' keep much: deallocate some, or make them smaller", s.keeping.size/2>>20)
	}
	if s.kept.statements, s.kept.rows = statements, rows; more != 0 {
		s.SetAside(more)
	}
	return nil
}
