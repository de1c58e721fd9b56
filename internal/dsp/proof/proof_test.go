package proof

import (
	"errors"
	"math"
	"math/cmplx"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

func TestBalance(t *testing.T) {
	for name, c := range map[string]struct {
		account uint64
		value   complex128
		energy  float64
		ok      bool
	}{
		"equal":           {1, 3 + 4i, 25, true},
		"rounded":         {1, 3.000002 + 4i, 25, true},
		"different":       {1, 3.001 + 4i, 25, false},
		"another account": {2, 3 + 4i, 25, false},
		"NaN":             {1, cmplx.NaN(), 25, false},
		"infinite energy": {1, 0, math.Inf(1), false},
	} {
		var first, second, taker Ledger
		first.Credit(1, 1, 5)
		first.Credit(1, 2, 4)
		second.Credit(1, 4i, 16)
		taker.Credit(c.account, -c.value, c.energy)
		err := Balance([][]flow.Proof{{first.Proof(), second.Proof()}, {nil, taker.Proof()}})
		if c.ok != (err == nil) || !c.ok && !errors.Is(err, errs.Corrupt) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := Balance([][]flow.Proof{{make([]byte, 31)}}); !errors.Is(err, errs.Corrupt) {
		t.Errorf("a short proof: %v", err)
	}
}

func TestSealCoversEveryBitAndLabel(t *testing.T) {
	tile := make([]byte, SealBytes+20)
	Seal(tile, 1, 2)
	if data, err := Open(tile, 1, 2); err != nil || len(data) != 20 {
		t.Fatalf("got %d bytes, %v", len(data), err)
	}
	if _, err := Open(tile, 2, 1); !errors.Is(err, errs.Corrupt) {
		t.Errorf("other labels: %v", err)
	}
	if _, err := Open(nil, 1, 2); !errors.Is(err, errs.Corrupt) {
		t.Errorf("an empty tile: %v", err)
	}
	for bit := range 8 * len(tile) {
		tile[bit/8] ^= 1 << (bit % 8)
		if _, err := Open(tile, 1, 2); !errors.Is(err, errs.Corrupt) {
			t.Errorf("bit %d: %v", bit, err)
		}
		tile[bit/8] ^= 1 << (bit % 8)
	}
}
