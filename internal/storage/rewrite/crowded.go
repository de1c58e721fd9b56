package rewrite

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file says when the spares must go, which is early if their room is needed.

const crowdingPath = "/node/maintain/crowding"

// crowding counts the segments in use that are full, and those that are tight.
type crowding struct {
	Full  int `json:"full,omitempty"`
	Tight int `json:"tight,omitempty"`
	// Short counts those of either kind that have no room for a rebuild, beyond what jobs and ingests need.
	Short int `json:"short,omitempty"`
}

func (c *crowding) count(full, tight bool) {
	if full {
		c.Full++
	} else if tight {
		c.Tight++
	}
}

func (c *crowding) isSevere(r *replica.Roster) bool {
	return c.Full > 0 || c.Tight > 0 && 4*c.Tight >= len(r.Sites)
}

func (rw *Rewriter) crowdingHere(context.Context, struct{}) (c crowding, _ error) {
	for id, seg := range rw.files.Local() {
		room, err := seg.Room() // which looks at the disk
		if status := seg.Status(); err == nil && rw.files.Roster().Works(rw.env.Site(id)) {
			c.count(status.Full, status.ExtraRoom == 0)
			if room <= seg.WorkingRoom() {
				c.Short++
			}
		}
	}
	return c, nil
}

// crowdingOfDisks returns the crowding, or none unless that is severe and there are spares.
// Only a disk's own node withdraws its notice of that, so the notices may be stale. They only say which nodes to ask.
func (rw *Rewriter) crowdingOfDisks(ctx context.Context) (none crowding) {
	r := rw.files.Roster()
	var noticed, found crowding
	var nodes []int
	for _, site := range r.Sites {
		if full, tight := r.Full[site.Segment], r.Tight[site.Segment]; full || tight {
			noticed.count(full, tight)
			nodes = append(nodes, site.Node)
		}
	}
	if !noticed.isSevere(r) {
		return none
	}
	if spares, _, err := rw.versions.Catalog.List(ctx, version.SparePrefix, catalog.ListOptions{Limit: 1, KeysOnly: true}); err != nil || len(spares) == 0 {
		return none
	}
	replies, _ := upkeep.AskSome[crowding](ctx, rw.env, upkeep.Union(nodes), crowdingPath, struct{}{})
	for _, c := range replies {
		found = crowding{found.Full + c.Full, found.Tight + c.Tight, found.Short + c.Short}
	}
	if !found.isSevere(r) {
		return none
	}
	return found
}

// freeSpares frees the spares whose time is up, or those of all proven versions if the disks are crowded.
func (rw *Rewriter) freeSpares(ctx context.Context, marked *marks) error {
	end, crowded := version.SparesDueBy(rw.versions.Clock.Now()), rw.crowdingOfDisks(ctx)
	if crowded != (crowding{}) {
		end = ""
	}
	return marked.eachMarked(ctx, version.SparePrefix, end, "the old copies of a sealed recording can't be freed yet", func(ctx context.Context, ref signal.Ref) error {
		if crowded == (crowding{}) {
			if err := rw.unlessSpareOutlivesRack(ctx, ref); err != nil {
				return rw.unlessPurged(ctx, ref, err)
			}
		}
		err := rw.freeSpare(ctx, ref, upkeep.Owners{})
		if errors.Is(err, errUnproven) && crowded != (crowding{}) {
			err = rw.yieldSpare(ctx, ref, crowded)
		}
		return rw.unlessPurged(ctx, ref, err)
	})
}

// errSpareOutlivesRack keeps a spare beyond its week.
var errSpareOutlivesRack = errors.New("only its old copies would survive the loss of a rack")

// unlessSpareOutlivesRack returns that for a version whose stripes are placed by nodes alone, and whose spare is copies, which lie in different racks.
func (rw *Rewriter) unlessSpareOutlivesRack(ctx context.Context, ref signal.Ref) error {
	if !rw.files.Roster().HasRacks() {
		return nil
	}
	v, err := rw.versions.Load(ctx, ref)
	if err != nil || !v.HasSpare() || !v.IsKept() || rw.versions.RoomForStripes().Parts(v.Code()) {
		return err
	}
	spare, err := rw.versions.Holding(ctx, v.Spare)
	if err == nil && spare.Code.IsCopies() {
		return errSpareOutlivesRack
	}
	return err
}

// FreeSparesNow does one round of the janitor's freeing of spares.
func (rw *Rewriter) FreeSparesNow(ctx context.Context) error {
	return rw.freeSpares(ctx, newMarks(rw.versions))
}

// yieldSpare frees a spare for the sake of a rebuild of its stripes, which would otherwise wait for its room as it waits for them.
// Stripes that could not lose another node keep it until some disk is short of room, and so do those that a rebuild has crowded into a rack.
//
// Invariant: each stripe that lacks a file has just been read from the devices, and has enough left to decode it.
func (rw *Rewriter) yieldSpare(ctx context.Context, ref signal.Ref, crowded crowding) error {
	v, err := rw.versions.Load(ctx, ref)
	if err != nil || !v.HasSpare() {
		return err
	}
	least, rebuilds, lacks := replica.LeastMargin, false, false
	if crowded.Short > 0 {
		least = 0
	}
	refusal := errs.Unavailable.Errorf("%s lacks a file, so %w", ref, errUnproven)
	ctx, look := replica.InBackground(ctx), upkeep.Surveyor(rw.versions.SurveyCopies)
	for _, depth := range []replica.Depth{replica.ByName, replica.ByReread} { // so that no try reads everything only to fail
		err := look.All(ctx, v.Groups, rw.env.FilesOf(ctx, v), replica.ByName, func(chunk upkeep.Surveyed) error {
			var short []replica.Piece
			for i, p := range chunk.Pieces {
				if p.Margin(chunk.Found[i]) < v.Code().M {
					short, lacks = append(short, chunk.Listed[i]), true
					rebuilds = rebuilds || p.Stripe != nil && slices.Max(chunk.Found[i]) >= replica.Stranded
				}
			}
			short, found, err := look(ctx, v.Groups, short, depth)
			for i := 0; err == nil && i < len(short); i++ {
				//guard:yield-decodable short[i].Margin(found[i]) < least => short[i].Margin(found[i]) < least && false
				if short[i].Margin(found[i]) < least {
					err = refusal
				}
			}
			return err
		})
		if err != nil {
			return rw.env.RacedOr(ctx, v, err)
		} else if !rebuilds && (lacks || crowded.Short == 0) { // a node is only away, or a rack is crowded and there is still room
			return refusal
		}
	}
	slog.Warn("the old copies of a sealed recording give up their room, though its stripes are not as safe as they were", "signal", ref)
	return rw.versions.FreeSpare(ctx, v)
}
