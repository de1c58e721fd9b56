package format

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"math/cmplx"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestAnArchivesChannelsHaveTheirDispersionDelays(t *testing.T) {
	const channels, bins, period = 4, 16, 0.0123
	for _, referenceMHz := range []float64{440, 0} {
		e, _ := folded(t, nil, recipe.Args{Period: period})
		e.Meta.NChan, e.Meta.Dedispersed.ReferenceMHz = channels, referenceMHz
		e.Read = func(_ context.Context, _ signal.Box, dst []byte) error {
			for i := range len(dst) / 4 {
				signal.As[float32](dst)[i] = float32(math.Cos(2 * math.Pi * float64(i) / bins))
			}
			return nil
		}
		file, _ := written(t, e, "x.ar")
		row := lastRow(t, file, newSubintTable(e.Meta, 4, bins, 'I'), 6)
		for stream := range 4 * channels {
			var harmonic complex128
			for bin := range bins {
				harmonic += cmplx.Rect(float64(int16(binary.BigEndian.Uint16(row.data[2*(stream*bins+bin):]))), 2*math.Pi*float64(bin)/bins)
			}
			want := 0.0 // where the job left the delays in
			if mhz := float64At(row.frequencies, stream%channels); referenceMHz != 0 {
				arrival := 48.9 / 2.41e-4 * (1/(mhz*mhz) - 1/(referenceMHz*referenceMHz))
				want = (arrival - float64At(row.head, 1)) / period
			}
			if got := cmplx.Phase(harmonic) / (2 * math.Pi); math.Abs(math.Remainder(got-want, 1)) > 1e-5 {
				t.Errorf("with the reference %g MHz, stream %d peaks at %g turns, want %g", referenceMHz, stream, got, want)
			}
		}
	}
}

// Without an ephemeris, psradd -R ignores the epochs, and pam -T needs them all at one phase of the archive's predictions.
func TestBandsFoldedByOnePolycoHaveTheirEpochsAtOnePhase(t *testing.T) {
	for _, mhz := range []float64{420, 425, 430} {
		e, timing := folded(t, nil, recipe.Args{Polyco: binaryPolyco("1", 427)})
		e.Meta.FreqMHz = mhz
		var phases []float64
		for rows := int64(1); rows <= 6; rows++ {
			e.To = 16 * rows
			file, _ := written(t, e, "x.ar")
			epoch := e.Meta.Start.AddSeconds(float64At(lastRow(t, file, newSubintTable(e.Meta, 4, 16, 'I'), rows).head, 1))
			given, archived := timing.Blocks()[0], timing.BlocksAt(mhz)[0]
			_, shared := given.Phase(epoch.Sub(given.Mid))
			_, phase := archived.Phase(epoch.Sub(archived.Mid))
			if phases = append(phases, phase); math.Abs(math.Remainder(shared, 1)) > 2e-4 || math.Abs(phase-phases[0]) > 1e-7 {
				t.Errorf("at %g MHz, epoch %d has phase %g by the job's polyco, and the epochs have %v by the archive's", mhz, rows, shared, phases)
			}
		}
	}
}

func TestAnArchiveSaysWhatWasObservedAndItsRM(t *testing.T) {
	for _, c := range []struct {
		header    map[string]string
		par, mode string
		rm        float64
	}{
		{nil, "", "PSR", 0},
		{map[string]string{"RM": "7"}, "F0 25\nRM -1.25D1 0.1\n", "PSR", -12.5},
		{map[string]string{"RM": "7", "MODE": "PSR", "CALFREQ": "25"}, "", "PSR", 7},
		{map[string]string{"RM": "7", "MODE": "cal"}, "", "CAL", 0},
		{map[string]string{"MODE": "LEVCAL"}, "", "CAL", 0},
		{map[string]string{"OBS_MODE": "FON"}, "", "FON", 0},
		{map[string]string{"OBS_MODE": "RAW", "CAL_FREQ": "25"}, "", "CAL", 0},
		{map[string]string{"OBS_MODE": "RAW", "CAL_FREQ": "11"}, "", "PSR", 0},
	} {
		e, _ := folded(t, c.header, recipe.Args{Period: 0.04, Par: c.par})
		file, _ := written(t, e, "x.ar")
		if rm, err := strconv.ParseFloat(card(file, "RM"), 64); err != nil || rm != c.rm || card(file, "OBS_MODE") != c.mode {
			t.Errorf("%+v has the mode %s and the RM %s", c, card(file, "OBS_MODE"), card(file, "RM"))
		}
	}
}

