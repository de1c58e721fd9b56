package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

// Nodes lists the cluster's nodes. The client starts to use any that it didn't
// know of, and stops using those that were removed.
func (c *Client) Nodes(ctx context.Context) ([]Node, error) {
	list, err := call[api.NodeList](ctx, c, brief, get("/v1/nodes"))
	if err != nil || c.only != nil {
		return list.Nodes, err
	}
	addresses := make([]string, len(list.Nodes))
	for i, n := range list.Nodes {
		if n.State != "removed" {
			addresses[i] = n.Address
		}
	}
	c.addresses.Store(&addresses)
	return list.Nodes, nil
}

// sqlHosts is how many nodes a connection string names.
const sqlHosts = 5

// SQLURL returns a PostgreSQL connection string, with the user's password. It names
// a node that has just answered, and then some others to turn to.
func (c *Client) SQLURL(ctx context.Context) (string, error) {
	return c.sqlURL(ctx, func(nodes ...config.Address) (string, error) { return c.credential.URL(nodes...), nil })
}

// SQLCertificateURL is like SQLURL, but the string has no password: it logs in by the user's certificate.
func (c *Client) SQLCertificateURL(ctx context.Context) (string, error) {
	return c.sqlURL(ctx, c.credential.CertificateURL)
}

// JDBCURL is SQLCertificateURL for PostgreSQL's JDBC driver.
func (c *Client) JDBCURL(ctx context.Context) (string, error) {
	return c.sqlURL(ctx, c.credential.JDBCURL)
}

func (c *Client) sqlURL(ctx context.Context, format func(...config.Address) (string, error)) (string, error) {
	var first int
	err := c.retry(ctx, brief, anyNode, func(node int) error {
		first = node
		return c.at(ctx, node, exchange{http.MethodGet, "/v1/health", nil, discard})
	})
	if err != nil {
		return "", err
	}
	hosts, others := []config.Address{config.Address(c.address(first))}, c.nodes()
	for _, i := range rand.Perm(len(others)) {
		if others[i] != first && len(hosts) < sqlHosts && !c.credential.Predates(others[i]) {
			hosts = append(hosts, config.Address(c.address(others[i])))
		}
	}
	return format(hosts...)
}

// Health says which nodes are up, and which versions lack copies. It does not
// wait for a catalog that is unavailable.
func (c *Client) Health(ctx context.Context) (Health, error) {
	return call[Health](ctx, c, prompt, get("/v1/cluster"))
}

// Users lists the users.
func (c *Client) Users(ctx context.Context) ([]User, error) {
	list, err := call[api.UserList](ctx, c, brief, get("/v1/users"))
	return list.Users, err
}

// Quota is how much a user's results may take, and do take.
type Quota = api.Quota

// setting makes a request that has an opposite. Each attempt has the catalog's
// revision, so that one which was given up on can't undo a later request.
func setting[Out any](ctx context.Context, c *Client, r request) (out Out, err error) {
	err = c.retry(ctx, brief, anyNode, func(node int) error { return c.sendInTurn(ctx, node, r, &out) })
	return out, err
}

// sendInTurn makes one such attempt.
func (c *Client) sendInTurn(ctx context.Context, node int, r request, out any) error {
	var page api.SignalList
	if err := c.send(ctx, node, getRevision, &page); err != nil {
		return err
	}
	return c.send(ctx, node, r.with("revision", page.Revision), out)
}

// Quota returns a user's.
func (c *Client) Quota(ctx context.Context, name string) (Quota, error) {
	return call[Quota](ctx, c, brief, get(named("/v1/quota", name)))
}

// SetQuota sets the most bytes that a user's results may take, or with nil removes the limit. It needs an administrator.
func (c *Client) SetQuota(ctx context.Context, name string, bytes *int64) (Quota, error) {
	return setting[Quota](ctx, c, post("/v1/quota", Quota{Name: name, Bytes: bytes}))
}

// AddUser lets in the holder of a new credential. It needs an administrator, as
// do the calls below.
func (c *Client) AddUser(ctx context.Context, a Account) error {
	_, err := call[struct{}](ctx, c, brief, post("/v1/users", a))
	return err
}

// RemoveUser returns once no node accepts the user's credential.
func (c *Client) RemoveUser(ctx context.Context, name string) error {
	users, err := c.Users(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(users, func(u User) bool { return u.Name == name })
	if i < 0 {
		return errs.NotFound.Errorf("there is no user %.40q: `chirpdb user list` names them all", name)
	}
	// The request names the account it means, so a repeat spares one that has taken the name since.
	r := remove(named("/v1/users", name)).with("created", users[i].Created.Format(time.RFC3339Nano))
	_, err = call[struct{}](ctx, c, brief, r.once())
	return err
}

func nodePath(node int) string { return fmt.Sprintf("/v1/nodes/%d", node) }

// PlaceNode adds the next node, or moves one that is down.
func (c *Client) PlaceNode(ctx context.Context, node int, p PlaceNode) (Node, error) {
	return call[Node](ctx, c, brief, request{http.MethodPut, nodePath(node), p})
}

// DrainNode starts moving a node's rows to the others, or with drain false,
// calls that off.
func (c *Client) DrainNode(ctx context.Context, node int, drain bool) (Node, error) {
	return setting[Node](ctx, c, drainRequest(node, drain))
}

// DrainSegment is DrainNode for one of a node's segments.
func (c *Client) DrainSegment(ctx context.Context, node, segment int, drain bool) (Node, error) {
	return setting[Node](ctx, c, drainRequest(node, drain).with("segment", segment))
}

func drainRequest(node int, drain bool) request {
	if drain {
		return post(nodePath(node)+"/drain", nil)
	}
	return remove(nodePath(node) + "/drain")
}

// MaintainNode has nothing rebuilt while a node is away, for so long from now, or for 30 minutes if that is 0.
// It fails with ErrConflict if stopping the node would put any row or the catalog out of reach.
func (c *Client) MaintainNode(ctx context.Context, node int, d time.Duration) (Node, error) {
	return setting[Node](ctx, c, post(nodePath(node)+"/maintain", api.Maintenance{Seconds: d.Seconds()}))
}

// EndMaintenance ends a node's, if it has any.
func (c *Client) EndMaintenance(ctx context.Context, node int) (Node, error) {
	return setting[Node](ctx, c, remove(nodePath(node)+"/maintain"))
}

// RemoveNode drains a node and retires it for good. It fails with ErrConflict
// while any row still needs the node: call it again later, or FinishRemoval.
func (c *Client) RemoveNode(ctx context.Context, node int) (Node, error) {
	return setting[Node](ctx, c, remove(nodePath(node)))
}

// GiveUpNode is RemoveNode for a node that is down and will never return. It does not wait for the node's rows
// to have other copies, so those whose last copy it had are lost.
func (c *Client) GiveUpNode(ctx context.Context, node int) (Node, error) {
	return setting[Node](ctx, c, remove(nodePath(node)+"?accept_loss=true"))
}

// FinishGivingUp is to GiveUpNode as FinishRemoval is to RemoveNode.
func (c *Client) FinishGivingUp(ctx context.Context, node int) (Node, error) {
	return setting[Node](ctx, c, remove(nodePath(node)+"?accept_loss=true&again=true"))
}

// FinishRemoval is RemoveNode, but fails with ErrInvalid if the drain has been called off meanwhile.
func (c *Client) FinishRemoval(ctx context.Context, node int) (Node, error) {
	return setting[Node](ctx, c, remove(nodePath(node)+"?again=true"))
}

// Status returns every node's free space and load, what lacks copies, and the length of the queue.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, brief, get("/v1/status"))
}
