package reference

import (
	"context"
	"fmt"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// The largest relative L2 errors that results may have. Squaring a voltage
// doubles its error.
const (
	Tolerance         = 2e-6
	DetectedTolerance = 2 * Tolerance
)

// Report says how far a result is from the reference.
type Report struct {
	// RelL2 is the norm of the difference over the norm of the reference. If a
	// stored response removes most of the signal, it is over the input's norm
	// times the response's largest size instead.
	RelL2     float64 `json:"rel_l2"`
	Tolerance float64 `json:"tolerance"`
	Values    int64   `json:"values"` // compared, over all streams
}

// Err returns an errs.Corrupt error unless the result is within the tolerance.
func (r Report) Err() error {
	if r.RelL2 <= r.Tolerance {
		return nil
	}
	return errs.Corrupt.Errorf("the result differs from the float64 reference by %.3g, and the tolerance is %g", r.RelL2, r.Tolerance)
}

func (j *job) verify(ctx context.Context, stored Reader) (Report, error) {
	if err := j.run(ctx, j.compareWith(stored)); err != nil {
		return Report{}, err
	}
	if most := j.inputEnergy * j.responsePeak; j.result.Detection == nil && j.norm < most/2 {
		j.norm = most
	}
	return j.report()
}

// compareWith returns a sink that compares its values with the stored ones.
func (j *job) compareWith(stored Reader) sink {
	return func(ctx context.Context, box signal.Box, want []complex128) error {
		got, release := j.buffer(int64(len(want)))
		defer release()
		if err := j.readResult(ctx, stored, box, got); err != nil {
			return err
		}
		j.compare(got, want)
		return nil
	}
}

func (j *job) readResult(ctx context.Context, stored Reader, box signal.Box, dst []complex128) error {
	if err := decode(ctx, stored, j.result.Meta.Coding, box, dst); err != nil {
		return fmt.Errorf("reading the result: %w", err)
	}
	return nil
}

func (j *job) compare(got, want []complex128) {
	var wrong, norm float64
	for i, v := range want {
		wrong, norm = wrong+power(got[i]-v), norm+power(v)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.wrong, j.norm, j.compared = j.wrong+wrong, j.norm+norm, j.compared+int64(len(want))
}

// report sums up what has been compared.
func (j *job) report() (Report, error) {
	wrong, norm := j.wrong, j.norm
	report := Report{Tolerance: Tolerance, Values: j.compared}
	if j.result.Detection != nil {
		report.Tolerance = DetectedTolerance
	}
	switch {
	case math.IsNaN(norm) || math.IsInf(norm, 0):
		return report, errs.Invalid.Errorf("the input holds NaN or infinite samples, so it has no reference: ingest it again without them")
	case math.IsNaN(wrong) || math.IsInf(wrong, 0):
		return report, errs.Corrupt.Errorf("the result holds NaN or infinite samples, and the reference has none")
	case norm > 0:
		report.RelL2 = math.Sqrt(wrong / norm)
	case wrong > 0:
		report.RelL2 = 1
	}
	return report, nil
}
