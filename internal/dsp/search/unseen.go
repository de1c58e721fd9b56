package search

import (
	"fmt"
	"math"
	"sort"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A table's record lists up to mostUnseen stretches, and a task's tile up to unseenInBlock for each of its blocks.
const mostUnseen, unseenInBlock = 256, 256

// unseen gathers the selected stretches in which a search may have missed a pulse. Its memory doesn't grow with the signal.
type unseen struct {
	search *recipe.PulseSearch
	// open has those that later ones may still overlap. The others are counted in samples, and then joined until they are few.
	open, closed pulse.Stretches
	samples      int64
}

func (u *unseen) add(some pulse.Stretches) {
	for _, r := range some {
		r.From, r.To = max(r.From, u.search.Stored.From), min(r.To, u.search.Stored.To)
		if r.From < r.To {
			u.open = append(u.open, r)
		}
	}
}

// closeBefore counts those that end before a sample.
func (u *unseen) closeBefore(sample int64) {
	u.open = recipe.Joined(u.open, 0)
	n := sort.Search(len(u.open), func(i int) bool { return u.open[i].To >= sample })
	for _, r := range u.open[:n] {
		u.samples += r.To - r.From
	}
	u.closed, u.open = append(u.closed, u.open[:n]...).Coarsened(mostUnseen), u.open[n:]
}

// report returns Unlisted.Unseen and Unlisted.UnseenSeconds.
func (u *unseen) report() (text string, seconds float64) {
	u.closeBefore(math.MaxInt64)
	s := u.search
	var all []string
	for _, r := range u.closed {
		all = append(all, fmt.Sprintf("%.6f:%.6f", float64(r.From-s.Stored.From)*s.Interval, float64(r.To-s.Stored.From)*s.Interval))
	}
	return strings.Join(all, ","), float64(min(u.samples, s.Stored.To-s.Stored.From)) * s.Interval
}
