package config

import (
	"errors"
	"net"
	"syscall"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// ClaimMachine keeps the cluster's other nodes off this machine until release, whatever names they know it by.
// Two of them could hold both copies of a row. Nodes on loopback have no other machine, and claim nothing.
func (d *NodeDir) ClaimMachine() (release func() error, err error) {
	if d.Self().Address.loopback() {
		return func() error { return nil }, nil
	}
	// An abstract socket needs no directory, and goes with its process.
	claim, err := net.Listen("unix", "@chirpdb-"+d.Cluster)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, errs.Exists.Errorf("a node of this cluster already runs on this machine, and one machine must not hold both copies of a row: stop that one, or run node %d on another", d.ID)
	} else if err != nil {
		return nil, err
	}
	return claim.Close, nil
}
