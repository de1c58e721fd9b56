package format

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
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
	polChannels bool         // neighbouring channels of a frame are polarisations
	band        vdifHeader   // of the first chosen thread, since threads may differ in sideband and width
	clockError  [maxVDIFThreads]int64
	slots       [maxVDIFThreads]int // each thread's place in the signal, plus 1
	threads     int
	length      int64 // samples in a frame
	perSecond   int64 // frames
	origin, end stamp // of the signal's first and last steps
	last        stamp // of the latest valid frame

	chunks   []vdifChunk // a pipe drops those it is past
	complete bool        // the index covers all the input
	tallying sync.Mutex
	tally    vdifTally

	pipeSpacing *vdifSpacing
	unjudged    *vdifChunk // a pipe's latest chunk, whose last frame waits for the next
	tail        stamp      // of the frame before that chunk
	scanned     int64      // bytes indexed
	delivered   stamp      // how far a pipe has been read
	framedTo    int64      // where a pipe's last frame ends
	late        vdifRun    // chunks most of whose frames came too late
	unframed    vdifRun    // chunks of junk
	fullSecond  int64      // the last second that had a frame numbered one too high
	barrenFrom  int64      // where the chunks begin that have had no sample since, or 0
}

func openVDIF(r *Recording) (sampleReader, error) {
	if err := r.overrides.allow("VDIF", "--layout", "--npol", "--threads"); err != nil {
		return nil, err
	}
	slices.SortFunc(r.inputs, func(a, b *input) int { return cmp.Compare(a.name, b.name) })
	v := &vdifReader{Recording: r, tail: noStamp}
	v.tally.invalidTimes = map[int64]stampRange{}
	if err := v.probe(); err != nil {
		return nil, err
	}
	var err error
	if r.Pipe {
		v.pipeSpacing, err = v.learnSpacing(r.inputs[0])
	} else {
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
	v.Meta.Kind = signal.Voltage
	v.overrides.applyHeader(&v.Meta)
	if err := v.settleStreams(); err != nil {
		return nil, err
	}
	if err := v.setStart(); err != nil {
		return nil, err
	}
	return v, cmp.Or(v.checkIndex(), v.checkLostThreads())
}

// settleStreams arranges the threads. It reads on in a pipe while the frames' numbers may yet choose between two rates.
func (v *vdifReader) settleStreams() error {
	for {
		v.origin = v.chunks[0].pending
		err := v.arrange()
		if !errors.Is(err, errTwoRates) || v.complete || v.crossesTwoSeconds() || v.scanned >= maxPipeLookAhead {
			return err
		}
		if err := v.scanPipe(); err != nil {
			return err
		}
	}
}

// setStart sets the length of a second in frames, and the time of the first.
func (v *vdifReader) setStart() error {
	m := &v.Meta
	frames := m.Rate / float64(v.length)
	if v.perSecond = int64(math.Round(frames)); v.perSecond > 1<<24 || math.Abs(frames/float64(v.perSecond)-1) > 1e-9 {
		return v.inputs[0].errorf("at %.10g samples a second, a second is not a whole number of %d-sample frames; give the right --sample-rate", m.Rate, v.length)
	}
	firstValid := v.origin
	v.beginAt(v.withInvalid(firstValid, -1))
	v.LeadingGap = v.step(firstValid) * v.length
	if v.overrides.Start != "" {
		return nil
	}
	return v.checkClocks()
}

func (v *vdifReader) beginAt(origin stamp) {
	v.origin, v.delivered = origin, origin
	if v.overrides.Start == "" {
		v.startAfter(signal.FromElapsed(origin.second()), origin.number()*v.length)
	}
}

// checkIndex sets the signal's end, and refuses frames that do not fit what was decided about it.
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
	if v.late.chunks >= vdifPipeSlack {
		return in.breakAt(v.late.from, in.errorf("the frames' times go back, and stay there"))
	}
	if v.unframed.reshaped {
		return in.breakAt(v.unframed.from, in.errorf("the frames change their length, channels or bits"))
	}
	if err := v.checkSetups(); err != nil {
		return v.breakAtFirst(v.changesSetup, err)
	}
	if err := v.checkHeaderRate(); err != nil {
		return err
	}
	if v.end = v.last; v.complete {
		v.end = v.withInvalid(v.last, 1)
		v.TrailingGap = (v.step(v.end) - v.step(v.last)) * v.length
	}
	expected := float64(v.steps()) * float64(v.threads)
	if !v.complete { // a frame that is ahead may yet prove misdated
		expected = float64(v.step(max(v.clock(), v.origin))+1) * float64(v.threads)
	}
	err := v.checkLost((expected-float64(v.tally.frames))*float64(v.model.frameBytes()), in,
		"the frames' times span %.0f frames but only %d are there, so the recording is corrupted, has a long pause, or has a lower --sample-rate", expected, v.tally.frames)
	if in.mends(err) {
		return v.breakAtFirst(v.followsPause(), err)
	}
	return err
}

