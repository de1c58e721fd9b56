package format

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// archive is a profile on its way into a PSRFITS fold archive.
type archive struct {
	*exporting
	timing *recipe.Timing
	epochs *recipe.Timing // whose bin 0 begins lag turns before the profile's
	lag    float64
	table  subintTable
	at     int64        // of the table's first row in the file
	empty  atomic.Int64 // bins that were filled
}

// archiveOutput writes a profile as PSRFITS fold mode. Aligned channels get back their delays from the band's
// centre, whatever the job's reference. The job's DM knows no Doppler shift, so only there do they give true times.
func archiveOutput(ctx context.Context, e *exporting) (output, error) {
	m, bins := e.Meta, int64(e.Meta.Bins)
	switch {
	case m.Kind != signal.Profile || bins < 1 || e.Timing == nil:
		return output{}, errs.Invalid.Errorf(".ar holds folded profiles, and this signal is a %s; export the result of dedisperse --output profile, or a filterbank to .sf", m.Kind)
	case e.From%bins != 0 || m.Samples%bins != 0:
		return output{}, errs.Invalid.Errorf(".ar holds whole sub-integrations; use --from and --duration, or multiples of %d for --start and --samples", bins)
	}
	if err := cmp.Or(requireMJD(m.Start, m.Rate), e.settleFeeds()); err != nil {
		return output{}, err
	}
	timing, err := e.Timing(ctx)
	if err != nil {
		return output{}, err
	}
	e.completeHeader(timing)
	a := &archive{exporting: e, timing: timing, epochs: timing, table: newSubintTable(e.Meta, e.products(m.NPol), bins, 'I')}
	if timing.Args.Par == "" { // with no ephemeris, PSRCHIVE joins bands bin by bin, whatever their epochs
		a.epochs, a.lag = timing.Shared(m.FreqMHz)
	}
	a.noteChangeOfPeriod()
	header, rows := a.header(), m.Samples/bins
	a.at = int64(len(header))
	return output{
		header: header, samples: m.Samples, stepSamples: bins, stepBytes: a.table.rowBytes(), write: a.write,
		trailer: func() ([]byte, error) { return fitsPadding(rows * a.table.rowBytes()), nil },
	}, nil
}

// completeHeader adds to a profile's header what only its job, ephemeris or predictor says. The
// telescope is where the pulses arrived, so a predictor's site stands in only if none is named.
func (e *exporting) completeHeader(timing *recipe.Timing) {
	m, args := e.Meta, timing.Args
	var block polyco.Block
	if blocks := timing.Blocks(); len(blocks) > 0 {
		block = blocks[0]
	}
	h, telescope := make(map[string]string), m.Stated("TELESCOPE")
	maps.Copy(h, recipe.HeaderFor(args.Pulsar, m))
	h["SOURCE"], h["TELESCOPE"] = cmp.Or(args.Pulsar, m.Stated("SOURCE"), block.Pulsar), cmp.Or(args.Site, telescope, block.Site)
	if args.Par != "" && polyco.Narrows(block.Pulsar, h["SOURCE"]) {
		h["SOURCE"] = block.Pulsar
	}
	if telescope != "" && !polyco.SameSite(telescope, h["TELESCOPE"]) {
		e.note("arrival times from this archive will be taken as those at %s, the job's --site, and not at %s, the recording's TELESCOPE", args.Site, telescope)
	}
	if _, known := m.Pointing(); !known {
		ephemeris, _ := polyco.ParseEphemeris(args.Par) // nil if there is none
		position, known := ephemeris.Position()
		if h["RA"], h["DEC"] = position.Sexagesimal(); !known {
			e.note("neither the header nor an ephemeris gives a position, so the archive's is 0, 0: install an ephemeris with pam -E")
		}
	}
	e.Meta.Header = h
}