func TestEveryExportNamesATelescopeAsItsReadersDo(t *testing.T) {
	for _, c := range []struct {
		stated, presto, tempo2, note string
		id, barycentric              int32
	}{
		{"JVLA", "VLA", "vla", "", 12, 0}, {"Green Bank", "GBT", "gbt", "", 6, 0}, {"PKS", "Parkes", "PKS", "", 4, 0},
		{"NUPPI", "Nancay", "NUPPI", "", 3, 0}, {"Westerbork", "WSRT", "wsrt", ".sf", -1, 0},
		{"DE601", "DE601", "DE601", "-nobary", -1, 0}, {"SSB", "@", "@", "", -1, 1},
	} {
		codes := randomCodes(1, 4, 1, 1, 1, 32)
		m := codes.meta(signal.Filterbank, 1)
		m.Header["TELESCOPE"] = c.stated
		e := detected(signal.Filterbank, 1, 32)
		e.Meta.Header, e.Products = m.Header, 1
		file, note := written(t, e, "x.fil")
		number := func(key string) int32 {
			_, rest, _ := bytes.Cut(file, []byte(key))
			return int32(binary.LittleEndian.Uint32(rest))
		}
		if number("telescope_id") != c.id || number("barycentric") != c.barycentric || !strings.Contains(note, c.note) || (note == "") != (c.note == "") {
			t.Errorf("%+v has the id %d, barycentric %d and the note %q", c, number("telescope_id"), number("barycentric"), note)
		}
		if file, _ = written(t, e, "x.sf"); card(file, "TELESCOP") != c.presto {
			t.Errorf("%s is %s in search mode", c.stated, card(file, "TELESCOP"))
		}
		wantInFile(t, strings.TrimSuffix(export(t, "x.dat", m, 0, 4, codes.source), "dat")+"inf", "=  "+c.presto+"\n")
		if got := dadaKeys(m)["TELESCOPE"]; got != c.tempo2 {
			t.Errorf("%s is %s in DADA", c.stated, got)
		}
	}
}

func TestAnArchiveDescribesItsOwnPulsarAndFeeds(t *testing.T) {
	for _, c := range []struct {
		source, feeds, pulsar, name string
		rm, angle                   float64
	}{
		{"J1939+2134", "LIN", "1937+21", "1937+21", 7, 45}, {"J1939+2449", "CIRC", "1937+21", "1937+21", 0, 0}, {"M71", "LIN", "", "1937+21", 7, 45},
	} {
		header := map[string]string{"SOURCE": c.source, "FD_POLN": c.feeds, "RM": "7"}
		e, _ := folded(t, header, recipe.Args{Polyco: binaryPolyco("1", 427), Par: "F0 44\n", Pulsar: c.pulsar})
		e.Feeds = ""
		file, _ := written(t, e, "x.ar")
		rm, _ := strconv.ParseFloat(card(file, "RM"), 64)
		if angle, err := strconv.ParseFloat(card(file, "FD_SANG"), 64); err != nil || angle != c.angle || rm != c.rm || card(file, "SRC_NAME") != c.name {
			t.Errorf("%+v has the name %s, the RM %g and the angle %g", c, card(file, "SRC_NAME"), rm, angle)
		}
	}
}

func TestAnExportWithNoTelescopeSaysWhatPRESTOWouldDo(t *testing.T) {
	e := detected(signal.Filterbank, 1, 32)
	e.Meta.Header, e.Products = nil, 1
	if _, note := written(t, e, "x.fil"); !strings.Contains(note, "-nobary") {
		t.Errorf("the note is %q", note)
	}
}
