package format

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// PulseTable is some consecutive rows of a table that a search made.
type PulseTable struct {
	recipe.Searched
	Rows []signal.Pulse
	// First is the number of the first of those in the whole table.
	First int
	// RecordingStart is nil if it is not known.
	RecordingStart *signal.Time
}

// Write writes the file at path, whole or not at all, in the format that its extension names. The note says what the file lacks.
func (t PulseTable) Write(path string) (note string, err error) {
	switch strings.ToLower(filepath.Ext(path)) {
	case ".csv":
		return "", WriteFile(path, t.csv())
	case ".singlepulse":
		e := &exporting{Export: Export{Meta: t.Filterbank}}
		err := t.writeSinglePulse(e, path)
		return strings.Join(e.notes, "; "), err
	}
	return "", errs.Invalid.Errorf("a table of pulses cannot be written to %q; end the name in .csv or .singlepulse", path)
}

// csv has the columns of SQL's pulses(). None needs quotes.
func (t PulseTable) csv() []byte {
	text, start := []byte("pulse,time,utc,recording_time,dm,snr,width,crowded,reference\n"), t.Filterbank.Start
	for i, p := range t.Rows {
		var recorded string
		if t.RecordingStart != nil {
			recorded = fmt.Sprint(start.Sub(*t.RecordingStart) + p.Time)
		}
		text = fmt.Appendf(text, "%d,%v,%v,%s,%v,%v,%v,%t,%v\n", t.First+i, p.Time, start.AddSeconds(p.Time), recorded, p.DM, p.SNR, p.Width, p.Crowded, t.ReferenceMHz)
	}
	return text
}

// infoOfPulses is the last note of an .inf that describes only a list of pulses.
const infoOfPulses = "    This describes a list of pulses.\n\n"

var infoEpoch = regexp.MustCompile(`Epoch of observation.*`)

func sameEpoch(a, b []byte) bool { return bytes.Equal(infoEpoch.Find(a), infoEpoch.Find(b)) }

// checkListKeepsEpoch refuses a new .inf that would misdate a list of pulses with the same name.
func checkListKeepsEpoch(base string, info []byte) error {
	_, noList := os.Stat(base + ".singlepulse")
	if other, err := os.ReadFile(base + ".inf"); noList == nil && err == nil && !sameEpoch(other, info) {
		return errs.Exists.Errorf("%[1]s.singlepulse takes its epoch from %[1]s.inf, which this series would change; give the series another name, or remove the list", base)
	}
	return nil
}

// writeSinglePulse also writes the .inf from which PRESTO takes the epoch, unless one of that name already describes a series.
func (t PulseTable) writeSinglePulse(e *exporting, path string) error {
	base := strings.TrimSuffix(path, filepath.Ext(path))
	defer e.files.discard()
	info := append(bytes.TrimSuffix(prestoInfo(t.Filterbank, e.telescope(false), e.position(), filepath.Base(base), &e.filled), []byte("\n")), infoOfPulses...)
	paths, texts := []string{path}, [][]byte{t.singlePulse(), info}
	switch other, err := os.ReadFile(base + ".inf"); {
	case errors.Is(err, fs.ErrNotExist) || bytes.HasSuffix(other, []byte(infoOfPulses)):
		paths = append(paths, base+".inf")
	case err != nil:
		return err
	case !sameEpoch(other, info):
		return errs.Exists.Errorf("%s.inf describes a series with another epoch, by which PRESTO would misdate these pulses; give the list another name", base)
	}
	for i, path := range paths {
		file, err := e.files.add(path)
		if err == nil {
			err = file.writeAt(texts[i], 0)
		}
		if err != nil {
			return err
		}
	}
	return e.files.publish()
}

// singlePulse is PRESTO's list, which times a pulse's middle in the highest channel, as a .dat does.
func (t PulseTable) singlePulse() []byte {
	text, m := []byte("# DM      Sigma      Time (s)     Sample    Downfact\n"), t.Filterbank
	places := dmPlaces(t.DMs)
	for _, p := range t.Rows {
		m.Dedispersed = &signal.Dedispersion{DM: p.DM, ReferenceMHz: t.ReferenceMHz, Constant: recipe.DispersionConstant}
		seconds := p.Time + prestoEpoch(m).Sub(m.Start)
		text = fmt.Appendf(text, "%7.*f %7.2f %13.6f %10.0f     %3.0f\n", places, p.DM, p.SNR, seconds, math.Floor(seconds*m.Rate), p.Width*m.Rate)
	}
	return text
}

// dmPlaces returns how many decimal places show some DMs exactly. That is at least PRESTO's two, and at most nine.
func dmPlaces(dms []float64) int {
	places := 2
	for _, dm := range dms {
		_, fraction, _ := strings.Cut(fmt.Sprintf("%.9f", dm), ".")
		places = max(places, len(strings.TrimRight(fraction, "0")))
	}
	return places
}
