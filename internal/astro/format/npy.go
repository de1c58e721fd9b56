package format

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const npyMagic = "\x93NUMPY"

var (
	npyDescr = regexp.MustCompile(`['"]descr['"]\s*:\s*['"]([<>|=]?)([^'"]*)['"]`)
	npyOrder = regexp.MustCompile(`['"]fortran_order['"]\s*:\s*(True|False)`)
	npyShape = regexp.MustCompile(`['"]shape['"]\s*:\s*\(([^)]*)\)`)
)

// npyType says how to store a NumPy type. Types with no coding of their own
// become float32.
type npyType struct {
	coding signal.Coding
	size   int64 // bytes in one real value of the file
	narrow func(dst []float32, src []byte) error
}

var npyTypes = map[string]npyType{
	"i1":  {signal.Int8, 1, nil},
	"i2":  {signal.Coding{Bits: 16}, 2, nil},
	"f4":  {signal.Float32, 4, nil},
	"c8":  {signal.Complex64, 4, nil},
	"f8":  {signal.Float32, 8, toFloat32[float64]},
	"c16": {signal.Complex64, 8, toFloat32[float64]},
	"b1":  {signal.Float32, 1, toFloat32[uint8]},
	"u1":  {signal.Float32, 1, toFloat32[uint8]},
	"u2":  {signal.Float32, 2, toFloat32[uint16]},
	"i4":  {signal.Float32, 4, integersToFloat32[int32]},
	"i8":  {signal.Float32, 8, integersToFloat32[int64]},
}

func toFloat32[T uint8 | uint16 | float64](dst []float32, src []byte) error {
	for i, v := range signal.As[T](src) {
		dst[i] = float32(v)
	}
	return nil
}

// npyReader reads an array of shape (time[, channel[, polarisation]]).
type npyReader struct {
	*input
	npyType
	recording   *Recording
	meta        *signal.Meta
	notef       func(format string, args ...any)
	headerSize  int64
	length      int64
	fortran     bool
	bigEndian   bool
	double      bool         // its values are float64
	tiny, large atomic.Bool  // it has values other than 0 below float32's range, and within it
	weighted    bool         // as in description
	levels      []float32    // likewise
	gaps        []signal.Gap // that an export listed after the array
}

func isNPY(in *input) (bool, error) {
	head, err := in.head(12)
	return bytes.HasPrefix(head, []byte(npyMagic)) && len(head) == 12, err
}

func openNPY(r *Recording) (sampleReader, error) {
	o, m := r.overrides, &r.Meta
	if err := o.allow("NumPy", "--kind"); err != nil {
		return nil, err
	}
	n := &npyReader{input: r.inputs[0], recording: r, meta: m, notef: r.notef}
	if len(r.inputs) > 1 {
		return nil, n.errorf(".npy files do not say how they follow each other; ingest one, then add the others with --append")
	}
	if err := n.parse(); err != nil {
		return nil, err
	}
	if n.weighted && o.Kind == "" {
		if err := r.openWeights(n.length); err != nil {
			return nil, err
		}
	}
	m.Kind, m.Coding = cmp.Or(signal.Kind(o.Kind), m.Kind, signal.Voltage), n.coding
	if n.levels != nil {
		if m.Coding.Bits, m.Coding.Levels = 2, n.levels; len(n.levels) != 4 || n.coding.Bits != 32 || n.fortran {
			return nil, n.errorf("the array is not the 2-bit samples that its description says; export the signal again, or save the array with numpy.save")
		}
	}
	if o.Kind != "" && m.Kind != signal.Voltage && m.Kind != signal.Spectrum {
		return nil, errs.Invalid.Errorf("--kind is %q, but must be voltage or spectrum", o.Kind)
	}
	if err := o.apply(m); err != nil {
		return nil, err
	}
	o.applyHeader(m)
	if err := cmp.Or(n.readGaps(), n.checkNotAllTiny()); err != nil {
		return nil, err
	}
	r.MostBatchSamples = mostBatchSamples(n.gaps, n.length)
	r.Derived.RateGiven, m.Rate = m.Rate != 0, cmp.Or(m.Rate, arrayRate(*m))
	if m.FreqMHz != 0 && m.Kind != signal.Filterbank && m.Kind != signal.Profile {
		return n, r.requireBand()
	}
	return n, nil
}

