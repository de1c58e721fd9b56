package pgwire

import (
	"bytes"
	"context"
	"io"
	"sync"
)

// lookahead holds what a client has sent, and its session has not yet asked for.
type lookahead struct {
	ctx     context.Context
	changed *sync.Cond
	starved func()
	unread  bytes.Buffer // guarded by changed.L
}

// readAhead reads up to maxMessage bytes ahead of its caller, until ctx ends. So it sees the client close even
// behind a Terminate, or other messages that wait for a statement. It then calls gone, which must end ctx.
// A Read that has to wait for the client calls starved first.
func readAhead(ctx context.Context, socket io.Reader, gone, starved func()) io.Reader {
	l := &lookahead{ctx: ctx, starved: starved, changed: sync.NewCond(new(sync.Mutex))}
	context.AfterFunc(ctx, func() {
		l.changed.L.Lock()
		defer l.changed.L.Unlock()
		l.changed.Broadcast()
	})
	go func() {
		defer gone()
		_, _ = io.CopyBuffer(l, struct{ io.Reader }{socket}, make([]byte, 8<<10))
	}()
	return l
}

func (l *lookahead) Write(p []byte) (int, error) {
	return l.when(func() bool { return l.unread.Len() < maxMessage }, l.unread.Write, p)
}

func (l *lookahead) Read(p []byte) (int, error) {
	return l.when(func() bool {
		if l.unread.Len() == 0 {
			l.starved()
		}
		return l.unread.Len() > 0
	}, l.unread.Read, p)
}

// when moves bytes once the buffer is ready for that.
func (l *lookahead) when(ready func() bool, move func([]byte) (int, error), p []byte) (int, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for !ready() {
		if err := l.ctx.Err(); err != nil {
			return 0, err
		}
		l.changed.Wait()
	}
	l.changed.Broadcast()
	return move(p)
}
