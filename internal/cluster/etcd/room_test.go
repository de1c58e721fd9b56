package etcd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// onASmallDisk runs a member that takes its disk to have so many bytes.
func onASmallDisk(t *testing.T, space int64) (dir string, _ *room, _ *catalog.Catalog) {
	dir = t.TempDir()
	c, s := foundChild(dir, "")
	<-s.ReadyNotify()
	r, port := newRoom(s, c.log, func() (int64, error) { return space, nil }), must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	clients := Clients(s, r.quota, r.screen(), grpc.WaitForHandlers(true))
	running.Go(func() { r.keep(ctx) })
	running.Go(func() { _ = clients.Serve(port) })
	cat := must(catalog.New(catalog.Config{Members: []catalog.Member{{Addr: port.Addr().String()}}}))
	t.Cleanup(func() {
		cat.Close()
		cancel()
		clients.Stop()
		running.Wait()
		s.HardStop()
	})
	return dir, r, cat
}

// commitInTheEnd repeats a commit while a busy machine makes the catalog seem unavailable.
func commitInTheEnd(ctx context.Context, cat *catalog.Catalog, op catalog.Op) error {
	for {
		if _, err := cat.Commit(ctx, nil, op); !errors.Is(err, errs.Unavailable) {
			return err
		}
	}
}

func TestRewritingOneRecordDoesNotFillAMembersDisk(t *testing.T) {
	const space, record = 80 << 20, 400 << 10
	dir, _, cat := onASmallDisk(t, space)
	for range space * 3 / 4 / record { // its log and its history would each take that much
		check(commitInTheEnd(t.Context(), cat, catalog.Put("record", make([]byte, record))))
	}
	var used int64
	for _, path := range must(filepath.Glob(filepath.Join(dir, "member", "*", "*"))) {
		used += allocated(path)
	}
	if used > space {
		t.Errorf("a catalog of %d KiB takes %d MiB", record>>10, used>>20)
	}
}

func TestAFloodOfLargeCommitsLeavesALongReadItsRevision(t *testing.T) {
	const space, record = 32 << 20, 400 << 10
	_, _, cat := onASmallDisk(t, space)
	_, began, err := cat.List(t.Context(), "record", catalog.ListOptions{})
	for i := 0; err == nil && i < space/record; i++ {
		check(commitInTheEnd(t.Context(), cat, catalog.Put("record", make([]byte, record))))
		if _, err = cat.Get(catalog.ReadingAt(t.Context(), began), "record"); errors.Is(err, errs.Unavailable) {
			err = nil
		}
	}
	knownbug.Expect(t, "a flood of large changes fails other users' long statements", err)
}

func TestACatalogRefusesNewWorkWhileItsDiskStillHasRoomButTakesDeletions(t *testing.T) {
	const space, record = 32 << 20, 200 << 10
	_, _, cat := onASmallDisk(t, space)
	var err error
	for i := 0; err == nil; i++ {
		if i > space/2/record {
			t.Fatalf("it has taken %d MiB", i*record>>20)
		}
		err = commitInTheEnd(t.Context(), cat, catalog.Put(fmt.Sprint("record/", i), make([]byte, record)).IfRoom())
	}
	if !errors.Is(err, catalog.ErrFull) {
		t.Fatal(err)
	}
	check(commitInTheEnd(t.Context(), cat, catalog.DeletePrefix("record/")))
}

func TestTheQuotaIsWhatAMajorityHasRoomFor(t *testing.T) {
	_, r, _ := onASmallDisk(t, 400<<20)
	for id, quota := range map[types.ID]int{2: 10 << 20, 3: 900 << 20, 4: 50 << 20, 5: 900 << 20} {
		r.server.Cluster().(*membership.RaftCluster).AddMember(&membership.Member{
			ID: id, RaftAttributes: membership.RaftAttributes{PeerURLs: []string{"https://127.0.0.1:1"}, IsLearner: id == 5},
		}, membership.ApplyBoth)
		r.hear(id, http.Header{quotaHeader: {strconv.Itoa(quota)}})
	}
	if got := r.quota(); got != 50<<20 {
		t.Errorf("voters with room for 10, 50, 100 and 900 MiB have a quota of %d", got>>20)
	}
}

type noStorage struct{ storage.Storage }

func (noStorage) Save(*raftpb.HardState, []*raftpb.Entry) error { return nil }

func TestAMemberKeepsFewLargeCommitsInMemoryAndManySmallOnes(t *testing.T) {
	log, s := &boundedLog{Storage: noStorage{}}, &etcdserver.EtcdServer{}
	for _, c := range []struct{ size, want int }{{1 << 20, mostLog >> 20}, {100, 5000}} {
		entry := &raftpb.Entry{Data: make([]byte, c.size)}
		for range 6000 {
			check(log.Save(nil, []*raftpb.Entry{entry}))
		}
		if log.steer(s); s.Cfg.SnapshotCatchUpEntries != uint64(c.want) {
			t.Errorf("it keeps %d commits of %d bytes", s.Cfg.SnapshotCatchUpEntries, c.size)
		}
	}
}

func TestAFounderThatIsShortOfRoomLeavesOutHistoryAndNoRecord(t *testing.T) {
	source, want := cutLog(t)
	database := datadir.ToBackendFileName(source)
	check(copyDatabase(database, database+".thin", true))
	check(os.Rename(database+".thin", database))
	s := foundAlone(t.TempDir(), source)
	defer s.HardStop()
	if got := listing(s); got != want {
		t.Errorf("it has\n%s\nand should have\n%s", got, want)
	}
	if history := s.KV().Rev() - s.KV().FirstRev(); history > 15 {
		t.Errorf("it has %d commits of history, of which ten followed the tally", history)
	}
}
