package config

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// CreatePath is where a node takes a Create.
const CreatePath = rpc.Prefix + "create"

// Create is an administrator's leave to found a catalog.
type Create struct {
	// IfAllAnswer is set unless some nodes may be silent.
	IfAllAnswer bool `json:"if_all_answer,omitempty"`
	// OnlyAsk gives no leave. The node answers errs.Exists if it has had a catalog.
	OnlyAsk bool `json:"only_ask,omitempty"`
}

const (
	// createPatience is how long CreateCatalog waits for nodes that are still starting.
	createPatience = 15 * time.Second
	// createLimit is how long it then waits for the catalog. A new cluster's nodes may spend 30 s spreading that over the racks.
	createLimit = time.Minute
)

// CreateCatalog has a new cluster's nodes found their catalog, and waits until they serve. It refuses if any that answers has had one.
func (c *Cluster) CreateCatalog(ctx context.Context) error {
	if _, known := c.origin(); known {
		return errs.Exists.Errorf("the cluster in %s has had a catalog, so no other is created. If `chirpdb cluster status` finds that no node serves, "+
			"start the nodes, or see `chirpdb catalog restore --help`", c.Dir)
	}
	probe, err := c.newProbe()
	if err != nil {
		return err
	}
	defer probe.Close()
	nodes, err := c.newNodes(ctx, probe)
	if err != nil {
		return err
	}
	var statuses []Status
	for began := monotonic.Now(); time.Since(began) < createLimit && ctx.Err() == nil; sleep.For(ctx, pollPeriod+time.Duration(len(nodes))*time.Millisecond) {
		for _, n := range nodes { // each time, since nodes keep the leave only in memory
			if err := probe.Call(ctx, n.ID, CreatePath, Create{}, nil); !errors.Is(err, errs.Unavailable) {
				break
			}
		}
		if statuses = c.ask(ctx, probe, nodes); !slices.ContainsFunc(statuses, func(s Status) bool { return !s.Up }) {
			_ = c.NoteFounded() // the directory may be read-only
			return nil
		}
	}
	return cmp.Or(ctx.Err(), errs.Unavailable.Errorf("the nodes have been told to create the catalog, and do not serve yet; %s", c.WhyNoneServes(statuses)))
}

// newNodes returns the nodes that answer, if none of them has had a catalog.
func (c *Cluster) newNodes(ctx context.Context, probe *rpc.Peers) (answered []Node, _ error) {
	silent := c.Members()
	for began := monotonic.Now(); len(silent) > 0 && time.Since(began) < createPatience && ctx.Err() == nil; sleep.For(ctx, pollPeriod+time.Duration(len(silent))*time.Millisecond) {
		answers := make([]error, len(silent))
		var calls errgroup.Group
		calls.SetLimit(256)
		for i, n := range silent {
			calls.Go(func() error {
				if answers[i] = probe.Call(ctx, n.ID, CreatePath, Create{OnlyAsk: true}, nil); errors.Is(answers[i], errs.Unavailable) {
					return nil
				}
				return answers[i]
			})
		}
		if err := calls.Wait(); err != nil {
			return nil, err
		}
		asked := silent
		silent = nil
		for i, n := range asked {
			if answers[i] == nil {
				answered = append(answered, n)
			} else {
				silent = append(silent, n)
			}
		}
	}
	if len(answered) == 0 {
		return nil, cmp.Or(ctx.Err(), errs.Unavailable.Errorf("no node of the cluster in %s answers: start them, and run `chirpdb catalog create` again", c.Dir))
	}
	return answered, ctx.Err()
}

// origin returns that of the catalog that has answered this directory's administrator, if any has.
func (c *Cluster) origin() (_ trust.Origin, known bool) {
	admin, err := OpenCredential(c.Dir)
	if err != nil {
		return trust.Origin{}, false
	}
	return admin.Identity.Origin()
}

// staysFresh reports whether a node that is being replaced keeps its mark, as it must before the first start.
func (c *Cluster) staysFresh(node int) bool {
	_, err := os.Stat(filepath.Join(c.NodeDir(node), freshFile))
	_, founded := c.origin()
	return err == nil && !founded
}

// NoteFounded records that the catalog has answered, so that no later copy of a node's directory can found another.
func (c *Cluster) NoteFounded() (err error) {
	for node := range c.Nodes {
		dir := NodeDir{Dir: c.NodeDir(node)}
		err = errors.Join(err, dir.IfFresh(func() error { return nil }))
	}
	return err
}

// originPath has the trust.Origin of the catalog that has answered this user. Python's client shares it.
func (c *Credential) originPath() string { return filepath.Join(c.Dir, "origin-"+c.Cluster) }

func (c *Credential) recallOrigin() {
	text, _ := os.ReadFile(c.originPath()) // or else it is learnt again
	if kept, ok := trust.ParseOrigin(string(text)); ok {
		c.Identity.SetOrigin(kept)
	}
}

// NoteOrigin keeps the origin that a reply's header names, if it is the first, or that of a later restore.
func (c *Credential) NoteOrigin(reply http.Header) {
	own, known := c.Identity.Origin()
	if theirs, ok := trust.ParseOrigin(reply.Get(trust.OriginHeader)); ok && (!known || theirs.Restored > own.Restored) {
		c.Identity.SetOrigin(theirs)
		_ = disk.WriteFile(c.originPath(), []byte(theirs.String())) // the directory may be read-only
	}
}
