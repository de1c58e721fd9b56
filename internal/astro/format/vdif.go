package format

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// vdifReader places frames by their thread and time, never by where they lie. A
// step is the time that one frame covers, counted from the earliest frame.
type vdifReader struct {
	*Recording
	model       vdifHeader   // the first valid frame
	others      []vdifHeader // of threads with other shapes, which --threads leaves out
	oneThread   bool         // the first frames are all of one thread
	polChannels bool         // neighbouring channels of a frame are polarisations
	band        vdifHeader   // of the first chosen thread, since threads may differ in sideband and width
	clockError  [maxVDIFThreads]int64
	slots       [maxVDIFThreads]int // each thread's place in the signal, plus 1
	threads     int
	length      int64 // samples in a frame
	perSecond   int64 // frames
	origin      stamp

	chunks   []vdifChunk // a pipe drops those it is past
	complete bool        // the index covers all the input
	tallying sync.Mutex
	tally    vdifTally

	scanned   int64 // bytes indexed
	delivered stamp // how far a pipe has been read
}

func openVDIF(r *Recording) (sampleReader, error) {
	if err := r.overrides.allow("VDIF", "--layout", "--npol", "--threads"); err != nil {
		return nil, err
	}
	slices.SortFunc(r.inputs, func(a, b *input) int { return cmp.Compare(a.name, b.name) })
	v := &vdifReader{Recording: r}
	if err := v.probe(); err != nil {
		return nil, err
	}
	var err error
	if !r.Pipe {
		err = v.scanFiles()
	}
	for err == nil && !v.complete && len(v.chunks) < vdifPipeSlack {
		err = v.scanPipe()
	}
	if err != nil {
		return nil, err
	}
	if len(v.chunks) == 0 {
		return nil, r.inputs[0].errorf("the VDIF frames' times are jumbled; the recording is corrupted")
	}
	v.origin = v.chunks[0].pending
	v.delivered = v.origin
	if err := v.arrangeThreads(); err != nil {
		return nil, err
	}
	if err := v.describe(); err != nil {
		return nil, err
	}
	return v, v.checkIndex()
}

// arrangeThreads decides which thread is which sub-band and polarisation.
func (v *vdifReader) arrangeThreads() error {
	in, o := v.inputs[0], v.overrides
	var found []int
	for thread, seen := range v.tally.threads {
		if seen || slices.ContainsFunc(v.others, func(h vdifHeader) bool { return h.thread() == thread }) {
			found = append(found, thread)
		}
	}
	chosen := found
	if len(o.Threads) > 0 {
		chosen = o.Threads
	}
	for i, thread := range chosen {
		if !slices.Contains(found, thread) || v.slots[thread] != 0 {
			return in.errorf("--threads must name some of the file's threads %v, each once", found)
		}
		v.slots[thread] = i + 1
	}
	v.threads, v.band = len(chosen), v.tally.headers[chosen[0]]
	for _, thread := range chosen {
		if h := v.tally.headers[thread]; o.BWMHz == 0 && h.sideband()*h.channelMHz() != v.band.sideband()*v.band.channelMHz() {
			return in.errorf("threads %d and %d differ in sideband or width; ingest them as separate signals with --threads, or give --bw if the headers are wrong", chosen[0], thread)
		}
	}
	return v.arrangePols(chosen)
}

// arrangePols decides whether polarisations are threads or channels.
func (v *vdifReader) arrangePols(threads []int) error {
	in, o, channels := v.inputs[0], v.overrides, v.model.channels()
	if o.Layout != "" && !strings.EqualFold(o.Layout, "channel-pol") {
		return in.errorf("there is no VDIF layout %q; give --layout channel-pol if neighbouring channels are polarisations", o.Layout)
	}
	pols := 1
	if v.threads == 2 || o.Layout != "" {
		pols = 2
	}
	pols = cmp.Or(o.NPol, pols)
	v.polChannels = pols == 2 && (o.Layout != "" || v.threads%2 != 0)
	if pols != 1 && pols != 2 || v.polChannels && channels == 1 || pols == 1 && o.Layout != "" {
		return in.errorf("--npol must be 1, or 2 with threads or channels to pair; there are %d threads of %d channels", v.threads, channels)
	}
	total := int64(v.threads) * channels / int64(pols)
	if total > maxChannels {
		return in.errorf("the file has %d channels, and the limit is %d; choose some with --threads", total, maxChannels)
	}
	v.Meta.NChan, v.Meta.NPol = int(total), pols
	switch {
	case o.NPol != 0 || o.Layout != "":
	case v.threads > 1:
		v.notef("VDIF does not say what its threads are: %v were taken as %s; --threads and --npol choose otherwise",
			threads, map[int]string{1: "adjoining sub-bands of one polarisation", 2: "two polarisations"}[pols])
	case channels == 2:
		v.notef("VDIF does not say what its two channels are: they were taken as sub-bands; --npol 2 takes them as polarisations")
	}
	return nil
}