// arrayRate returns the rate of an array that is given none.
func arrayRate(m signal.Meta) float64 { return cmp.Or(criticalRate(m), 1) }

func (n *npyReader) parse() error {
	head, err := n.head(12)
	if err != nil {
		return err
	}
	n.headerSize = 10 + int64(binary.LittleEndian.Uint16(head[8:]))
	if head[6] > 1 {
		n.headerSize = 12 + int64(binary.LittleEndian.Uint32(head[8:]))
	}
	if head, err = n.head(min(n.headerSize, 1<<17)); err != nil {
		return err
	}
	descr, order, shape := npyDescr.FindSubmatch(head), npyOrder.FindSubmatch(head), npyShape.FindSubmatch(head)
	if descr == nil || order == nil || shape == nil || int64(len(head)) != n.headerSize {
		return n.errorf("the .npy header is damaged or describes records; save a plain array with numpy.save")
	}
	if n.hasLost(0, n.headerSize) {
		return n.lostHeader(0)
	}
	if err := n.readDescription(head); err != nil {
		return err
	}
	var known bool
	if n.npyType, known = npyTypes[string(descr[2])]; !known {
		return n.errorf("NumPy type %q cannot be read; convert the array with astype('complex64') or astype('float32')", descr[2])
	}
	n.bigEndian, n.fortran = string(descr[1]) == ">", string(order[1]) == "True"
	n.double = string(descr[2]) == "f8" || string(descr[2]) == "c16"

	axes := strings.FieldsFunc(string(shape[1]), func(r rune) bool { return r == ',' || r == ' ' })
	sizes, limits := []int64{0, 1, 1}, []int64{maxSamples, maxChannels, 2}
	if n.meta.FromDetected() {
		limits[2] = 4 // products
	}
	for i, axis := range axes {
		size, err := strconv.ParseInt(strings.TrimSuffix(axis, "L"), 10, 64) // Python 2 wrote 100L
		if err != nil || i >= len(sizes) || size < 1 || size > limits[i] {
			return n.errorf("the array's shape is (%s), but must be (time, channel, polarisation) or its first axes, with 1 to %d channels and 1 or 2 polarisations; transpose or reshape it",
				shape[1], maxChannels)
		}
		sizes[i] = size
	}
	n.length, n.meta.NChan, n.meta.NPol = sizes[0], int(sizes[1]), int(sizes[2])
	if n.fortran = n.fortran && n.meta.Streams() > 1; n.fortran && n.pipe {
		return n.errorf("an array in Fortran order cannot come through a pipe; use numpy.ascontiguousarray")
	}
	return nil
}

// checkNotAllTiny refuses an array of float64 of which float32 would keep nothing. It reads only as far as the first value that
// is large enough. A pipe keeps what is read ahead, so past a limit it is checked as it is stored, and refused with its last batch.
func (n *npyReader) checkNotAllTiny() error {
	const mostAhead, each = 32 << 20, 4096
	end := n.headerSize + min(n.length, 1<<62/n.stepBytes())*n.stepBytes()
	for at := n.headerSize; at < end && n.double && !n.large.Load(); at += each {
		if n.pipe && at > mostAhead {
			return nil
		}
		raw, err := n.peek(at, min(each, end-at))
		if err != nil || int64(len(raw)) < min(each, end-at) {
			return err // reading the samples will refuse a short array
		}
		n.toOwnOrder(raw)
		n.noteSizes(raw)
	}
	return n.refuseIfAllTiny()
}

