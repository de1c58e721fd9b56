package sql

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// However small a node's budget is, it has this much for SQL.
const (
	leastShared = 96 << 20
	leastKept   = 128 << 20
)

// idleAfter is how long a SELECT keeps the reserve while its client takes no row, and the least that it keeps its turn.
const idleAfter = 5 * time.Second

// room is the memory of a node's SELECTs, which they take as they grow. Most of it is shared. The rest is
// a reserve for one at a time, in which any can finish: so those that wait never wait for each other.
// One whose client is idle leaves the reserve, which is then smaller by what the shared part can't cover.
type room struct {
	setAside func(bytes int64)

	mu struct {
		sync.Mutex
		shared   int64 // that is free, or below 0 by what is owed to the reserve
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
	idle      *time.Timer // calls leaveReserve; nil until the share has been in it
}

var errNoRoom = pg.OutOfMemory.Errorf("other queries have this node's memory: finish or close this session's other results, and it will wait its turn")

var errHeldOpen = pg.OutOfMemory.Errorf("results that clients have left open have the memory that this query needs on this node: " +
	"narrow it, use another node, or try again when they are closed")

// grow takes more, once there is some. A query must not wait if its session has another result open, which may be what has it.
func (s *share) grow(ctx context.Context, bytes int64, mayWait bool) error {
	for {
		freed, err := s.take(bytes)
		if err != nil {
			return err
		} else if freed == nil {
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
func (s *share) take(bytes int64) (<-chan struct{}, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.inReserve:
	case bytes <= s.mu.shared:
		s.mu.shared -= bytes
	case s.mu.reserved:
		return s.mu.freed, nil
	default:
		s.mu.reserved, s.inReserve = true, true
		s.free(s.bytes)
		if s.idle == nil {
			s.idle = time.AfterFunc(idleAfter, s.leaveReserve)
			s.idle.Stop()
		}
	}
	if s.inReserve && s.mu.shared < 0 && s.bytes+bytes > query.MaxMemory+s.mu.shared {
		return nil, errHeldOpen
	}
	s.bytes += bytes
	return nil, nil
}

// emit passes on a row, which takes as long as the client likes.
func (s *share) emit(to emitter, row []any) bool {
	if s.idle != nil {
		s.idle.Reset(idleAfter)
		defer s.idle.Stop()
	}
	return to(row...)
}

// leaveReserve lets another query have the reserve, and counts what this one has as shared.
func (s *share) leaveReserve() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inReserve {
		s.mu.reserved, s.inReserve = false, false
		s.free(-s.bytes)
	}
}

func (s *share) release() {
	if s.bytes == 0 && s.idle == nil {
		return
	}
	s.setAside(-s.bytes)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inReserve {
		s.mu.reserved, s.inReserve, s.bytes = false, false, 0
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