// header returns all that comes before the first sub-integration.
func (a *archive) header() []byte {
	m, t, args := a.Meta, a.table, a.timing.Args
	rows := m.Samples / t.length
	_, period := a.timing.Epoch(a.From/t.length, m.FreqMHz)
	mode, rm := observingMode(m, args.Period), 0.0
	if mode == "PSR" {
		ephemeris, _ := polyco.ParseEphemeris(args.Par) // nil if there is none
		if rm = cmp.Or(ephemeris.RM(), polyco.Ephemeris(m.Header).RM()); rm != 0 {
			rm -= m.RemovedRM() // or PSRCHIVE would undo that again
		}
	}
	parts := [][]byte{psrfitsPrimary(m, mode, polyco.Tempo2Site(cmp.Or(m.Header["TELESCOPE"], "unknown")), signal.Position{RA: t.ra, Dec: t.dec}), fitsTable("HISTORY", []any{
		"DATE_PRO", "UNSET", "PROC_CMD", "chirpdb " + string(args.Op), "SCALE", "FluxDen", "POL_TYPE", fmt.Sprintf("%-8s", polType(m, int(t.products))),
		"NSUB", int32(rows), "NPOL", int16(t.products), "NBIN", int32(t.length), "NBIN_PRD", int32(t.length), "TBIN", period / float64(t.length),
		"CTR_FREQ", m.FreqMHz, "NCHAN", int32(m.NChan), "CHAN_BW", m.ChannelBW(), "REF_FREQ", m.FreqMHz, "DM", dmOf(m), "RM", rm,
		"PR_CORR", int16(0), "FD_CORR", int16(0), "BE_CORR", int16(0), "RM_CORR", int16(0), "DEDISP", int16(0),
		"DDS_MTHD", "coherent", "SC_MTHD", "NONE", "CAL_MTHD", "NONE", "CAL_FILE", "NONE", "RFI_MTHD", "NONE",
		"RM_MODEL", "NONE", "AUX_RM_C", int16(0), "DM_MODEL", "NONE", "AUX_DM_C", int16(0),
	})}
	if args.Par != "" {
		parts = append(parts, fitsTextTable("PSRPARAM", "PARAM", args.Par))
	}
	switch {
	case args.Predictor != "":
		parts = append(parts, fitsTextTable("T2PREDICT", "PREDICT", polyco.Predictor(a.timing.BlocksAt(m.FreqMHz))))
	case args.Polyco != "":
		parts = append(parts, polycoTable(a.timing.BlocksAt(m.FreqMHz)))
	}
	return slices.Concat(append(parts, t.header(m, rows, "RM", rm, "EPOCHS", "VALID", "REFFREQ", m.FreqMHz, "TBIN", period/float64(t.length),
		"NBIN", t.length, "NBIN_PRD", t.length, "PHS_OFFS", 0.0, "NBITS", 1, "NSBLK", 1))...)
}

// observingModes has PSRFITS's OBS_MODE for each word by which a recorder says what it observed.
var observingModes = map[string]string{
	"PSR": "PSR", "LEVPSR": "PSR", "CAL": "CAL", "LEV": "CAL", "LEVCAL": "CAL", "POLNCAL": "CAL",
	"FON": "FON", "FLUXCAL-ON": "FON", "FOF": "FOF", "FLUXCAL-OFF": "FOF",
}

// observingMode tells a pulsar's scan from a noise diode's. GUPPI's mode is RAW for
// either, so there a scan is the diode's if it was folded at the diode's period.
func observingMode(m signal.Meta, period float64) string {
	for _, key := range []string{"MODE", "OBS_MODE"} {
		if mode := observingModes[strings.ToUpper(m.Stated(key))]; mode != "" && (mode != "PSR" || key != "MODE" || !isExported(m.Header)) { // an export must give some MODE
			return mode
		}
	}
	hertz, _ := strconv.ParseFloat(cmp.Or(m.Stated("CAL_FREQ"), m.Stated("CALFREQ")), 64) // 0 if there is none
	if math.Abs(hertz*period-1) < 1e-4 {
		return "CAL"
	}
	return "PSR"
}

