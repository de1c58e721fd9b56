package rewrite

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file keeps seals from taking the room that ingests need.

const (
	// excessShare limits what all short stripes may take beyond two copies: one part in so many of the free space.
	excessShare = 16
	// leastFile is about what a file takes besides its bytes, and so what a filler takes.
	leastFile = 8 << 10
)

// cost is the size of the stripes of some pieces.
type cost struct {
	code   placement.Code
	pieces int64
	rows   int64 // the pieces' own bytes
	parity int64 // the bytes of all their other files
}

// costOf allows for the last stripe of each scan, whose parity is whole however few pieces it has.
func costOf(code placement.Code, pieces iter.Seq2[replica.Piece, error]) (cost, error) {
	type scan struct{ pieces, bytes, longest int64 }
	scans := map[int]scan{}
	for p, err := range pieces {
		if err != nil {
			return cost{}, err
		}
		s := scans[p.Scan]
		scans[p.Scan] = scan{s.pieces + 1, s.bytes + p.Size, max(s.longest, p.Size)}
	}
	c, k, m := cost{code: code}, int64(code.K), int64(code.M)
	for _, s := range scans {
		stripes := (s.pieces + k - 1) / k
		c.pieces, c.rows = c.pieces+s.pieces, c.rows+s.bytes
		c.parity += m*(s.longest+(stripes-1)*(s.bytes/s.pieces)) + (stripes*(k+m)-2*s.pieces)*leastFile
	}
	return c, nil
}

// excess returns how much more the stripes take than two copies do. It is zero for a long recording whose code takes as much as those, but for its last stripe.
func (c cost) excess() int64 {
	if c.parity <= c.rows+c.rows/8 {
		return 0
	}
	return c.parity - c.rows
}

// sealRoom is one node's account of the room for seals.
type sealRoom struct {
	versions *version.Store

	mu sync.Mutex
	// claimed is the parity of the seals under way.
	claimed int64
	// recent is that of the seals which have ended with no long pause, the last of them at ended.
	recent int64
	ended  time.Time
	// excess is the catalog's account as it was at counted, and what this node has begun since.
	excess  int64
	counted time.Time
}

// fits returns an error unless some parity fits with room to spare. A try that ran out would have filled the disks under users' work.
func (r *sealRoom) fits(c cost) error {
	roster := r.versions.Files.Roster()
	racks, inRack := placement.RacksFor(roster, c.code), map[string]int64{}
	var free, largest int64
	bySite, known := roster.Unpromised()
	for site, bytes := range bySite {
		free += bytes
		inRack[racks[site.Node]] += bytes
		largest = max(largest, inRack[racks[site.Node]])
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if most := min(free/2, free-largest) - r.claimed; known && c.parity > most {
		return errs.Overloaded.Errorf("the stripes need %d MiB before the old files can go, and may take only %d of the %d that are free: drop signals, or add disks",
			c.parity>>20, max(0, most)>>20, free>>20)
	}
	return nil
}

// claim is fits for a seal that begins. Its parity counts against other seals until release.
func (r *sealRoom) claim(c cost) (release func(), _ error) {
	if err := r.fits(c); err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.claimed, r.excess = r.claimed+c.parity, r.excess+c.excess()
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.claimed -= c.parity
		r.recent, r.ended = r.untold()+c.parity, monotonic.Now()
	}, nil
}

// allowsExcess returns an error if a seal that nobody has asked for would take more room than two copies, and such seals have had their share.
func (r *sealRoom) allowsExcess(ctx context.Context, c cost) error {
	bySite, known := r.versions.Files.Roster().Unpromised()
	if !known || c.excess() == 0 {
		return nil
	}
	taken, err := r.takenExcess(ctx)
	var free int64
	for _, bytes := range bySite {
		free += bytes
	}
	if err == nil && taken+c.excess() > free/excessShare {
		return errs.Overloaded.Errorf("its rows are so few that stripes would take %d KiB more than its two copies, and the disks can't spare that: add disks, or run `chirpdb seal`",
			c.excess()>>10)
	}
	return err
}

// takenExcess returns the excess of all stripes. It reads the catalog's account only now and then.
func (r *sealRoom) takenExcess(ctx context.Context) (int64, error) {
	r.mu.Lock()
	taken, counted := r.excess, r.counted
	r.mu.Unlock()
	if time.Since(counted) < upkeep.LabelPaces*r.versions.Pace {
		return taken, nil
	}
	stored, err := r.versions.ExcessBytes(ctx)
	if err != nil {
		return 0, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.excess, r.counted = stored, monotonic.Now()
	return stored, nil
}

// allowsParting returns an error if the janitor is not to cut the stripes of so many bytes only so that they survive a rack. A small rack takes far more than its share of those,
// so that stops once its disks have half the room of the others. New recordings need the rest. Nothing stops it for a drain.
func (r *sealRoom) allowsParting(bytes int64) error {
	roster := r.versions.Files.Roster()
	if !roster.HasRacks() || len(roster.Draining) > 0 || slices.ContainsFunc(roster.Nodes, func(n member.Node) bool { return n.State == member.Draining }) {
		return nil
	}
	bySite, _ := roster.Unpromised()
	racks, disks, free := placement.RacksOf(roster), map[string]int64{}, map[string]int64{}
	largest := ""
	var allFree int64
	for _, site := range roster.Sites {
		rack := racks[site.Node]
		disks[rack]++
		free[rack] += bySite[site]
		allFree += bySite[site]
		if disks[rack] > disks[largest] {
			largest = rack
		}
	}
	outside := int64(len(roster.Sites)) - disks[largest]
	r.mu.Lock()
	defer r.mu.Unlock()
	if left := allFree - free[largest] - bytes - r.claimed - r.untold(); outside > 0 && 2*left/outside < free[largest]/disks[largest] {
		return errs.Overloaded.Errorf("its stripes can't survive a rack until the nodes outside the largest have more room: add nodes there")
	}
	return nil
}

// untold returns the parity that the disks' notices of free space may not show yet. r.mu is held.
func (r *sealRoom) untold() int64 {
	if time.Since(r.ended) > upkeep.CheckPaces*r.versions.Pace {
		return 0
	}
	return r.recent
}
