package intake

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Stretch is bytes [From, To) of a pipe.
type Stretch struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// Len returns how many bytes it has.
func (s Stretch) Len() int64 { return s.To - s.From }

// Stretches is a set of a pipe's bytes. Its members are in order, and no two touch.
type Stretches []Stretch

// after returns the index of the first stretch that ends after some offset.
func (set Stretches) after(at int64) int {
	i, _ := slices.BinarySearchFunc(set, at+1, func(s Stretch, end int64) int { return cmp.Compare(s.To, end) })
	return i
}

// Add puts more bytes in the set.
func (set *Stretches) Add(more ...Stretch) {
	for _, s := range more {
		if s.Len() <= 0 {
			continue
		}
		first := set.after(s.From - 1)
		end := first
		for ; end < len(*set) && (*set)[end].From <= s.To; end++ {
			s = Stretch{min(s.From, (*set)[end].From), max(s.To, (*set)[end].To)}
		}
		*set = slices.Replace(*set, first, end, s)
	}
}

// Within returns the set's bytes that lie in a stretch.
func (set Stretches) Within(s Stretch) (inside Stretches) {
	for i := set.after(s.From); i < len(set) && set[i].From < s.To && s.Len() > 0; i++ {
		inside = append(inside, Stretch{max(s.From, set[i].From), min(s.To, set[i].To)})
	}
	return inside
}

// Without returns the set's bytes that are not in another.
func (set Stretches) Without(other Stretches) (rest Stretches) {
	for _, s := range set {
		for _, cut := range other.Within(s) {
			rest.Add(Stretch{s.From, cut.From})
			s.From = cut.To
		}
		rest.Add(s)
	}
	return rest
}

// Covers reports whether the set has every byte of a stretch.
func (set Stretches) Covers(s Stretch) bool {
	i := set.after(s.From)
	return i < len(set) && set[i].From <= s.From && s.To <= set[i].To
}

// Touches reports whether the set has any byte of a stretch.
func (set Stretches) Touches(s Stretch) bool {
	i := set.after(s.From)
	return i < len(set) && set[i].From < s.To && s.Len() > 0
}

// Len returns how many bytes the set has.
func (set Stretches) Len() (n int64) {
	for _, s := range set {
		n += s.Len()
	}
	return n
}

// String names the first few stretches.
func (set Stretches) String() string {
	const mostNamed = 10
	var words []string
	for _, s := range set[:min(len(set), mostNamed)] {
		words = append(words, fmt.Sprint(s.From, " to ", s.To))
	}
	if len(set) > mostNamed {
		words = append(words, fmt.Sprintf("and %d more stretches", len(set)-mostNamed))
	}
	return strings.Join(words, ", ")
}
