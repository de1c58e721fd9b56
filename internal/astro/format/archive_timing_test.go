package format

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// binaryPolyco is for a pulsar in a tight orbit, as seen from a site at some frequency.
func binaryPolyco(site string, mhz float64) string {
	return fmt.Sprintf("1937+21 1-Mar-24 120000.00 60370.50000000000 48.9 0.500 -7.000\n1000.25 44.0 %s 60 3 %g\n0.0 0.0 0.016\n", site, mhz)
}

// folded returns a profile of six sub-integrations of 100 s, at 430 MHz.
func folded(t *testing.T, header map[string]string, args recipe.Args) (Export, *recipe.Timing) {
	t.Helper()
	e := detected(signal.Profile, 1, 6*16)
	m := &e.Meta
	m.Bins, m.Rate, m.Folded, m.FreqMHz, m.Start, m.Header = 16, 0.16, 600, 430, signal.FromMJD(60370, 43200), header
	m.Dedispersed = &signal.Dedispersion{DM: 48.9, ReferenceMHz: 440, Constant: recipe.DispersionConstant}
	args.Output, args.Definition = signal.Profile, recipe.Definition
	timing, err := recipe.NewTiming(args, *m, m.Start)
	if err != nil {
		t.Fatal(err)
	}
	e.Timing = func(context.Context) (*recipe.Timing, error) { return timing, nil }
	return e, timing
}

// card returns the value of a key in a FITS file's first header that has it.
func card(file []byte, key string) string {
	_, rest, _ := bytes.Cut(file, fmt.Appendf(nil, "%-8s=", key))
	return cardValue(string(rest[:71]))
}

func TestAnArchiveNamesTheTelescopeThatRecordedIt(t *testing.T) {
	for telescope, want := range map[string]string{"DE601": "DE601", "IAR1": "IAR1", "unknown": "lofar", "": "lofar"} {
		e, _ := folded(t, map[string]string{"TELESCOPE": telescope}, recipe.Args{Polyco: binaryPolyco("lofar", 430)})
		if file, _ := written(t, e, "x.ar"); card(file, "TELESCOP") != want {
			t.Errorf("a recording from %q is said to be from %q", telescope, card(file, "TELESCOP"))
		}
	}
}

// PSRCHIVE adds sub-integrations by the polyco's phases at their epochs, whatever its frequency.
func TestAnArchivesPolycoHasPhaseZeroAtEachEpoch(t *testing.T) {
	for _, mhz := range []float64{430, 1400, 0} {
		e, timing := folded(t, nil, recipe.Args{Polyco: binaryPolyco("1", mhz)})
		e.Meta.FreqMHz = 425 // as when a part of the band is exported
		file, _ := written(t, e, "x.ar")
		// The table's row ends with REF_MJD, REF_PHS, REF_F0, LGFITERR and the three coefficients.
		at := bytes.Index(file, []byte("POLYCO"))
		table := file[at-at%fitsBlock:]
		var rowBytes int
		if _, err := fmt.Sscan(card(table, "NAXIS1"), &rowBytes); err != nil {
			t.Fatal(err)
		}
		end := bytes.Index(table, fmt.Appendf(nil, "%-80s", "END"))
		row := table[end-end%fitsBlock+fitsBlock:][rowBytes-7*8:]
		mid := signal.FromMJD(60370, math.Round((float64At(row, 0)-60370)*1e10)/1e10*86400)
		for subint := range int64(6) {
			epoch, _ := timing.Epoch(subint, 425)
			minutes := epoch.Sub(mid) / 60
			phase := float64At(row, 1) + 60*minutes*float64At(row, 2) + float64At(row, 4) + minutes*(float64At(row, 5)+minutes*float64At(row, 6))
			if out := math.Remainder(phase, 1) / 44; math.Abs(out) > 1e-9 {
				t.Errorf("by a polyco for %g MHz, epoch %d is %.3g s from phase 0", mhz, subint, out)
			}
		}
	}
}

