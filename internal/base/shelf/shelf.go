// Package shelf has maps of any size in bounded memory. What does not fit goes to one scratch file, which is made only then.
//
// No use of a map returns an error. After a failure they all seem empty, so ask Err before acting on anything that was read.
package shelf

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
)

// Shelf holds some maps. It is safe for concurrent use.
type Shelf struct {
	memory int64

	mu             sync.Mutex
	file           *file
	conn           *sqlite3.Conn // nil until something is stored
	get, put, list *sqlite3.Stmt
	maps           int64
	err            error
	// decoded has the values that were read last, and weight is about their bytes in memory.
	decoded *simplelru.LRU[place, decoded]
	weight  int64
}

// place is a key of one map.
type place struct {
	of  int64
	key string
}

// decoded is a value, or nil if there is none.
type decoded struct {
	value  any
	weight int64
}

// New returns a shelf that keeps to about so many bytes of memory.
func New(memory int64, scratch func() (disk.ScratchFile, error)) *Shelf {
	s := &Shelf{memory: memory, file: &file{create: scratch}}
	s.decoded, _ = simplelru.NewLRU(math.MaxInt, func(_ place, d decoded) { s.weight -= d.weight }) // only a size below 1 is refused
	return s
}

// Err returns the first failure.
func (s *Shelf) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// Close frees the memory and the file.
func (s *Shelf) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, statement := range []*sqlite3.Stmt{s.get, s.put, s.list} {
		_ = statement.Close() // nothing is to be kept
	}
	_ = s.conn.Close()
	s.decoded.Purge()
	s.fail(sqlite3.MISUSE)
}

// fail notes an error, if there is one, and reports whether there has ever been any. s.mu must be held.
func (s *Shelf) fail(err error) bool {
	if s.err == nil && err != nil {
		s.err = fmt.Errorf("using a scratch file: %w", cmp.Or(s.file.err, err))
	}
	return s.err != nil
}

// open begins one transaction that never ends, so SQLite writes only the pages that outgrow its cache.
func (s *Shelf) open() (err error) {
	name := rand.Text()
	vfs.Register(name, s.file)
	defer vfs.Unregister(name)
	if s.conn, err = sqlite3.Open("file:shelf?vfs=" + name); err != nil {
		return err
	}
	err = s.conn.Exec(fmt.Sprintf(`PRAGMA page_size = %d; PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = OFF; PRAGMA cache_size = %d; BEGIN;
		CREATE TABLE entry (map INTEGER, key TEXT, value BLOB, UNIQUE (map, key))`, pageSize, s.memory/2/pageSize))
	prepare := func(sql string) (statement *sqlite3.Stmt) {
		if err == nil {
			statement, _, err = s.conn.Prepare(sql)
		}
		return statement
	}
	s.get = prepare("SELECT value FROM entry WHERE map = ? AND key = ?")
	s.put = prepare("INSERT INTO entry VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET value = excluded.value")
	s.list = prepare("SELECT key FROM entry WHERE map = ? AND key >= ? ORDER BY key")
	return err
}

// run executes a statement on a place, and visits its rows until visit returns false. s.mu must be held.
func (s *Shelf) run(statement *sqlite3.Stmt, at place, visit func() bool) {
	if s.err != nil || s.fail(cmp.Or(statement.BindInt64(1, at.of), statement.BindText(2, at.key))) {
		return
	}
	for more := true; more; {
		more = statement.Step() && visit()
	}
	s.fail(cmp.Or(statement.Err(), statement.Reset()))
}

// remember keeps a value that was decoded from so many bytes. s.mu must be held.
func (s *Shelf) remember(at place, value any, encoded int) {
	const overhead, growth = 256, 4
	d := decoded{value, int64(overhead + len(at.key) + growth*encoded)}
	s.decoded.Add(at, d)
	for s.weight += d.weight; s.weight > s.memory/2; {
		s.decoded.RemoveOldest()
	}
}
