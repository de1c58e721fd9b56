package node

import (
	"net"
	"net/http"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/server/pgwire"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Env is what a node has of the world, apart from the settings in its directory. A nil field
// stands for the real thing. With all of them set, whole clusters run in one process.
type Env struct {
	Dial   rpc.Dial
	Listen func(addr string) (net.Listener, error)
	// Intercept wraps the handler of the calls that the node is sent.
	Intercept func(http.Handler) http.Handler
	// Disk opens a segment's directory.
	Disk func(dir string) segment.Disk
	// Scratch makes the files that end with the process.
	Scratch disk.Scratch
	// Members runs the node's member of the catalog.
	Members host.Members
	// Machine gives the readings of load.
	Machine load.Machine
}

func (e Env) listen(addr string) (net.Listener, error) {
	if e.Listen == nil {
		return net.Listen("tcp", addr)
	}
	return e.Listen(addr)
}

func (e Env) listenSQL(addr string) (net.Listener, error) {
	if e.Listen == nil {
		return pgwire.Listen(addr)
	}
	return e.Listen(addr)
}

func (e Env) intercept(h http.Handler) http.Handler {
	if e.Intercept == nil {
		return h
	}
	return e.Intercept(h)
}
