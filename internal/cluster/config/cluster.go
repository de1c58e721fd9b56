package config

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

const clusterFile = "cluster.json"

// nodesAuthority and the cluster's ID are the name of the authority that signs its nodes' certificates.
const nodesAuthority = "ChirpDB nodes "

// Limits on a cluster's shape.
const (
	MinNodes           = api.MinNodes
	MaxNodes           = 4096
	MaxSegmentsPerNode = 256
)

// Cluster is a cluster's directory.
type Cluster struct {
	header
	ID    string `json:"cluster"`
	Nodes []Node `json:"nodes"` // by number
	// FirstUser is entered in the catalog when the cluster first runs.
	FirstUser api.Account `json:"first_user"`
	// Local is set if Start runs the nodes on this machine.
	Local *Local `json:"local,omitempty"`
	// Adding is the node that `cluster add` began to add, until it has finished.
	Adding *Node `json:"adding,omitempty"`

	Dir string `json:"-"`
	// Dial connects to the nodes. Nil means TCP.
	Dial rpc.Dial `json:"-"`

	claims []io.Closer // of the ports that it has chosen; the garbage collector closes them
}

// Open reads a cluster's directory. If there is none, the error is errs.NotFound.
func Open(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir}
	if err := readSettings(filepath.Join(dir, clusterFile), c); errors.Is(err, errs.NotFound) {
		return nil, errs.NotFound.Errorf("%s is not a cluster's directory: name one made by `chirpdb cluster start` or `cluster init`", dir)
	} else if err != nil {
		return nil, err
	}
	return c, nil
}

// Init makes the directory of a new cluster with a node on each of hosts, which
// are HOST or HOST:PORT. Give local only if they are all this machine.
func Init(dir string, hosts []string, segmentsPerNode int, local *Local) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if len(hosts) < MinNodes {
		return nil, errs.Invalid.Errorf("a cluster needs at least %d nodes, so that its catalog outlives any one", MinNodes)
	}
	c := &Cluster{header: header{format}, ID: rand.Text(), Local: local, Dir: dir}
	for _, host := range hosts {
		if err := c.appendNode(host, segmentsPerNode); err != nil {
			return nil, err
		}
	}
	if err := disk.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	// Making this directory claims the place, even against a concurrent Init.
	if err := os.Mkdir(filepath.Join(dir, "authority"), 0o700); errors.Is(err, os.ErrExist) {
		return nil, errs.Exists.Errorf("%s already holds a cluster's keys: name a new directory", dir)
	} else if err != nil {
		return nil, err
	}
	if err := c.makeAuthorities(); err != nil {
		return nil, err
	}
	err = c.AddUser(api.Caller{Name: Admin, Admin: true}, func(a api.Account) error {
		c.FirstUser = a
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, n := range c.Nodes {
		if err := c.writeNode(n.ID, true); err != nil {
			return nil, err
		}
	}
	return c, c.Save()
}

func (c *Cluster) appendNode(host string, segments int) error {
	if segments < 1 || segments > MaxSegmentsPerNode {
		return errs.Invalid.Errorf("a node has 1 to %d segments, not %d", MaxSegmentsPerNode, segments)
	}
	if len(c.Nodes) == MaxNodes {
		return errs.Invalid.Errorf("a cluster has at most %d nodes", MaxNodes)
	}
	n := Node{ID: len(c.Nodes)}
	var err error
	if n.Address, err = c.place(n.ID, host); err != nil {
		return err
	}
	first := 0
	for _, other := range c.Nodes {
		first = max(first, slices.Max(other.Segments)+1)
	}
	for i := range segments {
		n.Segments = append(n.Segments, first+i)
	}
	c.Nodes = append(c.Nodes, n)
	return nil
}

// place gives a node its address. A bare loopback host gets the first ports from
// DefaultPort on that no other node has there.
func (c *Cluster) place(node int, host string) (Address, error) {
	host = strings.TrimSpace(host)
	if _, _, err := net.SplitHostPort(host); err != nil {
		address := join(strings.Trim(host, "[]"), DefaultPort)
		for address.loopback() && c.clash(node, address) != nil {
			address = Address(address.plus(PortsPerNode))
		}
		host = string(address)
	}
	address, err := ParseAddress(host)
	if err != nil {
		return "", err
	}
	name, port := address.split()
	if name == "" {
		return "", errs.Invalid.Errorf("node %d has no host: write HOST or HOST:PORT", node)
	}
	if name, err = canonicalHost(name); err != nil {
		return "", err
	}
	address = join(name, port)
	return address, c.clash(node, address)
}

// clash keeps nodes on separate machines, because copies and catalog members are
// placed by node. Only on loopback, where there is no other machine, may they share one.
func (c *Cluster) clash(node int, address Address) error {
	machine := address.machine()
	for _, other := range c.Members() {
		if other.ID == node || other.Address.machine() != machine {
			continue
		}
		if !address.loopback() {
			return errs.Invalid.Errorf("%s is already the host of node %d, and losing a machine with two nodes could lose both copies of a row: "+
				"name each machine once, and give it a segment for each disk", machine, other.ID)
		}
		if apart := other.Address.Port() - address.Port(); max(apart, -apart) < PortsPerNode {
			return errs.Invalid.Errorf("%s is too close to node %d at %s: each node takes %d ports", address, other.ID, other.Address, PortsPerNode)
		}
	}
	return nil
}

// Members returns the nodes that have not been removed.
func (c *Cluster) Members() []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n Node) bool { return n.Removed })
}

