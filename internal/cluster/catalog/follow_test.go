package catalog_test

import (
	"io"
	"net"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

// link is a way to a member that can hold back its answers, or be broken.
type link struct {
	catalog.Member
	answers sync.RWMutex
	conns   chan net.Conn
}

func newLink(t *testing.T, to catalog.Member) *link {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	l := &link{Member: catalog.Member{Addr: listener.Addr().String()}, conns: make(chan net.Conn, 100)}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			l.conns <- near
			go l.carry(near, to.Addr)
		}
	}()
	return l
}

func (l *link) carry(near net.Conn, addr string) {
	defer near.Close()
	far, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(far, near) // either end may go
		far.Close()
	}()
	buf := make([]byte, 1<<12)
	for n, err := far.Read(buf); err == nil; n, err = far.Read(buf) {
		l.answers.RLock()
		_, _ = near.Write(buf[:n]) // the copy above notices a failure
		l.answers.RUnlock()
	}
}

func TestCommitWhoseAnswerIsLostTakesEffectOnce(t *testing.T) {
	t.Parallel()
	member, ctx := catalogtest.Start(t), t.Context()
	mute := newLink(t, member)
	member.Node = 1
	c := catalogtest.Client(t, 0, mute.Member, member)
	must(c.Commit(ctx, nil))
	mute.answers.Lock()
	defer mute.answers.Unlock()
	rev, err := c.Commit(ctx, []catalog.Cond{{Key: "k"}}, catalog.Put("k", nil))
	if written := must(c.Get(ctx, "k")); err != nil || written.Rev != rev {
		t.Errorf("Commit gave revision %d and %v, and the key is at %d", rev, err, written.Rev)
	}
}

func TestFollowerBridgesACompaction(t *testing.T) {
	t.Parallel()
	member, ctx := catalogtest.Start(t), t.Context()
	way, writer := newLink(t, member), catalogtest.Client(t, 1, member)
	must(writer.Commit(ctx, nil, catalog.Put("p/old", nil)))
	follower := must(catalogtest.Client(t, 0, way.Member).Follow(ctx, "p/"))

	way.answers.Lock()
	(<-way.conns).Close()
	must(writer.Commit(ctx, nil, catalog.Delete("p/old"), catalog.Put("p/a", nil)))
	rev := must(writer.Commit(ctx, nil, catalog.Put("p/b", nil)))
	conn := must(grpc.NewClient("passthrough:///"+member.Addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	must(pb.NewKVClient(conn).Compact(ctx, &pb.CompactionRequest{Revision: rev}))
	way.answers.Unlock()

	waitFor(follower, 2)
	if got := follower.Entries(); got[0].Key != "p/a" || got[1].Key != "p/b" {
		t.Errorf("the follower has %+v", got)
	}
}

func TestAHistoryIsWholeUnlessACompactionHasTakenSomeOfIt(t *testing.T) {
	t.Parallel()
	member, ctx := catalogtest.Start(t), t.Context()
	c := catalogtest.Client(t, 0, member)
	var revs []int64
	for i := range 4 {
		revs = append(revs, must(c.Commit(ctx, nil, catalog.PutJSON("key", i))))
		must(c.Commit(ctx, nil, catalog.Put("other", nil)))
	}
	conn := must(grpc.NewClient("passthrough:///"+member.Addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	must(pb.NewKVClient(conn).Compact(ctx, &pb.CompactionRequest{Revision: revs[1] + 1, Physical: true}))
	if h := must(c.History(ctx, "key", revs[1])); !h.Whole || len(h.Entries) != 2 || h.Entries[1].Rev != revs[2] {
		t.Errorf("the last two values are %+v", h)
	}
	if h := must(c.History(ctx, "key", revs[0]-1)); h.Whole {
		t.Errorf("all four values are %+v", h)
	}
}
