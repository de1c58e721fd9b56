package maintain

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const lostStatePath = "/node/maintain/lost-state"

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
	return state, nil
}

// lostStates has what holds for any node that answered.
type lostStates struct {
	lostState
	silent  []int
	restore int64
}

func (k *Keeper) lostEveryone(ctx context.Context, without []int) (all lostStates, _ error) {
	restored, err := k.versions.Catalog.Get(ctx, catalog.RestoredKey)
	if err != nil {
		return all, err
	}
	var replies map[int]lostState
	all.restore = catalog.LastRestore(restored)
	replies, all.silent = askAll[lostState](ctx, k, lostStatePath, lostStateQuery{without, all.restore})
	for _, s := range replies {
		all.lostState = lostState{all.Any || s.Any, all.Unsorted || s.Unsorted, all.Unlinked || s.Unlinked, all.Uncopied || s.Uncopied}
	}
	return all, nil
}

// lostSpares reports whether every file in lost+found has two copies without some nodes that are draining, or whatever of them is out.
// It also says whether there are any.
func (k *Keeper) lostSpares(ctx context.Context, d *doubts, nodes ...int) (spares, some bool, _ error) {
	if len(nodes) == 0 {
		return true, false, nil
	}
	all, err := k.lostEveryone(ctx, nodes)
	if d.down = union(d.down, all.silent); err != nil || all.Unsorted || all.Uncopied {
		return false, all.Any, err
	}
	// Two that went out together may have the only copies of files, of which nothing else tells.
	out := d.unrebuilt()
	together := len(out) >= replica.Copies && len(without(out, nodes...)) < len(out)
	return !together || all.restore == 0 && !all.Any, all.Any, nil
}

// lostInDoubt reports whether lost+found may lack copies. A loss counts until the census has recorded its rebuild, so that the next is known to be a single one.
func (k *Keeper) lostInDoubt(ctx context.Context, d *doubts) (bool, error) {
	spares, some, err := k.lostSpares(ctx, d, d.out()...)
	return d.lostStuck || !spares || some && len(d.unrebuilt()) > 0, err
}
