package node

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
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

// beginIngest refuses an earlier command any samples that may be those of a private export. Those before 0.3.0 pass over the embargo
// in a .npy file, and send what they would for any array of float32, as 0.3.0's does for a plain one.
func (s *services) beginIngest(c *call) (any, error) {
	return withBody(asIngestStep(func(ctx context.Context, caller api.Caller, r api.IngestRequest) (api.Ingest, error) {
		mayBeExport := r.Meta.Coding.Bits == 32 && r.Project == "" && r.Meta.Header[api.ProjectKey] == ""
		if !mayBeExport || !c.fromCommand() || c.r.Header.Get(trust.OriginHeader) != "" || r.Last == nil {
			return s.store.BeginIngest(ctx, caller, r)
		}
		const askAgain = -1 // a later command has learnt its catalog by then, if this was its first call
		switch projects, forgotten, err := user.EntrustedWith(ctx, s.store.Catalog, caller); {
		case err != nil:
			return api.Ingest{}, err
		case len(projects) == 0 && !forgotten:
			return s.store.BeginIngest(ctx, caller, r)
		case *r.Last != askAgain:
			return api.Ingest{Ref: signal.Ref{Name: r.Name}, Last: askAgain}, nil
		}
		return api.Ingest{}, errs.Invalid.Errorf("these samples may have been exported from a private signal, and this client's release might make them public: upgrade the client, or give a --project if it has that option")
	}))(c)
}

// mayBeEarlierCommand reports whether the caller of a backup or of a label's drop is a command that does not name its release.
// It would take this release's usual backup for a broken one, and its export of a label leaves out results under other users' names.
func (c *call) mayBeEarlierCommand() bool { return c.fromCommand() && c.query.Get("release") == "" }
