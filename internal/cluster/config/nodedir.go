package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/migration"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// The files of a node's directory, besides nodesCertFile.
const (
	nodeFile     = "node.json"
	nodeCertFile = "node.pem"
	nodeKeyFile  = "node.key"
	// freshFile is there from Init until the node first runs, or NoteFounded. Without it, a node
	// with no data knows that it has lost some, and never founds a catalog.
	freshFile = "fresh"
)

// NodeDir is a node's directory. Its list of nodes is only a way in: once the
// node reaches the catalog, it believes that.
type NodeDir struct {
	header
	Cluster   string      `json:"cluster"`
	ID        int         `json:"node"`
	Nodes     []Node      `json:"nodes"` // by number
	FirstUser api.Account `json:"first_user"`
	// Migrations are those of the last build with which the node joined its cluster.
	Migrations []string `json:"migrations,omitempty"`

	Dir      string          `json:"-"`
	Identity *trust.Identity `json:"-"`
}

func nodeFiles(own *trust.Pair, nodesCert, usersCert *[]byte) map[string]*[]byte {
	return map[string]*[]byte{nodeCertFile: &own.Cert, nodeKeyFile: &own.Key, nodesCertFile: nodesCert, "users.pem": usersCert}
}

// NodeDir returns a node's directory.
func (c *Cluster) NodeDir(node int) string { return filepath.Join(c.Dir, "nodes", strconv.Itoa(node)) }

func (c *Cluster) writeNode(node int, fresh bool) error {
	nodes, users, err := c.authorities()
	if err != nil {
		return err
	}
	host, _ := c.Nodes[node].Address.split()
	own, err := nodes.IssueNode(node, c.Nodes[node].Generation, host)
	if err != nil {
		return err
	}
	files := nodeFiles(&own, &nodes.Cert, &users.Cert)
	if fresh {
		files[freshFile] = new([]byte)
	} else if err := os.RemoveAll(filepath.Join(c.NodeDir(node), freshFile)); err != nil {
		return err
	}
	if err := writeFiles(c.NodeDir(node), files); err != nil {
		return err
	}
	return writeSettings(filepath.Join(c.NodeDir(node), nodeFile), NodeDir{
		header: header{nodeFormat}, Cluster: c.ID, ID: node, Nodes: c.Nodes, FirstUser: c.FirstUser,
	})
}

// OpenNode reads a node's directory.
func OpenNode(dir string) (*NodeDir, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	d := &NodeDir{Dir: dir}
	var own trust.Pair
	var nodesCert, usersCert []byte
	if err = readSettings(filepath.Join(dir, nodeFile), d); err == nil {
		err = readFiles(dir, nodeFiles(&own, &nodesCert, &usersCert))
	}
	if errors.Is(err, errs.NotFound) || errors.Is(err, os.ErrNotExist) {
		return nil, errs.NotFound.Errorf("%w: name a copy of nodes/N from the cluster's directory, or make a new one with `chirpdb cluster replace`", err)
	} else if err != nil {
		return nil, err
	}
	if err := migration.Check(dir, d.Migrations...); err != nil {
		return nil, err
	}
	if d.Identity, err = trust.NewIdentity(own, nodesCert, usersCert); err != nil {
		return nil, err
	}
	if d.ID < 0 || d.ID >= len(d.Nodes) || d.Identity.Self().Name != trust.NodeName(d.ID) {
		return nil, errs.Invalid.Errorf("the settings and the certificate in %s are not of one node: copy the directory again", dir)
	}
	// The ID labels backups, and names the node's directory on each disk.
	if id := strings.TrimPrefix(d.Identity.Issuer(), nodesAuthority); id != d.Cluster {
		return nil, errs.Corrupt.Errorf("%s names cluster %s, but the node's certificate is of cluster %s: correct the file, or use `chirpdb cluster replace`", filepath.Join(dir, nodeFile), d.Cluster, id)
	}
	return d, nil
}

// HasJoined reports whether the node has joined its cluster from this very directory.
func (d *NodeDir) HasJoined() bool {
	return d.Format == nodeFormat && len(d.Migrations) > 0 || d.Format == joinedFormat
}

// ShutOutEarlierReleases marks the directory as this release's. Call it once the catalog has been converted, since until then they may return.
func (d *NodeDir) ShutOutEarlierReleases() error {
	if d.Format == nodeFormat && slices.Equal(d.Migrations, migration.Known) {
		return nil
	}
	marked := *d
	marked.Format, marked.Migrations = nodeFormat, migration.Known
	return writeSettings(filepath.Join(d.Dir, nodeFile), marked)
}

// Self returns the node's own entry.
func (d *NodeDir) Self() Node { return d.Nodes[d.ID] }

// TLSFiles returns the paths of the node's certificate and key, and of the
// nodes' authority.
func (d *NodeDir) TLSFiles() (cert, key, authority string) {
	return filepath.Join(d.Dir, nodeCertFile), filepath.Join(d.Dir, nodeKeyFile), filepath.Join(d.Dir, nodesCertFile)
}

// IfFresh calls found if the node has never run, and records that it now has.
func (d *NodeDir) IfFresh(found func() error) error {
	path := filepath.Join(d.Dir, freshFile)
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := found(); err != nil {
		return err
	}
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	return disk.SyncDir(d.Dir)
}

// Under returns the node's own place on a disk, or its directory if disk is
// empty. The name keeps apart nodes, and clusters, that are given the same disk:
// each would take the other's files for rubbish.
func (d *NodeDir) Under(disk string) string {
	if disk == "" {
		return d.Dir
	}
	return filepath.Join(disk, d.nodePrefix()+strconv.Itoa(d.ID))
}

func (d *NodeDir) nodePrefix() string { return fmt.Sprintf("chirpdb-%.8s-node-", d.Cluster) }

// ListenAddress returns where the node listens unless it is told. Debian maps a machine's
// own name to 127.0.1.1, and others to 127.0.0.1, where no other machine could reach it.
// Such a node listens on every interface.
func (d *NodeDir) ListenAddress(lookUp func(host string) ([]string, error)) Address {
	own := d.Self().Address
	if host, port := own.split(); !own.loopback() {
		ips, _ := lookUp(host) // listening reports the error
		if slices.ContainsFunc(ips, func(ip string) bool { return ip == "127.0.1.1" || ip == loopback || ip == "::1" }) {
			return join("", port)
		}
	}
	return own
}

// CatalogDir returns where the node keeps its part of the catalog, given its
// data directory.
func (d *NodeDir) CatalogDir(dataDir string) string {
	return filepath.Join(d.Under(dataDir), "catalog")
}

// Share divides this machine between the nodes that have its host name. Half
// of the memory is left for the system's file cache and for other programs.
func (d *NodeDir) Share() (budget int64, cores int, err error) {
	sharing := d.Sharing()
	total, err := memory.Machine()
	return total / 2 / int64(sharing), (runtime.GOMAXPROCS(0) + sharing - 1) / sharing, err
}

// Sharing counts the nodes that have this one's host name, itself included.
func (d *NodeDir) Sharing() (sharing int) {
	own, _ := d.Self().Address.split()
	for _, n := range d.Nodes {
		if host, _ := n.Address.split(); host == own && !n.Removed {
			sharing++
		}
	}
	return sharing
}
