package etcd

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// A member that has missed many commits must be sent a whole copy of the catalog. Until it has one, it follows a leader but stores nothing.

// watchProgress notes whether the member is stuck behind its leader: it has answered no read for a while, and taken in no commit.
func (c *child) watchProgress(s *etcdserver.EtcdServer) {
	for {
		before := s.CommittedIndex()
		ctx, cancel := context.WithTimeout(context.Background(), 2*c.Timeouts.Election*time.Duration(max(1, c.drag.Load())))
		err := s.LinearizableReadNotify(ctx)
		cancel()
		c.behind.Store(errors.Is(err, context.DeadlineExceeded) && s.CommittedIndex() == before)
		if !c.behind.Load() {
			time.Sleep(c.Timeouts.Election)
		}
	}
}

// copyReply watches the answer to a copy of the catalog. etcd tells only the sender that there was no room, which then sends it again.
type copyReply struct {
	http.ResponseWriter
	// failed ends the member, so that its node starts another in the room that it has reserved.
	failed chan<- error
}

func (w copyReply) Write(text []byte) (int, error) {
	if line := string(bytes.TrimSpace(text)); saysFull(line) {
		w.failed <- errors.New(line)
	}
	return w.ResponseWriter.Write(text)
}

// Flush is called by etcd before it disconnects.
func (w copyReply) Flush() { w.ResponseWriter.(http.Flusher).Flush() }