// Channels that are not aligned were all folded by the phase at the whole band's centre.
func TestAPartOfAnUnalignedBandHasPhaseZeroAtEachEpoch(t *testing.T) {
	e, timing := folded(t, nil, recipe.Args{Polyco: binaryPolyco("1", 1400)})
	e.Meta.Dedispersed.ReferenceMHz = 0
	timing, err := recipe.NewTiming(timing.Args, e.Meta, e.Meta.Start)
	if err != nil {
		t.Fatal(err)
	}
	block := timing.BlocksAt(425)[0]
	for subint := range int64(6) {
		epoch, _ := timing.Epoch(subint, 425)
		if _, phase := block.Phase(epoch.Sub(block.Mid)); math.Abs(math.Remainder(phase, 1)) > 1e-7 {
			t.Errorf("epoch %d has phase %g", subint, phase)
		}
	}
}

// PSRCHIVE takes a predictor at the middle of its range.
func TestAnArchivesPredictorIsCentredOnTheFrequencyOfItsEpochs(t *testing.T) {
	const predictor = "ChebyModelSet 1 segments\nChebyModel BEGIN\nPSRNAME J0900-4500\nSITENAME pks\nTIME_RANGE 60370.49 60370.51\nFREQ_RANGE 460 420\n" +
		"DISPERSION_CONSTANT -9e6\nNCOEFF_TIME 2\nNCOEFF_FREQ 2\nCOEFFS 0 0.1\nCOEFFS 76032 0.01\nChebyModel END\n"
	for reference, want := range map[float64]string{440: "FREQ_RANGE 445 405", 0: "FREQ_RANGE 450 410"} {
		e, _ := folded(t, nil, recipe.Args{Predictor: predictor})
		e.Meta.Dedispersed.ReferenceMHz, e.Meta.FreqMHz = reference, 425 // as when a part of the band is exported
		if file, _ := written(t, e, "x.ar"); !bytes.Contains(file, []byte(want)) {
			t.Errorf("with the reference %g MHz, the archive lacks %s", reference, want)
		}
	}
}

func TestAnArchiveHasThePulsarsPosition(t *testing.T) {
	for name, c := range map[string]struct {
		header map[string]string
		par    string
	}{
		"in degrees":   {map[string]string{"RA": "294.91067", "DEC": "21.58309"}, ""},
		"equatorial":   {map[string]string{"RA": "00:00:00.0", "DEC": "00:00:00.0"}, "F0 44\nRAJ 19:39:38.56\nDECJ +21:34:59.12\n"},
		"ecliptic":     {nil, "F0 44\nELONG 301.9732445\nELAT 42.2967523\n"},
		"as TEMPO has": {nil, "F0 44\nLAMBDA 301.9732445\nBETA 42.2967523\n"},
	} {
		e, _ := folded(t, c.header, recipe.Args{Polyco: binaryPolyco("1", 430), Par: c.par})
		file, note := written(t, e, "x.ar")
		if ra, dec := card(file, "RA"), card(file, "DEC"); !strings.HasPrefix(ra, "19:39:38.5") || !strings.HasPrefix(dec, "21:34:59.") || note != "" {
			t.Errorf("%s: the archive is at %s %s, with the note %q", name, ra, dec, note)
		}
	}
	e, _ := folded(t, nil, recipe.Args{Period: 1})
	if _, note := written(t, e, "x.ar"); !strings.Contains(note, "position") {
		t.Errorf("an archive with no position has the note %q", note)
	}
}

func TestFilesForSearchesTakeAPositionInDegrees(t *testing.T) {
	c := randomCodes(1, 4, 1, 1, 1, 32)
	m := c.meta(signal.Filterbank, 1)
	m.Header["RA"], m.Header["DEC"] = "292.5", "-0.5"
	wantInFile(t, export(t, "x.sf", m, 0, 4, c.source), "-00:30:00.0000")
	wantInFile(t, strings.TrimSuffix(export(t, "x.dat", m, 0, 4, c.source), "dat")+"inf", "19:30:00.0000")
	m.Kind = signal.Voltage
	wantInFile(t, export(t, "x.dada", m, 0, 4, c.source), "19:30:00.0000")
}