// describe sets the band, the rate and the start.
func (v *vdifReader) describe() error {
	in, m := v.inputs[0], &v.Meta
	m.Kind, m.Header = signal.Voltage, v.overrides.header()
	m.BWMHz = v.band.sideband() * v.band.channelMHz() * float64(m.NChan)
	m.Rate = v.band.channelMHz() * 1e6 * 2 / float64(m.Coding.Values())
	if err := v.overrides.apply(m); err != nil {
		return in.errorf("%w", err)
	}
	if m.Rate == 0 && v.chunks[len(v.chunks)-1].reached.second() > v.origin.second() {
		m.Rate = v.countRate()
	}
	if err := v.requireBand(); err != nil {
		return err
	}
	frames := m.Rate / float64(v.length)
	if v.perSecond = int64(math.Round(frames)); v.perSecond > 1<<24 || math.Abs(frames/float64(v.perSecond)-1) > 1e-9 {
		return in.errorf("at %.10g samples a second, a second is not a whole number of %d-sample frames; give the right --sample-rate", m.Rate, v.length)
	}
	if v.overrides.Start == "" {
		m.Start = signal.FromElapsed(v.origin.second()).AddSamples(v.origin.number()*v.length, m.Rate)
	}
	return nil
}

// countRate returns the sample rate that the frames in a second show. The last
// of them may have been lost, so a count that is short of what the bandwidth
// implies, by under half, gives way to that.
func (v *vdifReader) countRate() float64 {
	counted, implied := float64(v.tally.topNumber+1), criticalRate(v.Meta)/float64(v.length)
	if whole := math.Round(implied); math.Abs(implied-whole) <= 1e-9*whole && counted <= whole && whole < 2*counted {
		return whole * float64(v.length)
	}
	v.notef("the sample rate, %.10g Hz, was counted from the frames in a second; --sample-rate overrides it", counted*float64(v.length))
	return counted * float64(v.length)
}

// checkIndex refuses frames that do not fit what was decided about the signal.
func (v *vdifReader) checkIndex() error {
	in := v.inputs[0]
	if v.tally.topNumber >= v.perSecond {
		return in.errorf("there is a frame number %d, but %.10g samples a second make only %d frames; give the right --sample-rate",
			v.tally.topNumber, v.Meta.Rate, v.perSecond)
	}
	for thread, seen := range v.tally.threads {
		if seen && v.slots[thread] == 0 && len(v.overrides.Threads) == 0 {
			return in.errorf("thread %d began after the pipe's streams were settled; record to a file and ingest that, or leave it out with --threads", thread)
		}
	}
	size := float64(v.model.frameBytes())
	if expected := float64(v.steps()) * float64(v.threads); tooMuchLost((expected-float64(v.tally.frames))*size, float64(v.tally.frames)*size) {
		return in.errorf("the frames' times span %.0f frames but only %d are there; the recording is corrupted, or --sample-rate is too high", expected, v.tally.frames)
	}
	return nil
}

func (v *vdifReader) step(s stamp) int64 {
	return (s.second()-v.origin.second())*v.perSecond + s.number() - v.origin.number()
}

func (v *vdifReader) stamp(step int64) stamp {
	step += v.origin.number()
	return makeStamp(v.origin.second()+step/v.perSecond, step%v.perSecond)
}

// steps returns how many steps the index covers.
func (v *vdifReader) steps() int64 { return v.step(v.chunks[len(v.chunks)-1].reached) + 1 }

func (v *vdifReader) reach(to int64) (int64, error) {
	end := v.stamp((to + v.length - 1) / v.length)
	for !v.complete && (len(v.chunks) < vdifPipeSlack || v.chunks[len(v.chunks)-vdifPipeSlack].reached < end) {
		if err := cmp.Or(v.scanPipe(), v.checkIndex()); err != nil {
			return 0, err
		}
	}
	return min(to, v.steps()*v.length), nil
}

// fill first lines up each thread's payloads in order of time, with zeros for
// those missing. They are then woven as one long frame would be.
func (v *vdifReader) fill(b *batch) error {
	first := b.from / v.length
	steps, payload := (b.to+v.length-1)/v.length-first, v.model.frameBytes()-v.model.size()
	lines := memory.Get(int(int64(v.threads) * steps * payload))
	defer lines.Release()
	present, masks, err := v.lineUp(lines.Bytes, first, steps)
	if err != nil {
		return err
	}
	for slot := range v.threads {
		w, line := v.threadWeave(slot), lines.Bytes[int64(slot)*steps*payload:]
		if err := w.fill(b, first*v.length, b.to, func(dst []byte, offset int64) error { copy(dst, line[offset:]); return nil }); err != nil {
			return err
		}
	}
	v.findGaps(b, present, masks, first, steps)
	return nil
}

