package config

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// presentedPath has the certificate with which a node was last seen to serve.
func (c *Cluster) presentedPath(node int) string {
	return filepath.Join(c.Dir, "authority", fmt.Sprintf("presented-%d.pem", node))
}

// NoteCertificates keeps the certificate of each node that is up. Call Save if UsersAreBehind.
// Users' ca.pem is made with their help, since another copy of this directory may have issued them, and a node's own may have been moved away.
func (c *Cluster) NoteCertificates(ctx context.Context, catalog []api.Node) error {
	id, err := c.probeIdentity()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(256)
	for _, n := range catalog {
		if !n.Up {
			continue
		}
		group.Go(func() error {
			if kept, _ := os.ReadFile(c.presentedPath(n.ID)); kept != nil && trust.GenerationOf(kept) == n.Generation { // an unreadable one is written again
				return nil
			}
			cert := c.presented(ctx, id, n)
			if cert == nil || trust.GenerationOf(cert) != n.Generation {
				return nil // the next command asks again
			}
			if err := c.markUsersBehind(); err != nil {
				return err
			}
			return disk.WriteFile(c.presentedPath(n.ID), cert)
		})
	}
	return group.Wait()
}

// presented returns the certificate that a node shows, in PEM, or nil if it does not answer.
func (c *Cluster) presented(ctx context.Context, id *trust.Identity, n api.Node) []byte {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	dial := c.Dial
	if dial == nil {
		dial = rpc.DialTCP
	}
	socket, err := dial(ctx, n.Address)
	if err != nil {
		return nil
	}
	conn := tls.Client(socket, id.Client(trust.NodeName(n.ID)))
	defer conn.Close()
	if conn.HandshakeContext(ctx) != nil {
		return nil
	}
	return trust.Encode(conn.ConnectionState().PeerCertificates[0])
}
