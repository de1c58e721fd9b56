package format

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// dadaLayout is a sample order: blocks, each with a run of every stream.
type dadaLayout struct {
	polFirst bool
	paired   bool   // a channel's polarisations alternate within its run
	run      int64  // 0 if a block is RESOLUTION bytes
	runKey   string // a key that may give another run
	bits     []int  // the widths that the layout allows, if not all
	offset   bool   // offset binary with 0 for lost data, unless the header says otherwise
	reorder  recoding
}

// dadaLayouts holds each sample order under its name for --layout.
var dadaLayouts = map[string]dadaLayout{
	"time-channel-pol": {run: 1},
	"time-pol-channel": {run: 1, polFirst: true},
	"channel-pol-time": {},
	"pol-channel-time": {polFirst: true},
	"channel-time-pol": {paired: true},
	"caspsr":           {run: 4, polFirst: true, bits: []int{8}},
	"mkbf":             {run: 256, polFirst: true, bits: []int{8}},
	"mkbfro":           {run: 256, polFirst: true, bits: []int{8}, reorder: swapHalves32},
	"uwb":              {run: 2048, polFirst: true, bits: []int{16}, offset: true},
	"lowcbf":           {run: 32, runKey: "UDP_NSAMP", bits: []int{8, 16}},
	"boreas":           {run: 384, bits: []int{16, 32}},
	"lfaasp":           {run: 2048, paired: true, bits: []int{8}},
}

// instrumentLayouts holds the instruments whose order is known.
var instrumentLayouts = map[string]string{
	"CASPSR": "caspsr", "MKBF": "mkbf", "MEERKAT": "mkbf", "MKBFRO": "mkbfro", "UWB": "uwb", "MEDUSA": "uwb",
	"LOWCBF": "lowcbf", "BOREAS": "boreas", "LFAASP": "lfaasp", "LFAASPEAD": "lfaasp",
}

// unreadInstruments have an order or a coding of their own that is not read.
var unreadInstruments = setOf(`APSR ASP COBALT CPSR CPSR2 EDA EMERLIN FADC GMRT KPSR LBADR64 LUMP LWA MARK4 MARK5 MARK5B
	MAXIM MIDCBF MOPSR PA PUMA PUMA2 S2 SKA1 SMRO SPDA1K VDIF`)

func dadaLayoutNames() string { return strings.Join(slices.Sorted(maps.Keys(dadaLayouts)), ", ") }

// chooseLayout returns the name of the order that a header implies, or "".
func (d *dadaReader) chooseLayout(f *fields) string {
	m, instrument, order := d.Meta, strings.ToUpper(f.values["INSTRUMENT"]), strings.ToUpper(f.values["ORDER"])
	stepBytes := m.Coding.Bytes(int64(m.Streams()))
	resolution := (&fields{values: f.values}).integer("RESOLUTION", 0, 0, math.MaxInt64)
	blocks := resolution > stepBytes && resolution%stepBytes == 0 && m.Coding.SampleBits() >= 8
	switch {
	case instrumentLayouts[instrument] != "" || unreadInstruments[instrument]:
		return instrumentLayouts[instrument]
	case m.Streams() == 1 || order == "TF" || order == "TFP" || order == "FTP" && m.NChan == 1:
	case order == "TPF":
		return "time-pol-channel"
	case f.has("ORDER"):
		return ""
	case instrument == "DSPSR" || instrument == "CHIRPDB":
	case blocks && m.NChan > 1:
		f.failf("RESOLUTION %d says that samples come in blocks, and the header does not give their order; give --layout with one of %s", resolution, dadaLayoutNames())
	case blocks || m.NChan > 1 && m.NPol > 1:
		f.failf("the header does not give the sample order; give --layout time-channel-pol if it is DSPSR's, time-pol-channel if it is the baseband package's, or another of %s", dadaLayoutNames())
	}
	return "time-channel-pol"
}

