package format

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// prestoOutput writes total power over the band as a PRESTO .dat, with its .inf.
// The length is made even, which PRESTO's FFT needs.
func prestoOutput(_ context.Context, e *exporting) (output, error) {
	m, path := e.Meta, e.path
	if err := requireFilterbank(m, ".dat"); err != nil {
		return output{}, err
	}
	if m.NChan > 1 && m.Dedispersed != nil && m.Dedispersed.DM != 0 && m.Dedispersed.ReferenceMHz == 0 {
		return output{}, errs.Invalid.Errorf("the channels were left out of step by --reference channel, so they cannot be added; dedisperse with --reference band, or export to .fil")
	}
	if m.Samples -= m.Samples % 2; m.Samples == 0 {
		return output{}, errs.Invalid.Errorf("a .dat file needs at least 2 samples; ask for more with --samples")
	}
	base := strings.TrimSuffix(path, filepath.Ext(path))
	if err := requireMJD(prestoEpoch(m), m.Rate); err != nil {
		return output{}, err
	}
	site, at := e.telescope(false), e.position()
	described := m
	described.NChan = cmp.Or(e.summedChannels, m.NChan)
	info := func() []byte { return prestoInfo(described, site, at, filepath.Base(base), &e.filled) }
	if err := checkListKeepsEpoch(base, info()); err != nil {
		return output{}, err
	}
	return output{samples: m.Samples, stepBytes: 4, sidecar: info, sidecarPath: base + ".inf",
		encode: func(dst []byte, src rowsOf) {
			sum, total := signal.As[float32](dst), make([]float32, src.n)
			clear(sum)
			for channel := range m.NChan {
				for i, v := range src.product(m, channel, 0, 1, total) {
					sum[i] += v
				}
			}
		}}, nil
}

// prestoInfo returns an .inf file. PRESTO's C reader goes by line and column, and
// its Python reader by label, so both are fixed.
func prestoInfo(m signal.Meta, site telescope, at signal.Position, name string, filled *filling) []byte {
	var text []byte
	line := func(label string, value any) {
		if s, ok := value.(string); ok {
			value = clip(oneLine(cmp.Or(s, "unset")), 99)
		}
		text = fmt.Appendf(text, " %-39s=  %v\n", label, value)
	}
	line("Data file name without suffix", name)
	line("Telescope used", clip(site.name, 39))
	line("Instrument used", m.Header["INSTRUMENT"])
	line("Object being observed", m.Header["SOURCE"])
	ra, dec := at.Sexagesimal()
	line("J2000 Right Ascension (hh:mm:ss.ssss)", ra)
	line("J2000 Declination     (dd:mm:ss.ssss)", dec)
	line("Data observed by", m.Header["OBSERVER"])
	line("Epoch of observation (MJD)", mjdText(prestoEpoch(m), 86400, 15))
	line("Barycentered?           (1 yes, 0 no)", site.barycentric)
	line("Number of bins in the time series", m.Samples)
	line("Width of each time series bin (sec)", 1/m.Rate)
	pairs := filled.onOff(m.Samples)
	line("Any breaks in the data? (1 yes, 0 no)", min(len(pairs), 1))
	for i, pair := range pairs {
		line(fmt.Sprintf("On/Off bin pair #%3d", i+1), fmt.Sprintf("%-11d, %d", pair[0], pair[1]))
	}
	line("Type of observation (EM band)", "Radio")
	line("Beam diameter (arcsec)", 0)
	line("Dispersion measure (cm-3 pc)", dmOf(m))
	line("Central freq of low channel (MHz)", min(m.ChannelFreq(0), m.ChannelFreq(m.NChan-1)))
	line("Total bandwidth (MHz)", math.Abs(m.BWMHz))
	line("Number of channels", m.NChan)
	line("Channel bandwidth (MHz)", math.Abs(m.ChannelBW()))
	line("Data analyzed by", "ChirpDB")
	text = append(text, " Any additional notes:\n    Coherently dedispersed. The epoch is that of the highest channel.\n"...)
	if filled.values > 0 {
		text = append(text, "    Gaps are filled with the local mean.\n"...)
	}
	return append(text, '\n')
}

// prestoEpoch returns the start as PRESTO takes it: the arrival at the highest channel's centre.
func prestoEpoch(m signal.Meta) signal.Time {
	d := m.Dedispersed
	if d == nil {
		return m.Start
	}
	high := max(m.ChannelFreq(0), m.ChannelFreq(m.NChan-1))
	reference := cmp.Or(d.ReferenceMHz, high)
	return m.Start.AddSamples(int64(math.Round(1e12*d.Constant*d.DM*(1/(high*high)-1/(reference*reference)))), 1e12)
}

// clip cuts a text to the bytes that PRESTO has room for.
func clip(text string, bytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), bytes)], "")
}
