package config

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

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
