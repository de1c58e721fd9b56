package format

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// powerAt differs between all streams, and has a deviation of 1 in each.
func powerAt(stream int, at int64) float32 {
	return float32(10*stream) + float32((at*37+int64(stream))%101-50)/29
}

// detected has four products of powerAt.
func detected(kind signal.Kind, channels int, samples int64) Export {
	m := codes{samples: int(samples), channels: channels, pols: 4, dims: 1, bits: 32}.meta(kind, 40)
	return Export{Meta: m, To: samples, Feeds: "linear", Read: func(_ context.Context, box signal.Box, dst []byte) error {
		for i := range int64(len(dst) / 4) {
			signal.As[float32](dst)[i] = powerAt(box.Stream+int(i/box.Len()), box.From+i%box.Len())
		}
		return nil
	}}
}

func written(t *testing.T, e Export, name string) (file []byte, note string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	note, err := e.Write(t.Context(), path)
	if err == nil {
		file, err = os.ReadFile(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	return file, note
}

// lastRow returns the last of a file's SUBINT rows.
func lastRow(t *testing.T, file []byte, table subintTable, rows int64) subintRow {
	t.Helper()
	size := rows * table.rowBytes()
	if len(file)%fitsBlock != 0 {
		t.Fatalf("the file has %d bytes", len(file))
	}
	return table.row(file[int64(len(file)-len(fitsPadding(size)))-table.rowBytes():])
}

func float32At(b []byte, i int) float32 {
	return math.Float32frombits(binary.BigEndian.Uint32(b[4*i:]))
}
func float64At(b []byte, i int) float64 {
	return math.Float64frombits(binary.BigEndian.Uint64(b[8*i:]))
}

func TestSearchModeKeepsEveryProductAndTheLastSamples(t *testing.T) {
	const channels, length = 19, 32
	for bits, form := range map[int]byte{8: 'B', 32: 'E'} {
		e := detected(signal.Filterbank, channels, 9*length+20)
		e.Bits, e.From = bits, 10
		file, _ := written(t, e, "x.sf")
		row := lastRow(t, file, newSubintTable(e.Meta, 4, length, form), 10)
		if got := float64At(row.head, 1) * e.Meta.Rate; math.Abs(got-9.5*length) > 1e-9 {
			t.Errorf("the last row's middle is at sample %g", got)
		}
		for i := range 10 * 4 * channels {
			stream, got := i%(4*channels), float32(row.data[i])
			if bits == 32 {
				got = float32At(row.data, i)
			}
			got = got*float32At(row.scales, stream) + float32At(row.offsets, stream)
			if want := powerAt(stream%channels*4+stream/channels, int64(10+9*length+i/(4*channels))); math.Abs(float64(got-want)) > 0.007 {
				t.Fatalf("%d bits: value %d is %g, want %g", bits, i, got, want)
			}
		}
	}
}

// PRESTO ignores every row's offsets if the first row's are all 0, as the least values are if a recording begins with silence.
func TestEightBitSearchModeNeverHasAnOffsetOfZero(t *testing.T) {
	for _, values := range [][]float32{{0, 0, 0, 0}, {0, 0, 7, 9}} {
		codes := make([]byte, len(values))
		offset, scale := toBytes(codes, values)
		for i, code := range codes {
			if got := float32(code)*scale + offset; offset == 0 || math.Abs(float64(got-values[i])) > 0.02 {
				t.Errorf("%g of %g became %g, with an offset of %g", values[i], values, got, offset)
			}
		}
	}
}

func TestPRESTOCanOpenOnlyASIGPROCFileThatItReadsRightly(t *testing.T) {
	for _, c := range []struct {
		bits, asked, products int
		advice                string
	}{{0, 0, 1, "--products 4"}, {0, 4, 4, "--products 1"}, {8, 0, 4, "--products 1"}, {8, 1, 1, ""}} {
		e := detected(signal.Filterbank, 3, 100)
		e.Bits, e.Products = c.bits, c.asked
		file, note := written(t, e, "x.fil")
		header, data, _ := bytes.Cut(file, []byte("HEADER_END"))
		refused := bytes.Contains(header, []byte("\x06\x00\x00\x00period"))
		if len(data) != 300*c.products*cmp.Or(c.bits, 32)/8 || refused != (c.products > 1) || !strings.Contains(note, c.advice) || c.advice == "" && note != "" {
			t.Errorf("%+v has %d bytes, the header %q and the note %q", c, len(data), header, note)
		}
	}
}

func TestEightBitSIGPROCHasEvenNoiseInEveryProduct(t *testing.T) {
	const channels, samples = 3, 5000
	e := detected(signal.Filterbank, channels, samples)
	e.Bits = 8
	file, note := written(t, e, "x.fil")
	_, data, _ := bytes.Cut(file, []byte("HEADER_END"))
	if len(data) != 4*channels*samples || !strings.Contains(note, "--products 1") || strings.Contains(note, "clipped") {
		t.Fatalf("%d bytes, and the note %q", len(data), note)
	}
	for i, code := range data {
		product := i / channels % 4
		stream := (channels-1-i%channels)*4 + product
		// Uniform noise has its 84th percentile at 1.17 deviations.
		want := float32(64+product/2*64) + noiseCodes/1.17*(powerAt(stream, int64(i/(4*channels)))-float32(10*stream))
		if math.Abs(float64(float32(code)-want)) > 1.2 {
			t.Fatalf("code %d is %d, want %g", i, code, want)
		}
	}
}

// The wider profile has rows of more than a box.
func TestArchivesHaveTrueEpochsLengthsAndWeights(t *testing.T) {
	const bins, period = 4096, 0.0123
	for _, channels := range []int{3, archiveBoxBytes/(16*bins) + 2} {
		e := detected(signal.Profile, channels, 3*bins)
		m := &e.Meta
		m.Bins, m.Rate, m.Folded, e.From = bins, bins, 2.5, 2*bins
		m.Dedispersed = nil // so that no bin moves
		if channels == 3 {
			e.From = bins
		}
		whole := *m
		e.Timing = func(context.Context) (*recipe.Timing, error) {
			return recipe.NewTiming(recipe.Args{Output: signal.Profile, Period: period}, whole, whole.Start.AddSamples(-1, 1))
		}
		e.Weights = func(_ context.Context, box signal.Box, dst []float32) error {
			for i := range dst {
				dst[i] = float32(min(i%bins, 1) * (1 + (box.Stream+i/int(box.Len()))/4)) // bin 0 is empty
			}
			return nil
		}
		file, note := written(t, e, "x.ar")
		row := lastRow(t, file, newSubintTable(*m, 4, bins, 'I'), 3-e.From/bins)
		epoch := float64(e.From/bins) + float64At(row.head, 1)
		if float64At(row.head, 0) != 0.5 || math.Abs(epoch-2.25) > period/2 || math.Abs(math.Remainder(1+epoch, period)) > 1e-11 || note == "" {
			t.Errorf("the last row lasts %g s around %g s; the note is %q", float64At(row.head, 0), epoch, note)
		}
		for stream := range 4 * channels {
			channel := stream % channels
			if float64At(row.frequencies, channel) != m.ChannelFreq(channel) || math.Abs(float64(float32At(row.weights, channel))/float64(1+channel)-1) > 3e-4 {
				t.Fatalf("channel %d has the wrong frequency or weight", channel)
			}
			for _, bin := range []int{0, 1, bins - 1} {
				got := float32(int16(binary.BigEndian.Uint16(row.data[2*(stream*bins+bin):])))*float32At(row.scales, stream) + float32At(row.offsets, stream)
				want := powerAt(4*channel+stream/channels, int64(2*bins+bin))
				if bin == 0 {
					want = float32(10 * (4*channel + stream/channels))
				}
				if math.Abs(float64(got-want)) > 0.005 {
					t.Fatalf("%d channels: stream %d has %g in bin %d, want %g", channels, stream, got, bin, want)
				}
			}
		}
	}
}

func TestEightBitSIGPROCKeepsAPulseThatHasNoNoise(t *testing.T) {
	e := detected(signal.Filterbank, 2, 9000)
	e.Bits, e.Products, e.Read = 8, 1, func(_ context.Context, box signal.Box, dst []byte) error {
		clear(dst)
		for i := 0; box.From == 0 && i < box.Streams; i++ {
			signal.As[float32](dst)[int64(i)*box.Len()] = 1e-9
		}
		return nil
	}
	file, note := written(t, e, "x.fil")
	if _, data, _ := bytes.Cut(file, []byte("HEADER_END")); !bytes.HasPrefix(data, []byte{255, 255, 64, 64}) || note != "" {
		t.Errorf("the codes begin %v, and the note is %q", data[:4], note)
	}
}

func TestEightBitSIGPROCLevelsAChannelOfLittleWeight(t *testing.T) {
	e := detected(signal.Filterbank, 2, 5000)
	e.Bits, e.Products, e.Weights = 8, 1, func(_ context.Context, box signal.Box, dst []float32) error {
		for i := range dst {
			dst[i] = []float32{1, 0.3}[(box.Stream+i/int(box.Len()))/4]
		}
		return nil
	}
	file, _ := written(t, e, "x.fil")
	_, data, _ := bytes.Cut(file, []byte("HEADER_END"))
	for channel := range 2 {
		var codes []int
		for i := channel; i < len(data); i += 2 {
			codes = append(codes, int(data[i]))
		}
		slices.Sort(codes)
		if median, spread := codes[2500], codes[4200]-codes[800]; median < 63 || median > 65 || spread < 15 || spread > 17 {
			t.Errorf("channel %d has the median %d, and %d codes in two deviations", channel, median, spread)
		}
	}
}

func TestEightBitSIGPROCLevelsAChannelThatIsValidForAMoment(t *testing.T) {
	// The noise is first sought in a few stretches, of which one ends at sample 294,968.
	const samples = 1 << 19
	for _, valid := range [][2]int64{{300_000, 302_000}, {294_967, 296_967}} {
		e := detected(signal.Filterbank, 3, samples)
		e.Bits, e.Products, e.Weights = 8, 1, func(_ context.Context, box signal.Box, dst []float32) error {
			for i := range dst {
				channel, at := (box.Stream+i/int(box.Len()))/4, box.From+int64(i)%box.Len()
				if dst[i] = 0; channel == 1 && at >= valid[0] && at < valid[1] {
					dst[i] = 1
				}
			}
			return nil
		}
		file, _ := written(t, e, "x.fil")
		_, data, _ := bytes.Cut(file, []byte("HEADER_END"))
		var codes []int
		for i := valid[0]; i < valid[1]; i++ {
			codes = append(codes, int(data[3*i+1]))
		}
		slices.Sort(codes)
		if median, spread := codes[1000], codes[1680]-codes[320]; median < 63 || median > 65 || spread < 15 || spread > 17 {
			t.Errorf("valid in %v, the channel has the median %d, and %d codes in two deviations", valid, median, spread)
		}
	}
}

func TestAPartOfASpectrumIsNotIngestedAsTheWholeBand(t *testing.T) {
	for _, c := range []struct{ from, to int64 }{{0, 100}, {0, 50}, {50, 100}} {
		e := detected(signal.Spectrum, 1, 100)
		e.Meta.NPol, e.From, e.To = 1, c.from, c.to
		if file, note := written(t, e, "x.npy"); c.to-c.from == 100 {
			readAll(t, save(t, file), Overrides{}, 100)
		} else if wantRefusal(t, save(t, file), Overrides{}, "part of a spectrum"); note == "" {
			t.Errorf("bins %d to %d have no note", c.from, c.to)
		}
	}
}
