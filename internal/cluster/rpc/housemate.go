package rpc

import (
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"net"
)

// Two nodes are housemates if they share a machine, a network namespace and a user, reach each other with no
// proxy between, and are allowed by the kernel to read each other's memory. Housemates lend large bodies (loan.go).
//
// A process id never comes over the network, or a node could have another read any process. Each node listens on an
// abstract Unix socket that is named after its certificate and its port, and the kernel says whose that is.

// housemateHeader is sent by a node that can read the other's memory. In a request it has the caller's own port.
const housemateHeader = "Chirpdb-Housemate"

func nameplate(node *x509.Certificate, port string) string {
	return fmt.Sprintf("@chirpdb-%x-%s", sha256.Sum256(node.Raw), port)
}

func portOf(addr string) string {
	_, port, _ := net.SplitHostPort(addr) // without one, no nameplate matches
	return port
}

func isLoopback(addr net.Addr) bool {
	tcp, ok := addr.(*net.TCPAddr)
	return ok && tcp.IP.IsLoopback()
}

// LendToHousemates has large bodies bypass the sockets between this node, which serves on l, and others
// on its machine. Call it before any call. If it fails, they go by the sockets.
func (p *Peers) LendToHousemates(l net.Listener) error {
	if _, isKernels := l.(*net.TCPListener); !canBorrow || !isKernels || !isLoopback(l.Addr()) {
		return nil
	}
	port := portOf(l.Addr().String())
	plate, err := net.Listen("unix", nameplate(p.id.Server().Certificates[0].Leaf, port))
	if err != nil {
		return err
	}
	p.port, p.plate = port, plate
	go func() {
		for asker, err := plate.Accept(); err == nil; asker, err = plate.Accept() {
			asker.Close()
		}
	}()
	return nil
}

// housemate returns the process of the node at the other end, which serves on a port, or 0 if it is no housemate.
func (c *conn) housemate(port string) int {
	c.looked.Do(func() {
		if c.socket.raw != nil && isLoopback(c.RemoteAddr()) {
			c.process = readableOwner(nameplate(c.tls.ConnectionState().PeerCertificates[0], port))
		}
	})
	return c.process
}
