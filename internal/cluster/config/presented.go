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

// presentedPath has the certificate with which a node that has been replaced was last seen to serve.
func (c *Cluster) presentedPath(node int) string {
	return filepath.Join(c.Dir, "authority", fmt.Sprintf("presented-%d.pem", node))
}

// NoteCertificates keeps the certificate of each replaced node that is up. Call Save if UsersAreBehind.
// Users' ca.pem is made with their help, since another copy of this directory, or an earlier release, may have issued them.
func (c *Cluster) NoteCertificates(ctx context.Context, catalog []api.Node) error {
	id, err := c.probeIdentity()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(256)
	for _, n := range catalog {
		if n.Generation == 0 || !n.Up {
			continue
		}
		group.Go(func() error {
			if kept, _ := os.ReadFile(c.presentedPath(n.ID)); trust.GenerationOf(kept) == n.Generation { // an unreadable one is written again
				return nil
			}
			cert := c.presented(ctx, id, n)
			if trust.GenerationOf(cert) != n.Generation {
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
