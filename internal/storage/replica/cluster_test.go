package replica

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

const perNode = 2 // segments

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// cluster is some stores in one process, with real sockets and a real catalog.
type cluster struct {
	t       testing.TB
	ctx     context.Context
	members *membertest.Cluster
	nets    []*rpctest.Node
	disks   []*segmenttest.Disk // by segment
	stores  []*Store
}

// newCluster keeps its files in memory, unless an option changes a node's Config.
func newCluster(t testing.TB, nodes int, options ...func(*Config)) *cluster {
	c := &cluster{t: t, ctx: t.Context(), members: membertest.New(t, nodes, perNode), nets: rpctest.New(t, nodes)}
	for node := range nodes {
		config := Config{Node: node, Dirs: map[int]string{}, Catalog: c.members.Catalogs[node], Members: c.members.Views[node], Peers: c.nets[node].Peers}
		for range perNode {
			config.Dirs[len(c.disks)] = strconv.Itoa(len(c.disks))
			c.disks = append(c.disks, segmenttest.NewDisk())
		}
		config.Disk = func(dir string) segment.Disk {
			id, _ := strconv.Atoi(dir)
			return c.disks[id]
		}
		for _, option := range options {
			option(&config)
		}
		c.stores = append(c.stores, New(config))
		c.stores[node].Routes(c.nets[node].Mux)
	}
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// unhurried returns speeds by which no disk is slow, and the next write does not stall however busy the machine is.
// That write's copies then go where they were first sent.
func unhurried() *speeds {
	s := newSpeeds(0)
	s.typical = 0 // a second for each byte
	return s
}

// holds checks that a piece has some number of copies on different nodes, each of which has data after a power cut.
func (c *cluster) holds(p Piece, copies int, data []byte) {
	c.t.Helper()
	if len(p.Copies) != copies || OnNode(p.Copies[1:], p.Copies[0].Node) || p.Sum != p.SumOf(data) {
		c.t.Fatalf("the piece is %+v", p)
	}
	for _, held := range p.Copies {
		var got bytes.Buffer
		seg := segment.Open(held.Segment, c.disks[held.Segment].Crashed(), func(segment.Name) {})
		if err := seg.Reread(c.ctx, segment.Job, held.File, p.Size, &got); err != nil || !bytes.Equal(got.Bytes(), data) {
			c.t.Fatalf("copy %+v is wrong, or %v", held, err)
		}
	}
}

func noise(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return data
}
