package maintain

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const (
	lostStatePath = "/node/maintain/lost-state"
	// sparedKey holds a sparedRecord.
	sparedKey = "table/spared"
)

// sparedRecord lists the segments that are out, and that lost+found has been seen to do without. That can be seen for one node
// at a time: two that went out together may have the only copies of files, of which nothing else tells.
type sparedRecord struct {
	Restore  int64 `json:"restore"`
	Segments []int `json:"segments"`
}

// lostStateQuery asks how far a node has got with its lost+found, and whether that can do without some nodes.
type lostStateQuery struct {
	Without []int `json:"without,omitempty"`
	Restore int64 `json:"restore"`
}

type lostState struct {
	Any      bool `json:"any,omitempty"`
	Unsorted bool `json:"unsorted,omitempty"`
	// Unlinked says that its lostLinker has a pass to make.
	Unlinked bool `json:"unlinked,omitempty"`
	// Uncopied says that some files may still need those nodes.
	Uncopied bool `json:"uncopied,omitempty"`
	// Working is the segments that may have files, or be given some.
	Working []int `json:"working,omitempty"`
}

// unsorted reports whether a working segment here has yet to be sorted after a restore.
func (k *Keeper) unsorted(restore int64) (some bool) {
	for _, seg := range k.files.Local() {
		some = some || restore != 0 && seg.Status().Failure == nil && !seg.Sorted(restore)
	}
	return some
}

func (k *Keeper) lostStateHere(_ context.Context, q lostStateQuery) (lostState, error) {
	state := lostState{Unsorted: k.unsorted(q.Restore), Any: k.lost.hasAny()}
	_, unlinked := k.passAfter(k.linker.linked.Load())
	pass, uncopied := k.passAfter(k.lost.secured.Load())
	state.Unlinked = state.Unsorted || state.Any && unlinked
	state.Uncopied = state.Any && (uncopied || len(without(q.Without, pass.troubled...)) > 0)
	for id, seg := range k.files.Local() {
		if seg.Sorted(q.Restore) {
			state.Working = append(state.Working, id)
		}
	}
	return state, nil
}

// lostStates has what holds for any node that answered.
type lostStates struct {
	lostState
	silent []int
	spared sparedRecord // for the last restore, and without the segments that work again
	stored catalog.Entry
}

func (k *Keeper) lostEveryone(ctx context.Context, nodes []int) (all lostStates, _ error) {
	entries, err := k.versions.Catalog.GetMany(ctx, catalog.RestoredKey, sparedKey)
	if err != nil {
		return all, err
	}
	restore := catalog.LastRestore(entries[0])
	if all.stored = entries[1]; all.stored.Decode(&all.spared) != nil || all.spared.Restore != restore {
		all.spared = sparedRecord{Restore: restore}
	}
	var replies map[int]lostState
	replies, all.silent = askAll[lostState](ctx, k, lostStatePath, lostStateQuery{nodes, restore})
	for _, s := range replies {
		all.lostState = lostState{all.Any || s.Any, all.Unsorted || s.Unsorted, all.Unlinked || s.Unlinked, all.Uncopied || s.Uncopied, append(all.Working, s.Working...)}
	}
	all.spared.Segments = without(all.spared.Segments, all.Working...)
	return all, nil
}

// needed returns the segments that are out and not spared, and their nodes.
func (all lostStates) needed(d *doubts) (segments, nodes []int) {
	down := union(d.down, all.silent)
	for _, node := range union(down, d.out()) {
		if node >= len(d.roster.Nodes) {
			continue // it was added while the others were being asked
		}
		for _, id := range without(d.roster.Nodes[node].Segments, all.spared.Segments...) {
			if slices.Contains(down, node) || slices.Contains(d.failed, id) {
				segments, nodes = append(segments, id), union(nodes, []int{node})
			}
		}
	}
	return segments, nodes
}

// hidden reports whether some nodes that are out may have files of which no other knows.
func (all lostStates) hidden(nodes []int) bool {
	return len(nodes) >= replica.Copies && (all.Any || all.spared.Restore != 0)
}

// lostSpares reports whether every file in lost+found has two copies without a node that is draining. It adds the nodes that don't answer to those that are down.
// It returns a Conflict if no copying can show that.
func (k *Keeper) lostSpares(ctx context.Context, d *doubts, node int) (bool, error) {
	all, err := k.lostEveryone(ctx, []int{node})
	if err != nil {
		return false, err
	}
	d.down = union(d.down, all.silent)
	if _, out := all.needed(d); slices.Contains(out, node) && all.hidden(out) {
		return false, errs.Conflict.Errorf("nodes %v are down or have failed disks, and may have the only copies of files in lost+found: bring them back, or replace the disks. "+
			"If one will never return, or had been removed and a restore listed it again, give it up with `chirpdb cluster remove N --accept-loss`", out)
	}
	return !all.Unsorted && !all.Uncopied, nil
}

// lostInDoubt reports whether lost+found may lack copies. A loss counts until it is on record as spared, so that the next is known to be a single one.
// It too adds to the nodes that are down.
func (k *Keeper) lostInDoubt(ctx context.Context, d *doubts) (bool, error) {
	if d.lostStuck || len(d.out()) == 0 {
		return d.lostStuck, nil
	}
	all, err := k.lostEveryone(ctx, nil)
	if err != nil {
		return false, err
	}
	d.down = union(d.down, all.silent)
	_, out := all.needed(d)
	return all.hidden(out) || len(out) > 0 && (all.Any || all.Unsorted), nil
}

// recordSpared keeps the sparedRecord up to date. It looks whenever a node has started, or its troubles have changed, until nothing that is out is needed.
func (j *janitor) recordSpared(ctx context.Context) error {
	pass, _ := j.passAfter(nil)
	troubles := fmt.Sprint(pass.roster, pass.starts)
	if j.sparedTicks++; troubles == j.spared || troubles == j.unspared && j.sparedTicks%checkPaces != 0 {
		return nil
	}
	j.spared, j.unspared = "", troubles
	d, err := j.doubts(ctx) // the catalog may know of one failed disk, and not yet of a second
	if err != nil {
		return err
	}
	all, err := j.lostEveryone(ctx, pass.troubled)
	if err != nil {
		return err
	}
	segments, out := all.needed(d)
	done := !all.Unlinked && !all.Uncopied && !all.hidden(out) && len(without(out, pass.troubled...)) == 0
	if done {
		all.spared.Segments = union(all.spared.Segments, segments)
	}
	if put := catalog.PutJSON(sparedKey, all.spared); string(put.Value()) != string(all.stored.Value) {
		//guard:spared-record all.stored.Same()
		err = j.versions.Commit(ctx, []catalog.Cond{all.stored.Same()}, put)
	}
	if done && err == nil {
		j.spared = troubles
	}
	return err
}
