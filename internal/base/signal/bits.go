package signal

import "encoding/binary"

// CopyBits copies n bits from bit number from of src to bit number to of dst. Bits count from the low end of each byte, as in a row.
func CopyBits(dst []byte, to int64, src []byte, from, n int64) {
	oneByOne := func(bits int64) {
		for range bits {
			dst[to/8] = dst[to/8]&^(1<<(to%8)) | src[from/8]>>(from%8)&1<<(to%8)
			to, from, n = to+1, from+1, n-1
		}
	}
	oneByOne(min(n, -to&7))
	out, in, shift := dst[to/8:][:n/8], src[from/8:], uint(from%8)
	if shift == 0 {
		out = out[copy(out, in):]
	}
	for ; len(out) >= 8; out, in = out[8:], in[8:] {
		binary.LittleEndian.PutUint64(out, binary.LittleEndian.Uint64(in)>>shift|uint64(in[8])<<(64-shift))
	}
	for i := range out {
		out[i] = in[i]>>shift | in[i+1]<<(8-shift)
	}
	to, from = to+n&^7, from+n&^7
	oneByOne(n % 8)
}
