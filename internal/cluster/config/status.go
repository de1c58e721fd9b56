package config

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// StatusPath is where a node gives its api.NodeStatus.
const StatusPath = rpc.Prefix + "status"

// Status is the state of one node.
type Status struct {
	Node    int     `json:"node"`
	Address Address `json:"address"`
	Dir     string  `json:"dir"`
	// PID is 0 unless the node runs from Dir on this machine.
	PID int `json:"pid"`
	// Up says that the node answers and serves.
	Up      bool   `json:"up"`
	Problem string `json:"problem,omitempty"`
	api.NodeStatus
}

// Status asks every node how it is. It needs no catalog.
func (c *Cluster) Status(ctx context.Context) ([]Status, error) {
	probe, err := c.newProbe()
	if err != nil {
		return nil, err
	}
	defer probe.Close()
	statuses := c.ask(ctx, probe, c.Members())
	for i := range statuses {
		if statuses[i].PID, err = c.PID(statuses[i].Node); err != nil {
			return nil, err
		}
	}
	return statuses, ctx.Err()
}

// WhyNoneServes gives the cause and the remedy, given the statuses of nodes that do not serve.
func (c *Cluster) WhyNoneServes(statuses []Status) string {
	for _, s := range statuses {
		if s.Waiting != "" {
			return fmt.Sprintf("node %d says that %s", s.Node, s.Waiting)
		}
	}
	if c.Local != nil {
		return "`chirpdb cluster start` starts a local cluster"
	}
	return "start any nodes that are down, and see their logs"
}

// nobody is the number in a probe's certificate.
const nobody = -1

// newProbe returns a way to the nodes under a node's credential. A user's would
// have to be checked in the catalog, which may be down.
func (c *Cluster) newProbe() (*rpc.Peers, error) {
	id, err := c.probeIdentity()
	if err != nil {
		return nil, err
	}
	if origin, known := c.origin(); known {
		id.SetOrigin(origin)
	}
	return rpc.NewPeers(nobody, id, func(node int) string { return string(c.Nodes[node].Address) }).Over(c.Dial), nil
}

func (c *Cluster) probeIdentity() (*trust.Identity, error) {
	nodes, _, err := c.authorities()
	if err != nil {
		return nil, err
	}
	own, err := nodes.IssueNode(nobody, 0)
	if err != nil {
		return nil, err
	}
	return trust.NewIdentity(own, nodes.Cert, nil)
}

func (c *Cluster) ask(ctx context.Context, probe *rpc.Peers, nodes []Node) []Status {
	statuses := make([]Status, len(nodes))
	var group errgroup.Group
	group.SetLimit(256)
	for i, n := range nodes {
		group.Go(func() error {
			s := Status{Node: n.ID, Address: n.Address, Dir: c.NodeDir(n.ID)}
			if err := probe.Call(ctx, n.ID, StatusPath, struct{}{}, &s.NodeStatus); err != nil {
				s.Problem = err.Error()
			} else if s.Up = s.Serving; !s.Up {
				s.Problem = "waiting for the catalog"
			}
			statuses[i] = s
			return nil
		})
	}
	_ = group.Wait() // failures are in the statuses
	return statuses
}
