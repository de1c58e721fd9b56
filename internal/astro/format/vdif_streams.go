package format

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
)

// This file decides which VDIF thread is which sub-band and polarisation, and at what rate. The format
// says neither, but the whole band's width over one channel's says how many channels there should be.

// arrangement is one way to read the threads.
type arrangement struct {
	threads []int
	pols    int
	rate    float64
}

// errTwoRates is a doubt that more frames may settle.
var errTwoRates = errors.New("too few whole seconds show whether the header has the rate of real samples or half of it, and --bw fits both")

// arrange sets the streams, the band and the rate.
func (v *vdifReader) arrange() error {
	in, o, m := v.inputs[0], v.overrides, &v.Meta
	threads, err := v.chooseThreads()
	if err != nil {
		return err
	}
	if o.Layout != "" && !strings.EqualFold(o.Layout, "channel-pol") {
		return in.errorf("there is no VDIF layout %q; give --layout channel-pol if neighbouring channels are polarisations", o.Layout)
	}
	if o.NPol < 0 || o.NPol > 2 || o.NPol == 1 && o.Layout != "" || v.model.channels() == 1 && o.Layout != "" {
		return v.nothingToPair(threads)
	}
	// These values serve to name all the options that are lacking.
	rates := v.possibleRates()
	m.NChan, m.BWMHz, m.Rate = 1, v.band.sideband()*v.band.channelMHz(), rates[0]
	if err := o.apply(m); err != nil {
		return in.errorf("%w", err)
	}
	if err := v.requireValues(); err != nil {
		return err
	}
	a, err := v.chooseArrangement(threads, rates)
	if err != nil {
		return err
	}
	for i, thread := range a.threads {
		v.slots[thread] = i + 1
		if !v.tally.threads[thread] {
			v.notef("thread %d has no valid frame%s, and is a gap", thread, map[bool]string{false: " at the start of the pipe"}[v.complete])
		}
	}
	v.threads, v.polChannels = len(a.threads), a.pols == 2 && (o.Layout != "" || len(a.threads)%2 != 0)
	if v.polChannels && v.model.channels() == 1 {
		return v.nothingToPair(a.threads)
	}
	channels := v.channelsOf(a)
	if channels > maxChannels {
		return in.errorf("the file has %.0f channels, and the limit is %d; choose some with --threads", channels, maxChannels)
	}
	m.NChan, m.NPol, m.Rate, m.BWMHz = int(channels), a.pols, a.rate, cmp.Or(o.BWMHz, m.BWMHz*channels)
	return v.requireBand()
}

func (v *vdifReader) nothingToPair(threads []int) error {
	return v.inputs[0].errorf("--npol must be 1, or 2 with threads or channels to pair; there are %d threads of %d channels, and if some were lost, name them all with --threads",
		len(threads), v.model.channels())
}

// chooseThreads returns those that were asked for, or else all that have frames, valid or not. It sets v.band.
func (v *vdifReader) chooseThreads() ([]int, error) {
	in, o := v.inputs[0], v.overrides
	var found []int
	for thread, valid := range v.tally.threads {
		if valid || v.tally.invalid[thread] > 0 {
			found = append(found, thread)
		}
	}
	chosen := found
	if len(o.Threads) > 0 {
		chosen = o.Threads
	}
	live := slices.DeleteFunc(slices.Clone(chosen), func(thread int) bool { return thread < 0 || thread >= maxVDIFThreads || !v.tally.threads[thread] })
	if sorted := slices.Compact(slices.Sorted(slices.Values(chosen))); len(live) == 0 || len(sorted) < len(chosen) || sorted[0] < 0 || slices.Max(sorted) >= maxVDIFThreads {
		for _, h := range v.others {
			found = append(found, h.thread())
		}
		return nil, in.errorf("--threads must name some of the file's threads %v that have valid frames, and none twice", slices.Sorted(slices.Values(found)))
	}
	v.band = v.tally.headers[live[0]]
	for _, thread := range live {
		if h := v.tally.headers[thread]; o.BWMHz == 0 && h.sideband()*h.channelMHz() != v.band.sideband()*v.band.channelMHz() {
			return nil, in.errorf("threads %d and %d differ in sideband or width; ingest them as separate signals with --threads, or give --bw if the headers are wrong", live[0], thread)
		}
	}
	return chosen, nil
}

// crossesSecond reports whether the frames so far show how many make a second.
func (v *vdifReader) crossesSecond() bool { return v.last.second() > v.origin.second() }

