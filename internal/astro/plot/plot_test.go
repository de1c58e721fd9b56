package plot

import (
	"context"
	"errors"
	"fmt"
	"image/png"
	"math"
	"math/cmplx"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// formula returns a signal whose samples are a function of stream and time.
func formula(m signal.Meta, value func(stream int, i int64) complex128) Signal {
	return Signal{Meta: m, Name: "test", To: m.Samples, Read: func(_ context.Context, box signal.Box, dst []byte) error {
		if box.From < 0 || box.To > m.Samples {
			return fmt.Errorf("read of %+v is outside the signal", box)
		}
		values := signal.As[float32](dst)[:0]
		for stream := range box.Streams {
			for i := box.From; i < box.To; i++ {
				v := value(box.Stream+stream, i)
				values = append(values, []float32{float32(real(v)), float32(imag(v))}[:m.Coding.Values()]...)
			}
		}
		return nil
	}}
}

func voltages(samples int64, channels int, bw float64) signal.Meta {
	return signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: samples, NChan: channels, NPol: 1,
		FreqMHz: 1400, BWMHz: bw, Rate: math.Abs(bw) * 1e6 / float64(channels)}
}

func TestAToneIsDrawnAtItsSkyFrequency(t *testing.T) {
	for _, bw := range []float64{16, -16} {
		for _, form := range []string{"complex", "real", "mirrored", "transformed"} {
			// The tone is a quarter of a channel above the centre of channel 0, as sampled.
			m := voltages(4096, 2, bw)
			want := m.ChannelFreq(0) + m.ChannelBW()/4
			tone := func(i int64) complex128 { return cmplx.Rect(1, math.Pi*float64(i)/2) }
			measure := Signal.averageSpectrum
			switch form {
			case "real":
				m.Coding, m.Rate = signal.Float32, 2*m.Rate
				tone = func(i int64) complex128 { return cmplx.Rect(1, 0.75*math.Pi*float64(i)) }
			case "mirrored":
				m.Rate *= 2
				tone = func(i int64) complex128 { return complex(math.Cos(0.75*math.Pi*float64(i)), 0) }
			case "transformed":
				m.Kind, measure = signal.Spectrum, Signal.storedSpectrum
				tone = func(i int64) complex128 { return map[int64]complex128{1024: 1}[i] }
			}
			s := formula(m, func(stream int, i int64) complex128 { return tone(i) * complex(float64(1-stream), 0) })
			power, x, _, err := measure(s, t.Context(), &Figure{})
			if err != nil {
				t.Fatal(err)
			}
			got := x.at((float64(slices.Index(power, slices.Max(power))) + 0.5) / float64(len(power)))
			if math.Abs(got-want) > 0.01 {
				t.Errorf("%s, %g MHz wide: the tone is at %g MHz, want %g", form, bw, got, want)
			}
		}
	}
}

func TestAToneInAnyOfSeveralChannelsIsDrawnAtItsSkyFrequency(t *testing.T) {
	const samples, channel = 1 << 16, 2
	for _, bw := range []float64{16, -16} {
		for _, c := range []struct {
			name     string
			coding   signal.Coding
			rate     float64 // over the channel's width
			fromEdge bool    // frequency 0 is the channel's edge, and not its centre
		}{{"oversampled", signal.Complex64, 32.0 / 27, false}, {"real", signal.Float32, 2, true}, {"mirrored", signal.Complex64, 2, true}} {
			m := voltages(samples, 4, bw)
			m.Coding, m.Rate = c.coding, c.rate*m.Rate
			const bin = 23001
			want := m.ChannelFreq(channel) + m.ChannelBW()*c.rate*bin/samples
			if c.fromEdge {
				want -= m.ChannelBW() / 2
			}
			check := func(plot string, power []float64, x span, err error, within float64) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
				if got := x.at((float64(slices.Index(power, slices.Max(power))) + 0.5) / float64(len(power))); !(math.Abs(got-want) <= within) {
					t.Errorf("%s, %g MHz wide: the %s has the tone at %g MHz, want %g", c.name, bw, plot, got, want)
				}
			}
			s := formula(m, func(stream int, i int64) complex128 {
				return map[int]complex128{channel: cmplx.Rect(1, 2*math.Pi*bin*float64(i)/samples)}[stream]
			})
			power, x, _, err := s.averageSpectrum(t.Context(), &Figure{})
			check("spectrum", power, x, err, 0.01)

			g := s.newGridForImage()
			rows, err := s.power(t.Context(), g)
			x, _ = s.band(g)
			power = nil
			for _, row := range rows {
				power = append(power, mean(row))
			}
			check("waterfall", power, x, err, 0.08)

			m.Kind, m.Coding = signal.Spectrum, signal.Complex64
			s = formula(m, func(stream int, i int64) complex128 {
				return map[[2]int64]complex128{{channel, bin}: 1}[[2]int64{int64(stream), i}]
			})
			power, x, _, err = s.storedSpectrum(t.Context(), &Figure{})
			check("transform", power, x, err, 0.01)
		}
	}
}

