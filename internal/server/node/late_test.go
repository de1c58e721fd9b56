package node_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
)

// Each of the changes is held up while its user does later work, and must then do nothing.
func TestNoLateOrRepeatedRequestUndoesLaterWork(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	for i, c := range changes {
		trial := func(how string, try func(t *testing.T, c change, name string)) {
			t.Run(how, func(t *testing.T) {
				name := fmt.Sprintf("n%d_%d", i, s.trials.Add(1))
				if c.before != nil {
					check(t, c.before(s, name))
				}
				try(t, c, name)
			})
		}
		if !c.adds {
			trial(c.route+" late", s.callLate)
		}
		if !c.vain || c.replayed {
			trial(c.route+" twice", s.callTwice)
		}
		if c.statement != "" {
			trial(c.statement+" whose client has gone", s.stateAndGo)
		}
		if c.statement != "" && !c.adds {
			trial(c.statement+" late", s.stateLate)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expectNothingSince fails if anybody has changed anything since the history was last read.
func (s *stage) expectNothingSince(t *testing.T, before string) {
	t.Helper()
	if now := s.history(); now != before {
		t.Errorf("it took effect: the history was %s, and is %s", before, now)
	}
}

// try makes one try of a change's call.
func (s *stage) try(c change, name string, revision int64) (string, error) {
	method, path, _ := strings.Cut(c.route, " ")
	fill := strings.NewReplacer("NAME", name, "{id}", fmt.Sprint(lastNode))
	return s.call(method, fill.Replace(fmt.Sprintf("%s?revision=%d&request=NAME&%s", path, revision, c.query)), fill.Replace(c.body))
}

func (s *stage) callLate(t *testing.T, c change, name string) {
	revision := s.revision()
	check(t, c.later(s, name))
	before := s.history()
	reply, err := s.try(c, name, revision)
	if c.vain && (err == nil || !strings.Contains(reply, "overtaken") && !strings.Contains(reply, "has changed since")) {
		t.Errorf("it was not refused as late: %s", reply)
	}
	s.expectNothingSince(t, before)
}

func (s *stage) callTwice(t *testing.T, c change, name string) {
	var revision int64
	var first string
	before := s.history()
	check(t, patiently(func() (err error) {
		revision = s.revision()
		first, err = s.try(c, name, revision)
		return err
	}))
	if !c.vain && s.history() == before {
		t.Errorf("the first try changed nothing: %s", first)
	}
	check(t, c.later(s, name))
	before = s.history()
	if c.replayed { // it is known by its ID alone
		revision = s.revision()
	}
	if again, _ := s.try(c, name, revision); c.replayed && again != first {
		t.Errorf("the first reply was %s and the second %s", first, again)
	}
	s.expectNothingSince(t, before)
}

// stateAndGo has the node find its client gone, as soon as it sends that anything.
func (s *stage) stateAndGo(t *testing.T, c change, name string) {
	before := s.history()
	s.state(t, c, name, func(int64) error { return net.ErrClosed })
	s.expectNothingSince(t, before)
}

// stateLate has the client go, and do its later work, just after the node has found it there.
func (s *stage) stateLate(t *testing.T, c change, name string) {
	const writesToConfirm = 2
	var before string
	var failure error
	s.state(t, c, name, func(write int64) error {
		if write == writesToConfirm {
			failure = c.later(s, name)
			before = s.history()
		} else if write > writesToConfirm && c.parser != "drop" { // whose commit asks again
			return net.ErrClosed
		}
		return nil
	})
	check(t, failure)
	s.expectNothingSince(t, before)
}

// state sends a change's statement, and returns when the node has ended that session. beforeWrite is given the number of each write to the client.
func (s *stage) state(t *testing.T, c change, name string, beforeWrite func(int64) error) {
	session, err := pgx.Connect(s.ctx, s.url)
	check(t, err)
	served := s.port.latest.Load()
	served.beforeWrite.Store(&beforeWrite)
	_, err = session.PgConn().Exec(s.ctx, strings.ReplaceAll(c.statement, "NAME", name)).ReadAll()
	if err != nil && strings.Contains(err.Error(), "SQLSTATE 42") {
		t.Errorf("the statement is at fault: %v", err)
	}
	_ = session.Close(context.Background()) // the node may have closed it
	<-served.closed
}

// tappedPort lets a test act just before a node writes to a client of SQL.
type tappedPort struct {
	net.Listener
	latest atomic.Pointer[tappedConn]
}

type tappedConn struct {
	net.Conn
	beforeWrite atomic.Pointer[func(int64) error]
	writes      atomic.Int64
	closing     sync.Once
	closed      chan struct{}
}

func (p *tappedPort) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	tapped := &tappedConn{Conn: conn, closed: make(chan struct{})}
	p.latest.Store(tapped)
	return tapped, err
}

func (c *tappedConn) Write(data []byte) (int, error) {
	if hook := c.beforeWrite.Load(); hook != nil {
		if err := (*hook)(c.writes.Add(1)); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(data)
}

func (c *tappedConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