// crossesTwoSeconds reports whether they show it twice.
func (v *vdifReader) crossesTwoSeconds() bool { return v.last.second() > v.origin.second()+1 }

// headerRate returns the sample rate of an extended header, as the standard has it, or 0.
func (v *vdifReader) headerRate() float64 {
	return v.band.channelMHz() * 1e6 * 2 / float64(v.Meta.Coding.Values())
}

// countedRate returns the least rate that the frames' numbers allow.
func (v *vdifReader) countedRate() float64 { return float64((v.tally.topNumber + 1) * v.length) }

// possibleRates returns the sample rates that may be right, the likeliest first, or one 0.
// Some recorders put the rate of real samples in the header, where the standard has half of it.
func (v *vdifReader) possibleRates() []float64 {
	header, counted := v.headerRate(), v.countedRate()
	switch {
	case v.overrides.Rate != 0:
		return []float64{v.overrides.Rate}
	case header == 0 && v.crossesSecond():
		return []float64{counted}
	case v.crossesSecond() && 2*counted == header:
		return []float64{counted, header}
	case v.band.extension() == 1 && 2*counted <= header && !v.Meta.Coding.Complex:
		return []float64{header, header / 2}
	}
	return []float64{header}
}

func (v *vdifReader) channelsOf(a arrangement) float64 {
	return float64(int64(len(a.threads))*v.model.channels()) / float64(a.pols)
}

// channelsAt returns how many channels of some rate fill the band that was given.
func (v *vdifReader) channelsAt(rate float64) float64 {
	return math.Abs(v.overrides.BWMHz) * 1e6 * 2 / float64(v.Meta.Coding.Values()) / rate
}

// sameCount allows for a bandwidth that was rounded, but not for one thread more in a thousand.
func sameCount(a, b float64) bool { return math.Abs(a/b-1) < 2e-4 }

// chooseArrangement returns the arrangement that the options state, or that the band's width shows.
func (v *vdifReader) chooseArrangement(threads []int, rates []float64) (arrangement, error) {
	in, o := v.inputs[0], v.overrides
	named, pols, sets := len(o.Threads) > 0, []int{1, 2}, [][]int{threads}
	if o.NPol != 0 || o.Layout != "" {
		pols = []int{cmp.Or(o.NPol, 2)}
	} else if v.channelsOf(arrangement{threads: threads, pols: 1}) == 1 {
		pols = []int{1}
	}
	if low, high := threads[0], threads[len(threads)-1]; !named && high-low >= len(threads) {
		sets = append(sets, make([]int, high-low+1)) // ids that are skipped may be of threads that were lost
		for i := range sets[1] {
			sets[1][i] = low + i
		}
	}
	fits := v.fitBand(sets, pols, rates)
	var a arrangement
	if len(fits) > 0 {
		a = fits[0]
	}
	if a.rate == v.countedRate() && v.crossesSecond() && !v.halfMayBeLost() {
		fits = slices.DeleteFunc(fits, func(other arrangement) bool { return other.rate != a.rate })
	}
	shown, room := len(fits) > 0, v.channelsAt(rates[0])
	switch {
	case len(fits) > 1 && fits[len(fits)-1].rate != a.rate:
		return a, in.errorf("%w; give --sample-rate %.10g or %.10g", errTwoRates, rates[0], rates[1])
	case len(fits) > 1:
		return a, in.errorf("--bw fits the threads %v as sub-bands, and also as polarisations with those between them lost; give --npol 1 or 2, and name all the threads with --threads", threads)
	case shown && a.pols == 1 && len(pols) > 1 && int64(v.channelsOf(a))%2 == 0 && o.Rate == 0 && v.headerRate() == 0 && v.halfMayBeLost():
		return a, in.errorf("too few whole seconds show the rate, so --bw does not show whether there are two polarisations; give --npol 1 or 2, or --sample-rate HZ")
	case shown && (a.pols == 1 || len(pols) == 1 || len(a.threads) == 2 || v.channelsOf(a) == 1):
		return a, nil
	case shown:
		return a, in.errorf("--bw leaves room for two polarisations, and VDIF does not say which streams pair up; if neighbours do, give --npol 2, and otherwise their order with --threads as well")
	case !named && v.wholeThreads(room) && room > v.channelsOf(arrangement{threads: threads, pols: pols[0]}):
		return a, in.errorf("--bw has room for %.0f channels, more than the threads %v hold; if some were lost, name them all with --threads, and otherwise correct --bw or --sample-rate", room, threads)
	case o.Rate == 0 && (o.BWMHz != 0 || rates[0] != v.headerRate()):
		return a, in.errorf("the frames give %.10g samples a second, which does not fit the bandwidth with the threads %v; correct --bw, --threads or --npol, or give the true rate with --sample-rate HZ", rates[0], threads)
	case len(sets) > 1:
		return a, in.errorf("the threads %v skip some ids; name them with --threads, and with them any that were lost, which become gaps", threads)
	case len(pols) > 1:
		return a, in.errorf("VDIF does not say what its %d threads of %d channels are; give --npol 1 if all are adjoining sub-bands, or --npol 2 if neighbours are two polarisations", len(threads), v.model.channels())
	}
	return arrangement{threads, pols[0], rates[0]}, nil
}

