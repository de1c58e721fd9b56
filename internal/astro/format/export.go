package format

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// Source fills dst with a box of a signal in its plain coding. It is called
// concurrently.
type Source = func(ctx context.Context, box signal.Box, dst []byte) error

// An export holds at most exportWorkers boxes of up to about exportBoxBytes.
const (
	exportWorkers  = 4
	exportBoxBytes = 64 << 20
)

// Export is samples [From, To) of a signal, and how to write them.
type Export struct {
	Meta     signal.Meta
	From, To int64
	Read     Source
	// Striped says that the signal is stored in stripes, so that any read touches all its pieces.
	Striped bool
	// Gaps and Weights are nil if all samples are valid.
	Gaps    signal.GapReader
	Weights weight.Reader
	// KeepsWeights is as in api.SignalInfo.
	KeepsWeights bool
	// Timing is called for a format that ties a profile's phases to times.
	Timing func(context.Context) (*recipe.Timing, error)

	// Bits is 8 or 32, and Products is 1 for the total power or else all. 0 is the format's default.
	Bits, Products int
	// Feeds says whether they are linear or circular, for PSRFITS of a signal whose header does not.
	Feeds string
	// InSeries makes a DADA file one of a series, which has the whole signal's start and an offset.
	InSeries bool
	// Simulated says that no telescope pointed anywhere, so a DADA file may lack a position with no note.
	Simulated bool

	// summedChannels, unless it is 0, is how many channels were added up to make the signal's one.
	summedChannels int
}

// exporting is an Export under way. Its Meta describes just the exported range, in the plain coding.
type exporting struct {
	Export
	path   string
	files  fileSet
	whole  signal.Meta
	filled filling
	// unfilled is Read as it was before its gaps were filled.
	unfilled Source
	// lacksGaps is as in description.
	lacksGaps bool
	notes     []string
}

func (e *exporting) note(format string, args ...any) {
	e.notes = append(e.notes, fmt.Sprintf(format, args...))
}

// read and weights count samples from the first that is exported.
func (e *exporting) read(ctx context.Context, box signal.Box, dst []byte) error {
	return e.Read(ctx, box.Moved(0, e.From), dst)
}

func (e *exporting) weights(ctx context.Context, box signal.Box, dst []float32) error {
	if e.Weights == nil {
		signal.FillOnes(dst)
		return nil
	}
	return e.Weights(ctx, box.Moved(0, e.From), dst)
}

func (e *exporting) products(usual int) int { return cmp.Or(e.Products, usual) }

// output is a file format applied to one signal: a header, then the same number
// of bytes for each step in time.
type output struct {
	header  []byte
	samples int64
	// A step is one sample, unless stepSamples is set. Then the last may be short of samples.
	stepSamples, stepBytes int64
	// encode turns whole steps into the file's bytes.
	encode func(dst []byte, src rowsOf)
	// write, if set, writes all the steps in place of encode.
	write func(context.Context, *pending) error
	// trailer, if set, returns what follows the samples.
	trailer func() ([]byte, error)
	// sidecar, if set, returns the content of a second file at sidecarPath.
	sidecar     func() []byte
	sidecarPath string
}

// writer is a format to export.
type writer struct {
	prepare        func(context.Context, *exporting) (output, error)
	bits, products bool // it takes those options
}

// outputs holds the writers by extension.
var outputs = map[string]writer{
	".dada": {prepare: dadaOutput},
	".npy":  {prepare: npyOutput},
	".fil":  {prepare: filterbankOutput, bits: true, products: true},
	".sf":   {prepare: searchOutput, bits: true, products: true},
	".dat":  {prepare: prestoOutput},
	".ar":   {prepare: archiveOutput, products: true},
}

// Write writes the file at path, in the format that its extension names. It and any file
// beside it appear whole or not at all. The note says what was done about values that it can't hold.
func (x Export) Write(ctx context.Context, path string) (note string, err error) {
	return WriteAll(ctx, func(yield func(string, Export) bool) { yield(path, x) })
}

// WriteAll is Write for several exports, by their paths. No file is replaced until all have been written. The first note stands for the rest.
func WriteAll(ctx context.Context, exports iter.Seq2[string, Export]) (note string, _ error) {
	var all fileSet
	defer all.discard()
	for path, x := range exports {
		noted, err := x.stage(ctx, path, &all)
		if err != nil {
			return "", err
		}
		note = cmp.Or(note, noted)
	}
	return note, all.publish()
}