// polycoTable takes blocks for the frequency of the epochs, since PSRCHIVE takes them at those
// as they are. It counts phase from the first block, since a float64 can't hold all of it.
func polycoTable(blocks []polyco.Block) []byte {
	var rows [][]any
	firstTurn, _ := blocks[0].Phase(0)
	for _, b := range blocks {
		// PSRCHIVE rounds the MJD to ten decimals, so the reference phase is that of the rounded time.
		day, seconds := b.Mid.MJD()
		part := math.Round(seconds/86400*1e10) / 1e10
		whole, fraction := b.Phase(part*86400 - seconds)
		rows = append(rows, []any{
			"DATE_PRO", "UNSET", "POLYVER", "UNSET", "NSPAN", int32(math.Ceil(b.Span / 60)), "NCOEF", int16(len(b.Coefficients())), "NPBLK", int16(len(blocks)),
			"NSITE", fmt.Sprintf("%-8s", polyco.TempoCode(b.Site)), "REF_FREQ", b.FreqMHz, "PRED_PHS", 0.0, "REF_MJD", float64(day) + part,
			"REF_PHS", float64(whole-firstTurn) + fraction - b.Coefficients()[0], "REF_F0", b.F0, "LGFITERR", 0.0, "COEFF", b.Coefficients(),
		})
	}
	return fitsTable("POLYCO", rows...)
}

// write takes boxes of whole rows or, where one row is too large for that, of some of a row's channels.
func (a *archive) write(ctx context.Context, file *pending) error {
	m, bins := a.Meta, a.table.length
	channelBytes := 4 * bins * int64(m.NPol)
	channels := int(max(1, min(archiveBoxBytes/channelBytes, int64(m.NChan))))
	length := bins * max(1, archiveBoxBytes/(channelBytes*int64(m.NChan)))
	err := inParallel(ctx, func(yield func(signal.Box) bool) {
		for from := int64(0); from < m.Samples; from += length {
			for first := 0; first < m.NChan; first += channels {
				if !yield(signal.Box{Stream: first * m.NPol, Streams: min(channels, m.NChan-first) * m.NPol, From: from, To: min(from+length, m.Samples)}) {
					return
				}
			}
		}
	}, func(ctx context.Context, box signal.Box) error { return a.writeBox(ctx, file, box) })
	if n := a.empty.Load(); n > 0 {
		a.note("%.3g%% of the bins got no data, and were filled with the mean of their channel's other bins", 100*float64(n)/float64(m.Samples)/float64(m.NChan))
	}
	return err
}

// archiveBoxBytes leaves room for a box's weights.
const archiveBoxBytes = exportBoxBytes / 2

func (a *archive) writeBox(ctx context.Context, file *pending, box signal.Box) error {
	m, t, n := a.Meta, a.table, box.Len()
	t.channels = int64(box.Streams / m.NPol)
	rowBytes := t.rowBytes()
	values, weights, encoded := memory.Get(4*int(n)*box.Streams), memory.Get(4*int(n)*box.Streams), memory.Get(int(n/t.length*rowBytes))
	defer values.Release()
	defer weights.Release()
	defer encoded.Release()
	if err := cmp.Or(a.read(ctx, box, values.Bytes), a.weights(ctx, box, signal.As[float32](weights.Bytes))); err != nil {
		return err
	}
	src, hits := rowsOf{values.Bytes, box.From, n, 4 * n}, rowsOf{weights.Bytes, box.From, n, 4 * n}
	delay := newRotation(int(t.length))
	for i := range n / t.length {
		a.encode(t, delay, t.row(encoded.Bytes[i*rowBytes:]), box.Stream/m.NPol, src.part(i*t.length, t.length, 4), hits.part(i*t.length, t.length, 4))
	}
	at := a.at + box.From/t.length*a.table.rowBytes()
	if t == a.table {
		return file.writeAt(encoded.Bytes, at)
	}
	// Each column, and each product of those that have several, has a run of these channels.
	row, first := t.row(encoded.Bytes), int64(box.Stream/m.NPol)
	err := file.writeAt(row.head, at)
	at += subintHeadBytes
	for i, column := range [][]byte{row.frequencies, row.weights, row.offsets, row.scales, row.data} {
		runBytes := len(column)
		if i >= 2 {
			runBytes /= int(t.products)
		}
		for run := range slices.Chunk(column, runBytes) {
			channelBytes := int64(runBytes) / t.channels
			err = cmp.Or(err, file.writeAt(run, at+first*channelBytes))
			at += a.table.channels * channelBytes
		}
	}
	return err
}