// checkHeaderRate refuses a pipe whose header was believed, once its frames' numbers show half that rate, unless a file would be read the same way.
func (v *vdifReader) checkHeaderRate() error {
	if !v.Pipe || v.Meta.Rate != v.headerRate() || 2*v.countedRate() != v.Meta.Rate || !v.complete && !v.crossesTwoSeconds() {
		return nil
	}
	threads, err := v.chooseThreads()
	if err != nil {
		return err
	}
	if a, err := v.chooseArrangement(threads, v.possibleRates()); err == nil && a.rate == v.Meta.Rate {
		return nil
	}
	return v.inputs[0].errorf("the pipe was read at its header's %.10g samples a second, but the frames' numbers give half of that; drop what was saved, and give the true --sample-rate and --bw", v.Meta.Rate)
}

// halfMayBeLost reports whether the frames' numbers may end early because the last half of each second was lost.
func (v *vdifReader) halfMayBeLost() bool {
	for second, invalid := range v.tally.invalidTimes {
		if v.origin.second() <= second && second <= v.last.second() && invalid.last.number() == 2*v.tally.topNumber+1 {
			return true
		}
	}
	return v.last.second() == v.origin.second()+1
}

// wholeThreads reports whether some number of threads could hold so many channels, in one polarisation or two.
func (v *vdifReader) wholeThreads(channels float64) bool {
	unit := max(float64(v.model.channels())/2, 1)
	return channels/unit <= 2*maxVDIFThreads && sameCount(channels, unit*math.Round(channels/unit))
}

// fitBand returns the arrangements whose channels fill the band that was given, in the order of the rates.
func (v *vdifReader) fitBand(sets [][]int, pols []int, rates []float64) (fits []arrangement) {
	for _, rate := range rates {
		// A second's last frames may have been lost, so a counted rate that is short by under half
		// gives way to the bandwidth's. But if whole threads would make up for it, those may be what is lost.
		mayBeShort := v.overrides.Rate == 0 && v.headerRate() == 0 && !v.wholeThreads(v.channelsAt(rate))
		for _, threads := range sets {
			for _, n := range pols {
				a := arrangement{threads, n, rate}
				frames := rate * v.channelsAt(rate) / v.channelsOf(a) / float64(v.length)
				if whole := math.Round(frames); mayBeShort && len(sets) == 1 && math.Abs(frames-whole) <= 1e-9*whole {
					if implied := whole * float64(v.length); rate <= implied && implied < 2*rate {
						a.rate = implied
					}
				}
				if sameCount(v.channelsAt(a.rate), v.channelsOf(a)) {
					fits = append(fits, a)
				}
			}
		}
	}
	return fits
}

// checkLostThreads refuses a recording whose invalid frames leave it unsure how many threads there are.
func (v *vdifReader) checkLostThreads() error {
	if len(v.overrides.Threads) > 0 {
		return nil
	}
	last := v.last
	if v.unjudged != nil { // whose frames are in the tally too
		last = max(last, v.unjudged.last)
	}
	in, steps := v.inputs[0], v.step(last)-v.step(v.chunks[0].pending)+1
	for thread, invalid := range v.tally.invalid {
		if invalid > 0 && !v.tally.threads[thread] && 2*invalid < steps {
			return in.errorf("thread %d has only %d frames, all invalid, so it may be lost or never have been; name the recording's threads with --threads", thread, invalid)
		}
	}
	if spare := v.tally.lostBetween - max(0, steps*int64(v.threads)-v.tally.frames); spare > 1 && 2*spare >= steps {
		return in.errorf("%d frames are invalid or fill, and are not of any thread that has a number, so a whole thread was lost; name them all with --threads", spare)
	}
	return nil
}
