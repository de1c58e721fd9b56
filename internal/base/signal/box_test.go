package signal

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func randomBox(r *rand.Rand) Box {
	b := Box{Stream: r.IntN(2), Streams: 1 + r.IntN(3), From: r.Int64N(40)}
	b.To = b.From + r.Int64N(60)
	if r.IntN(3) > 0 {
		b.Stride = 1 + r.Int64N(12)
		b.Run, b.Offset = 1+r.Int64N(b.Stride), r.Int64N(60)-30
	}
	return b
}

// members lists a box's samples as stream*1000 + time, from its definition.
func members(b Box) []int32 {
	var all []int32
	for s := b.Stream; s < b.Stream+b.Streams; s++ {
		for i := b.From; i < b.To; i++ {
			if b.Stride == 0 || ((i-b.Offset)%b.Stride+b.Stride)%b.Stride < b.Run {
				all = append(all, int32(s*1000+int(i)))
			}
		}
	}
	return all
}

func TestCopyMovesExactlyTheSharedSamples(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		from, to := randomBox(r), randomBox(r)
		src, want := members(from), members(to)
		if int64(len(src)) != from.Len()*int64(from.Streams) {
			t.Fatalf("%+v: Len is %d for %d members", from, from.Len(), len(src))
		}
		shared := int64(0)
		for i, id := range want {
			if slices.Contains(src, id) {
				shared++
			} else {
				want[i] = -1
			}
		}
		got := slices.Repeat([]int32{-1}, len(want))
		Copy(As[byte](got), to, As[byte](src), from, 4)
		if !slices.Equal(got, want) || to.Overlap(from) != shared {
			t.Fatalf("from %+v to %+v: got %v, want %v; overlap %d", from, to, got, want, to.Overlap(from))
		}
	}
}

func TestStretchesAreTheFewestThatHoldTheSharedSamples(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	for i := range 5000 {
		a, b := randomBox(r), randomBox(r)
		a.Stream, a.Streams, b.Stream, b.Streams = 0, 1, 0, 1
		if i%2 == 0 {
			b.Stride, b.Run, b.Offset = a.Stride, a.Run, a.Offset+(r.Int64N(5)-2)*a.Stride
		}
		var want []Stretch
		for at, sample := range members(a) {
			next, last := Stretch{int64(at), int64(slices.Index(members(b), sample)), 1}, len(want)-1
			if last >= 0 && want[last].At+want[last].N == next.At && want[last].OtherAt+want[last].N == next.OtherAt {
				want[last].N++
			} else if next.OtherAt >= 0 {
				want = append(want, next)
			}
		}
		if got := slices.Collect(a.Stretches(b)); !slices.Equal(got, want) {
			t.Fatalf("%+v and %+v: got %v, want %v", a, b, got, want)
		}
	}
}

func TestTilesAcceptsOnlyExactCovers(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for range 2000 {
		whole := Box{Streams: 2, To: 30 + r.Int64N(200)}
		stride, offset := 2+r.Int64N(20), r.Int64N(50)-25
		var boxes []Box
		for at := int64(0); at < stride; {
			run := 1 + r.Int64N(stride-at)
			boxes = append(boxes, Box{Streams: 2, To: whole.To, Stride: stride, Offset: offset + at, Run: run})
			at += run
		}
		if err := Tiles(boxes, whole); err != nil {
			t.Fatalf("%+v: %v", boxes, err)
		}
		boxes[0].Offset++
		if len(boxes) > 1 && Tiles(boxes, whole) == nil {
			t.Fatalf("%+v passed with one stripe shifted", boxes)
		}
	}
}

func TestTimeKeepsPicoseconds(t *testing.T) {
	var at Time
	if err := at.UnmarshalText([]byte("2013-07-02T23:59:59.999999999")); err != nil {
		t.Fatal(err)
	}
	later := at.AddSamples(1<<33+1, 400e6)
	if got, want := later.String(), "2013-07-03T00:00:21.4748364815Z"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if day, seconds := later.MJD(); day != 56476 || FromMJD(day, seconds) != later {
		t.Errorf("MJD %d + %v s does not come back as %s", day, seconds, later)
	}
}
