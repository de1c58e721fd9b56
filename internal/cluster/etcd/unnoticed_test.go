package etcd

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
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
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	must(file.WriteAt([]byte{must(os.ReadFile(path))[at] ^ bits}, int64(at)))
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
	if out, _ := send(); !bytes.Contains(out, []byte("multiple references")) {
		t.Fatalf("a member that is sent the rotten copy says: %s", out)
	}
	var broken error
	if _, err := verify(s.Backend()); err == nil {
		broken = errors.New("the leader finds its database sound, though no member can open a copy of it")
	}
	knownbug.Expect(t, "rot on the catalog's leader can keep other members from rejoining", broken)
}
