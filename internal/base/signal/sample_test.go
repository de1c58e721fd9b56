package signal

import (
	"math/rand/v2"
	"testing"
)

func TestSampleCountsAlongTheRuns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		b := Box{From: random.Int64N(30), To: 30 + random.Int64N(30), Stride: random.Int64N(9), Offset: random.Int64N(80) - 40}
		b.Run = 1 + random.Int64N(max(b.Stride, 1))
		var index int64
		for from, to := range b.Runs() {
			for ; from < to; from, index = from+1, index+1 {
				if got := b.Sample(index); got != from {
					t.Fatalf("%+v: sample %d is %d, want %d", b, index, got, from)
				}
			}
		}
	}
}
