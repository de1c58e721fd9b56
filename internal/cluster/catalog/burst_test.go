package catalog_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

const large = 20 << 10

// slowWithLarge is a member that never gets to the end of a large commit.
type slowWithLarge struct {
	pb.UnimplementedKVServer
	behind pb.KVClient
}

func (m slowWithLarge) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if len(r.String()) > large {
		<-ctx.Done()
	}
	return m.behind.Txn(ctx, r)
}

func TestASmallCommitPassesABurstOfLargeOnes(t *testing.T) {
	t.Parallel()
	conn := must(grpc.NewClient(catalogtest.Start(t).Addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()))
	defer conn.Close()
	port, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	pb.RegisterKVServer(server, slowWithLarge{behind: pb.NewKVClient(conn)})
	go server.Serve(port) //nolint:errcheck // it ends with the test
	defer server.Stop()
	c := catalogtest.Client(t, 0, catalog.Member{Addr: port.Addr().String()})

	var burst sync.WaitGroup
	defer burst.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for i := range 100 {
		burst.Go(func() {
			_, _ = c.Commit(ctx, nil, catalog.Put(fmt.Sprint(i), make([]byte, large))) // it can only fail
			cancel()
		})
	}
	time.Sleep(100 * time.Millisecond)
	if _, err := c.Commit(ctx, nil, catalog.Put("small", nil)); err != nil {
		t.Errorf("it waited until a large one had given up: %v", err)
	}
}
