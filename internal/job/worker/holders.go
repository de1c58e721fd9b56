package worker

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// mostRemembered bounds the lists of holders that a run keeps.
const mostRemembered = 64

// Holders has the node of each task of a Need, as pairs of varints: a node, and how
// many tasks in a row it holds. A stretch so takes a few bytes.
type Holders []byte

// ListHolders returns the holders of a Need, or nil if they take more than limit bytes.
func ListHolders(need flow.Need, holder func(flow.Task) int, limit int) (list Holders) {
	for i := need.From; i < need.To; {
		from, node := i, holder(flow.Task{Stage: need.Stage, Index: i})
		for i++; i < need.To && holder(flow.Task{Stage: need.Stage, Index: i}) == node; {
			i++
		}
		if list = binary.AppendVarint(binary.AppendVarint(list, int64(node)), int64(i-from)); len(list) > limit {
			return nil
		}
	}
	return list
}

// stretches is a decoded list: nodes[i] holds the tasks from ends[i-1] up to ends[i].
type stretches struct{ nodes, ends []int }

func (h Holders) decode(need flow.Need) (s stretches, _ error) {
	end := need.From
	for len(h) > 0 {
		node, first := binary.Varint(h)
		count, second := binary.Varint(h[max(0, first):])
		if first <= 0 || second <= 0 || node < 0 || count <= 0 || count > int64(need.To-end) {
			break
		}
		end += int(count)
		s.nodes, s.ends, h = append(s.nodes, int(node)), append(s.ends, end), h[first+second:]
	}
	if end != need.To {
		return s, errs.Unavailable.Errorf("nobody is known to hold the tiles of task %d of stage %d", end, need.Stage)
	}
	return s, nil
}

func (s stretches) holder(index int) int {
	i, _ := slices.BinarySearch(s.ends, index+1)
	return s.nodes[i]
}

// directory remembers the long lists of holders that a run's driver has given.
type directory struct {
	mu    sync.Mutex // held while asking, so that a node's tasks ask once between them
	lists map[listKey]stretches
}

type listKey struct {
	need    flow.Need
	version int64
}

func (d *directory) list(need flow.Need, version int64, ask func() (Holders, error)) (stretches, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	need.Tile = 0
	if list, ok := d.lists[listKey{need, version}]; ok {
		return list, nil
	}
	holders, err := ask()
	if err != nil {
		return stretches{}, err
	}
	list, err := holders.decode(need)
	if err != nil {
		return stretches{}, err
	}
	if d.lists == nil || len(d.lists) == mostRemembered {
		d.lists = map[listKey]stretches{}
	}
	d.lists[listKey{need, version}] = list
	return list, nil
}

// holdersOf returns the node of each of some parts.
func (t *task) holdersOf(ctx context.Context, parts []flow.Part) (_ []int, err error) {
	needs := t.run.program.Needs(t.order.Task)
	lists, holders := make([]stretches, len(needs)), make([]int, len(parts))
	for i, part := range parts {
		n := slices.IndexFunc(needs, func(need flow.Need) bool { return need.Has(part.Task) })
		switch {
		case n < 0:
			return nil, errs.Internal.Errorf("task %+v fetched from %+v, which it does not need", t.order.Task, part.Task)
		case lists[n].nodes != nil:
		case len(t.order.Holders[n]) > 0:
			lists[n], err = t.order.Holders[n].decode(needs[n])
		default:
			lists[n], err = t.run.directory.list(needs[n], t.order.Version, func() (list Holders, err error) {
				err = t.callDriver(ctx, HoldersPath, Where{t.run.Run, needs[n]}, &list)
				return list, err
			})
		}
		if err != nil {
			return nil, err
		}
		holders[i] = lists[n].holder(part.Index)
	}
	return holders, nil
}
