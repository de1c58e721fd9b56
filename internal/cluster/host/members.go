package host

import (
	"os"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Members runs a node's members of the catalog, and reads the logs that they leave. Its methods are those of package etcd.
type Members interface {
	Start(spec etcd.Spec, lock *os.File, changed func()) (Process, error)
	ReadLog(dir string) (etcd.Log, error)
}

// Process is a running member, as etcd.Process is.
type Process interface {
	recovery.Member
	Withdraw(trust.Withdrawn)
	HandOver(to []int)
	SetDrag(drag int)
	Done() <-chan struct{}
}

// children runs each member as a child process.
type children struct{}

func (children) Start(spec etcd.Spec, lock *os.File, changed func()) (Process, error) {
	return etcd.Start(spec, lock, changed)
}

func (children) ReadLog(dir string) (etcd.Log, error) { return etcd.ReadLog(dir) }
