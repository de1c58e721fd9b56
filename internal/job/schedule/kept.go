package schedule

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// Kept lists the tasks whose rows a node has from earlier jobs, as ranges in order. The node is dealt a stretch
// of them if it can be, and duplicates them at no cost in rows (journal/kept-rows.md).
//
// Invariant: only prices rest on it. A node that has since lost some of the rows fetches them as any other would.
type Kept []flow.Need

// ListKept returns the tasks of which a node has all the rows, in the stages that are dealt in stretches.
// rows reports whether the node has any of a task's, and whether it lacks any.
func ListKept(stages []flow.Stage, rows func(flow.Task) (has, lacks bool)) (kept Kept) {
	for i, st := range stages {
		for index := 0; index < st.Tasks && st.Along && !st.AtData && st.ReadBytes > 0; index++ {
			if has, lacks := rows(flow.Task{Stage: i, Index: index}); !has || lacks {
				continue
			}
			if last := len(kept) - 1; last >= 0 && kept[last].Stage == i && kept[last].To == index {
				kept[last].To++
			} else {
				kept = append(kept, flow.Need{Stage: i, From: index, To: index + 1})
			}
		}
	}
	return kept
}

// Has reports whether a task is listed.
func (k Kept) Has(t flow.Task) bool {
	_, found := slices.BinarySearchFunc(k, t, func(n flow.Need, t flow.Task) int {
		switch {
		case n.Stage != t.Stage:
			return n.Stage - t.Stage
		case n.To <= t.Index:
			return -1
		}
		return max(0, n.From-t.Index)
	})
	return found
}
