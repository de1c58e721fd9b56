package recipe

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Limits on detected outputs.
const (
	MaxChannels = 1 << 16 // over the whole band, unless the input has more
	MaxAverage  = 1 << 30

	// defaultResolution is the longest sample, in seconds, of a filterbank
	// whose averaging was not chosen.
	defaultResolution = 64e-6
)

// states are DADA's names for each number of products.
var states = map[int]string{1: "Intensity", 4: "Coherence"}

// Detection says how power is made from the voltages y of a Result.
//
// Each input channel makes Frame channels, and time is cut into frames of Frame
// samples from y[0] on. Result.Samples is a whole number of frames. With
// polarisations P and Q, a channel has the products |P|^2 + |Q|^2, or else |P|^2,
// |Q|^2, and Re and Im of conj(P) Q.
//
// If Frame is 1, P and Q are samples of y. Otherwise a channel's voltages are y
// with Result.ChirpOf times Window for its chirp. They repeat after Length samples,
// and have values between samples. Frame n has the mean of their products at the
// times n Frame + Frame/4 - 1/2 and n Frame + 3 Frame/4 - 1/2.
//
// A stored value is the mean of one product over Group neighbouring input
// channels, and over Average consecutive frames or the frames that fall in one
// phase bin of one sub-integration. Only Result.Frames count. The mean is the sum of
// their powers over the sum of their weights, and is 0 where there is too little to
// divide by.
type Detection struct {
	Frame    int // a power of two; it or Group is 1
	Group    int
	Products int
	// Conjugate negates the fourth product. A lower sideband's voltages are the
	// conjugates of the sky's, and the stored sign is the sky's.
	Conjugate bool
	Average   int   // of a filterbank
	Fold      *Fold // of a profile
}

// skySign reports whether the fourth product has its sign on the sky.
func (a Args) skySign() bool { return a.Products == 4 && a.Definition > FirstDefinition }

// detection returns a new Detection, or nil if the job detects nothing.
func (r *Recipe) detection() *Detection {
	a, in := r.Args, r.Input
	if !a.Output.Detected() {
		return nil
	}
	return &Detection{
		Frame: max(1, a.Channels/in.NChan), Group: max(1, in.NChan/a.Channels),
		Products: a.Products, Conjugate: a.skySign() && in.BWMHz < 0,
	}
}

// detect turns the results into detected ones, if that was asked for.
func (r *Recipe) detect() error {
	a, d := r.Args, r.Results[0].Detection
	if d == nil {
		return nil
	}
	frame, fewest := int64(d.Frame), int64(math.MaxInt64)
	for i := range r.Results {
		result := &r.Results[i]
		if result.Samples < frame {
			return errs.Invalid.Errorf("%d channels need %d samples and the result has %d: ask for fewer --channels", a.Channels, frame, result.Samples)
		}
		result.Samples -= result.Samples % frame
		fewest = min(fewest, result.Samples/frame)

		m := &result.Meta
		m.Coding, m.NChan, m.NPol = signal.Float32, a.Channels, a.Products
		m.Samples, m.Rate = result.Samples/frame, m.Rate/float64(frame)
		m.Header = withKey(m.Header, "STATE", states[a.Products])
		if a.skySign() {
			m.Header[signal.SkySignKey] = "1"
		}
	}
	if a.Output == signal.Profile {
		return r.foldAll()
	}
	return r.average(fewest)
}

// checkDetection fills in the channels and products, and checks them.
func (r *Recipe) checkDetection() error {
	a, in := &r.Args, r.Input
	if !a.Output.Detected() {
		return nil
	}
	a.Channels, a.Products = cmp.Or(a.Channels, in.NChan), cmp.Or(a.Products, 1)
	finer := a.Channels > in.NChan
	switch {
	case in.NPol > 2:
		return errs.Invalid.Errorf("the signal has %d polarisations, and detection takes 1 or 2: use --output voltage", in.NPol)
	case a.Products != 1 && a.Products != 4:
		return errs.Invalid.Errorf("--products is %d: use 1 for total power, or 4 for PP, QQ and the cross terms", a.Products)
	case a.Products == 4 && in.NPol != 2:
		return errs.Invalid.Errorf("4 products need two polarisations and the signal has one: use --products 1")
	case a.Channels < 1 || finer && a.Channels > MaxChannels:
		return errs.Invalid.Errorf("--channels is %d: ask for 1 to %d", a.Channels, max(MaxChannels, in.NChan))
	case finer && (a.Channels%in.NChan != 0 || bits.OnesCount(uint(a.Channels/in.NChan)) != 1), !finer && in.NChan%a.Channels != 0:
		return errs.Invalid.Errorf("%d channels can't be made from the signal's %d: ask for %[2]d times a power of two, or for a divisor of %[2]d", a.Channels, in.NChan)
	case finer && a.Definition == FirstDefinition:
		return errs.Invalid.Errorf("definition 1, of release 0.2.0, made finer channels from plain frames, which this release can't compute: use that release, or run the job again by the latest definition")
	case finer && r.oversampled():
		return errs.Invalid.Errorf("the signal is oversampled, so finer channels would not tile its band: ask for at most %d --channels", in.NChan)
	}
	return nil
}

// oversampled reports whether the input's channels have more samples than their width needs.
func (r *Recipe) oversampled() bool {
	return r.Input.BWMHz != 0 && r.rate()/1e6 > 1.01*math.Abs(r.Input.ChannelBW())
}

// average finishes filterbanks, of which the shortest has fewest frames.
func (r *Recipe) average(fewest int64) error {
	a := &r.Args
	a.Average = cmp.Or(a.Average, powerOfTwoWithin(min(defaultResolution*r.Results[0].Meta.Rate, float64(fewest))))
	if most := min(fewest, MaxAverage); a.Average < 1 || int64(a.Average) > most {
		return errs.Invalid.Errorf("--average is %d and the result has %d spectra: ask for 1 to %d", a.Average, fewest, most)
	}
	for i := range r.Results {
		result := &r.Results[i]
		result.Detection.Average = a.Average
		result.Meta.Samples /= int64(a.Average)
		result.Meta.Rate /= float64(a.Average)
		result.Samples = result.Meta.Samples * int64(a.Average) * int64(result.Detection.Frame)
	}
	return nil
}

// powerOfTwoWithin returns the largest power of two up to limit, and at least 1.
func powerOfTwoWithin(limit float64) int { return 1 << (bits.Len64(uint64(max(limit, 1))) - 1) }
