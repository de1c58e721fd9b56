package recipe

// A dropout is a run of zeros that noise would not give, as a recorder writes for what it has lost. A search takes it for a gap.
//
// Each cell's stored samples are cut into parts of DropoutPart. In one stream of a part, let q be the share of the first DropoutSample
// values other than zero that a zero follows, counting the real and imaginary parts apart. A run of n zero values, in whole samples,
// counts if q^n is at most DropoutChance, if n is at least SureDropout, or if it is the whole part.
//
// A dropout is where every polarisation has such a run. So is a run of one alone, such as a lost packet, if it lasts at most
// LongestLoneDropout seconds, and all that one's lone runs fill at most one of LoneDropoutParts of the cell. Otherwise
// that polarisation is off or weak, and the other is still searched.
const (
	DropoutPart        = 1 << 17
	DropoutSample      = 4096
	DropoutChance      = 1e-9
	SureDropout        = 64
	LongestLoneDropout = 2e-3
	LoneDropoutParts   = 8
)

// WildRules say which samples are dropouts too, since they are not the sky's and would ring through whole cells of the search. They are those
// with a value over Ratio times the median size of those first values, by the first rule for which a part has no more than Most.
var WildRules = [...]struct {
	Ratio float64
	Most  int
}{{256, 8}, {1 << 16, 4096}}

// From definition 5 on, if a part has too many for the first rule, those of its values are wild too that are over LoneWildRatio times
// most of the LoneWildReach values on each side, as a giant pulse's are not. That is so only if they are no more than the last rule's Most.
const (
	LoneWildRatio = 64
	LoneWildReach = 16
)

// FindsLoneWildSamples reports whether that applies.
func (r *Recipe) FindsLoneWildSamples() bool { return r.Args.Definition >= faithfulDefinition }

// FindsDropouts reports whether the job takes dropouts for gaps. No 2-bit sample is zero.
func (r *Recipe) FindsDropouts() bool {
	stored, _ := r.Stored(r.Input.Range(0, 1))
	return r.FeedsSearch() && r.Args.Definition >= strictDefinition && stored.Coding.Bits != 2
}

// SilencesDropouts reports whether they are zeros before any filter, through which a wild sample would ring.
func (r *Recipe) SilencesDropouts() bool {
	stored, _ := r.Stored(r.Input.Range(0, 1))
	return r.FindsDropouts() && stored.Coding.Bits == 32 || r.searchesWideSamples()
}

// Narrows reports whether the Input is a part of one stored channel's band.
func (r *Recipe) Narrows() bool { return r.View != nil && r.View.Narrowing != nil }

// Widened returns the stored samples that are at the times of some samples of a narrowed view.
func (v *View) Widened(s Range[int64]) Range[int64] {
	n := v.Narrowing
	return Range[int64]{scaledDown(s.From+v.First, n.In, n.Out), min(scaledDown(s.To+v.First, n.In, n.Out), v.Stored.Samples)}
}

// Narrowed is the inverse of Widened. It rounds outwards.
func (v *View) Narrowed(s Range[int64]) Range[int64] {
	n := v.Narrowing
	return Range[int64]{scaledDown(s.From, n.Out, n.In) - v.First, -scaledDown(-s.To, n.Out, n.In) - v.First}
}