// encode fills a row for the channels from first on. A channel's weight is the mean number of valid spectra in its bins.
func (a *archive) encode(t subintTable, delay *rotation, row subintRow, first int, src, hits rowsOf) {
	m := a.Meta
	epoch, period := a.epochs.Epoch((a.From+src.first)/t.length, m.FreqMHz)
	seconds := m.SecondsBefore(src.first+t.length) - m.SecondsBefore(src.first)
	// Readers add the offset in days of 86400 s.
	t.putHead(row, seconds, float64(epoch.Unix-m.Start.Unix)+float64(epoch.Picos-m.Start.Picos)/1e12, period)
	total := make([]float32, t.length)
	for channel := range t.channels {
		counts := hits.stream(int(channel) * m.NPol)
		weight, empty := meanOf(counts), 0
		if a.Weights == nil { // release 0.2.0 stored none
			weight = float32(seconds * m.Rate / float64(t.length))
		}
		putFloat64(row.frequencies, channel, m.ChannelFreq(first+int(channel)))
		putFloat32(row.weights, channel, weight)
		turns := a.lag
		if removed := a.removedDelay(first + int(channel)); removed != 0 {
			turns += a.timing.TurnsSince(removed, epoch, m.FreqMHz)
		}
		partial := weight > 0 && slices.Contains(counts, 0)
		for product := range t.products {
			values, stream := src.product(m, int(channel), int(product), int(t.products), total), product*t.channels+channel
			if partial {
				empty = fillEmptyBins(values, counts)
			}
			delay.apply(values, turns)
			offset, scale := toInt16s(row.data[2*stream*t.length:], values)
			putFloat32(row.offsets, stream, offset)
			putFloat32(row.scales, stream, scale)
		}
		a.empty.Add(int64(empty))
	}
}

// removedDelay returns the seconds by which a channel lagged the band's centre before the job aligned it, as PSRCHIVE
// reckons them. They are put back because PSRCHIVE can't join bands that are each aligned to their own centre.
func (a *archive) removedDelay(channel int) float64 {
	if !a.timing.Aligned() {
		return 0
	}
	mhz, centre := a.Meta.ChannelFreq(channel), a.Meta.FreqMHz
	return recipe.DispersionConstant * dmOf(a.Meta) * (1/(mhz*mhz) - 1/(centre*centre))
}

// noteChangeOfPeriod warns if PSRCHIVE, which aligns channels at one period, would leave the outer ones apart.
func (a *archive) noteChangeOfPeriod() {
	const harmless = 5e-4 // turns
	m, bins, worst := a.Meta, int64(a.Meta.Bins), 0.0
	for subint := a.From / bins; subint < (a.From+m.Samples)/bins && a.timing.Aligned(); subint += max(1, m.Samples/bins/64) {
		epoch, period := a.timing.Epoch(subint, m.FreqMHz)
		for _, channel := range []int{0, m.NChan - 1} {
			delay := a.removedDelay(channel)
			worst = max(worst, math.Abs(math.Remainder(a.timing.TurnsSince(delay, epoch, m.FreqMHz)-delay/period, 1)))
		}
	}
	if worst > harmless {
		a.note("the period changes during the sweep, so PSRCHIVE will align the outer channels up to %.2g of a turn out: take each channel's arrival time, and don't add the channels", worst)
	}
}

// fillEmptyBins gives bins with no data the mean of the rest, since an archive has no weights for bins.
func fillEmptyBins(values, counts []float32) (filled int) {
	var sum, weight float64
	for i, count := range counts {
		sum, weight = sum+float64(count)*float64(values[i]), weight+float64(count)
	}
	for i, count := range counts {
		if count == 0 {
			values[i], filled = float32(sum/weight), filled+1
		}
	}
	return filled
}

// toInt16s spreads some values over big-endian codes from -32767 to 32767.
func toInt16s(codes []byte, values []float32) (offset, scale float32) {
	low, high := rangeOf(values)
	offset = low/2 + high/2
	if scale = max(high-offset, offset-low) / math.MaxInt16; scale < 1e-37 {
		scale = 1
	}
	gain := 1 / scale
	for i, v := range values {
		code := int32((v-offset)*gain+(1<<15+0.5)) - 1<<15
		binary.BigEndian.PutUint16(codes[2*i:], uint16(code))
	}
	return offset, scale
}
