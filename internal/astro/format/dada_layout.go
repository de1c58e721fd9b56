package format

import (
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// dadaLayouts holds each sample order under its name for --layout.
var dadaLayouts = map[string]struct {
	polFirst bool
	run      int64
	bits     int // what the layout requires, or 0
	recode   recoding
}{
	"time-channel-pol": {run: 1},
	"time-pol-channel": {run: 1, polFirst: true},
	"caspsr":           {run: 4, polFirst: true, bits: 8},
	"mkbf":             {run: 256, polFirst: true, bits: 8},
	"mkbfro":           {run: 256, polFirst: true, bits: 8, recode: swapHalves32},
	"uwb":              {run: 2048, polFirst: true, bits: 16, recode: fromUWB},
}

// instrumentLayouts holds the instruments with an order of their own, which is
// empty where it is not known.
var instrumentLayouts = map[string]string{
	"CASPSR": "caspsr", "MKBF": "mkbf", "MEERKAT": "mkbf", "MKBFRO": "mkbfro", "UWB": "uwb", "MEDUSA": "uwb",
	"PUMA2": "", "APSR": "", "CPSR2": "", "GMRT": "", "LUMP": "", "SKA1": "", "LFAASPEAD": "", "MOPSR": "", "VDIF": "",
}

func dadaLayoutNames() string { return strings.Join(slices.Sorted(maps.Keys(dadaLayouts)), ", ") }

// dadaWeave chooses the sample order and recoding.
func dadaWeave(f *fields, m signal.Meta, name string) weave {
	instrument, order := f.values["INSTRUMENT"], strings.ToUpper(f.values["ORDER"])
	own, special := instrumentLayouts[strings.ToUpper(instrument)]
	switch name = strings.ToLower(name); {
	case name != "":
	case special:
		name = own
	case m.Streams() == 1 || !f.has("ORDER") || order == "TF" || order == "TFP" || order == "FTP" && m.NChan == 1:
		name = "time-channel-pol"
	case order == "TPF":
		name = "time-pol-channel"
	}
	layout, known := dadaLayouts[name]
	switch {
	case name == "":
		f.failf("the sample order of INSTRUMENT %q, ORDER %q is not known; if it is one of %s, give --layout NAME", instrument, order, dadaLayoutNames())
	case !known:
		f.failf("there is no layout %q; give --layout with one of %s", name, dadaLayoutNames())
	case layout.bits != 0 && (layout.bits != m.Coding.Bits || m.Coding.Complex == (name == "caspsr")):
		f.failf("the %s layout does not go with NBIT %d and NDIM %d; give --layout with one of %s", name, m.Coding.Bits, m.Coding.Values(), dadaLayoutNames())
	}
	w := byChannel(m)
	if layout.polFirst {
		w = byPolarisation(m)
	}
	if w.run, w.recode = layout.run, layout.recode; w.recode == nil && f.err == nil {
		w.recode = dadaRecoding(f, m.Coding.Bits)
	}
	return w
}

func dadaRecoding(f *fields, bits int) recoding {
	encoding := strings.ToUpper(f.values["ENCODING"])
	offset, twos := strings.HasPrefix(encoding, "OFFSET"), strings.HasPrefix(encoding, "TWOS")
	big := bits > 8 && strings.EqualFold(f.values["ENDIAN"], "BIG")
	switch {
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
