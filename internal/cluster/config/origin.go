package config

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// CreatePath is where a node takes a Create.
const CreatePath = rpc.Prefix + "create"

// Create is an administrator's leave to found a catalog.
type Create struct {
	// IfAllAnswer is set unless some nodes may be silent.
	IfAllAnswer bool `json:"if_all_answer,omitempty"`
}

// CreateCatalog gives that leave to the first node that answers.
func (c *Cluster) CreateCatalog(ctx context.Context) error {
	if _, known := c.origin(); known {
		return errs.Exists.Errorf("the cluster in %s has had a catalog: start its nodes, or see `chirpdb catalog restore --help`", c.Dir)
	}
	probe, err := c.newProbe()
	if err != nil {
		return err
	}
	defer probe.Close()
	for _, n := range c.Members() {
		if err = probe.Call(ctx, n.ID, CreatePath, Create{}, nil); !errors.Is(err, errs.Unavailable) {
			break
		}
	}
	return err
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
// Replaced nodes alone found no catalog without CreateCatalog, since this directory may never have seen the first.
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
