package memory

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLiveBuffersKeepTheirBytesThroughReuseAndTrimming(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var live []*Buffer
	release := func(i int) {
		if b := live[i].Bytes; bytes.Count(b, []byte{byte(len(b)) | 1}) != len(b) {
			t.Fatal("a live buffer was overwritten")
		}
		live[i].Release()
		live[i].Release()
		live = slices.Delete(live, i, i+1)
	}
	for step := range 3000 {
		if len(live) > 0 && r.IntN(40) < len(live) {
			release(r.IntN(len(live)))
		} else {
			b := Get(r.IntN(200_000))
			copy(b.Bytes, bytes.Repeat([]byte{byte(len(b.Bytes)) | 1}, len(b.Bytes)))
			live = append(live, b)
		}
		if step%7 == 0 {
			trim()
		}
	}
	for len(live) > 0 {
		release(0)
	}
	if free := pool.arenas[0].free; InUse() != 0 || len(free) != 1 || free[0] != (span{0, arenaSize}) {
		t.Errorf("%d bytes in use, free ranges %v", InUse(), free)
	}
}