func (n *npyReader) noteSizes(raw []byte) {
	const smallestNormal = 0x1p-126
	for i := 0; n.double && !n.large.Load() && i < len(raw); i += 8 {
		if size := math.Abs(math.Float64frombits(binary.LittleEndian.Uint64(raw[i:]))); !(size < smallestNormal) {
			n.large.Store(true)
		} else if size > 0 {
			n.tiny.Store(true)
		}
	}
}

func (n *npyReader) refuseIfAllTiny() error {
	if n.tiny.Load() && !n.large.Load() {
		return n.errorf("all the array's values are too small for float32; scale it up")
	}
	return nil
}

func (n *npyReader) toOwnOrder(raw []byte) {
	if n.bigEndian {
		for value := range slices.Chunk(raw, int(n.npyType.size)) {
			slices.Reverse(value)
		}
	}
}

func (n *npyReader) stepBytes() int64 {
	return n.npyType.size * n.coding.Values() * int64(n.meta.Streams())
}

func (n *npyReader) reach(to int64) (int64, error) {
	past := to > n.length
	to = min(to, n.length)
	end, err := n.input.reach(n.headerSize + min(to, 1<<62/n.stepBytes())*n.stepBytes())
	got := (end - n.headerSize) / n.stepBytes()
	switch {
	case err != nil:
		return 0, err
	case got < to && n.cutOff:
		n.notef("the array was to have %d samples, and its pipe was cut off after %d", n.length, got)
		return got, nil
	case got < to:
		return 0, n.errorf("the array should have %d samples but ends after %d; check that it was copied completely", n.length, got)
	case !past:
		return to, nil
	}
	more, err := n.peek(end, int64(len(npyGaps)))
	switch {
	case string(more) == npyGaps && n.pipe:
		return 0, n.errorf("the array's gaps are listed after it, too late for a pipe; name the file")
	case len(more) > 0 && n.spooled:
		return 0, n.breakAt(end, n.errorf("it goes on after its array, and a pipe holds only one"))
	case string(more) != npyGaps && len(more) > 0:
		n.notef("%s goes on after its array, and the rest is left out; if that is more arrays, save each to a file of its own", n.name)
	}
	return to, err
}