func TestOnlyTheTransformOfPowerIsDrawnOneSided(t *testing.T) {
	for key, want := range map[string]bool{signal.DetectedKey: true, "STATE": false} {
		m := voltages(64, 1, 16)
		m.Kind, m.Header = signal.Spectrum, map[string]string{key: "1"}
		f, err := Spectrum(t.Context(), formula(m, func(int, int64) complex128 { return 1 }))
		if err != nil || strings.HasPrefix(f.Caption, "Bins 1 to 32 ") != want {
			t.Errorf("with %s in the header: %+v, %v", key, f, err)
		}
	}
}

func TestTheSpectrumOfStokesParametersIsThatOfTheFirst(t *testing.T) {
	m := voltages(64, 1, 16)
	m.Kind, m.Coding, m.NPol, m.Header = signal.Filterbank, signal.Float32, 4, map[string]string{"STATE": "Stokes"}
	s := formula(m, func(stream int, i int64) complex128 {
		return complex([]float64{2, float64(i % 4 / 2), 0, 0}[stream], 0)
	})
	if power, _, _, err := s.averageSpectrum(t.Context(), &Figure{}); err != nil || slices.Max(power) > 1e-9 {
		t.Errorf("a steady total power has the spectrum %v (%v)", power, err)
	}
}

func TestTheBrightestPulseIsFoundToTheSample(t *testing.T) {
	before, after := voltages(300000, 1, 16), voltages(290000, 1, 16)
	after.Start, after.Dedispersed = after.Start.AddSamples(4000, 16e6), &signal.Dedispersion{DM: 10, ReferenceMHz: 1400, Constant: 4149}
	pulses := map[int64]complex128{1000: 20, 222222: 30}
	f, err := Pulse(t.Context(), formula(before, func(int, int64) complex128 { return 1 }), formula(after, func(_ int, i int64) complex128 { return 1 + pulses[i] }))
	if err != nil || !strings.Contains(f.Caption, "sample 222222,") {
		t.Fatalf("got %+v, %v", f, err)
	}
	if x := f.panels[0].X; x.Min > -240 || x.Max < 244 {
		t.Errorf("the axis runs from %g to %g µs, and so misses some of the sweep", x.Min, x.Max)
	}
}

func TestAProfileIsDrawnFromTheRangeAskedFor(t *testing.T) {
	m := voltages(32, 1, 16)
	m.Kind, m.Coding, m.Bins, m.Rate = signal.Profile, signal.Float32, 8, 8
	s := formula(m, func(_ int, i int64) complex128 { return complex(float64(i/8), 0) })
	s.From, s.To = 16, 32
	if _, byTime, err := s.fold(t.Context()); err != nil || len(byTime) != 2 || byTime[0][0] != 2 || byTime[1][0] != 3 {
		t.Errorf("got %v, %v; want the last two sub-integrations", byTime, err)
	}
	if f, err := Profile(t.Context(), s); err != nil || f.Caption != "8 bins, 2 s from 1970-01-01T00:00:02Z" {
		t.Errorf("got %+v, %v", f, err)
	}
	s.From++
	if _, err := Profile(t.Context(), s); !errors.Is(err, errs.Invalid) {
		t.Errorf("part of a sub-integration gave %v", err)
	}
}

func TestAProfileWithNoBinsIsRefused(t *testing.T) {
	m := voltages(32, 1, 16)
	m.Kind, m.Coding = signal.Profile, signal.Float32
	if _, err := Profile(t.Context(), formula(m, func(int, int64) complex128 { return 1 })); !errors.Is(err, errs.Invalid) {
		t.Errorf("got %v, want a refusal", err)
	}
}

