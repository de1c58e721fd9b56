package format

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Source fills dst with a box of a signal in its plain coding. It is called
// concurrently.
type Source = func(ctx context.Context, box signal.Box, dst []byte) error

// An export holds at most exportWorkers boxes of about exportBoxBytes.
// Boxes are large because each touches every piece of a result stored in stripes.
const (
	exportWorkers  = 4
	exportBoxBytes = 64 << 20
)

// output is a file format applied to one signal: a header, then the same number
// of bytes for each time step.
type output struct {
	header    []byte
	samples   int64
	stepBytes int64
	// encode turns n time steps into the file's bytes. Their rows start stride
	// bytes apart in src.
	encode func(dst, src []byte, n, stride int64)
	// trailer, if set, returns what follows the samples.
	trailer func(*filling) ([]byte, error)
	// sidecar, if set, returns the content of a second file at sidecarPath.
	sidecar     func(*filling) []byte
	sidecarPath string
}

// outputs holds the writers by extension. The Meta that one is given covers just
// the exported range, in the plain coding.
var outputs = map[string]func(m signal.Meta, path string) (output, error){
	".dada": dadaOutput,
	".npy":  npyOutput,
	".fil":  filterbankOutput,
	".dat":  prestoOutput,
}

// Export writes samples [from, to) of a signal to path, in the format that its
// extension names. The file appears whole or not at all.
func Export(ctx context.Context, path string, m signal.Meta, from, to int64, read Source) error {
	return exportFilled(ctx, path, m, from, to, read, &filling{})
}

func exportFilled(ctx context.Context, path string, m signal.Meta, from, to int64, read Source, filled *filling) error {
	prepare, ok := outputs[strings.ToLower(filepath.Ext(path))]
	if !ok {
		return errs.Invalid.Errorf("cannot tell a format from the name %q; end it in one of %s", path, strings.Join(slices.Sorted(maps.Keys(outputs)), ", "))
	}
	if from < 0 || to <= from || to > m.Samples {
		return errs.Invalid.Errorf("samples %d to %d are not within the signal's %d; change --start or --samples", from, to, m.Samples)
	}
	m.Samples, m.Coding = to-from, m.Coding.Plain()
	if from > 0 && m.Kind != signal.Spectrum {
		m.Start = m.Start.AddSamples(from, m.Rate)
	}
	out, err := prepare(m, path)
	if err != nil {
		return err
	}
	file, err := newPending(path)
	if err != nil {
		return err
	}
	defer file.discard()
	if err := out.writeSamples(ctx, file, m, from, read); err != nil {
		return err
	}
	if out.trailer != nil {
		trailer, err := out.trailer(filled)
		if err != nil {
			return err
		}
		if err := file.writeAt(trailer, int64(len(out.header))+out.samples*out.stepBytes); err != nil {
			return err
		}
	}
	// The header goes last, so that not even the temporary file of a killed
	// export can be taken for a result.
	if err := file.writeAt(out.header, 0); err != nil {
		return err
	}
	if out.sidecar == nil {
		return file.finish()
	}
	// The old sidecar must never be seen beside the new samples.
	if err := os.Remove(followLinks(out.sidecarPath)); err != nil && !os.IsNotExist(err) {
		return fileError(err)
	}
	if err := file.finish(); err != nil {
		return err
	}
	return WriteFile(out.sidecarPath, out.sidecar(filled))
}

func (out output) writeSamples(ctx context.Context, file *pending, m signal.Meta, from int64, read Source) error {
	size := m.Coding.Bytes(1)
	length := max(exportBoxBytes/(size*int64(m.Streams())), 64)
	piece := max(4*pieceBytes/max(out.stepBytes, size*int64(m.Streams())), 64)
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(exportWorkers)
	for at := int64(0); at < out.samples && running.Err() == nil; at += length {
		group.Go(func() error {
			n := min(length, out.samples-at)
			rows, encoded := memory.Get(int(n*size)*m.Streams()), memory.Get(int(piece*out.stepBytes))
			defer rows.Release()
			defer encoded.Release()
			if err := read(running, m.Range(from+at, from+at+n), rows.Bytes); err != nil {
				return err
			}
			for i := int64(0); i < n; i += piece {
				steps := min(piece, n-i)
				data := encoded.Bytes[:steps*out.stepBytes]
				out.encode(data, rows.Bytes[i*size:], steps, n*size)
				if err := file.writeAt(data, int64(len(out.header))+(at+i)*out.stepBytes); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// interleaved returns the output whose samples are in time, channel,
// polarisation order, in m's own coding or as floats.
func interleaved(m signal.Meta, header []byte, coding signal.Coding) output {
	streams, bits := int64(m.Streams()), m.Coding.SampleBits()
	weave := func(dst, src []byte, n, stride int64) {
		transpose(grid{data: dst, row: streams * bits, column: bits}, grid{data: src, row: 8 * stride, column: bits}, streams, n, bits)
	}
	out := output{header: header, samples: m.Samples, stepBytes: streams * coding.Bytes(1), encode: weave}
	if coding.Bits != m.Coding.Bits {
		out.encode = func(dst, src []byte, n, stride int64) {
			codes := memory.Get(int(streams * m.Coding.Bytes(n)))
			defer codes.Release()
			weave(codes.Bytes, src, n, stride)
			m.Coding.Decode(signal.As[float32](dst), codes.Bytes, 0)
		}
	}
	return out
}

func requireFilterbank(m signal.Meta, extension string) error {
	if m.Kind != signal.Filterbank {
		return errs.Invalid.Errorf("%s holds detected power against time, and this signal is a %s; export the result of dedisperse --output filterbank, or export to .npy", extension, m.Kind)
	}
	return nil
}

// addIntensity adds a channel's total power to sum. Its rows start stride bytes
// apart in src.
func addIntensity(sum []float32, m signal.Meta, channel int, src []byte, stride int64) {
	for product := range m.PowerPols() {
		for i, v := range signal.As[float32](src[int64(channel*m.NPol+product)*stride:])[:len(sum)] {
			sum[i] += v
		}
	}
}
