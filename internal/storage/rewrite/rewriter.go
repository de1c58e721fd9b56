// Package rewrite gives whole versions new files for the same rows. It writes them first, and one transaction then switches
// to them, so no reader waits and a crash only wastes the work (rowmover.go).
//
//   - A move places the rows anew (move.go), and later appends then share the moved files (follow.go).
//   - A seal puts them into stripes (seal.go, sealer.go). The old copies are kept as a spare until the stripes have been read back (proof.go).
//   - A version that lacks files is mended from any others with its rows (mend.go, standins.go, takeup.go), or its loss is accepted (salvage.go).
//   - A version in the trash or in lost+found is copied to a new name (copy.go, bringback.go).
package rewrite

import (
	"context"
	"net/http"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/repair"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/safety"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Rewriter does that work on one node.
type Rewriter struct {
	versions  *version.Store
	files     *replica.Store
	reader    *read.Reader
	env       *upkeep.Env
	repairer  *repair.Repairer
	lostFound *found.LostAndFound
	safety    *safety.Checker
	room      *sealRoom
}

// New returns a node's Rewriter.
func New(versions *version.Store, env *upkeep.Env, repairer *repair.Repairer, lostFound *found.LostAndFound, checker *safety.Checker) *Rewriter {
	return &Rewriter{
		versions: versions, files: versions.Files, reader: read.New(versions), env: env, repairer: repairer, lostFound: lostFound, safety: checker,
		room: &sealRoom{versions: versions},
	}
}

// Routes adds the call that other nodes make.
func (rw *Rewriter) Routes(mux *http.ServeMux) {
	mux.Handle("POST "+crowdingPath, rpc.JSON(rw.crowdingHere))
}

// JanitorDuties returns the background work that only the janitor does.
func (rw *Rewriter) JanitorDuties() []upkeep.Duty {
	pace, marked := rw.versions.Pace, newMarks(rw.versions)
	sealer := newSealer(rw)
	return []upkeep.Duty{
		{What: "mending versions", Every: pace, Step: func(ctx context.Context) error {
			return marked.eachMarked(ctx, version.DegradedPrefix, "", "a version lacks copies and can't be mended yet", rw.Mend)
		}},
		{What: "following appends", Every: pace, Step: func(ctx context.Context) error {
			return marked.eachMarked(ctx, version.BehindPrefix, "", "an append can't yet share the files of a version that has moved", rw.catchUp)
		}},
		{What: "sealing recordings", Every: pace, Step: sealer.step},
		{What: "freeing spares", Every: pace, Step: func(ctx context.Context) error { return rw.freeSpares(ctx, marked) }},
	}
}