func (v *vdifReader) step(s stamp) int64 {
	return (s.second()-v.origin.second())*v.perSecond + s.number() - v.origin.number()
}

func (v *vdifReader) stamp(step int64) stamp {
	step += v.origin.number()
	return makeStamp(v.origin.second()+step/v.perSecond, step%v.perSecond)
}

// steps returns how many steps the index covers.
func (v *vdifReader) steps() int64 { return v.step(v.end) + 1 }

func (v *vdifReader) reach(to int64) (int64, error) {
	end := v.stamp((to + v.length - 1) / v.length)
	for !v.complete && v.clock() < end {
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
	var claims *vdifClaims
	if v.inputs[0].spooled {
		claims = &vdifClaims{held: make([]vdifClaim, len(present))}
	}
	for i := 0; i < len(chunks) && chunks[i].pending < to; i++ {
		if chunks[i].first >= to || chunks[i].last < from {
			continue
		}
		err := v.withFrames(&chunks[i], func(found vdifFrames) error {
			for index, frame := range found.valid {
				if _, misdated := slices.BinarySearch(chunks[i].misdated, index); misdated || v.slots[frame.thread] == 0 || frame.stamp < from || frame.stamp >= to {
					continue
				}
				at := int64(v.slots[frame.thread]-1)*steps + v.step(frame.stamp) - first
				place := lines[at*payload:][:payload]
				conflict := present[at] && !bytes.Equal(place, frame.payload)
				if conflict && claims == nil {
					return chunks[i].errorf("thread %d has two different frames numbered %d in one second; the recording is corrupted, or mixes two stations",
						frame.thread, frame.stamp.number())
				}
				if claims != nil && !claims.admit(v, at, v.claimOf(&chunks[i], found.valid, index), conflict) {
					continue
				}
				copy(place, frame.payload)
				present[at] = true
				delete(masks, at)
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
	if claims != nil {
		claims.withdrawDoubtful(v, present, masks)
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
		if err := v.narrow(signal.As[float32](payload), payload, integersToFloat32[int32]); err != nil {
			return v.inputs[0].errorf("32 bits are not read unless they fit a float: %w; requantise the recording to 16 bits", err)
		}
	}
	return nil
}

// findGaps turns missing frames into gaps: one for a run of steps that every
// thread lacks, and otherwise one for each thread.
// Invalid channels are gaps too.
func (v *vdifReader) findGaps(b *batch, present []bool, masks map[int64]vdifMask, first, steps int64) {
	anyThread := make([]bool, steps)
	for at, there := range present {
		anyThread[int64(at)%steps] = anyThread[int64(at)%steps] || there
	}
	report := func(lacks func(step int64) bool, g signal.Gap) {
		for step := int64(0); step < steps; step++ {
			from := step
			for step < steps && lacks(step) {
				step++
			}
			if step > from {
				g.From, g.To = max((first+from)*v.length, b.from), min((first+step)*v.length, b.to)
				b.gaps = append(b.gaps, g)
			}
		}
	}
	report(func(step int64) bool { return !anyThread[step] }, signal.Gap{Streams: v.Meta.Streams()})
	for slot := range v.threads {
		line, w := present[int64(slot)*steps:][:steps], v.threadWeave(slot)
		channels := func(member, n int) signal.Gap {
			g := signal.Gap{Stream: w.first/w.step + member, Streams: n}
			if w.step == 2 {
				return g.InPol(w.first % 2)
			}
			return g
		}
		report(func(step int64) bool { return anyThread[step] && !line[step] }, channels(0, w.members))
		together := max(1, w.members/maxMaskParts) // no mask parts so many
		for member := 0; member < w.members && len(masks) > 0; member += together {
			report(func(step int64) bool {
				return masks[int64(slot)*steps+step].lacks(int64(member), int64(w.members))
			}, channels(member, together))
		}
	}
}