// stage writes an export under hidden names, and adds its files to a set.
func (x Export) stage(ctx context.Context, path string, all *fileSet) (note string, err error) {
	extension := strings.ToLower(filepath.Ext(path))
	w, ok := outputs[extension]
	switch m := x.Meta; {
	case !ok:
		return "", errs.Invalid.Errorf("cannot tell a format from the name %q; end it in one of %s", path, strings.Join(slices.Sorted(maps.Keys(outputs)), ", "))
	case m.Kind == signal.Series && extension != ".npy":
		return "", errs.Invalid.Errorf("a search's series cannot be written to %q; end the name in .dat or .npy", path)
	case x.From < 0 || x.To <= x.From || x.To > m.Samples:
		return "", errs.Invalid.Errorf("samples %d to %d are not within the signal's %d; change --start or --samples", x.From, x.To, m.Samples)
	case x.Bits != 0 && !w.bits || x.Products != 0 && !w.products:
		return "", errs.Invalid.Errorf("--bits is for .fil and .sf, and --products for those and .ar; leave it out for %s", extension)
	case x.Bits != 0 && x.Bits != 8 && x.Bits != 32:
		return "", errs.Invalid.Errorf("--bits is %d; give 8 or 32", x.Bits)
	case x.Products != 0 && x.Products != 1 && x.Products != m.NPol:
		return "", errs.Invalid.Errorf("--products is %d; give 1 for the total power, or the signal's own %d", x.Products, m.NPol)
	}
	e := &exporting{Export: x, path: path, whole: x.Meta, unfilled: x.Read, filled: filling{first: x.From}}
	m := &e.Meta
	if m.Folded > 0 && m.Kind != signal.Spectrum {
		m.Folded = m.SecondsBefore(x.To) - m.SecondsBefore(x.From)
	}
	m.Samples, m.Coding = x.To-x.From, m.Coding.Plain()
	if x.From > 0 && m.Kind != signal.Spectrum {
		m.Start = m.Start.AddSamples(x.From, m.Rate)
	}
	if extension == ".npy" {
		err = e.writeNPY(ctx, w)
	} else {
		err = e.writeFilled(ctx, w)
	}
	if err == nil {
		err = e.files.close()
	}
	all.files, all.stale = append(all.files, e.files.files...), append(all.stale, e.files.stale...)
	return strings.Join(e.notes, "; "), err
}

// write makes the file at e.path, and any sidecar, under hidden names. They are then in e.files.
func (e *exporting) write(ctx context.Context, w writer) error {
	out, err := w.prepare(ctx, e)
	if err != nil {
		return err
	}
	file, err := e.files.add(e.path)
	if err != nil {
		return err
	}
	if out.stepSamples = max(1, out.stepSamples); out.write != nil {
		err = out.write(ctx, file)
	} else {
		err = out.writeSamples(ctx, file, e)
	}
	if err != nil {
		return err
	}
	if out.trailer != nil {
		trailer, err := out.trailer()
		if err != nil {
			return err
		}
		if err := file.writeAt(trailer, out.offsetOf(out.samples)); err != nil {
			return err
		}
	}
	// The header goes last, so that not even the temporary file of a killed
	// export can be taken for a result.
	if err := file.writeAt(out.header, 0); err != nil {
		return err
	}
	if out.sidecar == nil {
		return nil
	}
	sidecar, err := e.files.add(out.sidecarPath)
	if err != nil {
		return err
	}
	return sidecar.writeAt(out.sidecar(), 0)
}

// bytesOf returns the size of the steps that hold some samples.
func (out output) bytesOf(samples int64) int64 {
	return (samples + out.stepSamples - 1) / out.stepSamples * out.stepBytes
}

// offsetOf returns where the step that begins with a sample is in the file.
func (out output) offsetOf(sample int64) int64 { return int64(len(out.header)) + out.bytesOf(sample) }

// boxBytes returns how much to read at a time. With small boxes, writing starts soon and ends soon after reading.
// But they would take only slivers of stripes, or of many streams' rows.
func (e *exporting) boxBytes() int64 {
	const leastRow = 256 << 10
	if e.Striped {
		return exportBoxBytes
	}
	return min(exportBoxBytes, max(exportBoxBytes/2, leastRow*int64(e.Meta.Streams())))
}

func (out output) writeSamples(ctx context.Context, file *pending, e *exporting) error {
	m := e.Meta
	size := m.Coding.Bytes(1)
	// samplesIn returns how many samples, in whole steps, take about some bytes as read or as written.
	samplesIn := func(bytes int64) int64 {
		samples := max(bytes/max(out.stepBytes/out.stepSamples, size*int64(m.Streams())), 64)
		return max(1, samples/out.stepSamples) * out.stepSamples
	}
	piece := samplesIn(4 * pieceBytes)
	return inParallel(ctx, boxesOf(m.Range(0, 0), out.samples, samplesIn(e.boxBytes())), func(ctx context.Context, box signal.Box) error {
		n := box.Len()
		rows, encoded := memory.Get(int(n*size)*m.Streams()), memory.Get(int(out.bytesOf(piece)))
		defer rows.Release()
		defer encoded.Release()
		if err := e.read(ctx, box, rows.Bytes); err != nil {
			return err
		}
		disk.Reserve(file.file.File, out.offsetOf(box.From), out.offsetOf(box.To))
		for i := int64(0); i < n; i += piece {
			src := rowsOf{rows.Bytes, box.From, n, n * size}.part(i, piece, size)
			data := encoded.Bytes[:out.bytesOf(src.n)]
			out.encode(data, src)
			if err := file.writeAt(data, out.offsetOf(src.first)); err != nil {
				return err
			}
		}
		return nil
	})
}

// boxesOf cuts the first samples of a box's streams into boxes of some length.
func boxesOf(streams signal.Box, samples, length int64) iter.Seq[signal.Box] {
	return func(yield func(signal.Box) bool) {
		for streams.From = 0; streams.From < samples; streams.From += length {
			if streams.To = min(streams.From+length, samples); !yield(streams) {
				return
			}
		}
	}
}

// inParallel works on exportWorkers boxes at a time, until one fails.
func inParallel(ctx context.Context, boxes iter.Seq[signal.Box], work func(context.Context, signal.Box) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(exportWorkers)
	for box := range boxes {
		if running.Err() != nil {
			break
		}
		group.Go(func() error { return work(running, box) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