// Member returns a node that has not been removed.
func (c *Cluster) Member(node int) (*Node, error) {
	if node < 0 || node >= len(c.Nodes) || c.Nodes[node].Removed {
		return nil, errs.NotFound.Errorf("the cluster has no node %d: `chirpdb cluster status` lists its nodes", node)
	}
	return &c.Nodes[node], nil
}

// Issued returns the generation of each node's newest certificate.
func (c *Cluster) Issued() map[int]int {
	issued := map[int]int{}
	for _, n := range c.Nodes {
		issued[n.ID] = n.lastIssued()
	}
	return issued
}

// Removals returns the RemovedAt of each node that has been removed.
func (c *Cluster) Removals() map[int]time.Time {
	removals := map[int]time.Time{}
	for _, n := range c.Nodes {
		if n.Removed {
			removals[n.ID] = n.RemovedAt
		}
	}
	return removals
}

// AddNode has register enter one more node in the catalog, and makes its
// directory. A local cluster needs no host. Call Adopt first, and FinishAdding
// at the end: until then, adding the same host again takes up the same node.
func (c *Cluster) AddNode(host string, segments int, register func(Node) error) (Node, error) {
	if n, ok := c.unfinished(host); ok {
		return n, c.settle(n, register)
	}
	if c.Local != nil && host == "" {
		hosts, err := c.freeLoopback(1)
		if err != nil {
			return Node{}, err
		}
		host = hosts[0]
	}
	if err := c.appendNode(host, segments); err != nil {
		return Node{}, err
	}
	added := c.Nodes[len(c.Nodes)-1]
	intent := *c // the node is not listed until the catalog has it
	intent.Nodes, intent.Adding = c.Nodes[:added.ID], &added
	if err := writeSettings(filepath.Join(c.Dir, clusterFile), intent); err != nil {
		return Node{}, err
	}
	c.Adding = &added
	return added, c.settle(added, register)
}

// unfinished returns the node that an interrupted AddNode of host entered in the catalog.
func (c *Cluster) unfinished(host string) (Node, bool) {
	if c.Adding == nil {
		return Node{}, false
	}
	n, err := c.Member(c.Adding.ID)
	if err != nil || n.Address != c.Adding.Address || n.Generation > 0 {
		return Node{}, false
	}
	address, _ := c.place(n.ID, host) // a bad host matches nothing
	return *n, address == n.Address || host == "" && c.Local != nil
}

// FinishAdding records that the node from AddNode has been started, or handed over.
func (c *Cluster) FinishAdding() error {
	c.Adding = nil
	return writeSettings(filepath.Join(c.Dir, clusterFile), c)
}

// ReplaceNode makes a directory from which a node can start afresh, at another
// host if one is given. The old directory's certificate is withdrawn.
func (c *Cluster) ReplaceNode(node int, host string, register func(Node) error) error {
	n, err := c.Member(node)
	if err != nil {
		return err
	}
	if host != "" {
		if n.Address, err = c.place(node, host); err != nil {
			return err
		}
	}
	n.Generation = n.lastIssued() + 1
	return c.settle(*n, register)
}

