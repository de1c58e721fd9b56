package proof

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Below 1.2e-38 a float32 starts to lose digits, and no sum shows it, since both
// sides of a check lose them alike.
const (
	// leastScaled is the least amplitude once it is divided by the transform's length.
	leastScaled = 1e-37
	// leastDetected is the least amplitude that is to be squared.
	leastDetected = 1e-17
)

// amplitudes adds to a program the check that its inputs are not too small.
type amplitudes struct {
	flow.Program
	recipe *recipe.Recipe
	floats [2]bool // whether the signal, and the response, hold floats
}

// level is what a task has read of the signal, and of the response. It ends the task's proof.
type level [2]struct{ Energy, Values float64 }

// WithAmplitudes returns a program whose Check also fails, with errs.Invalid, if
// the inputs are too small for float32 to give a result within the tolerance. The program
// must read the stored signal: what a view or a filter makes of samples that are too small may be all zeros.
func WithAmplitudes(p flow.Program, r *recipe.Recipe) flow.Program {
	stored, _ := r.Stored(r.Input.Range(0, 1))
	floats := [2]bool{stored.Coding.Bits == 32, r.SecondInput() != nil && r.SecondInput().Coding.Bits == 32}
	if !floats[0] && !floats[1] {
		return p // whole numbers are never too small
	}
	return amplitudes{p, r, floats}
}

// meter measures what a task reads.
type meter struct {
	flow.Env
	floats [2]bool
	level  level
}

func (m *meter) Read(ctx context.Context, r flow.Read, dst []byte) error {
	if err := m.Env.Read(ctx, r, dst); err != nil || !m.floats[r.Input] {
		return err
	}
	l, vecs := &m.level[r.Input], fft.Vecs(dst)
	l.Energy += fft.Energy(vecs)
	for _, v := range signal.As[float32](dst[len(vecs)*fft.VecBytes:]) {
		l.Energy += float64(v) * float64(v)
	}
	l.Values += float64(len(dst) / 4)
	return nil
}

func (a amplitudes) Run(ctx context.Context, task flow.Task, env flow.Env) (flow.Proof, error) {
	m := &meter{Env: env, floats: a.floats}
	proof, err := a.Program.Run(ctx, task, m)
	if err != nil {
		return nil, err
	}
	return binary.Append(proof, binary.LittleEndian, m.level)
}

func (a amplitudes) Check(proofs [][]flow.Proof) error {
	var total level
	inner := make([][]flow.Proof, len(proofs))
	for stage := range proofs {
		for _, proof := range proofs[stage] {
			var l level
			at := max(0, len(proof)-binary.Size(l))
			if _, err := binary.Decode(proof[at:], binary.LittleEndian, &l); err != nil {
				return Failed("a task's proof is cut short")
			}
			for i := range l {
				total[i].Energy += l[i].Energy
				total[i].Values += l[i].Values
			}
			inner[stage] = append(inner[stage], proof[:at])
		}
	}
	if err := a.checkLevel(total); err != nil {
		return err
	}
	return a.Program.Check(inner)
}

func (a amplitudes) checkLevel(total level) error {
	rms := [2]float64{1, 1}
	for i, l := range total {
		if l.Values > 0 {
			rms[i] = math.Sqrt(l.Energy / l.Values)
		}
	}
	product, least := rms[0]*rms[1], leastScaled*float64(a.recipe.Length)
	tooSmall := func(what string, amplitude, least float64) error {
		return errs.Invalid.Errorf("%s has an amplitude of %.2g, too small for float32 to keep this job within its tolerance: scale it up to %.2g or more, and ingest it again", what, amplitude, least)
	}
	result := "the signal"
	if a.floats[1] {
		result = "the signal times the response"
	}
	switch {
	case product == 0: // and so is the result, exactly
	case a.recipe.Args.Output.Detected() && product < leastDetected:
		return tooSmall(result, product, leastDetected)
	case rms[0] < least:
		return tooSmall("the signal", rms[0], least)
	case rms[1] < least:
		return tooSmall("the response", rms[1], least)
	case product < least:
		return tooSmall(result, product, least)
	}
	return nil
}
