package host

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

const rosterFile = "roster.json"

func seatOf(n member.Node) recovery.Seat {
	return recovery.Seat{Node: n.ID, Addrs: recovery.Addrs(n.Addrs)}
}

func membersOf(seats []recovery.Seat) (members []catalog.Member) {
	for _, s := range seats {
		members = append(members, catalog.Member{Node: s.Node, Addr: s.CatalogAddr})
	}
	return members
}

// founders seats the lowest-numbered nodes.
func founders(nodes []member.Node) recovery.Roster {
	r := recovery.Roster{Format: recovery.Format}
	for _, n := range nodes {
		if n.State != member.Removed && len(r.Seats) < recovery.MaxSeats {
			r.Seats = append(r.Seats, seatOf(n))
		}
	}
	return r
}

// outsiders returns the last twelve nodes that are not founders. Whether nodes are numbered along the racks or across them, these reach other racks.
func outsiders(nodes []member.Node) (seats []recovery.Seat) {
	first := founders(nodes)
	for _, n := range nodes {
		if n.State != member.Removed && !first.Holds(n.ID) {
			seats = append(seats, seatOf(n))
		}
	}
	return seats[max(0, len(seats)-2*recovery.MaxSeats):]
}

// A rosterCopy is what a home has of the roster.
type rosterCopy struct {
	recovery.Roster
	home *home
}

func (h *home) readRoster() (r recovery.Roster, err error) {
	return r, readChecked(filepath.Join(h.dir, rosterFile), &r)
}

// rosterCopies returns those that can be read. A lost copy can be had again from others.
func (c Config) rosterCopies() (copies []rosterCopy) {
	for _, dir := range slices.Concat(c.homes(), c.formerHomes(), c.LeftOut) {
		h := &home{dir: dir, readOnly: slices.Contains(c.LeftOut, dir)}
		r, err := within(h, disk.HangLimit, h.readRoster)
		known := slices.Contains([]int{recovery.WitnessFormat, recovery.Format}, r.Format) && len(r.Seats) > 0
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil || !known:
			slog.Warn("ignoring an unreadable copy of the catalog's roster", "dir", dir, "error", err)
		default:
			copies = append(copies, rosterCopy{r, h})
		}
	}
	return copies
}

// newestRoster returns the newest of some copies, or else a guess from the node's settings.
func (c Config) newestRoster(copies []rosterCopy) recovery.Roster {
	newest := founders(c.Nodes)
	for _, r := range copies {
		if newest.Before(r.Roster) {
			newest = r.Roster
		}
	}
	return newest
}

func (c Config) readRoster() recovery.Roster { return c.newestRoster(c.rosterCopies()) }

// Roster returns the newest roster that this node knows.
func (h *Host) Roster() recovery.Roster { return h.node.Roster() }

// RanThroughRestore reports whether the catalog has been restored with loss since Join. It goes by the catalog's own word, and not by a greeting's.
func (h *Host) RanThroughRestore(ctx context.Context) bool {
	if h.Roster().Restored == h.joined {
		return false
	}
	r, err := h.node.Confirm(ctx)
	return err == nil && r.Restored != h.joined
}

// rosterChanged passes on a newer roster, or newer addresses.
func (h *Host) rosterChanged(r recovery.Roster, seats []recovery.Seat) {
	if r.IsFounded() {
		h.cfg.Identity.SetOrigin(r.Origin())
	}
	if err := h.catalog.SetMembers(membersOf(seats)); err != nil {
		slog.Error("using the catalog's roster", "error", err)
	}
	h.cfg.Identity.Follow(r.Withdrawn.With(trust.Withdrawn{trust.LastRestore: int(r.Restored)}))
	if p := h.disks.process.Load(); p != nil {
		p.Withdraw(r.Withdrawn)
	}
	h.saveRosterSoon()
}

func (h *Host) saveRosterSoon() {
	select {
	case h.unsaved <- struct{}{}:
	default: // one is enough
	}
}

// saveRosters keeps a copy in the node's directory, and one beside the member's files, which may outlive that.
func (h *Host) saveRosters(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-h.unsaved:
		case <-ctx.Done():
			if len(h.unsaved) == 0 {
				return
			}
		}
		r := h.Roster()
		if r.Format != recovery.Format { // until it is converted, release 0.2.0 can still use its files
			continue
		}
		for _, home := range h.disks.homes() {
			if m := h.disks.member(); home.dir == h.cfg.Dir || home == h.disks.home() || m != nil && home == m.home {
				if err := h.disks.use(home, func() error { return home.writeRoster(r) }); err != nil {
					slog.Error("saving the catalog's roster", "error", err)
				}
			}
		}
	}
}

// writeRoster never puts a guess in the place of a catalog's roster, which says whose the logs are.
func (h *home) writeRoster(r recovery.Roster) error {
	text, err := checkedJSON(r)
	if old, _ := h.readRoster(); err != nil || old.IsFounded() && !r.IsFounded() { // one that can't be read says nothing
		return err
	}
	return h.write(rosterFile, text)
}

func (h *Host) adoptRecord(e catalog.Entry) (r recovery.Roster, err error) {
	if err = e.Decode(&r); err == nil {
		h.node.Adopt(r)
	}
	return r, err
}

// shutOutEarlierReleases saves the catalog's roster as a recovery.Roster.Record, if it is not one yet.
// Call it only with a lease, which shows that the members run this release.
func (h *Host) shutOutEarlierReleases(ctx context.Context) error {
	for {
		var r recovery.Roster
		e, err := h.catalog.Get(ctx, catalog.RosterKey)
		if err := cmp.Or(err, e.Decode(&r)); err != nil || e.Rev == 0 || recovery.IsRecord(e.Value) {
			return err
		}
		if _, err := h.catalog.Commit(ctx, []catalog.Cond{e.Same()}, catalog.PutJSON(e.Key, r.Record())); !errors.Is(err, errs.Conflict) {
			return err
		}
	}
}

func (h *Host) followRoster(ctx context.Context, f *catalog.Follower) {
	for ctx.Err() == nil {
		changed := f.Changed()
		if _, err := h.adoptRecord(f.Get(catalog.RosterKey)); err != nil {
			slog.Error("ignoring a roster", "error", err)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
