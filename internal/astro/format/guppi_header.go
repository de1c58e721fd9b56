package format

import (
	"maps"
	"math"
	"regexp"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	guppiCard      = 80
	maxGUPPIHeader = 2560 * guppiCard
	maxGUPPIBlock  = 1 << 32
	directIOAlign  = 512
)

var guppiOpening = regexp.MustCompile(`^[A-Z0-9_][A-Z0-9_ -]{7}=[ -~]{71}([A-Z0-9_][A-Z0-9_ -]{7}=|END )`)

// guppiStructure holds the cards that are not kept with a signal.
var guppiStructure = setOf(`OBSFREQ OBSBW OBSNCHAN CHAN_BW NPOL NBITS DATATYPE TBIN OVERLAP BLOCSIZE DIRECTIO PKTFMT PKTIDX
	PKTSIZE PIPERBLK STT_IMJD STT_SMJD STT_OFFS NPKT NDROP DROPAVG DROPBLK DROPTOT CURBLOCK DAQPULSE SCANREM`)

// guppiNames gives the DADA names of descriptive cards.
var guppiNames = map[string]string{
	"SRC_NAME": "SOURCE", "TELESCOP": "TELESCOPE", "RA_STR": "RA", "DEC_STR": "DEC", "FRONTEND": "RECEIVER", "BACKEND": "INSTRUMENT",
}

func isGUPPI(in *input) (bool, error) { return isGUPPIAt(in, 0) }

func isGUPPIAt(in *input, offset int64) (bool, error) {
	cards, err := in.peek(offset, 2*guppiCard)
	return guppiOpening.Match(cards), err
}

// readGUPPIHeader returns the cards at an offset and their size with padding, or
// nil if no whole header is there.
func readGUPPIHeader(in *input, offset int64, o Overrides) (*fields, int64, error) {
	if found, err := isGUPPIAt(in, offset); !found {
		return nil, 0, err
	}
	f := &fields{values: map[string]string{}}
	var cards []byte
	for size := int64(guppiCard); size <= maxGUPPIHeader; size += guppiCard {
		if len(cards) == 0 {
			var err error
			if cards, err = in.peek(offset+size-guppiCard, 100*guppiCard); err != nil {
				return nil, 0, err
			}
		}
		if len(cards) < guppiCard {
			break
		}
		card := string(cards[:guppiCard])
		cards = cards[guppiCard:]
		if strings.HasPrefix(card, "END     ") {
			maps.Copy(f.values, o.header())
			if f.number("DIRECTIO") != 0 {
				size = roundUp(size, directIOAlign)
			}
			return f, size, nil
		}
		if card[8] == '=' {
			f.values[strings.TrimSpace(card[:8])] = cardValue(card[9:])
		}
	}
	return nil, 0, nil
}

// cardValue drops quotes, padding and a comment. Numbers may be quoted too.
func cardValue(text string) string {
	text, quoted := strings.CutPrefix(strings.TrimSpace(text), "'")
	if quoted {
		text, _, _ = strings.Cut(strings.ReplaceAll(text, "''", "\x00"), "'")
		return strings.TrimSpace(strings.ReplaceAll(text, "\x00", "'"))
	}
	text, _, _ = strings.Cut(text, "/")
	return strings.TrimSpace(text)
}

