package search_test

import (
	"context"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// burst is noise of some times the usual power, for some seconds. Its time is its middle at the band's centre.
type burst struct{ time, dm, width, power float64 }

// recording is half a second of 2 MHz at 400 MHz. Its bursts are dispersed by no code of the product's.
type recording struct {
	flowtest.Signal
	gaps []signal.Gap
}

const seconds = 0.524288

var bursts = []burst{{0.1, 30, 256e-6, 1.2}, {0.2621, 71, 1e-3, 0.5}, {0.4, 50, 64e-6, 4}}

// sparks would hide the first and the last of those, if they were taken for noise.
var sparks = []burst{{0.05, 0, 2e-3, 40}, {0.44, 0, 1e-3, 40}}

func record(channels int, bandMHz float64, bursts ...burst) *recording {
	m := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: int64(1 << 20 / channels), NChan: channels, NPol: 1, FreqMHz: 400, BWMHz: bandMHz, Rate: 2e6 / float64(channels)}
	random := rand.New(rand.NewPCG(uint64(channels), 2))
	normal := func() complex128 { return complex(random.NormFloat64(), random.NormFloat64()) }
	r, length := &recording{Signal: flowtest.Signal{Meta: m}}, 1<<16/channels
	transform := fourier.NewCmplxFFT(length)
	for channel := range channels {
		x := make([]complex128, m.Samples)
		for _, b := range bursts {
			y, n := make([]complex128, length), int(b.width*m.Rate)
			for i := range n {
				y[(length-n)/2+i] = normal() * complex(math.Sqrt(b.power)/float64(length), 0)
			}
			for k := range transform.Coefficients(y, y) {
				sideband := math.Copysign(1, bandMHz)
				mhz := m.ChannelFreq(channel) + sideband*transform.Freq(k)*m.Rate/1e6
				turns := 1e6 / 2.41e-4 * b.dm * (1/mhz + mhz/(400*400))
				y[k] *= cmplx.Rect(1, 2*math.Pi*sideband*turns)
			}
			for i, v := range transform.Sequence(y, y) {
				if at := int(b.time*m.Rate) - length/2 + i; 0 <= at && at < len(x) {
					x[at] += v
				}
			}
		}
		for _, v := range x {
			v = 10 * (v + normal())
			r.Data = append(r.Data, byte(int8(max(-127, min(math.Round(real(v)), 127)))), byte(int8(max(-127, min(math.Round(imag(v)), 127)))))
		}
	}
	return r
}

// lose makes a gap in every stream.
func (r *recording) lose(from, to float64) {
	g := signal.Gap{Streams: r.Meta.Streams(), From: int64(from * r.Meta.Rate), To: int64(to * r.Meta.Rate)}
	for stream := range int64(g.Streams) {
		clear(r.Data[2*stream*r.Meta.Samples:][2*g.From : 2*g.To])
	}
	r.gaps = append(r.gaps, g)
}

// floats returns a recording as small floats, whose gaps are only zeros.
func (r *recording) floats() *recording {
	m, values := r.Meta, make([]float32, len(r.Data))
	for i, v := range r.Data {
		values[i] = 1e-4 * float32(int8(v))
	}
	m.Coding = signal.Complex64
	return &recording{Signal: flowtest.Signal{Meta: m, Data: signal.As[byte](values)}}
}

// amplify multiplies the floats of the channels [first, end), between two times.
func (r *recording) amplify(from, to float64, gain float32, first, end int64) {
	for channel := first; channel < end; channel++ {
		x := signal.As[complex64](r.Data)[channel*r.Meta.Samples:]
		for i := int(from * r.Meta.Rate); i < int(to*r.Meta.Rate); i++ {
			x[i] *= complex(gain, 0)
		}
	}
}

func (r *recording) resolve(t testing.TB, args recipe.Args) *recipe.Recipe {
	t.Helper()
	args.Op = recipe.Search
	job, err := recipe.Resolve(args, r.Meta, nil)
	if err == nil && r.gaps != nil {
		err = job.SetGaps(func(_ context.Context, box signal.Box) ([]signal.Gap, error) {
			return signal.ClipGaps(nil, r.gaps, box), nil
		})
	}
	check(t, err)
	return job
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func program(t testing.TB, job *recipe.Recipe, shape flow.Shape) flow.Program {
	t.Helper()
	p, err := method.All[0].Program(job, shape)
	check(t, err)
	return p
}

var usualShape = flow.Shape{Tasks: 2, TaskMemory: 256 << 20, Seed: 1}

// run runs a job whole, and holds the search's stages to the memory that they state.
func (r *recording) run(t *testing.T, job *recipe.Recipe, shape flow.Shape) *flowtest.Outcome {
	t.Helper()
	p := program(t, job, shape)
	out, err := flowtest.Run(p, []flowtest.Signal{r.Signal}, []signal.Meta{job.Results[0].Meta}, flowtest.Tamper{})
	check(t, err)
	for i, stage := range p.Stages() {
		if used := out.Used[i].Memory; used > stage.Memory {
			t.Errorf("a task of %s held %d bytes, and should hold %d", stage.Name, used, stage.Memory)
		}
	}
	return out
}

func (r *recording) verify(t *testing.T, job *recipe.Recipe, result flowtest.Signal) error {
	report, err := reference.Verify(t.Context(), job, 0, r.Read, nil, result.Read)
	if err != nil {
		return err
	}
	return report.Err()
}

func rowsOf(t *testing.T, table flowtest.Signal) []signal.Pulse {
	t.Helper()
	rows, err := signal.ReadPulses(t.Context(), table.Meta, table.Read)
	check(t, err)
	return rows
}

// expect demands a row for each burst, and no other.
func (r *recording) expect(t *testing.T, table flowtest.Signal, want ...burst) {
	t.Helper()
	rows := rowsOf(t, table)
	if len(rows) != len(want) {
		t.Fatalf("found %+v, want %+v", rows, want)
	}
	for i, b := range want {
		p := rows[i]
		if late := table.Meta.Start.Sub(r.Meta.Start) + p.Time - b.time; math.Abs(late) > b.width/2 || math.Abs(p.DM-b.dm)*260e-6 > b.width || p.Width < b.width/2 || p.Width > 2*b.width {
			t.Errorf("found %+v, %g s late, want %+v", p, late, b)
		}
	}
}