// chooseWeave settles the sample order and recoding.
func (d *dadaReader) chooseWeave(f *fields) weave {
	m, name := d.Meta, strings.ToLower(d.overrides.Layout)
	if f.err != nil {
		return weave{}
	}
	if name == "" {
		name = d.chooseLayout(f)
	}
	layout, known := dadaLayouts[name]
	switch {
	case name == "":
		f.failf("the sample order of INSTRUMENT %q, ORDER %q is not known; if it is one of %s, give --layout NAME", f.values["INSTRUMENT"], f.values["ORDER"], dadaLayoutNames())
	case !known:
		f.failf("there is no layout %q; give --layout with one of %s", name, dadaLayoutNames())
	case layout.bits != nil && (!slices.Contains(layout.bits, m.Coding.Bits) || m.Coding.Complex == (name == "caspsr")), layout.run == 0 && m.Coding.SampleBits() < 8:
		f.failf("the %s layout does not go with NBIT %d and NDIM %d; give --layout with one of %s", name, m.Coding.Bits, m.Coding.Values(), dadaLayoutNames())
	case name == "lowcbf" && d.overrides.Layout == "":
		f.failf("SKA-Low keeps each packet's scale and flags in a separate weights file, which cannot be read; apply them first, or if all the scales are equal and no packet was lost, give --layout lowcbf")
	case name == "lowcbf":
		d.notef("the scales and flags that SKA-Low keeps in a separate weights file are not applied")
	}
	if f.err != nil {
		return weave{}
	}
	w := byChannel(m)
	if layout.polFirst {
		w = byPolarisation(m)
	}
	w.run, w.paired = layout.runLength(f, m), layout.paired && m.NPol == 2
	w.recode = dadaRecoding(f, m.Coding.Bits)
	if d.offsetLayout = layout.offset && !bigEndian(f) && !strings.HasPrefix(strings.ToUpper(f.values["ENCODING"]), "TWOS"); d.offsetLayout {
		w.recode = fromOffsetKeepingZero(m.Coding.Bits)
	}
	if values := w.recode; layout.reorder != nil && values != nil {
		w.recode = func(word uint64) uint64 { return values(layout.reorder(word)) }
	} else if layout.reorder != nil {
		w.recode = layout.reorder
	}
	return w
}

// runLength returns how many samples of each stream a block holds.
func (l dadaLayout) runLength(f *fields, m signal.Meta) int64 {
	const maxBlockBytes = 1 << 28
	stepBytes := m.Coding.Bytes(int64(m.Streams()))
	if l.runKey != "" {
		return f.integer(l.runKey, l.run, 1, maxBlockBytes/stepBytes)
	}
	if l.run != 0 {
		return l.run
	}
	size := f.integer("RESOLUTION", required, stepBytes, maxBlockBytes)
	if size%stepBytes != 0 {
		f.failf("RESOLUTION %d is not a whole number of samples of every stream; give a block's size with --header RESOLUTION=BYTES", size)
	}
	return size / stepBytes
}

// newSurvey returns nil if the header or the layout says how the samples are coded.
func (d *dadaReader) newSurvey(f *fields) *codeSurvey {
	bits := d.Meta.Coding.Bits
	if d.offsetLayout || (f.has("ENCODING") || bits == 32) && (f.has("ENDIAN") || bits <= 8) {
		return nil
	}
	return &codeSurvey{bits: bits, bigEndian: bigEndian(f)}
}

// checkCoding refuses samples that anywhere look otherwise than usual, if nothing says what they are.
// Read in the usual way, they would be noise. Of a pipe it takes what is known to be samples by now.
func (d *dadaReader) checkCoding() error {
	if d.survey == nil {
		return nil
	}
	var extents []extent
	for _, file := range d.files {
		from, to := max(file.start, d.surveyed), file.start+file.length()
		if d.Pipe {
			to = min(to, d.searched)
		}
		if from += -(d.origin + file.offset + from - file.start) & 7; from < to {
			extents = append(extents, extent{file.input, from, to})
		}
	}
	if err := d.survey.take(extents); err != nil {
		return err
	}
	d.surveyed = d.searched
	first := d.files[0]
	switch f, bits, look := first.header, d.Meta.Coding.Bits, d.survey.look(); {
	case look.bigEndian && !f.has("ENDIAN"):
		return first.errorf("the samples look big-endian, and the header does not say; give --header ENDIAN=BIG, or ENDIAN=LITTLE")
	case f.has("ENCODING") || bits == 32:
	case bits == 2 && look.twos:
		return first.errorf("most 2-bit codes are 0 or 3, as in two's complement, which cannot be read; if they are offset binary, give --header ENCODING=OFFSETBINARY")
	case bits > 2 && look.offset:
		return first.errorf("the samples look like offset binary, and the header does not say; give --header ENCODING=OFFSETBINARY, or ENCODING=TWOSCOMPLEMENT")
	}
	return nil
}

func bigEndian(f *fields) bool { return strings.HasPrefix(strings.ToUpper(f.values["ENDIAN"]), "BIG") }

func dadaRecoding(f *fields, bits int) recoding {
	encoding := strings.ToUpper(f.values["ENCODING"])
	offset, twos := strings.HasPrefix(encoding, "OFFSET"), strings.HasPrefix(encoding, "TWOS")
	big := bits > 8 && bigEndian(f)
	switch {
	case bits > 8 && f.has("ENDIAN") && !big && !strings.HasPrefix(strings.ToUpper(f.values["ENDIAN"]), "LITTLE"):
		f.failf("ENDIAN %s is not known; give --header ENDIAN=BIG, or ENDIAN=LITTLE", f.values["ENDIAN"])
	case bits == 32 && big:
		return swapBytes32
	case bits == 32:
	case f.has("ENCODING") && !offset && !twos || offset && big || twos && bits == 2:
		f.failf("ENCODING %s cannot be read at NBIT %d; if the header is wrong, give --header ENCODING=", encoding, bits)
	case bits == 2:
		return reversePairs
	case offset:
		return fromOffsetBinary(bits)
	case big:
		return swapBytes16
	}
	return nil
}
