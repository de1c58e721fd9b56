package host

import (
	"context"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// A member leaves a home that fails, for any other that works. This file brings it back to a proper one, and takes it off a disk that is being drained.

// The ranks of homes, best first.
const (
	properHome = iota
	refugeHome
	drainingHome
)

func (d *disks) rank(h *home) int {
	if slices.ContainsFunc(d.draining(), func(segment int) bool { return d.isOn(h, segment) }) {
		return drainingHome
	}
	if cfg := d.host.cfg; slices.Contains(cfg.Homes, cfg.Dir) != (h.dir == cfg.Dir) {
		return refugeHome
	}
	return properHome
}

func (d *disks) draining() (segments []int) {
	if view := d.host.view.Load(); view != nil {
		segments = view.Node(d.host.cfg.Node).Draining
	}
	return segments
}

// isOn reports whether a home would go with a segment: it is inside that, or is a data directory on a disk whose segments are all draining.
func (d *disks) isOn(h *home, segment int) bool {
	dirs := d.layout.Load().segments
	// A segment is in the node's own directory on its disk.
	shares := func(id int) bool { return dirs[id] != "" && disk.Within(h.dir, filepath.Dir(filepath.Dir(dirs[id]))) }
	stays := func(id int) bool { return shares(id) && !slices.Contains(d.draining(), id) }
	if h.dir == d.host.cfg.Dir && h.dir != d.fixed.dir {
		return shares(segment) && !slices.ContainsFunc(slices.Collect(maps.Keys(dirs)), stays)
	}
	return filepath.Dir(h.dir) == dirs[segment]
}

// AddHomes takes the Homes and Segments of settings that were made after the node's new disks got their segments.
func (h *Host) AddHomes(later Config) { h.disks.add(later.Homes, later.Segments) }

// A rest is a time for which no member goes back to a home in which one has failed.
type rest struct {
	began  time.Time
	length time.Duration
}

// failedIn gives up the home of a member. Its rest doubles with each failure, since every return costs a rejoin.
func (d *disks) failedIn(h *home, why error) {
	next := rest{monotonic.Now(), d.limit() / 8}
	if last := h.rest.Load(); last != nil && time.Since(last.began) < 2*lostAfter {
		next.length = min(2*last.length, lostAfter)
	}
	h.rest.Store(&next)
	d.leave(h, why)
}

// tendHomes keeps looking at the homes, since a disk may be mounted, mended or drained at any time.
func (d *disks) tendHomes(ctx context.Context) {
	for sleep.For(ctx, reconcileTick) {
		if len(d.all()) == 1 {
			continue
		}
		for _, h := range d.all() {
			d.markOutdated(h)
		}
		if m := d.member(); m != nil { // a home that it has left may have hung at the time
			d.releaseRoom(m.dir)
		}
		d.chooseHome()
	}
}

// chooseHome has the next member start in the best home that works.
func (d *disks) chooseHome() {
	was := d.current.Load()
	best, log := d.homes()[was], ""
	if m := d.member(); m != nil {
		best, log = m.home, m.dir
	}
	from := best
	for _, h := range d.homes() {
		if d.rank(h) < d.rank(best) && d.canTake(h, log) {
			best = h
		}
	}
	if (best != from || !from.resting()) && d.current.CompareAndSwap(was, int32(slices.Index(d.homes(), best))) && best != d.homes()[was] {
		d.host.saveRosterSoon()
	}
}

func (h *home) resting() bool {
	r := h.rest.Load()
	return r != nil && time.Since(r.began) < r.length
}

// canTake reports whether a home can be written, and has room for a copy of the log in some directory, if that is not "".
func (d *disks) canTake(h *home, log string) bool {
	return !h.resting() && d.use(h, func() error {
		if err := h.write(probeFile, nil); err != nil {
			return err
		}
		free, _, err := disk.Space(h.dir)
		if err == nil && free < bytesIn(log) {
			return recovery.ErrFull
		}
		return err
	}) == nil
}

func bytesIn(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error { // a file that has just gone takes no room
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// markOutdated copies the floor to a home that still has old logs, as it does if it was away when they were cleared.
// They then stand in for no later log, even if the node loses its other disks.
func (d *disks) markOutdated(h *home) {
	floor, m := d.floor.Load(), d.process.Load()
	_ = d.use(h, func() error { // it is tried again
		if logs, err := h.logs(); len(logs) == 0 || floor == nil || m.home == h || h.readFloor().Compare(*floor) >= 0 {
			return err
		}
		return h.writeFloor(*floor)
	})
}

// member returns the node's member, or nil if none is running.
func (d *disks) member() *runningMember {
	if m := d.process.Load(); m != nil && !m.State().Ended {
		return m
	}
	return nil
}

// misplaced reports whether the member should start again in another home.
func (d *disks) misplaced() bool {
	m := d.member()
	return m != nil && m.home != d.home()
}

// Member says where this node keeps its part of the catalog.
func (h *Host) Member() (s api.CatalogMember) {
	d := h.disks
	needed := []*home{d.latestHome.Load()}
	if m := d.member(); m != nil {
		needed = append(needed, m.home)
		if s.Moving = d.misplaced(); d.rank(m.home) == refugeHome {
			s.Refuge = m.home.dir
		}
	}
	for id := range d.layout.Load().segments {
		if slices.ContainsFunc(needed, func(h *home) bool { return h != nil && d.isOn(h, id) }) {
			s.Segments = append(s.Segments, id)
		}
	}
	slices.Sort(s.Segments)
	s.Joining = !h.node.TakesPart()
	return s
}
