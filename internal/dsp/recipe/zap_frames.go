package recipe

import "github.com/kestrel-ridge/chirpdb/internal/base/errs"

// The values of Interference.ZapBy.
const (
	// ByFilter filters and blanks the input. It serves every job, and loses the least.
	ByFilter = "filter"
	// ByFrames drops the frames of fine channels that would hold interference. It does not
	// filter the input, which takes about half the time: see journal/interference.md.
	ByFrames = "frames"
)

const (
	// RingingFrames is how many frames on each side hold all but 1e-4 of an impulse's energy.
	RingingFrames = 8
	// Frames are dropped by default if an input channel makes at least leastFrame channels,
	// and an impulse costs none of them more than longestDrop seconds.
	leastFrame  = 64
	longestDrop = 0.5e-3
)

// DropsFrames reports whether interference is left out ByFrames.
func (r *Recipe) DropsFrames() bool { return r.Args.ZapBy == ByFrames }

// ZeroesBlanks reports whether blanks are set to zero. If frames are dropped too, a bright impulse then can't ring beyond those.
func (r *Recipe) ZeroesBlanks() bool {
	return !r.DropsFrames() || r.Args.Definition >= strictDefinition
}

// LoudestCarrier is the highest grade of how far a cell's carriers ring where they are cut.
const LoudestCarrier = 4

// GradesCarriers reports whether that is measured. Otherwise every stop band is taken to ring for one block.
func (r *Recipe) GradesCarriers() bool { return r.Args.Definition >= strictDefinition }

// BearableCarrier returns the power, over the noise's, up to which a carrier needs no guard beside a gap. It rings
// in only a few channels. A search adds them all, each over its own noise, and would lose more by the guards.
func (r *Recipe) BearableCarrier() float64 {
	if r.FeedsSearch() {
		return max(1, float64(r.Results[0].frame())/4)
	}
	return 1
}

// GuardBlocks returns how many are left out on each side of a break in carriers of some grade.
// If frames are dropped, it is a channel's window that rings, and not a stop band.
func (r *Recipe) GuardBlocks(grade int) int64 {
	const framesPerGrade = 6
	switch {
	case !r.GradesCarriers():
		return 1
	case r.DropsFrames() && grade > 1:
		return 1 + (int64((grade-1)*framesPerGrade*r.Results[0].frame())*r.Step()+r.Zap.Block-1)/r.Zap.Block
	}
	return int64(grade)
}

// chooseZapBy checks Args.ZapBy, or fills it in.
func (r *Recipe) chooseZapBy() error {
	if r.Args.Interference == (Interference{}) { // the job leaves out only dropouts
		return nil
	}
	switch by, frame := &r.Args.ZapBy, r.Results[0].frame(); *by {
	case "":
		*by = ByFrames
		// Each ephemeris has its own DM, and one pass can't filter for some pulsars only. Frames would leave the rounding of a very bright carrier, and a response's echoes.
		mustFilter := r.Args.Par != "" && r.Args.Definition >= strictDefinition || r.searchesWideSamples() || r.HasEchoes()
		for i := range r.Results {
			if mustFilter || frame < leastFrame || float64(r.Results[i].DropSpread()) > longestDrop*r.rate() {
				*by = ByFilter
			}
		}
	case ByFilter:
	case ByFrames:
		if frame == 1 {
			return errs.Invalid.Errorf("--zap-by frames needs more --channels than the signal's %d: ask for those, or use --zap-by filter", r.Input.NChan)
		}
	default:
		return errs.Invalid.Errorf("unknown --zap-by %q: use filter or frames", *by)
	}
	return nil
}

// DropSpread bounds how many samples more than its own an impulse takes from a channel, if frames are dropped.
func (r *Result) DropSpread() int64 { return r.ends().sweep + (2*RingingFrames+1)*int64(r.frame()) }

// FramesNear returns a function that gives the frames of a fine channel whose sweep, with RingingFrames
// on each side, meets the transform's samples [from, to). They may lie beyond the result.
func (r *Result) FramesNear(channel, fine int) func(from, to int64) Range[int64] {
	head, tail := r.reachOf(channel, fine)
	frame := int64(r.frame()) // a power of two
	return func(from, to int64) Range[int64] {
		return Range[int64]{(from-tail-r.First)&-frame/frame - RingingFrames, (to+head-r.First+frame-1)&-frame/frame + RingingFrames}
	}
}

// FinesWithin returns the channels [first, end), of those made from an input channel, whose windows meet a stop band.
func (r *Recipe) FinesWithin(stop Passband) (first, end int) {
	if r.Halved() {
		stop = Passband{2*stop.Low - 0.5, 2*stop.High - 0.5}
	}
	// A window reaches an eighth of a channel beyond its cuts, but not beyond the input channel.
	const overlap, slack = 1.0 / 8, 1e-6
	frame := float64(r.Results[0].frame())
	low, high := max((stop.Low+0.5)*frame, 0), min((stop.High+0.5)*frame, frame)
	if low >= high {
		return 0, 0
	}
	return int(max(low-overlap+slack, 0)), min(int(high+overlap-slack)+1, int(frame))
}