// RemakeNode is ReplaceNode for a node that is down while the catalog is too. The node registers itself as it joins,
// and until then the others can find it only at its old address.
func (c *Cluster) RemakeNode(ctx context.Context, node int, host string) error {
	n, err := c.Member(node)
	if err != nil {
		return err
	}
	if address, _ := c.place(node, host); host != "" && address != n.Address { // a bad host matches nothing
		return errs.Unavailable.Errorf("while the catalog is down, node %d can be replaced only at %s: give the new machine that address, and leave out --host", node, n.Address)
	}
	if n.GivenUp && c.Local == nil { // `cluster start` gives a local node another certificate
		return errs.Unavailable.Errorf("a restore gives up node %d, and withdraws any certificate that is made for it before the catalog runs: start the other nodes, and then replace it", node)
	}
	probe, err := c.newProbe()
	if err != nil {
		return err
	}
	defer probe.Close()
	if probe.Call(ctx, node, StatusPath, struct{}{}, nil) == nil {
		return errs.Conflict.Errorf("node %d is running: stop it before replacing it", node)
	}
	generation := max(n.lastIssued(), c.generationAtNodes(ctx, probe, node))
	if generation == trust.Forever {
		return errs.Conflict.Errorf("node %d has been removed from the cluster: add it as a new node", node)
	}
	return c.remake(node, generation+1)
}

// NoteGivenUp records which nodes a restore is to give up.
func (c *Cluster) NoteGivenUp(ctx context.Context, nodes []int) error {
	unlock, err := c.Lock(ctx)
	if err != nil {
		return err
	}
	defer unlock.Close()
	for id := range c.Nodes {
		c.Nodes[id].GivenUp = slices.Contains(nodes, id)
	}
	return writeSettings(filepath.Join(c.Dir, clusterFile), c)
}

// remake writes a node's directory for a generation that the catalog has yet to hear of.
func (c *Cluster) remake(node, generation int) error {
	// The generation is saved before its certificate exists, so that no other is given it.
	fresh := c.staysFresh(node)
	c.Nodes[node].Remade = generation
	if err := c.saveAheadOfUsers(); err != nil {
		return err
	}
	remade := *c
	remade.Nodes = slices.Clone(c.Nodes)
	remade.Nodes[node].Generation = generation
	if err := remade.writeNode(node, fresh); err != nil {
		return err
	}
	return c.tellUsers()
}

// generationAtNodes returns the latest generation that two running nodes know a node to have reached, since this
// directory may be an old copy. One alone might be a withdrawn machine.
func (c *Cluster) generationAtNodes(ctx context.Context, probe *rpc.Peers, node int) int {
	const atOnce = 256
	known := make([]int, len(c.Nodes))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, n := range c.Members() {
		group.Go(func() error {
			var withdrawn rpc.Withdrawn
			if probe.Call(ctx, n.ID, rpc.WithdrawnPath, struct{}{}, &withdrawn) == nil {
				known[n.ID] = withdrawn[node]
			}
			return nil
		})
	}
	_ = group.Wait() // one that is down knows nothing
	slices.Sort(known)
	return known[len(known)-2]
}

func (c *Cluster) settle(n Node, register func(Node) error) error {
	if host, _ := n.Address.split(); c.Local != nil && host != loopback {
		return errs.Invalid.Errorf("a local cluster listens only on %s, not on %s", loopback, host)
	}
	if err := register(n); err != nil {
		return err
	}
	if err := c.writeNode(n.ID, false); err != nil {
		return err
	}
	return c.Save()
}

// Save writes the settings, and the nodes' addresses into users' directories.
func (c *Cluster) Save() error {
	if err := c.saveAheadOfUsers(); err != nil {
		return err
	}
	return c.tellUsers()
}

// saveAheadOfUsers writes settings that tellUsers must then pass on.
func (c *Cluster) saveAheadOfUsers() error {
	if err := c.markUsersBehind(); err != nil {
		return err
	}
	return writeSettings(filepath.Join(c.Dir, clusterFile), c)
}

func authorityFiles(nodes, users *trust.Authority) map[string]*[]byte {
	return map[string]*[]byte{"nodes.pem": &nodes.Cert, "nodes.key": &nodes.Key, "users.pem": &users.Cert, "users.key": &users.Key}
}

func (c *Cluster) makeAuthorities() error {
	nodes, err := trust.NewAuthority(nodesAuthority + c.ID)
	if err != nil {
		return err
	}
	users, err := trust.NewAuthority("ChirpDB users " + c.ID)
	if err != nil {
		return err
	}
	return writeFiles(filepath.Join(c.Dir, "authority"), authorityFiles(&nodes, &users))
}

func (c *Cluster) authorities() (nodes, users trust.Authority, err error) {
	err = readFiles(filepath.Join(c.Dir, "authority"), authorityFiles(&nodes, &users))
	return nodes, users, err
}
