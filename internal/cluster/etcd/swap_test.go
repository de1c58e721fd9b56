package etcd

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// swapEnv has the test binary run tallyAfterSwap, in the directory that is its argument.
const swapEnv = "CHIRPDB_TEST_SWAP"

// sendSnapshot starts a learner in this process. It returns once that has taken in the
// leader's database, and has closed its first, which the guard still takes for the verified one.
func (l leader) sendSnapshot(dir string) *guard {
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	c := &child{Spec: l.addLearner(dir, 2<<16, port.Addr().String())}
	c.conns = newConnTable(must(c.Identity()), c.Timeouts.Dial)
	s := must(c.join())
	first := s.Backend().ReadTx()
	c.servePeers(s, port)
	for open := true; open; time.Sleep(tick / 10) {
		first.RLock()
		open = boltTx(first) != nil
		first.RUnlock()
	}
	return c.guard
}

// tallyAfterSwap has a guard go on with a tally that it began just before a snapshot came, and prints whether it then has the leader's.
func tallyAfterSwap(dir string) {
	l := newLeader(dir)
	rev := must(l.Put(context.Background(), sealedPut("record", 0))).Header.Revision
	g := l.sendSnapshot(filepath.Join(dir, "learner"))
	g.advance(g.state.Load(), rev)
	go g.keepTally()
	check(g.awaitVerified(context.Background()))
	fmt.Print(g.current().latest() == newGuard(l.EtcdServer).current().latest())
}

func TestASnapshotDoesNotEndAMemberThatIsTallying(t *testing.T) {
	t.Parallel()
	if agrees, log, err := inChild(t, swapEnv, "1"); err != nil || agrees != "true" {
		t.Errorf("it printed %q, and ended with %v: %s", agrees, err, log)
	}
}

// freeAddr returns a port above those that outgoing connections and other packages' tests take.
func freeAddr() string {
	syscall.ForkLock.RLock() // or a process being started would hold the port for a moment
	defer syscall.ForkLock.RUnlock()
	for {
		if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", 64000+rand.IntN(1500))); err == nil {
			check(l.Close())
			return l.Addr().String()
		}
	}
}

func TestAMemberThatIsRemovedWhileBusyEndsUndamaged(t *testing.T) {
	t.Parallel()
	l, ctx := newLeader(t.TempDir()), t.Context()
	t.Cleanup(l.HardStop)
	go func() {
		for ctx.Err() == nil {
			_, _ = l.Put(ctx, sealedPut("record", 0)) // it is only load
		}
	}()
	for id := uint64(2 << 16); id < 6<<16; id += 1 << 16 {
		spec, changed := l.addLearner(t.TempDir(), id, freeAddr()), make(chan bool, 100)
		member := must(Start(spec, os.Stdin, func() { changed <- true }))
		t.Cleanup(member.Stop)
		for state := member.State(); !state.HasLog; state = member.State() {
			if state.Ended {
				t.Fatal("it did not join")
			}
			<-changed
		}
		conn := must(grpc.NewClient(spec.Listen, grpc.WithTransportCredentials(credentials.NewTLS(must(spec.Identity()).Client(trust.AnyNode)))))
		// These reads need no leader, so they stand for those that are past that step when the member stops.
		read := func() error {
			_, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("record"), Serializable: true})
			return err
		}
		check(read())
		for range 4 {
			go func() {
				for err := error(nil); err == nil; {
					err = read()
				}
			}()
		}
		must(l.RemoveMember(ctx, id))
		<-member.Done()
		check(conn.Close())
		if member.State().Damaged {
			t.Fatalf("it ended with %s", member.cmd.ProcessState)
		}
	}
}
