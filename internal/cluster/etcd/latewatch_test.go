package etcd

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// lateWatchEnv has the test binary run watchLate, in the directory that is its argument. Rot may kill the process.
const lateWatchEnv = "CHIRPDB_TEST_LATE_WATCH"

// histories gives the ways in which a member can come by some changes. Each returns the member, which is kept in dir, and its address.
var histories = map[string]func(dir string, change func(*etcdserver.EtcdServer)) (*etcdserver.EtcdServer, string){
	"applied": func(dir string, change func(*etcdserver.EtcdServer)) (*etcdserver.EtcdServer, string) {
		s, addr := serveAlone(dir)
		change(s)
		return s, addr
	},
	"copied by a founder": func(dir string, change func(*etcdserver.EtcdServer)) (*etcdserver.EtcdServer, string) {
		earlier, _ := serveAlone(dir + "-earlier")
		change(earlier)
		earlier.HardStop()
		s := foundAlone(dir, dir+"-earlier")
		<-s.ReadyNotify()
		return s, serveClients(s, newGuard(s))
	},
	"sent in a snapshot": func(dir string, change func(*etcdserver.EtcdServer)) (*etcdserver.EtcdServer, string) {
		l := newLeader(dir + "-leader")
		change(l.EtcdServer)
		g := l.sendSnapshot(dir)
		g.adopt()
		for g.server.IsLearner() { // a learner refuses watches
			_, _ = l.PromoteMember(context.Background(), uint64(g.server.MemberID())) // it fails until the learner has caught up
			time.Sleep(tick)
		}
		return g.server, serveClients(g.server, g)
	},
}

// watchLate makes three changes, lets one rot, and prints what a watch that begins before them is told.
func watchLate(dir, history, rotten string) {
	var first int64
	dir, ctx := filepath.Join(dir, "member"), context.Background()
	s, addr := histories[history](dir, func(s *etcdserver.EtcdServer) {
		first = must(s.Put(ctx, sealedPut("watched/a", 0))).Header.Revision
		must(s.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("watched/a")}))
		must(s.Put(ctx, sealedPut("watched/z", 0)))
	})
	s.Backend().ForceCommit()
	path := datadir.ToBackendFileName(dir)
	switch rotten {
	case "a deletion's key":
		flipAll(path, "t\n\twatched/a", 11, 2)
	case "a key's prefix":
		flipAll(path, "watched/a\x10", 0, 1)
	case "a change's place": // it is then before the watch's start
		flipAll(path, string(placeOf(first, 0)), 7, byte(first&-first))
	case "a value":
		flipAll(path, string(sealedPut("watched/a", 0).Value), 0, 1)
	}

	conn := must(grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	stream := must(pb.NewWatchClient(conn).Watch(ctx))
	check(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte("watched/"), RangeEnd: []byte("watched0"), StartRevision: first}}}))
	for told := ""; !strings.Contains(told, "watched/z"); {
		for _, e := range must(stream.Recv()).Events {
			told = fmt.Sprintf("%s %s, ", e.Type, e.Kv.Key)
			fmt.Print(told)
		}
	}
}

func TestAWatchThatIsBehindIsNotMisledByRot(t *testing.T) {
	const truth = "PUT watched/a, DELETE watched/a, PUT watched/z, "
	for history := range histories {
		for _, rotten := range []string{"nothing", "a deletion's key", "a key's prefix", "a change's place", "a value"} {
			t.Run(history+"/"+rotten, func(t *testing.T) {
				t.Parallel()
				told, log, err := inChild(t, lateWatchEnv, history+"/"+rotten)
				if rotten == "nothing" && told != truth {
					t.Errorf("it told %q, and ended with %v: %s", told, err, log)
				} else if rotten != "nothing" && (told != "" || !strings.Contains(log, "database is corrupt")) {
					t.Errorf("it told %q, and did not end for its rot: %s", told, log)
				}
			})
		}
	}
}

// Every member would end at once if sound history were taken for rot.
func TestWatchesCatchUpAmidCommitsAndCompactions(t *testing.T) {
	t.Parallel()
	s, _ := runAlone(t)
	store := s.KV()
	commit := func(i int) {
		changes := store.Write(traceutil.TODO())
		defer changes.End()
		changes.Put(fmt.Append(nil, "record/", i%10), nil, lease.NoLease)
		changes.DeleteRange(fmt.Append(nil, "record/", i%3), nil) // at times the same key, of which a compaction keeps one change
	}
	for round := range 12 {
		for i := range round + 1 {
			commit(i)
		}
		from := store.Rev()
		var busy sync.WaitGroup
		busy.Go(func() {
			for i := range flushChanges {
				commit(i)
			}
		})
		compacted, stream := must(store.Compact(traceutil.TODO(), from)), store.NewWatchStream()
		must(stream.Watch(t.Context(), 0, []byte("record/"), []byte("record0"), from))
		if told := <-stream.Chan(); len(told.Events) == 0 || told.Events[0].Kv.ModRevision != from {
			t.Errorf("a watch from revision %d was told %.200v", from, told)
		}
		stream.Close()
		busy.Wait()
		<-compacted
	}
}
