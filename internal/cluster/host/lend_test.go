package host_test

import (
	"os"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// roomless reads its logs, but can start no member.
type roomless struct{}

func (roomless) Start(etcd.Spec, *os.File, func()) (host.Process, error) {
	return nil, recovery.ErrFull
}
func (roomless) ReadLog(dir string) (etcd.Log, error) { return etcd.ReadLog(dir) }

// Only node 2 has the last commits, since node 0 missed them and node 1 has lost its disk.
func TestAnotherNodeFoundsFromTheLogOfAFullOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.kill(0)
	c.write(5)
	c.kill(1)
	c.wipe(1)
	c.leave()
	c.nodes = append(c.nodes[:2:2], c.nodes[2])
	c.nodes[2].Addr = freeAddr() // the last may not be closed yet
	full := c.config(2)
	full.Members = roomless{}
	t.Cleanup(open(t.Context(), full).Close)
	c.start(0, 1)
	c.haveEveryKey(0, 1)
}
