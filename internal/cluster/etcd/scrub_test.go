package etcd

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// copyEnv has the test binary open a database, as a member does the one that it is sent. Rot may kill the process.
const copyEnv = "CHIRPDB_TEST_COPY"

// runAlone starts a member, and returns it and the path of its database.
func runAlone(t *testing.T) (*etcdserver.EtcdServer, string) {
	dir := t.TempDir()
	s := foundAlone(dir, "")
	t.Cleanup(s.HardStop)
	<-s.ReadyNotify()
	return s, datadir.ToBackendFileName(dir)
}

func sealedPut(key string, size int) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(key), Value: catalog.Seal([]byte(key), make([]byte, size))}
}

// flip changes some bits of a byte of a file that is in use.
func flip(path string, at int, bits byte) {
	file, old := must(os.OpenFile(path, os.O_RDWR, 0)), []byte{0}
	defer file.Close()
	must(file.ReadAt(old, int64(at)))
	must(file.WriteAt([]byte{old[0] ^ bits}, int64(at)))
}

// flipAll changes one byte of a text wherever a file has it, since some pages are old copies of others.
func flipAll(path, text string, offset int, bits byte) {
	file := must(os.ReadFile(path))
	for at := range file {
		if bytes.HasPrefix(file[at:], []byte(text)) {
			flip(path, at+offset, bits)
		}
	}
}

// A leader verifies its database for each new member, and must end if that member can't use the copy.
func TestALeaderNoticesRotInAPagesLength(t *testing.T) {
	s, path := runAlone(t)
	for i := range 200 {
		must(s.Put(t.Context(), sealedPut(fmt.Sprint("record/", i), 200)))
	}
	s.Backend().ForceCommit()
	send := func() ([]byte, error) {
		var db bytes.Buffer
		snapshot, copied := s.Backend().Snapshot(), filepath.Join(t.TempDir(), "db")
		must(snapshot.WriteTo(&db))
		check(snapshot.Close())
		check(os.WriteFile(copied, db.Bytes(), 0o600))
		member := exec.CommandContext(t.Context(), must(os.Executable()))
		member.Env = append(os.Environ(), copyEnv+"="+copied)
		return member.CombinedOutput()
	}
	if out, err := send(); err != nil {
		t.Fatalf("a sound copy can't be opened: %v: %s", err, out)
	}

	// One bit in a page's count of overflow pages makes it cover the next, which is in use.
	db := must(os.ReadFile(path))
	_, pages := aimedBits(db)
	size := int(binary.LittleEndian.Uint32(db[24:]))
	hasRecords := func(at int) bool {
		return at%size == 0 && slices.Contains(pages, at) && bytes.Contains(db[at:at+size], []byte("record/"))
	}
	i := slices.IndexFunc(pages, func(at int) bool {
		return hasRecords(at) && hasRecords(at+size)
	})
	flip(path, pages[i]+12, 1)
	// bbolt panics, and its check runs on meanwhile, which may then be the first to crash.
	if out, err := send(); err == nil || !bytes.Contains(out, []byte("bbolt.(*DB).freepages")) {
		t.Fatalf("a member that is sent the rotten copy says: %s", out)
	}
	if _, err := verify(s.Backend()); err == nil {
		t.Error("the leader finds its database sound, though no member can open a copy of it")
	}
}

// Each bit is flipped under an open database, and put back.
func TestRotInAnyPagesHeaderIsNoticed(t *testing.T) {
	dir, _ := cutLog(t)
	path := datadir.ToBackendFileName(dir)
	db := backend.NewDefaultBackend(serverLog(), path)
	defer db.Close()
	must(verify(db))
	file := must(os.ReadFile(path))
	_, pages := aimedBits(file)
	for _, at := range pages {
		if at%int(binary.LittleEndian.Uint32(file[24:])) != 0 {
			continue // it is inside a bucket's value
		}
		for bit := range 8 * headerBytes {
			flip(path, at+bit/8, 1<<(bit%8))
			if _, err := verify(db); err == nil {
				t.Errorf("bit %d of the page at %d is not noticed", bit, at)
			}
			flip(path, at+bit/8, 1<<(bit%8))
		}
	}
	must(verify(db))
}

// A leader has no use for these, but a member that is sent its database does.
func TestALeaderNoticesRotInItsStoredMembership(t *testing.T) {
	for what, text := range map[string]string{
		"a member's id": `{"id":65536`, "a member's address": "https://127.0.0.1:1", "the version": "clusterVersion3",
	} {
		t.Run(what, func(t *testing.T) {
			s, path := runAlone(t)
			g := newGuard(s)
			s.Backend().ForceCommit()
			check(g.scrub())
			flipAll(path, text, len(text)-1, 1)
			// A read may have kept a copy of a small bucket, until the next commit.
			must(s.Put(t.Context(), sealedPut("later", 0)))
			s.Backend().ForceCommit()
			if g.scrub() == nil {
				t.Error("it finds its database sound")
			}
		})
	}
}

func TestALeaderThatIsStillTakingInItsSnapshotIsNotCorrupt(t *testing.T) {
	s, _ := runAlone(t)
	empty := must(newDraft(t.TempDir(), ""))
	defer empty.db.Close()
	before := schema.NewMembershipBackend(serverLog(), empty.db)
	before.MustCreateBackendBuckets()
	empty.db.ForceCommit()
	cluster := s.Cluster().(*membership.RaftCluster)
	cluster.Lock()
	cluster.SetBackend(before)
	cluster.UnsafeLoad()
	cluster.Unlock()
	if err := verifyMembership(s, s.Backend()); err != nil {
		t.Error(err)
	}
}
