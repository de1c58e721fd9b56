package format

import (
	"fmt"
	"maps"
	"math"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// This file has what PSRFITS's fold and search modes share.

// settleFeeds refuses four products of unknown feeds. PSRFITS must name those, and the wrong ones would turn circular polarisation into linear.
func (e *exporting) settleFeeds() error {
	m, told := &e.Meta, signal.Meta{Header: map[string]string{"FD_POLN": e.Feeds}}
	switch stated := m.LinearFeeds() || m.CircularFeeds(); {
	case e.Feeds == "" && e.products(m.NPol) == 4 && !m.KnowsStokes():
		return errs.Invalid.Errorf("four products need to say whether the feeds are linear or circular, and the header's FD_POLN is %.20q: "+
			"give --feeds linear or --feeds circular, and `chirpdb amend` the recording's FD_POLN for later jobs", m.Header["FD_POLN"])
	case e.Feeds == "":
		return nil
	case !told.KnowsStokes():
		return errs.Invalid.Errorf("--feeds is %.20q: give linear or circular", e.Feeds)
	case stated && m.CircularFeeds() != told.CircularFeeds():
		return errs.Invalid.Errorf("--feeds is %.20s, and the header says otherwise: leave it out, or amend the recording's FD_POLN and run the job again", e.Feeds)
	}
	maps.Copy(told.Header, m.Header)
	told.Header["FD_POLN"] = e.Feeds
	m.Header = told.Header
	return nil
}

// psrfitsPrimary returns the primary header, for some OBS_MODE.
func psrfitsPrimary(m signal.Meta, mode, telescope string, at signal.Position) []byte {
	text := func(fallback string, keys ...string) string {
		for _, key := range keys {
			if m.Header[key] != "" {
				return m.Header[key]
			}
		}
		return fallback
	}
	number := func(key string, fallback float64) float64 {
		if v, err := strconv.ParseFloat(m.Header[key], 64); err == nil && math.Abs(v) <= 360 {
			return v
		}
		return fallback
	}
	basis := "LIN"
	if m.CircularFeeds() {
		basis = "CIRC"
	}
	ra, dec := at.Sexagesimal()
	day, seconds := signal.Time{Unix: m.Start.Unix}.MJD()
	return fitsHeader("SIMPLE", true, "BITPIX", 8, "NAXIS", 0, "EXTEND", true, "HDRVER", "6.1", "FITSTYPE", "PSRFITS",
		"OBSERVER", text("unknown", "OBSERVER"), "PROJID", text("unknown", "PROJID", "PID", "PROJECT"),
		"TELESCOP", telescope, "FRONTEND", text("unknown", "RECEIVER", "FRONTEND"),
		"NRCVR", 2, "FD_POLN", basis, "FD_HAND", int(number("FD_HAND", 1)), "FD_SANG", number("FD_SANG", m.PlainFeedAngle()), "FD_XYPH", number("FD_XYPH", 0),
		"BACKEND", text("ChirpDB", "INSTRUMENT", "BACKEND"), "BE_PHASE", 1, "BE_DCC", int(number(signal.SkySignKey, 0)), "BE_DELAY", 0.0,
		"OBS_MODE", mode, "DATE-OBS", m.Start.UTC().Format("2006-01-02T15:04:05"),
		"OBSFREQ", m.FreqMHz, "OBSBW", m.BWMHz, "OBSNCHAN", m.NChan, "CHAN_DM", dmOf(m),
		"SRC_NAME", text("unknown", "SOURCE"), "COORD_MD", "J2000", "EQUINOX", 2000.0, "RA", ra, "DEC", dec, "STT_CRD1", ra, "STT_CRD2", dec,
		"BMAJ", 0.0, "BMIN", 0.0, "BPA", 0.0, "TRK_MODE", "TRACK", "FD_MODE", "FA", "FA_REQ", 0.0, "SCANLEN", m.Seconds(),
		"STT_IMJD", day, "STT_SMJD", int64(seconds), "STT_OFFS", float64(m.Start.Picos)/1e12)
}

func dmOf(m signal.Meta) float64 {
	if m.Dedispersed == nil {
		return 0
	}
	return m.Dedispersed.DM
}

// polType names some of a signal's products: all, or one for the total power.
func polType(m signal.Meta, products int) string {
	switch {
	case products == 1:
		return "AA+BB"
	case products == 2:
		return "AABB"
	case m.PowerPols() == 1:
		return "IQUV"
	}
	return "AABBCRCI"
}

// subintTable is the layout of a SUBINT table, or of the same table for only some of the channels.
type subintTable struct {
	channels, products int64
	length             int64 // bins, or samples in a row
	form               byte  // of DATA
	fold               bool
	ra, dec            float64 // degrees
}

func newSubintTable(m signal.Meta, products int, length int64, form byte) subintTable {
	at, _ := m.Pointing()
	return subintTable{int64(m.NChan), int64(products), length, form, m.Kind == signal.Profile, at.RA, at.Dec}
}

// subintHeadBytes is the size of the columns that have one value, which putHead fills.
const subintHeadBytes = 5 * 8

func (t subintTable) putHead(row subintRow, seconds, offset, period float64) {
	for i, v := range []float64{seconds, offset, period, t.ra, t.dec} {
		putFloat64(row.head, int64(i), v)
	}
}

func (t subintTable) columns() []fitsColumn {
	streams, shape := t.channels*t.products, fmt.Sprintf("(1,%d,%d,%d)", t.channels, t.products, t.length)
	if t.fold {
		shape = fmt.Sprintf("(%d,%d,%d)", t.length, t.channels, t.products)
	}
	return []fitsColumn{
		{"TSUBINT", 1, 'D', "s", ""}, {"OFFS_SUB", 1, 'D', "s", ""}, {"PERIOD", 1, 'D', "s", ""},
		{"RA_SUB", 1, 'D', "deg", ""}, {"DEC_SUB", 1, 'D', "deg", ""},
		{"DAT_FREQ", t.channels, 'D', "MHz", ""}, {"DAT_WTS", t.channels, 'E', "", ""},
		{"DAT_OFFS", streams, 'E', "", ""}, {"DAT_SCL", streams, 'E', "", ""}, {"DATA", streams * t.length, t.form, "", shape},
	}
}

func (t subintTable) rowBytes() int64 { return fitsRowBytes(t.columns()) }

// header returns the table's header, with some keys and values of its mode.
func (t subintTable) header(m signal.Meta, rows int64, more ...any) []byte {
	return fitsTableHeader("SUBINT", t.columns(), rows, append([]any{
		"INT_TYPE", "TIME", "INT_UNIT", "SEC", "SCALE", "FluxDen", "POL_TYPE", polType(m, int(t.products)), "NPOL", t.products,
		"NCHAN", t.channels, "CHAN_BW", m.ChannelBW(), "DM", dmOf(m), "NCHNOFFS", 0, "NSUBOFFS", 0, "ZERO_OFF", 0.0, "SIGNINT", 0,
	}, more...)...)
}

// subintRow is the bytes of a row's columns.
type subintRow struct{ head, frequencies, weights, offsets, scales, data []byte }

func (t subintTable) row(bytes []byte) (r subintRow) {
	take := func(n int64) (part []byte) {
		part, bytes = bytes[:n], bytes[n:]
		return part
	}
	streams := t.channels * t.products
	return subintRow{take(subintHeadBytes), take(8 * t.channels), take(4 * t.channels), take(4 * streams), take(4 * streams),
		take(fitsColumn{count: streams * t.length, form: t.form}.bytes())}
}

// rangeOf returns the least and the greatest of some values.
func rangeOf(values []float32) (low, high float32) {
	low, high = values[0], values[0]
	for _, v := range values {
		if v < low {
			low = v
		}
		if v > high {
			high = v
		}
	}
	return low, high
}
