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
// Each stream of y is cut into frames of Frame samples from y[0] on, and
// Result.Samples is a whole number of frames. A frame's transform, divided by
// sqrt(Frame) and rotated by Frame/2 to put it in order of frequency, gives
// Frame channels. With polarisations P and Q, a channel has the products
// |P|^2 + |Q|^2, or else |P|^2, |Q|^2, and Re and Im of conj(P) Q.
//
// A stored value is the mean of one product over Group neighbouring input
// channels, and over Average consecutive frames or the frames that fall in one
// phase bin of one sub-integration. The mean is the sum of those frames' powers
// over the sum of their weights, and is 0 where there is too little to divide by.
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

// detect turns the results into detected ones, if that was asked for.
func (r *Recipe) detect() error {
	if !r.Args.Output.Detected() {
		return nil
	}
	a := &r.Args
	a.Channels, a.Products = cmp.Or(a.Channels, r.Input.NChan), cmp.Or(a.Products, 1)
	if err := r.checkDetection(); err != nil {
		return err
	}
	d := Detection{Frame: max(1, a.Channels/r.Input.NChan), Group: max(1, r.Input.NChan/a.Channels), Products: a.Products}
	skySign := a.Products == 4 && a.Definition > FirstDefinition
	d.Conjugate = skySign && r.Input.BWMHz < 0
	frame, fewest := int64(d.Frame), int64(math.MaxInt64)
	for i := range r.Results {
		result := &r.Results[i]
		if result.Samples < frame {
			return errs.Invalid.Errorf("%d channels need %d samples and the result has %d: ask for fewer --channels", a.Channels, frame, result.Samples)
		}
		result.Samples -= result.Samples % frame
		result.Detection = new(d)
		fewest = min(fewest, result.Samples/frame)

		m := &result.Meta
		m.Coding, m.NChan, m.NPol = signal.Float32, a.Channels, a.Products
		m.Samples, m.Rate = result.Samples/frame, m.Rate/float64(frame)
		m.Header = withKey(m.Header, "STATE", states[a.Products])
		if skySign {
			m.Header[signal.SkySignKey] = "1"
		}
		if frame > 1 {
			// Bin Frame/2 is centred on its input channel, not beside the centre.
			m.FreqMHz -= m.BWMHz / float64(2*m.NChan)
		}
	}
	if a.Output == signal.Profile {
		return r.fold()
	}
	return r.average(fewest)
}

func (r *Recipe) checkDetection() error {
	a, in := r.Args, r.Input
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
	case finer && in.BWMHz != 0 && r.rate()/1e6 > 1.01*math.Abs(in.ChannelBW()):
		return errs.Invalid.Errorf("the signal is oversampled, so finer channels would not tile its band: ask for at most %d --channels", in.NChan)
	case a.Reference == Channel && in.NChan > 1 && (a.Channels < in.NChan || a.Polyco != ""):
		return errs.Invalid.Errorf("--reference channel leaves the channels out of step, so they can't be added or folded by a polyco: use --reference band")
	}
	return nil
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
