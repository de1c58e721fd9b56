package search

import (
	"fmt"
	"math/bits"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// mostUnseen bounds the stretches that a table's record lists.
const mostUnseen = 16

// unseen has, in order and apart, the first of the selected stretches that the search could not see.
type unseen []recipe.Range[int64]

// add takes the pulse.Searcher.Unseen of a block, given its first sample.
func (u *unseen) add(s *recipe.PulseSearch, block int64, slots uint64) {
	for ; slots != 0 && len(*u) <= mostUnseen; slots &= slots - 1 {
		from := block + int64(bits.TrailingZeros64(slots))*recipe.SearchSlot
		if slot := (recipe.Range[int64]{From: max(from, s.Stored.From), To: min(from+recipe.SearchSlot, s.Stored.To)}); slot.From < slot.To {
			*u = recipe.Joined(append(*u, slot), 0)
		}
	}
}

// text returns Unlisted.Unseen.
func (u unseen) text(s *recipe.PulseSearch) string {
	var all []string
	for _, r := range u {
		all = append(all, fmt.Sprintf("%.6f:%.6f", float64(r.From-s.Stored.From)*s.Interval, float64(r.To-s.Stored.From)*s.Interval))
	}
	if len(all) > mostUnseen {
		all[mostUnseen] = "..."
	}
	return strings.Join(all, ",")
}