func TestNoEpochLiesInALeapSecondOrBetweenPredictors(t *testing.T) {
	const midnight = 57754 // which the leap second of 2016 came before
	segment := func(from, to string) string {
		return "ChebyModelSet 1 segments\nChebyModel BEGIN\nPSRNAME J0900-4500\nSITENAME pks\nTIME_RANGE " + from + " " + to +
			"\nFREQ_RANGE 440 420\nDISPERSION_CONSTANT 0\nNCOEFF_TIME 2\nNCOEFF_FREQ 1\nCOEFFS 0\nCOEFFS 120000\nChebyModel END\n"
	}
	for name, args := range map[string]recipe.Args{
		"a predictor": {Predictor: segment("57753.99", "57753.999999") + segment("57754", "57754.01")},
		"a period":    {Period: 0.3},
	} {
		args.Output, args.Definition = signal.Profile, recipe.Definition
		// Sub-integrations of 10 ms, from 23:59:59 to 00:00:01.
		m := signal.Meta{Kind: signal.Profile, Bins: 1, Samples: 300, Rate: 100, FreqMHz: 430, Start: signal.FromMJD(midnight-1, 86399)}
		timing, err := recipe.NewTiming(args, m, m.Start)
		if err != nil {
			t.Fatal(err)
		}
		for subint := range m.Samples {
			epoch, _ := timing.Epoch(subint, m.FreqMHz)
			turns, covered := epoch.Sub(m.Start)/0.3, args.Predictor == ""
			for _, b := range timing.Blocks() {
				if seconds := epoch.Sub(b.Mid); math.Abs(seconds) < b.Span/2 {
					_, turns = b.Phase(seconds)
					covered = true
				}
			}
			if epoch.Leap || !covered || math.Abs(math.Remainder(turns, 1)) > 1e-6 || math.Abs(epoch.Sub(m.Start)-float64(subint)/100) > 1.5 {
				t.Fatalf("by %s, sub-integration %d has the epoch %v, at %g turns", name, subint, epoch, turns)
			}
		}
	}
}

// The polyco's phase has 0.016 times the square of the minutes, and one period can't stand for that over a long delay.
func TestAChannelIsTurnedByThePhaseThatPassesInItsDelay(t *testing.T) {
	_, timing := folded(t, nil, recipe.Args{Polyco: binaryPolyco("1", 430)})
	epoch, period := timing.Epoch(2, 430)
	for _, seconds := range []float64{-20, 0.5, 20} {
		want := seconds/period - 0.016*seconds*seconds/3600
		if got := timing.TurnsSince(seconds, epoch, 430); math.Abs(math.Remainder(got-want, 1)) > 1e-6 {
			t.Errorf("%g s are %.6f of a turn, want %.6f", seconds, got, math.Mod(want, 1))
		}
	}
}

func TestFourProductsAreExportedOnlyWithTheirFeeds(t *testing.T) {
	for _, c := range []struct{ header, option, want string }{
		{"", "", ""}, {"", "circular", "CIRC"}, {"", "elliptical", ""}, {"CIRC", "", "CIRC"}, {"LIN", "circular", ""}, {"LIN", "linear", "LIN"},
	} {
		e, _ := folded(t, nil, recipe.Args{Polyco: binaryPolyco("1", 430)})
		e.Meta.Header, e.Feeds = map[string]string{"FD_POLN": c.header}, c.option
		if c.want != "" {
			if file, _ := written(t, e, "x.ar"); card(file, "FD_POLN") != c.want {
				t.Errorf("%+v gave %s", c, card(file, "FD_POLN"))
			}
		} else if _, err := e.Write(t.Context(), filepath.Join(t.TempDir(), "x.ar")); err == nil || !strings.Contains(err.Error(), "--feeds") {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
