package signal

import (
	"math/rand/v2"
	"testing"
)

func TestCopyBitsCopiesJustThoseBits(t *testing.T) {
	random, bit := rand.NewChaCha8([32]byte{}), func(b []byte, i int64) byte { return b[i/8] >> (i % 8) & 1 }
	for i := range int64(10 * 10 * 200) {
		to, from, n := i%10, i/10%10, i/100
		src, before := make([]byte, (from+n+7)/8), make([]byte, (to+n+7)/8)
		_, _ = random.Read(src)
		_, _ = random.Read(before)
		dst := append([]byte{}, before...)
		CopyBits(dst, to, src, from, n)
		for k := range 8 * int64(len(dst)) {
			want := bit(before, k)
			if to <= k && k < to+n {
				want = bit(src, from+k-to)
			}
			if bit(dst, k) != want {
				t.Fatalf("bit %d is wrong after copying %d from %d to %d", k, n, from, to)
			}
		}
	}
}