func TestAHugeSignalIsNotFetchedWhole(t *testing.T) {
	m := voltages(1<<40, 4096, 400)
	m.Coding = signal.Int8
	s := Signal{Meta: m, To: m.Samples}
	for _, g := range []grid{s.newGridForImage(), s.newGrid(searchColumns, 1, 1)} {
		if fetched := int64(g.columns) * g.taken * 4096; fetched > fetchValues || g.to() < m.Samples/100*99 || g.coverage() == "" {
			t.Errorf("%+v fetches %d samples", g, fetched)
		}
	}
	var fetched atomic.Int64
	s.Read = func(_ context.Context, box signal.Box, _ []byte) error { fetched.Add(box.Len()); return nil }
	if _, err := s.power(t.Context(), grid{width: 1 << 37, taken: 16, columns: 8, fine: 1, rows: 1}); err != nil || fetched.Load() != 8*16 {
		t.Errorf("fetched %d samples of each stream (%v), want %d", fetched.Load(), err, 8*16)
	}
}

func TestEveryKindOfSignalDrawsOrIsRefusedWhateverItsSize(t *testing.T) {
	draws := map[signal.Kind]string{signal.Voltage: "pulse spectrum waterfall", signal.Filterbank: "pulse spectrum waterfall", signal.Spectrum: "spectrum", signal.Profile: "profile"}
	for kind, want := range draws {
		for _, size := range [][2]int{{1, 1}, {2, 3}, {7, 1}, {600, 5}} {
			m := voltages(int64(size[0]), size[1], -16)
			input := formula(m, func(int, int64) complex128 { return 0 })
			if m.Kind, m.Dedispersed = kind, (&signal.Dedispersion{DM: 1, Constant: 4149}); kind == signal.Filterbank || kind == signal.Profile {
				m.Coding, m.NPol, m.Bins = signal.Float32, 4, min(size[0], 100)
			}
			s := formula(m, func(stream int, i int64) complex128 { return complex(float64(int64(stream)*i%7), 0) })
			for name, draw := range map[string]func(context.Context, Signal) (*Figure, error){"waterfall": Waterfall, "spectrum": Spectrum, "profile": Profile,
				"pulse": func(ctx context.Context, s Signal) (*Figure, error) { return Pulse(ctx, input, s) }} {
				f, err := draw(t.Context(), s)
				if allowed := strings.Contains(want, name); allowed != (err == nil) || !allowed && !errors.Is(err, errs.Invalid) {
					t.Fatalf("%s of a %s of %v: %v", name, kind, size, err)
				}
				for i := 0; err == nil && i < len(f.panels); i++ {
					if p := f.panels[i]; !(p.X.Min < p.X.Max && p.Y.Min < p.Y.Max) {
						t.Errorf("%s of a %s of %v: panel %d has an empty axis", name, kind, size, i)
					}
				}
			}
		}
	}
}

func TestFiguresAreSavedAsPNGAndSVG(t *testing.T) {
	spans := []api.Span{{Node: 3, End: 2}, {Node: 3, Start: 1, End: 3, Wasted: true}, {Node: 3, Stage: 1, Start: 2, End: 4}}
	if lane, count := lanes(spans); count != 2 || !slices.Equal(lane, []int{0, 1, 0}) {
		t.Errorf("lanes %v of %d", lane, count)
	}
	timeline, err := Timeline(api.Job{ID: "<j&>", Stages: []api.JobStage{{Name: "gather"}}}, spans)
	if err != nil {
		t.Fatal(err)
	}
	waterfall, err := Waterfall(t.Context(), formula(voltages(500, 1, 16), func(_ int, i int64) complex128 { return complex(float64(i%9), 0) }))
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := errors.Join(timeline.Save(filepath.Join(dir, "a.svg")), waterfall.Save(filepath.Join(dir, "b.png"))); err != nil {
		t.Fatal(err)
	}
	svg, _ := os.ReadFile(filepath.Join(dir, "a.svg"))
	for _, text := range []string{"&lt;j&amp;&gt;", "gather", "lost or outrun", "Time since submission (s)"} {
		if !strings.Contains(string(svg), text) {
			t.Errorf("the timeline lacks %q", text)
		}
	}
	picture, _ := os.ReadFile(filepath.Join(dir, "b.png"))
	if config, err := png.DecodeConfig(strings.NewReader(string(picture))); err != nil || config.Width != 1500 {
		t.Errorf("got %+v, %v", config, err)
	}
	if err := waterfall.Save(filepath.Join(dir, "c.gif")); !errors.Is(err, errs.Invalid) {
		t.Errorf("saving a GIF gave %v", err)
	}
}
