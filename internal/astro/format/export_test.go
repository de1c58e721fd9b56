package format

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// source serves codes of 8 or 32 bits.
func (c codes) source(_ context.Context, box signal.Box, dst []byte) error {
	var values []uint32
	for s := range box.Streams {
		for time := box.From; time < box.To; time++ {
			values = append(values, c.at(int(time), s/c.pols, s%c.pols)...)
		}
	}
	copy(dst, pack(values, c.bits, false))
	return nil
}

func (c codes) meta(kind signal.Kind, bw float64) signal.Meta {
	m := signal.Meta{Kind: kind, Coding: signal.Coding{Bits: c.bits, Complex: c.dims == 2}, Samples: int64(c.samples), NChan: c.channels, NPol: c.pols,
		FreqMHz: 1400.1, BWMHz: bw, Start: signal.FromMJD(60000, 43200.000000000125),
		Dedispersed: &signal.Dedispersion{DM: 71.02, ReferenceMHz: 1400.1, Constant: 1 / 2.41e-4},
		Header:      map[string]string{"SOURCE": "B1937+21\nFREQ 1", "TELESCOPE": "pks", "RA": "19:39:38.56", "DEC": "-00:34:59.1", "INSTRUMENT": "CASPSR", "DM": "71"}}
	m.Rate = criticalRate(m)
	return m
}

func writeExport(ctx context.Context, path string, m signal.Meta, from, to int64, read Source) error {
	_, err := Export{Meta: m, From: from, To: to, Read: read}.Write(ctx, path)
	return err
}

func export(t *testing.T, name string, m signal.Meta, from, to int, read Source) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := writeExport(t.Context(), path, m, int64(from), int64(to), read); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestExportedVoltagesReadBackTheSame(t *testing.T) {
	trials(t, 30, func(t *testing.T, r *rand.Rand) {
		c := randomCodes(r.Uint64(), 1+r.IntN(200), oneOf(r, 1, 3, 70), 1+r.IntN(2), 1+r.IntN(2), oneOf(r, 8, 32))
		m, want, from := c.meta(signal.Voltage, oneOf(r, 856.0, -3)), c.streams(c.faceValue), r.IntN(c.samples)
		to := from + 1 + r.IntN(c.samples-from)
		for s := range want {
			want[s] = want[s][from:to]
		}
		got := readAll(t, []string{export(t, "x.npy", m, from, to, c.source)}, Overrides{}, 64)
		if wantStreams(t, got, want); got.Coding.Bits != 32 || got.NPol != c.pols {
			t.Errorf(".npy read back as %+v", got.Meta)
		}
		got = readAll(t, []string{export(t, "x.DADA", m, from, to, c.source)}, Overrides{}, 64)
		wantStreams(t, got, want)
		if got.Header["SOURCE"] != "B1937+21 FREQ 1" || got.Header["DM"] != "" || c.bits == 32 && got.Header["INSTRUMENT"] != "dspsr" {
			t.Errorf("header %q", got.Header)
		}
		m.Samples, m.Start, m.Header = int64(to-from), m.Start.AddSamples(int64(from), m.Rate), got.Header
		if !reflect.DeepEqual(got.Meta, m) || got.notes != nil {
			t.Errorf("read back as %+v with notes %q, want %+v", got.Meta, got.notes, m)
		}
	})
}

func TestARoundSampleRateSurvivesDADA(t *testing.T) {
	c := randomCodes(1, 8, 1, 1, 2, 8)
	m := c.meta(signal.Voltage, 99.5)
	m.Rate = 100e6 // slightly oversampled
	if got := readAll(t, []string{export(t, "x.dada", m, 0, 8, c.source)}, Overrides{}, 8); got.Rate != m.Rate {
		t.Errorf("the rate came back as %v Hz, want %v", got.Rate, m.Rate)
	}
}

func TestAnExportOfManyBoxesIsInOrder(t *testing.T) {
	m := codes{samples: exportBoxBytes/8 + 99, channels: 1, pols: 2, dims: 1, bits: 32}.meta(signal.Voltage, 1)
	file, _ := os.ReadFile(export(t, "x.dada", m, 5, int(m.Samples), func(_ context.Context, box signal.Box, dst []byte) error {
		for i, n := int64(0), box.Len(); i < n; i++ {
			signal.As[int32](dst)[i], signal.As[int32](dst)[n+i] = int32(2*(box.From+i)), int32(2*(box.From+i)+1)
		}
		return nil
	}))
	values := signal.As[int32](file[dadaHeaderSize:])
	for i, v := range values {
		if int(v) != 10+i || len(values) != 2*int(m.Samples-5) {
			t.Fatalf("value %d of %d is %d", i, len(values), v)
		}
	}
}

// intensity is PP + QQ, or the only product.
func (c codes) intensity(time, channel int) (sum float32) {
	for pol := range min(c.pols, 2) {
		sum += c.faceValue(c.at(time, channel, pol)[0])
	}
	return sum
}