func (v *vdifReader) threadWeave(slot int) weave {
	channels, pols := int(v.model.channels()), v.Meta.NPol
	if v.polChannels {
		pols = 1
	}
	return weave{first: slot/pols*channels*pols + slot%pols, step: pols, groups: 1, members: channels, run: 1}
}

// lineUp puts the payload of each slot and step at slot*steps + step in lines,
// and returns which were there, and the masks of those with invalid channels.
func (v *vdifReader) lineUp(lines []byte, first, steps int64) ([]bool, map[int64]vdifMask, error) {
	from, to := v.stamp(first), v.stamp(first+steps)
	start, _ := slices.BinarySearchFunc(v.chunks, from, func(c vdifChunk, s stamp) int { return cmp.Compare(c.reached, s) })
	chunks := v.chunks[start:]
	if v.Pipe {
		clear(v.chunks[:start])
		v.chunks, v.delivered = chunks, to
	}
	present, masks := make([]bool, int64(v.threads)*steps), map[int64]vdifMask{}
	payload := int64(len(lines) / len(present))
	for i := 0; i < len(chunks) && chunks[i].pending < to; i++ {
		if chunks[i].first >= to || chunks[i].last < from {
			continue
		}
		err := v.withFrames(&chunks[i], func(frames []vdifFrame, _ int64) error {
			for _, frame := range frames {
				if v.slots[frame.thread] == 0 || frame.stamp < from || frame.stamp >= to {
					continue
				}
				at := int64(v.slots[frame.thread]-1)*steps + v.step(frame.stamp) - first
				place := lines[at*payload:][:payload]
				if present[at] && !bytes.Equal(place, frame.payload) {
					return chunks[i].errorf("thread %d has two different frames numbered %d in one second; the recording is corrupted, or mixes two stations",
						frame.thread, frame.stamp.number())
				}
				copy(place, frame.payload)
				present[at] = true
				if v.model.extension() == 4 {
					if mask := parseVDIF(frame.header).mask(); mask.invalid != 0 {
						masks[at] = mask
					}
				}
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	for at, there := range present {
		if place := lines[int64(at)*payload:][:payload]; !there {
			clear(place)
		} else if err := v.recode(place, masks[int64(at)]); err != nil {
			return nil, nil, err
		}
	}
	return present, masks, nil
}

// recode brings a payload to the signal's coding, with zeros for invalid channels.
func (v *vdifReader) recode(payload []byte, mask vdifMask) error {
	coding := v.Meta.Coding
	if coding.Bits >= 16 {
		recodeWords(payload, fromOffsetBinary(coding.Bits))
	}
	if mask.invalid != 0 {
		mask.blank(payload, v.model.channels(), coding.SampleBits())
	}
	if coding.Bits == 32 {
		if err := integersToFloat32[int32](signal.As[float32](payload), payload); err != nil {
			return v.inputs[0].errorf("32 bits are not read unless they fit a float: %w; requantise the recording to 16 bits", err)
		}
	}
	return nil
}

// findGaps turns missing frames into gaps: one for a run of steps that every
// thread lacks, and otherwise one for each run of neighbouring streams.
// Invalid channels are gaps too.
func (v *vdifReader) findGaps(b *batch, present []bool, masks map[int64]vdifMask, first, steps int64) {
	anyThread := make([]bool, steps)
	for at, there := range present {
		anyThread[int64(at)%steps] = anyThread[int64(at)%steps] || there
	}
	report := func(lacks func(step int64) bool, stream, streams int) {
		for step := int64(0); step < steps; step++ {
			from := step
			for step < steps && lacks(step) {
				step++
			}
			if step > from {
				b.gaps = append(b.gaps, signal.Gap{Stream: stream, Streams: streams,
					From: max((first+from)*v.length, b.from), To: min((first+step)*v.length, b.to)})
			}
		}
	}
	report(func(step int64) bool { return !anyThread[step] }, 0, v.Meta.Streams())
	for slot := range v.threads {
		line, w := present[int64(slot)*steps:][:steps], v.threadWeave(slot)
		lacks := func(step int64) bool { return anyThread[step] && !line[step] }
		if w.step == 1 && len(masks) == 0 {
			report(lacks, w.first, w.members)
		} else if slices.Contains(line, false) || len(masks) > 0 {
			for member := range w.members {
				report(func(step int64) bool {
					return lacks(step) || masks[int64(slot)*steps+step].lacks(int64(member), int64(w.members))
				}, w.first+member*w.step, 1)
			}
		}
	}
}
