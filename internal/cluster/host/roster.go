package host

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

const (
	// format is the version of the roster and witness files.
	format     = 1
	rosterKey  = catalog.OwnPrefix + "roster"
	rosterFile = "roster.json"
)

// Seat is a node with a duty to the catalog. Every seat is a witness, and some are members too.
type Seat struct {
	Node int `json:"node"`
	member.Addrs
	Member bool `json:"member"`
}

// VotesAmong reports whether Raft counts the seat's vote.
func (s Seat) VotesAmong(replicas []catalog.Replica) bool {
	return slices.ContainsFunc(replicas, func(r catalog.Replica) bool { return r.Addr == s.CatalogAddr && !r.Learner })
}

// Roster lists the seats. The catalog holds it, and every node keeps a copy by which to find the catalog.
type Roster struct {
	Format      int    `json:"format"`
	Incarnation uint64 `json:"incarnation"`
	// Version is 0 for the guess that a node makes from its settings, and 1 for the founders.
	Version int    `json:"version"`
	Seats   []Seat `json:"seats"`
	// Withdrawn is here so that every node knows it before the catalog runs, and when it does not.
	Withdrawn trust.Withdrawn `json:"withdrawn,omitempty"`
}

// Holds reports whether a node has a duty to the catalog.
func (r Roster) Holds(node int) bool {
	return slices.Contains(r.Nodes(), node)
}

// Nodes lists those that have.
func (r Roster) Nodes() (nodes []int) {
	for _, s := range r.Seats {
		nodes = append(nodes, s.Node)
	}
	return nodes
}

func (r Roster) members() (members []catalog.Member) {
	for _, s := range r.Seats {
		if s.Member {
			members = append(members, catalog.Member{Node: s.Node, Addr: s.CatalogAddr})
		}
	}
	return members
}

func (r Roster) memberAt(addr string) bool {
	return slices.ContainsFunc(r.members(), func(m catalog.Member) bool { return m.Addr == addr })
}

func (r Roster) before(o Roster) bool {
	return cmp.Or(cmp.Compare(r.Incarnation, o.Incarnation), cmp.Compare(r.Version, o.Version)) < 0
}

// sizes returns how many members and seats a cluster of some nodes should have. Seats
// are even in number where possible: two majorities of them then share two, so one may forget.
func sizes(nodes int) (members, seats int) {
	switch {
	case nodes < 3:
		return 1, 1
	case nodes < 6:
		return 3, min(nodes, 4)
	case nodes < 16:
		return 3, 6
	}
	return 5, 6
}

// founders seats the lowest-numbered nodes.
func founders(nodes []member.Node) Roster {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n member.Node) bool { return n.State == member.Removed })
	members, seats := sizes(len(nodes))
	r := Roster{Format: format}
	for i, n := range nodes[:seats] {
		r.Seats = append(r.Seats, Seat{Node: n.ID, Addrs: n.Addrs, Member: i < members})
	}
	return r
}

// readRoster returns the copy in dir, or the zero Roster, since a lost copy can be had again from others.
func readRoster(dir string) (r Roster) {
	text, err := os.ReadFile(filepath.Join(dir, rosterFile))
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err != nil || r.Format != format || len(r.members()) == 0 {
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("ignoring an unreadable copy of the catalog's roster", "dir", dir, "error", err)
		}
		return Roster{}
	}
	return r
}

func writeRoster(dir string, r Roster) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return disk.WriteFile(filepath.Join(dir, rosterFile), text)
}

// Roster returns the newest roster that this node knows.
func (h *Host) Roster() Roster { return *h.roster.Load() }

func (h *Host) adopt(r Roster) {
	h.adopting.Lock()
	defer h.adopting.Unlock()
	if !h.Roster().before(r) {
		return
	}
	if err := h.catalog.SetMembers(r.members()); err != nil {
		slog.Error("ignoring a roster", "error", err)
		return
	}
	h.cfg.Identity.Withdraw(r.Withdrawn)
	h.roster.Store(&r)
	if err := writeRoster(h.cfg.Dir, r); err != nil {
		slog.Error("saving the catalog's roster", "error", err)
	}
}

// fetchRoster adopts and returns the catalog's own record, which is absent at first.
func (h *Host) fetchRoster(ctx context.Context) (catalog.Entry, error) {
	e, err := h.catalog.Get(ctx, rosterKey)
	if err != nil {
		return e, err
	}
	return e, h.adoptRecord(e)
}

func (h *Host) adoptRecord(e catalog.Entry) error {
	var r Roster
	err := e.Decode(&r)
	if err == nil {
		h.adopt(r)
	}
	return err
}

func (h *Host) followRoster(ctx context.Context, f *catalog.Follower) {
	for ctx.Err() == nil {
		changed := f.Changed()
		if err := h.adoptRecord(f.Get(rosterKey)); err != nil {
			slog.Error("ignoring a roster", "error", err)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
