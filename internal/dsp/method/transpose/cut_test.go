package transpose

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestEverySampleOfAStripeGoesToThePartOfItsColumn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		total := 2 + random.IntN(20)
		c := cut{columns: split{total: total, width: 1 + random.IntN(total)}, size: 1}
		box := signal.Box{
			Streams: 1, From: random.Int64N(30), To: 30 + random.Int64N(60),
			Stride: int64(total), Offset: random.Int64N(80) - 40, Run: 1 + random.Int64N(int64(c.columns.width)),
		}
		var got, want []int
		for from, to := range box.Runs() {
			for i := from; i < to; i++ {
				want = append(want, int(i)%total/c.columns.width)
			}
		}
		c.walk(box, func(part, bytes int) { got = append(got, slices.Repeat([]int{part}, bytes)...) })
		if !slices.Equal(got, want) {
			t.Fatalf("%+v in parts of %d: got %v, want %v", box, c.columns.width, got, want)
		}
	}
}
