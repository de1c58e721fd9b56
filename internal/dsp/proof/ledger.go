package proof

import (
	"encoding/binary"
	"math"
	"math/cmplx"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// Ledger is one task's entries in the job's accounts. The zero value is empty.
// A task should touch only a few accounts.
type Ledger struct{ entries []entry }

// entry is encoded field by field, little-endian.
type entry struct {
	Account uint64
	Value   complex128
	Energy  float64
}

// Credit adds a sum to an account; a debit is the credit of its negative. Its
// energy is the square of its scale, as Agree defines that.
func (l *Ledger) Credit(account uint64, value complex128, energy float64) {
	i := slices.IndexFunc(l.entries, func(e entry) bool { return e.Account == account })
	if i < 0 {
		i, l.entries = len(l.entries), append(l.entries, entry{Account: account})
	}
	l.entries[i].Value += value
	l.entries[i].Energy += energy
}

// Proof returns the entries in the form that Balance reads.
func (l *Ledger) Proof() flow.Proof {
	proof, _ := binary.Append(nil, binary.LittleEndian, l.entries) // entries have a fixed size
	return proof
}

// Balance returns an errs.Corrupt error unless, over all the proofs, each
// account's credits Agree with its debits.
func Balance(proofs [][]flow.Proof) error {
	totals := map[uint64]entry{}
	size := binary.Size(entry{})
	for _, proof := range slices.Concat(proofs...) {
		if len(proof)%size != 0 {
			return Failed("a task's proof is cut short")
		}
		for b := range slices.Chunk(proof, size) {
			float := func(at int) float64 { return math.Float64frombits(binary.LittleEndian.Uint64(b[at:])) }
			account := binary.LittleEndian.Uint64(b)
			total := totals[account]
			totals[account] = entry{account, total.Value + complex(float(8), float(16)), total.Energy + float(24)}
		}
	}
	for _, total := range totals {
		// Both sides have entered the energy.
		if scale := math.Sqrt(total.Energy / 2); !Agree(total.Value, 0, scale) {
			return Failed("sums taken before and after an exchange differ by %.2g of their size", cmplx.Abs(total.Value)/scale)
		}
	}
	return nil
}

// Failed returns the errs.Corrupt error of a failed check.
func Failed(format string, args ...any) error {
	return errs.Corrupt.Errorf("the self-check failed, so no result was kept: "+format+"; run the job again, and test the nodes' memory if it recurs", args...)
}
