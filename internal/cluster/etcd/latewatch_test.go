package etcd

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
)

// lateWatchEnv has the test binary run watchLate, in the directory that is its argument. Rot may kill the process.
const lateWatchEnv = "CHIRPDB_TEST_LATE_WATCH"

// watchLate makes three changes, lets one rot, and prints what a watch that begins before them is told.
func watchLate(dir, rotten string) {
	s, path, ctx := foundAlone(dir, ""), datadir.ToBackendFileName(dir), context.Background()
	<-s.ReadyNotify()
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	go Clients(s, quota, newGuard(s).screen()...).Serve(port) //nolint:errcheck // it ends with the process

	first := must(s.Put(ctx, sealedPut("watched/a", 0))).Header.Revision
	must(s.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("watched/a")}))
	must(s.Put(ctx, sealedPut("watched/z", 0)))
	s.Backend().ForceCommit()
	file := must(os.ReadFile(path))
	switch deletion := []byte("t\n\twatched/a"); rotten {
	case "a deletion's key":
		flip(path, bytes.Index(file, deletion)+len(deletion)-1, 2)
	case "a key's prefix":
		flip(path, bytes.Index(file, []byte("watched/a\x10")), 1)
	}

	conn := must(grpc.NewClient(port.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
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
	for _, rotten := range []string{"nothing", "a deletion's key", "a key's prefix"} {
		t.Run(rotten, func(t *testing.T) {
			t.Parallel()
			var log strings.Builder
			member := exec.CommandContext(t.Context(), must(os.Executable()), t.TempDir())
			member.Env, member.Stderr = append(os.Environ(), lateWatchEnv+"="+rotten), &log
			told, err := member.Output()
			if err != nil && !strings.Contains(log.String(), "database is corrupt") || rotten == "nothing" && string(told) != truth {
				t.Fatalf("it told %q, and ended with %v: %s", told, err, &log)
			} else if rotten == "nothing" {
				return
			}
			var broken error
			if !strings.HasPrefix(truth, string(told)) {
				broken = fmt.Errorf("it told %q", told)
			}
			knownbug.Expect(t, "Rot in a catalog member's latest changes can mislead a node that is catching up", broken)
		})
	}
}
