package etcd

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// misleadEnv has the test binary run one of misleadings, in the directory that is its argument. Rot may kill the process.
const misleadEnv = "CHIRPDB_TEST_MISLEAD"

// A misleading is rot in a record that was written at revision 3, and a commit with a condition on that record.
type misleading struct {
	// at counts bytes from the end of the record's key. A tag and the revision that made it
	// follow, then a tag and the revision that last wrote it, then a tag and its version.
	at   int
	bits byte
	// The condition compares the record's revision with rev.
	test pb.Compare_CompareResult
	rev  int64
	// prefix puts the condition on a range of keys.
	prefix bool
}

var misleadings = map[string]misleading{
	"no rot":                         {rev: 3},
	"a commit that holds is refused": {at: 3, bits: 1, rev: 3},
	"a commit that fails is applied": {at: 3, bits: 1, rev: 2},
	"a prefix seems to have changed": {at: 3, bits: 4, test: pb.Compare_LESS, rev: 4, prefix: true},
	"a version is taken for a lease": {at: 4, bits: 0x10, rev: 3},
}

// run prints whether a read finds the commit's result. The commit reaches the member as it does a follower,
// which applies it but is not asked for the outcome. The member is alone, so it compares no tallies.
func (m misleading) run(dir string) {
	const key = "condition"
	s, addr := serveAlone(dir)
	path, ctx := datadir.ToBackendFileName(dir), context.Background()
	cat := must(catalog.New(catalog.Config{Members: []catalog.Member{{Addr: addr}}}))

	must(s.Put(ctx, sealedPut(key, 0)))
	s.Backend().ForceCommit()
	flip(path, bytes.Index(must(os.ReadFile(path)), []byte(key+"\x10\x03\x18\x03\x20"))+len(key)+m.at, m.bits)
	condition := &pb.Compare{Key: []byte(key), Target: pb.Compare_MOD, Result: m.test, TargetUnion: &pb.Compare_ModRevision{ModRevision: m.rev}}
	if m.prefix {
		condition.Key, condition.RangeEnd = []byte("c"), []byte("d")
	}
	must(s.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{condition},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: sealedPut("result", 0)}}},
	}))
	fmt.Print("committed: ", must(cat.Get(ctx, "result")).Rev != 0)
}

func TestAMemberThatRotHasMisledDoesNotAnswer(t *testing.T) {
	for name, m := range misleadings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			answer, log, err := inChild(t, misleadEnv, name)
			if m.bits == 0 && answer != "committed: true" {
				t.Errorf("it answered %q, and ended with %v: %s", answer, err, log)
			} else if m.bits != 0 && (len(answer) > 0 || !strings.Contains(log, "database is corrupt")) {
				t.Errorf("it answered %q, and did not end for its rot: %s", answer, log)
			}
		})
	}
}
