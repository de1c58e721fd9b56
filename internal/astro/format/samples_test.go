package format

import (
	"math"
	"math/cmplx"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// sample returns the path of a recording that is kept outside the repository.
func sample(t *testing.T, name string) string {
	t.Helper()
	path := filepath.Join("../../../../shared/samples", name)
	if _, err := os.Stat(path); err != nil {
		t.Skip("no sample recordings")
	}
	return path
}

// The expected values are those of the baseband package's readers.
func TestRealRecordings(t *testing.T) {
	for _, c := range []struct {
		name      string
		overrides Overrides
		shape     [3]int
		start     string
		first     []complex128
		power     float64
	}{
		{"dada/sample.dada", Overrides{}, [3]int{16000, 1, 2}, "2013-07-02T01:39:20Z", []complex128{-38 - 38i, -38 - 38i, -105 + 60i}, 623096},
		{"dada/sample_mkbf.dada", Overrides{}, [3]int{256, 1024, 2}, "2023-07-19T15:27:16.197919789296Z", []complex128{-1 - 3i, -6 - 7i, -6 - 4i}, 227889624},
		{"guppi/sample_puppi.raw", Overrides{}, [3]int{3904, 4, 2}, "2018-01-14T14:11:33Z", []complex128{-7 + 12i, 5 - 3i, 11 + 2i}, 12300887},
		{"vdif/sample.vdif", Overrides{FreqMHz: 1400, NPol: 1}, [3]int{40000, 8, 1}, "2014-06-16T05:56:07Z", []complex128{-1, -1, 3.316505}, 1418792.65},
		{"vdif/sample_vlbi.vdif", Overrides{FreqMHz: 1400, NPol: 1, Start: "2014-06-16T05:56:07Z"}, [3]int{40000, 8, 1}, "2014-06-16T05:56:07Z", []complex128{-1, -1, 3.316505}, 1418792.65},
		{"vdif/sample_arochime.vdif", Overrides{FreqMHz: 600, BWMHz: -400, Rate: 390625}, [3]int{5, 1024, 2}, "2016-04-22T08:45:31.78875",
			[]complex128{-2.3729i, -2.3729i, -2.3729i}, 6168.917},
	} {
		t.Run(c.name, func(t *testing.T) {
			got := readAll(t, []string{sample(t, c.name)}, c.overrides, 1000)
			if shape := [3]int{len(got.streams[0]), got.NChan, got.NPol}; shape != c.shape || !strings.HasPrefix(got.Start.String(), c.start) {
				t.Errorf("shape %v from %v, want %v from %s", shape, got.Start, c.shape, c.start)
			}
			for i, want := range c.first {
				if cmplx.Abs(complex128(got.streams[0][i])-want) > 1e-4 {
					t.Errorf("sample %d is %v, want %v", i, got.streams[0][i], want)
				}
			}
			var power float64
			for _, stream := range got.streams {
				for _, v := range stream {
					power += float64(real(v))*float64(real(v)) + float64(imag(v))*float64(imag(v))
				}
			}
			if math.Abs(power/c.power-1) > 2e-7 || len(got.gaps) > 0 {
				t.Errorf("power %f with gaps %v, want %f", power, got.gaps, c.power)
			}
			t.Log(got.Start, got.Rate, got.notes)
		})
	}
}

func TestRealFilesThatAreRefused(t *testing.T) {
	for name, cause := range map[string]string{
		"dada/stokes_ef.dada":             "detected power",
		"outputs/28.fil":                  "detected power",
		"outputs/GBT_J1807-0847.dat":      "not a recognised format",
		"outputs/GBT_J1807-0847.fft":      "not a recognised format",
		"synthetic/pulse_usb.dspsr.c64":   "not a recognised format",
		"guppi/sample_vegas.raw":          "no whole block",
		"guppi/sample_blc.raw":            "no whole block",
		"vdif/sample.vdif":                "give --freq",
		"vdif/sample_arochime.vdif":       "--sample-rate",
		"vdif/sample_drao_corrupted.vdif": "corrupted",
		"ephem/vela.par":                  "not a recognised format",
	} {
		t.Run(name, func(t *testing.T) { wantRefusal(t, []string{sample(t, name)}, Overrides{}, cause) })
	}
}
