package pgwire

import "context"

// work is a stretch in which a session is busy: from a client's message until the session is ready again, or has
// to wait for another. A cancel request ends its context, and so stops the next statement if it is too late for this one.
type work struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// busy returns the context of the session's work, which begins now unless it is under way.
func (c *conn) busy(session context.Context) context.Context {
	w := c.work.Load()
	if w == nil {
		w = new(work)
		w.ctx, w.cancel = context.WithCancelCause(session)
		c.work.Store(w)
	}
	return w.ctx
}

// rest ends the session's work. As in PostgreSQL, a cancel request then does nothing.
func (c *conn) rest() {
	if w := c.work.Swap(nil); w != nil {
		w.cancel(nil)
	}
}
