package safety

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const waitsPath = "/node/maintain/waits"

// waits is what holds up the groups that have to leave a node.
type waits struct {
	// Nodes are those that are out, and are or are to be among their homes.
	Nodes  []int `json:"nodes,omitempty"`
	NoNode bool  `json:"no_node,omitempty"`
	NoRoom bool  `json:"no_room,omitempty"`
}

// waitsHere answers for this node's shards, as of the last tick.
func (chk *Checker) waitsHere(_ context.Context, node int) (w waits, _ error) {
	view, leaving := chk.versions.View(chk.files.Roster()), exposure{Nodes: []int{node}, Coming: true}
	for sh, state := range chk.repairer.Statuses() {
		if !leaving.covers(sh.Group, state.Place, chk.env.Site(sh.Segment)) {
			continue
		}
		for _, site := range state.Place.Homes.And(state.Place.Goal()).All() {
			if view.Out(site) && !slices.Contains(w.Nodes, site.Node) {
				w.Nodes = append(w.Nodes, site.Node)
			}
		}
		w.NoNode, w.NoRoom = w.NoNode || state.Stuck == placement.NoNode, w.NoRoom || state.Stuck == placement.NoRoom || state.Stuck == placement.MakingWay
	}
	return w, nil
}

// WhyUndrained returns a Conflict that names what a node's drain waits for, besides its copying.
func (chk *Checker) WhyUndrained(ctx context.Context, node int) error {
	d, err := chk.doubts(ctx)
	if err != nil {
		return err
	}
	var all waits
	replies, _ := upkeep.AskAll[waits](ctx, chk.env, waitsPath, node)
	for _, w := range replies {
		all = waits{upkeep.Union(all.Nodes, w.Nodes), all.NoNode || w.NoNode, all.NoRoom || w.NoRoom}
	}
	if all.NoNode || all.NoRoom || d.unconverted != nil || d.blind() { // any of them might end the wait
		all.Nodes = upkeep.Union(all.Nodes, d.out())
	}
	says := []string{fmt.Sprintf("node %d is draining, and some of its rows do not yet have two copies elsewhere", node)}
	if d.unconverted != nil {
		says = append(says, "Versions of an earlier release have yet to be converted, or dropped with --purge")
	}
	if ref, found := chk.degradedAndCramped(ctx); found {
		says = append(says, fmt.Sprintf("%s needs narrower stripes, and lacks files. If rows of it are lost for good, ingest its original again, or run `chirpdb accept-loss` and drop that version with --purge", ref))
	}
	if all.NoNode {
		says = append(says, "Some files have no node to go to that is up, has room and is in a rack that may take them")
	} else if all.NoRoom {
		says = append(says, "The disks that could take some files lack room: drop signals, or add disks")
	}
	for _, out := range upkeep.Without(all.Nodes, node) {
		says = append(says, fmt.Sprintf("It waits for node %d, which is down or has a failed disk: bring that back, or remove it", out))
	}
	return errs.Conflict.Errorf("%s", strings.Join(says, ". "))
}

// degradedAndCramped returns a version that lacks files, and whose stripes are too wide for the nodes in use. They can't be replaced while they have part of a lost piece.
func (chk *Checker) degradedAndCramped(ctx context.Context) (_ signal.Ref, found bool) {
	for ref, err := range chk.versions.RefsUnder(ctx, version.DegradedPrefix) {
		if err != nil {
			break
		}
		if _, has, err := chk.env.LoadStripes(ctx, ref); err == nil && has.Cramped(chk.versions.RoomForStripes()) {
			return ref, true
		}
	}
	return signal.Ref{}, false
}
