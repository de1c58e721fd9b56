package detect

import (
	"encoding/binary"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// tally is a task's proof. Seals guard each tile exactly; tallies guard what
// happens on either side of them.
type tally struct {
	// covered adds the mark of the end of each run of voltages, less that of
	// its start. Runs that cover a channel once leave only the outermost marks.
	covered uint64
	// energy is that of the voltages, and power the sum of what was made of
	// them. Parseval makes them equal.
	energy, power float64
	// weighed sums every value with a weight that depends on its cell. It is
	// the same before and after the exchange.
	weighed float64
}

const tallyBytes = 32

func (t tally) encode() flow.Proof {
	out := binary.LittleEndian.AppendUint64(nil, t.covered)
	for _, v := range []float64{t.energy, t.power, t.weighed} {
		out = binary.LittleEndian.AppendUint64(out, math.Float64bits(v))
	}
	return out
}

func decodeTally(p flow.Proof) (tally, error) {
	if len(p) != tallyBytes {
		return tally{}, proof.Failed("a task's proof of detection is %d bytes, not %d", len(p), tallyBytes)
	}
	number := func(i int) float64 { return math.Float64frombits(binary.LittleEndian.Uint64(p[8*i:])) }
	return tally{binary.LittleEndian.Uint64(p), number(1), number(2), number(3)}, nil
}

// golden is 2^64 over the golden ratio: its multiples spread evenly.
const golden = 0x9e3779b97f4a7c15

// mark hashes a place in a result.
func mark(seed uint64, result, channel int, at int64) uint64 {
	h := seed
	for _, v := range [...]uint64{uint64(result), uint64(channel), uint64(at), 0} {
		h = (h + v + 1) * golden
		h ^= h >> 32
	}
	return h
}

// cellForm counts the values in a cell. It starts with those of its output streams:
// one power, or two and then two cross terms.
type cellForm struct{ width, streams int }

func (d *Detector) form() cellForm { return cellForm{d.width, d.Products} }

// weigh adds consecutive cells of a row, from a sample on, to a tally.
func weigh[T float32 | float64](t *tally, form cellForm, row uint64, sample int64, cells []T) {
	draw := row + uint64(sample)*golden
	var allPower, weighed float64
	for ; len(cells) > 0; cells, draw = cells[form.width:], draw+golden {
		power, cross := float64(cells[0]), 0.0
		if form.streams == 4 {
			cell := (*[4]T)(cells)
			power, cross = power+float64(cell[1]), float64(cell[2])+float64(cell[3])
		}
		allPower += power
		weighed += float64(int64(draw>>11)) / (1 << 53) * (power + cross)
	}
	t.power, t.weighed = t.power+allPower, t.weighed+weighed
}

// Check takes the proofs of every Accumulator, by task, and those of the last
// stage. It returns errs.Corrupt unless every voltage was detected once and
// all its power reached the results.
func (d *Detector) Check(accumulated, reduced []flow.Proof) error {
	var covered uint64
	for i := range d.recipe.Results {
		for channel := range d.recipe.Input.NChan {
			frames := d.kept(i, channel)
			covered += mark(d.seed, i, channel, frames.to) - mark(d.seed, i, channel, frames.from)
		}
	}
	return checkTallies(accumulated, reduced, covered)
}

// checkTallies compares the tallies of a first and a last stage. Their marks must add up to covered.
func checkTallies(accumulated, reduced []flow.Proof, covered uint64) error {
	var before, after tally
	for task, p := range accumulated {
		t, err := decodeTally(p)
		if err != nil {
			return err
		}
		if err := Finite(t.power); err != nil {
			return err
		}
		if !Agree(t.energy, t.power, t.energy) {
			return proof.Failed("task %d detected a power of %g in voltages whose energy is %g", task, t.power, t.energy)
		}
		before.covered, before.power, before.weighed = before.covered+t.covered, before.power+t.power, before.weighed+t.weighed
	}
	for _, p := range reduced {
		t, err := decodeTally(p)
		if err != nil {
			return err
		}
		after.weighed += t.weighed
	}
	if before.covered != covered {
		return proof.Failed("some voltages were detected twice or not at all")
	}
	if !Agree(before.weighed, after.weighed, before.power) {
		return proof.Failed("the power sums came to %g before the exchange and %g after it", before.weighed, after.weighed)
	}
	return nil
}

// Agree reports whether two sums of powers differ only by rounding, at some scale.
func Agree(a, b, scale float64) bool {
	const tiny = 1e-25 // powers under float32's normal range lose digits, or vanish
	return proof.Agree(complex(a, 0), complex(b, 0), scale+tiny)
}

// Finite returns an errs.Invalid error unless a sum of powers is finite.
func Finite(power float64) error {
	if math.IsNaN(power) || math.IsInf(power, 0) {
		return errs.Invalid.Errorf("the signal's power is NaN or too large for float32: remove NaN and infinite samples, or scale the signal down")
	}
	return nil
}