func (n *npyReader) fill(b *batch) error {
	exported := *n.meta
	exported.Samples = n.length
	b.gaps = signal.ClipGaps(nil, n.gaps, exported.GapBounds(b.from, b.to))
	if !n.fortran {
		n.release(n.headerSize + b.from*n.stepBytes())
		for _, lost := range n.lostWithin(n.headerSize+b.from*n.stepBytes(), n.headerSize+b.to*n.stepBytes()) {
			b.lose((lost.From-n.headerSize)/n.stepBytes(), roundUp(lost.To-n.headerSize, n.stepBytes())/n.stepBytes())
		}
		read := n.readCoded
		if n.levels != nil {
			read = func(dst []byte, offset int64) error { return n.readTwoBits(dst, offset, b.gaps) }
		}
		err := byChannel(*n.meta).fill(b, 0, b.to, read)
		for i := 0; n.spooled && i < len(b.gaps); i++ { // a sample may have lost only some of its bytes
			b.clear(b.gaps[i])
		}
		if err != nil || b.to < n.length {
			return err
		}
		return n.refuseIfAllTiny()
	}
	for stream := range n.meta.Streams() {
		column := int64(stream%n.meta.NPol*n.meta.NChan + stream/n.meta.NPol)
		err := weave{first: stream, step: 1, groups: 1, members: 1, run: 1}.fill(b, 0, b.to, func(dst []byte, offset int64) error {
			return n.readCoded(dst, offset+column*n.coding.Bytes(n.length))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readCoded reads the array's bytes as if it had been saved in its coding.
func (n *npyReader) readCoded(dst []byte, offset int64) error {
	size, coded, raw := n.npyType.size, int64(n.coding.Bits/8), dst
	if n.narrow != nil {
		scratch := memory.Get(len(dst) / int(coded) * int(size))
		defer scratch.Release()
		raw = scratch.Bytes
	}
	if err := n.read(raw, n.headerSize+offset/coded*size); err != nil {
		return err
	}
	n.toOwnOrder(raw)
	n.noteSizes(raw)
	if n.narrow != nil {
		if err := n.recording.narrow(signal.As[float32](dst), raw, n.narrow); err != nil {
			return n.errorf("%w; if that will do, convert the array with astype('float32')", err)
		}
	}
	return nil
}

// readTwoBits is readCoded for floats that stand for 2-bit codes. Zeros must lie in some gaps, where any code will do.
func (n *npyReader) readTwoBits(dst []byte, offset int64, gaps []signal.Gap) error {
	const inByte = 4
	all := n.length * n.coding.Values() * int64(n.meta.Streams())
	floats := memory.Get(4 * int(min(inByte*int64(len(dst)), all-inByte*offset)))
	defer floats.Release()
	if err := n.readCoded(floats.Bytes, 4*inByte*offset); err != nil {
		return err
	}
	values, first, parts := signal.As[float32](floats.Bytes), inByte*offset, n.coding.Values()
	step, end := parts*int64(n.meta.Streams()), first+int64(len(values))
	for _, g := range gaps {
		for sample := max(g.From, first/step); sample < min(g.To, end/step+1); sample++ {
			from := sample*step + int64(g.Stream)*parts
			for at := max(from, first); at < min(from+int64(g.Streams)*parts, end); at++ {
				values[at-first] = cmp.Or(values[at-first], n.levels[0])
			}
		}
	}
	clear(dst)
	for i, v := range values {
		code := slices.Index(n.levels, v)
		if code < 0 && v == 0 && n.pipe {
			return n.errorf("the array has zeros among its 2-bit levels, and any gaps are listed after it, too late for a pipe; name the file")
		} else if code < 0 {
			return n.errorf("the array has the value %g, which is none of the 2-bit levels that it was exported with; if you changed it, save it with numpy.save", v)
		}
		dst[i/inByte] |= byte(code) << (i % inByte * 2)
	}
	return nil
}

// npyOutput writes decoded samples with shape (time, channel, polarisation).
func npyOutput(_ context.Context, e *exporting) (output, error) {
	m := e.Meta
	descr := "<f4"
	if m.Coding.Complex {
		descr = "<c8"
	}
	text := fmt.Sprintf("{'descr': '%s', 'fortran_order': False, 'shape': (%d, %d, %d), }", descr, m.Samples, m.NChan, m.NPol)
	lacksBins := m.Kind == signal.Spectrum && m.Samples < e.whole.Samples
	if lacksBins {
		e.note("the array is a part of a spectrum, so it can't be ingested again")
	}
	midTurn := m.Kind == signal.Profile && m.Bins > 0 && e.From%int64(m.Bins) != 0
	if midTurn {
		e.note("the array begins in mid-turn, so it can't be ingested again")
	}
	keys, left := headerForNPY(m.Header)
	if len(left) > 0 {
		e.note("NumPy has no room for the header's %d longest keys, such as %.40s; a dump keeps them", len(left), left[0])
	}
	d := description{Header: keys, Weighted: m.Kind.Detected() && e.Weights != nil, LacksWeights: e.KeepsWeights, LacksBins: lacksBins, MidTurn: midTurn, LacksGaps: e.lacksGaps}
	if recipe.HasFixedLevels(e.whole) {
		d.Levels = e.whole.Coding.Levels
		e.note("the 2-bit samples are as recorded, at fixed levels, which flatten a bright burst; `chirpdb ingest` of this file keeps its fluence, as does an export to .dada")
	}
	comment, err := describeNPY(m, d)
	if err != nil {
		return output{}, err
	}
	text += comment
	text += strings.Repeat(" ", 63-(10+len(text))%64) + "\n"
	header := binary.LittleEndian.AppendUint16([]byte(npyMagic+"\x01\x00"), uint16(len(text)))
	out := interleaved(m, append(header, text...), signal.Coding{Bits: 32, Complex: m.Coding.Complex})
	out.trailer = func() ([]byte, error) { return listGaps(&e.filled) }
	return out, nil
}