func TestFilterbanksHaveTheHighestChannelFirst(t *testing.T) {
	for _, bw := range []float64{40, -40} {
		for _, products := range []int{1, 4} {
			c := randomCodes(1, 50, 10, products, 1, 32)
			file, _ := os.ReadFile(export(t, "x.fil", c.meta(signal.Filterbank, bw), 0, 50, c.source))
			header, data, _ := bytes.Cut(file, []byte("\x0a\x00\x00\x00HEADER_END"))
			for key, want := range map[string]float64{"fch1": 1418.1, "foff": -4, "tstart": 60000.5, "tsamp": 1.25e-7, "src_raj": 193938.56, "src_dej": -3459.1} {
				_, after, _ := bytes.Cut(header, []byte(key))
				if got := math.Float64frombits(binary.LittleEndian.Uint64(after)); math.Abs(got/want-1) > 1e-14 {
					t.Errorf("%s is %v, want %v", key, got, want)
				}
			}
			for i, got := range signal.As[float32](slices.Clone(data)) {
				if want := c.intensity(i/10, map[bool]int{true: 9 - i%10, false: i % 10}[bw > 0]); got != want || len(data) != 4*500 {
					t.Fatalf("%g MHz, %d products: value %d is %v, want %v", bw, products, i, got, want)
				}
			}
		}
	}
}

func TestTheTotalPowerOfStokesParametersIsTheFirst(t *testing.T) {
	c := randomCodes(1, 50, 1, 4, 1, 32)
	m := c.meta(signal.Filterbank, 40)
	m.Header["STATE"] = "Stokes"
	want := make([]byte, 4*50)
	_ = c.source(t.Context(), signal.Box{Streams: 1, To: 50}, want)
	if got, _ := os.ReadFile(export(t, "x.dat", m, 0, 50, c.source)); !bytes.Equal(got, want) {
		t.Errorf("the series is %v, want I alone, %v", signal.As[float32](got), signal.As[float32](want))
	}
}

func TestPRESTOSeriesIsEvenAndTimedAtTheHighestChannel(t *testing.T) {
	c := randomCodes(1, 51, 2, 1, 1, 32)
	m := c.meta(signal.Filterbank, 400)
	path := export(t, "x.dat", m, 0, 51, c.source)
	data, _ := os.ReadFile(path)
	for i, got := range signal.As[float32](data) {
		if want := c.intensity(i, 0) + c.intensity(i, 1); got != want || len(data) != 200 {
			t.Fatalf("value %d of %d is %v, want %v", i, len(data)/4, got, want)
		}
	}
	info, _ := os.ReadFile(strings.TrimSuffix(path, "dat") + "inf")
	lines := strings.Split(string(info), "\n")
	// At DM 71.02, 1500.1 MHz arrives 19.3746 ms before 1400.1 MHz.
	for number, want := range map[int]string{1: "x", 2: "Parkes", 5: "19:39:38.5600", 6: "-00:34:59.1000", 8: "60000.49999977575", 10: "50", 15: "71.02", 16: "1300.1", 18: "2"} {
		if line := lines[number-1]; !strings.HasPrefix(line[40:], "=  "+want) {
			t.Errorf("line %d is %q, want the value %s", number, line, want)
		}
	}
	m.Dedispersed.ReferenceMHz = 0
	if err := writeExport(t.Context(), path, m, 0, 51, c.source); err == nil || !strings.Contains(err.Error(), "out of step") {
		t.Errorf("adding channels that are not aligned gave %v", err)
	}
}

func TestAFailedExportLeavesTheOldFileAndNoOther(t *testing.T) {
	c := randomCodes(1, 8, 1, 1, 2, 8)
	m := c.meta(signal.Voltage, 1)
	path := export(t, "x.dada", m, 0, 8, c.source)
	dir := filepath.Dir(path)
	old, _ := os.ReadFile(path)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if err := writeExport(ctx, path, m, 0, 4, func(context.Context, signal.Box, []byte) error { cancel(); return nil }); !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled export gave %v", err)
	}
	if err := writeExport(t.Context(), path, m, 0, 4, func(context.Context, signal.Box, []byte) error { return errs.Corrupt }); !errors.Is(err, errs.Corrupt) {
		t.Errorf("a failed read gave %v", err)
	}
	for name, to := range map[string]int64{"x.dada": 9, "x.fil": 8, "x.dat": 8, "x.csv": 8} {
		if err := writeExport(t.Context(), filepath.Join(dir, name), m, 0, to, c.source); !errors.Is(err, errs.Invalid) {
			t.Errorf("exporting %d samples to %s gave %v", to, name, err)
		}
	}
	now, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(dir); len(entries) != 1 || !bytes.Equal(now, old) {
		t.Errorf("the directory holds %v", entries)
	}
}

func TestMirroredVoltagesAreCentredOnTheBandsEdge(t *testing.T) {
	for bw, want := range map[float64]string{16: `BW +32\n(?s:.*)FREQ +1400\n`, -16: `BW +-32\n(?s:.*)FREQ +1416\n`} {
		m := signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: 8, NChan: 1, NPol: 1, FreqMHz: 1408, BWMHz: bw, Rate: 32e6}
		file, _ := os.ReadFile(export(t, "x.dada", m, 0, 8, func(context.Context, signal.Box, []byte) error { return nil }))
		if !regexp.MustCompile(want).Match(file) {
			t.Errorf("%g MHz: the header is %.600s", bw, file)
		}
	}
}

func TestOnlyOversampledVoltagesAreExportedWithAFactor(t *testing.T) {
	for rate, want := range map[float64]bool{27e6: false, 32e6: true} {
		m := signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: 8, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 27, Rate: rate, Header: map[string]string{"OS_FACTOR": "32/27"}}
		file, _ := os.ReadFile(export(t, "x.dada", m, 0, 8, func(context.Context, signal.Box, []byte) error { return nil }))
		if bytes.Contains(file, []byte("OS_FACTOR")) != want {
			t.Errorf("%g Hz: the header is %.600s", rate, file)
		}
	}
}
