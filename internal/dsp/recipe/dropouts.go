package recipe

// A dropout is a run of zeros that noise would not give, as a recorder writes for what it has lost. A search takes it for a gap.
//
// Each cell's stored samples are cut into parts of DropoutPart. In one stream of a part, let q be the share of the first DropoutSample
// values other than zero that a zero follows, counting the real and imaginary parts apart. A run of n zero values, in whole samples,
// is a dropout if q^n is at most DropoutChance, if n is at least SureDropout, or if it is the whole part. A polarisation that is zero throughout a cell has
// none, unless all are: it is dead, and the other is still searched.
//
// A value is wild if it is over WildRatio times the median size of those first values. If a part has at most MostWild, their
// samples are dropouts too: nothing that is dispersed is so brief, and they would ring through a whole cell of the search.
const (
	DropoutPart   = 1 << 17
	DropoutSample = 4096
	DropoutChance = 1e-9
	SureDropout   = 64
	WildRatio     = 256
	MostWild      = 8
)

// FindsDropouts reports whether the job takes dropouts for gaps. No 2-bit sample is zero.
func (r *Recipe) FindsDropouts() bool {
	stored, _ := r.Stored(r.Input.Range(0, 1))
	return r.FeedsSearch() && r.Args.Definition >= strictDefinition && stored.Coding.Bits != 2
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