// guppiMeta reads all but the start time and the meaning of codes.
func guppiMeta(f *fields, o Overrides) signal.Meta {
	if f.integer("NANTS", 1, 1, math.MaxInt32) > 1 {
		f.failf("the file holds %s antennas (NANTS); form a beam or split out one antenna first", f.values["NANTS"])
	}
	if f.values["PKTFMT"] == "FAST4K" {
		f.failf("PKTFMT FAST4K is detected power, not voltages, so it cannot be coherently dedispersed; if the header is wrong, give --header PKTFMT=1SFA")
	}
	bits, pols := f.integer("NBITS", 8, 2, 32), f.integer("NPOL", required, 1, 4)
	if bits&(bits-1) != 0 || pols == 3 {
		f.failf("NBITS is %d and NPOL %d, but only 2, 4, 8, 16 or 32 bits and NPOL 1, 2 or 4 can be read", bits, pols)
	}
	switch kind := strings.ToUpper(f.values["DATATYPE"]); {
	case kind == "FLOAT" && bits >= 16 && f.values["PKTFMT"] != "VDIF":
		bits = 32
	case bits == 32 || f.has("DATATYPE") && kind != "INTEGER":
		f.failf("DATATYPE %q cannot be read at NBITS %d; give --header DATATYPE=INTEGER for up to 16 bits, or DATATYPE=FLOAT for 16 or 32", kind, bits)
	}
	m := signal.Meta{
		Kind:    signal.Voltage,
		Coding:  signal.Coding{Bits: int(bits), Complex: true},
		NChan:   int(f.integer("OBSNCHAN", required, 1, maxChannels)),
		NPol:    int(min(pols, 2)),
		FreqMHz: f.numberUnless(o.FreqMHz, "OBSFREQ"),
		BWMHz:   f.numberUnless(o.BWMHz, "OBSBW"),
		Header:  f.descriptive(guppiStructure),
	}
	for card, name := range guppiNames {
		if value, ok := m.Header[card]; ok {
			m.Header[name] = value
			delete(m.Header, card)
		}
	}
	maps.Copy(m.Header, (&fields{values: o.header()}).descriptive(guppiStructure))

	// Readers differ on whether one channel means real samples. The rate tells.
	if m.Rate = o.Rate; m.Rate == 0 {
		m.Rate = f.rate("TBIN", 1, criticalRate(m))
	}
	if f.values["PKTFMT"] == "VDIF" || m.NChan == 1 && math.Abs(m.Rate/criticalRate(m)-2) < 0.02 {
		if m.Coding.Complex = false; o.Rate == 0 {
			m.Rate = f.rate("TBIN", 1, criticalRate(m))
		}
	}
	return m
}

// guppiEpoch returns when the observation began.
func guppiEpoch(f *fields) signal.Time {
	if !f.has("STT_IMJD") || !f.has("STT_SMJD") {
		f.failf("the header has no STT_IMJD and STT_SMJD; give --start TIME")
	}
	if f.integer("STTVALID", 1, 0, 1) == 0 {
		f.failf("STTVALID 0 says that the recorder did not know the time; give --start TIME")
	}
	whole := signal.FromMJD(f.integer("STT_IMJD", 0, 0, 1e6), float64(f.integer("STT_SMJD", 0, 0, 86400)))
	fraction := f.number("STT_OFFS")
	if math.Abs(fraction) > 86400 {
		f.failf("STT_OFFS is %g, not a fraction of a second; give --start TIME", fraction)
		return whole
	}
	return whole.AddSamples(int64(math.Round(fraction*1e12)), 1e12)
}

// chooseCodes settles what the codes mean. Under 8 bits two conventions exist,
// and no card tells them apart.
func (g *guppiReader) chooseCodes(first guppiBlock) error {
	coding, layout := &g.Meta.Coding, strings.ToLower(g.overrides.Layout)
	switch {
	case layout != "" && layout != "dspsr" && layout != "breakthrough":
		return first.errorf("there is no GUPPI layout %q; give --layout breakthrough or --layout dspsr", layout)
	case layout != "":
	case g.header.values["PKTFMT"] == "VDIF" || coding.Bits == 2 && !coding.Complex:
		layout = "dspsr"
	case coding.Bits < 8:
		data, err := first.peek(first.offset, min(g.blockBytes, 1<<16))
		if err != nil {
			return err
		}
		layout = "breakthrough"
		if q := quartersOf(data, 4); coding.Bits == 4 && q[1]+q[2] > 2.0/3 {
			layout = "dspsr"
		}
		g.notef("%d-bit GUPPI has two conventions; this was read as --layout %s", coding.Bits, layout)
	}
	switch {
	case layout == "dspsr" && coding.Bits == 2:
		coding.Levels = twoBitLevels
	case layout == "dspsr" && coding.Bits == 4:
		g.recode = fromOffsetBinary(4)
	case layout == "dspsr" && g.header.values["PKTFMT"] == "VDIF":
		g.recode = fromOffsetKeepingZero(coding.Bits)
	case coding.Bits == 2:
		coding.Levels, g.recode = []float32{3.335875, 1, -1, -3.335875}, reversePairs
	case coding.Bits == 4:
		g.recode = swapNibbles
	}
	return nil
}
