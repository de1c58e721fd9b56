package replica

import (
	"bytes"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// This file has the arithmetic of stripes, which is part of the stored format.
//
// Bytes are elements of GF(256), modulo x^8 + x^4 + x^3 + x^2 + 1. At each offset, the byte of parity role r is the sum
// over the data roles d of their bytes, each divided by r XOR d. That is a Cauchy matrix. A short file goes on in zeros.

// codeWindow is how many bytes of each member are in hand at once.
const codeWindow = 512 << 10

// codes has a reedsolomon.Encoder for each [2]int{k, m} that has been used.
var codes sync.Map

func (st *Stripe) code() (reedsolomon.Encoder, error) {
	shape := [2]int{st.K, st.Parity()}
	if code, ok := codes.Load(shape); ok {
		return code.(reedsolomon.Encoder), nil
	}
	code, err := reedsolomon.New(st.K, st.Parity(), reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
	if err == nil {
		codes.Store(shape, code)
	}
	return code, err
}

// Solve fills dst with a range of one member, given the same range of K others. Those are by role, as long as dst, and the rest are nil.
func (st *Stripe) Solve(dst []byte, role int, shards [][]byte) error {
	code, err := st.code()
	if err != nil {
		return err
	}
	shards, wanted := slices.Clone(shards), make([]bool, len(shards))
	shards[role], wanted[role] = dst[:0], true
	return code.ReconstructSome(shards, wanted)
}

// encode fills in the parity of a range of every member, and adds it to the CRCs of its roles. It then proves that parity, by decoding as many data roles as
// can be lost, from a given one on. scratch has room for those.
func (st *Stripe) encode(shards [][]byte, crcs []uint32, first int, scratch []byte) error {
	code, err := st.code()
	if err != nil {
		return err
	}
	if err := code.Encode(shards); err != nil {
		return err
	}
	for role := st.K; role < len(shards); role++ {
		crcs[role] = crc32.Update(crcs[role], crc32.IEEETable, shards[role])
	}
	again, size := slices.Clone(shards), len(shards[0])
	for i := range min(st.Parity(), st.K) {
		again[(first+i)%st.K] = scratch[i*size:][:0]
	}
	if err := code.ReconstructData(again); err != nil {
		return err
	}
	//guard:seal-test-decode !slices.EqualFunc(again, shards, bytes.Equal)
	if !slices.EqualFunc(again, shards, bytes.Equal) {
		return errs.Corrupt.Errorf("new parity does not give its rows back, so this node's memory or processor may be faulty")
	}
	return nil
}
