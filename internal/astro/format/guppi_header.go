package format

import (
	"cmp"
	"maps"
	"math"
	"regexp"
	"strconv"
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
var guppiStructure = setOf(`OBSFREQ OBSBW OBSNCHAN CHAN_BW NPOL NBITS DATATYPE ENCODING TBIN OVERLAP BLOCSIZE DIRECTIO PKTFMT PKTIDX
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

// readGUPPIHeader returns the cards at an offset and their size without padding, or
// nil if no whole header is there.
func readGUPPIHeader(in *input, offset int64, o Overrides) (*fields, int64, error) {
	if found, err := isGUPPIAt(in, offset); !found {
		return nil, 0, err
	}
	f := &fields{values: map[string]string{}}
	var cards []byte
	var opening string // the first card's key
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
			return f, size, nil
		}
		if card[8] != '=' {
			continue
		}
		key, value := strings.TrimSpace(card[:8]), cardValue(card[9:])
		switch earlier, seen := f.values[key]; {
		case key == opening: // the header was cut short, and this is the next
			return nil, 0, nil
		case seen && earlier != value && guppiStructure[key] && o.header()[key] == "":
			f.failf("the header at byte %d gives %s twice, with different values; choose with --header %[2]s=VALUE", offset, key)
		}
		f.values[key], opening = value, cmp.Or(opening, key)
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
	f.requireOneAntenna(m)
	for card, name := range guppiNames {
		if value, ok := m.Header[card]; ok {
			m.Header[name] = value
			delete(m.Header, card)
		}
	}
	o.applyHeader(&m) // which may give those names
	maps.DeleteFunc(m.Header, func(key, _ string) bool { return guppiStructure[key] })

	// Readers differ on whether one channel, or packets of VDIF, mean real samples. The rate tells.
	var interval *reading
	if m.Rate = o.Rate; m.Rate == 0 {
		if interval = f.interval("TBIN", 1); interval != nil {
			m.Rate = interval.hz
		}
	}
	times := func(n float64) bool { return math.Abs(m.Rate/criticalRate(m)/n-1) < 0.01 }
	m.Coding.Complex = f.values["PKTFMT"] == "VDIF" && times(1) || f.values["PKTFMT"] != "VDIF" && (m.NChan > 1 || !times(2))
	if pols == 2 && m.Coding.Complex && bits < 32 && o.header()["NPOL"] == "" {
		f.failf("NPOL 2 means one polarisation if the baseband package wrote the file, and two otherwise; give --header NPOL=1 for one, or --header NPOL=4 for two")
	}
	if width := guppiWidth(f, &m, o); o.Rate == 0 {
		f.settleRate(&m, width, interval, 1)
	}
	return m
}

// guppiWidth returns the more exact of OBSBW and CHAN_BW, and gives it to m. If they disagree it returns OBSBW, which TBIN must bear out.
func guppiWidth(f *fields, m *signal.Meta, o Overrides) reading {
	whole, channels := f.bandwidth("OBSBW", *m, o), *m
	if channels.BWMHz = f.number("CHAN_BW") * float64(m.NChan); o.BWMHz != 0 || m.BWMHz == 0 || channels.BWMHz == 0 {
		return whole
	}
	exact, agree := exactOf(whole, f.bandwidth("CHAN_BW", channels, o))
	switch {
	case m.BWMHz*channels.BWMHz < 0 || !agree && !f.has("TBIN") && o.Rate == 0:
		f.failf("OBSBW is %s MHz, but CHAN_BW makes it %g; give the right one with --bw MHZ", whole.text, channels.BWMHz)
	case agree && exact != whole:
		m.BWMHz = channels.BWMHz
		return exact
	}
	return whole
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

// settleRA rewrites with colons an RA_STR that is a plain number, lest it be read as degrees. Hours are
// its usual unit, unless the number is too large or the file's RA card, which is in degrees, is the same.
func (g *guppiReader) settleRA(f *fields) {
	hours, err := strconv.ParseFloat(f.values["RA_STR"], 64)
	if err != nil || !(hours > 0 && hours < 24) || strings.HasPrefix(f.values["RA_STR"], "0000") || g.overrides.header()["RA"] != "" {
		return
	}
	degrees, _ := strconv.ParseFloat(f.values["RA"], 64)
	if degrees > 0 && math.Abs(degrees/hours-1) < 0.01 {
		g.notef("RA_STR %g was taken for degrees, as RA is the same; if both are hours, give --header RA=hh:mm:ss", hours)
		return
	}
	g.Meta.Header["RA"], _ = signal.Position{RA: 15 * hours}.Sexagesimal()
	if !(math.Abs(degrees/(15*hours)-1) < 0.01) {
		g.notef("RA_STR %g was taken for hours; if it is degrees, give --header RA=%[1]g", hours)
	}
}
