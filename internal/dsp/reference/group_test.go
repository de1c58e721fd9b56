package reference_test

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

func TestManyShortStreamsAreReadTogether(t *testing.T) {
	m := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 64, NChan: 512, NPol: 2, FreqMHz: 1400, BWMHz: 1, Rate: 1e6 / 512}
	in := flowtest.Signal{Meta: m, Data: make([]byte, 2*64*1024)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(in.Data)
	r, err := recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, DMs: []float64{1}, Output: signal.Filterbank, Products: 4}, m, nil)
	if err != nil {
		t.Fatal(err)
	}
	want, err := reference.Compute(t.Context(), r, 0, in.Read, nil)
	if err != nil {
		t.Fatal(err)
	}
	values := make([]float32, len(want))
	for i, v := range want {
		values[i] = float32(real(v))
	}
	var reads atomic.Int64
	counted := func(s flowtest.Signal) reference.Reader {
		return func(ctx context.Context, box signal.Box, dst []byte) error {
			reads.Add(1)
			return s.Read(ctx, box, dst)
		}
	}
	report, err := reference.Verify(t.Context(), r, 0, counted(in), nil, counted(flowtest.Signal{Meta: r.Results[0].Meta, Data: signal.As[byte](values)}))
	if err != nil || report.Err() != nil || report.Values != int64(len(want)) || reads.Load() != 3 {
		t.Errorf("%+v and %v, after %d reads of the input, the result and its weights", report, err, reads.Load())
	}
}
