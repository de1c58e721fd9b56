package node

import (
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Nodes are upgraded before their clients. This file knows what an older command would then get wrong.

// fromCommand reports whether the caller is the command or the Go client, which alone number their calls.
func (c *call) fromCommand() bool { return rpc.CallID(c.r) != "" }

// checkCanTime refuses release 0.3.0's command a profile whose last sub-integration is a long one, since it would export a wrong epoch.
// Later commands name their catalog, once any node has answered them.
func (c *call) checkCanTime(s api.Signal) error {
	const rounding = 1 + 1e-9
	if c.fromCommand() && c.r.Header.Get(trust.OriginHeader) == "" && s.Seconds() > rounding*float64(s.Samples)/s.Rate {
		return errs.Invalid.Errorf("the last sub-integration of %s is longer than the others, and this client's release would give it a wrong time: upgrade the client", s.Ref())
	}
	return nil
}

// savesOnlyKnownBackups reports whether the caller may be a command that would take this release's usual backup for a broken one.
func (c *call) savesOnlyKnownBackups() bool { return c.fromCommand() && c.query.Get("release") == "" }
