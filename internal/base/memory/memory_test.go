package memory

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLiveBuffersKeepTheirBytesThroughReuseAndTrimming(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	SetBudget(1)
	defer SetBudget(0)
	var live []*Buffer
	release := func(i int) {
		if b := live[i].Bytes; bytes.Count(b, []byte{byte(len(b)) | 1}) != len(b) {
			t.Fatal("a live buffer was overwritten")
		}
		live[i].Release()
		live[i].Release()
		live = slices.Delete(live, i, i+1)
	}
	for step := range 1000 {
		if len(live) > 0 && r.IntN(40) < len(live) {
			release(r.IntN(len(live)))
		} else {
			b := Get(r.IntN(2*chunk) >> r.IntN(8))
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

func TestHolesAreKeptOnlyWithinTheBudget(t *testing.T) {
	defer SetBudget(0)
	for budget, want := range map[int64]int64{0: 30, 40: 30, 25: 25, 5: 20} {
		trim()
		trim()
		if pool.resident != 0 {
			t.Fatalf("%d bytes are resident when idle", pool.resident)
		}
		SetBudget(budget * chunk)
		var small []*Buffer
		for range 20 {
			small = append(small, Get(chunk))
		}
		for i := 0; i < len(small); i += 2 {
			small[i].Release()
		}
		large := Get(10 * chunk) // fits none of the holes
		if got := pool.resident / chunk; got != want {
			t.Errorf("with a budget of %d chunks, %d are resident, want %d", budget, got, want)
		}
		for _, b := range append(small, large) {
			b.Release()
		}
	}
}

func TestFreePagesMakeWayForWhatIsSetAside(t *testing.T) {
	trim()
	trim()
	SetBudget(10 * chunk)
	defer SetBudget(0)
	Get(10 * chunk).Release()
	SetAside(4 * chunk)
	defer SetAside(-4 * chunk)
	if got := pool.resident / chunk; got != 6 {
		t.Errorf("%d chunks are resident, want 6", got)
	}
}

func TestPrefaultingKeepsWithinTheBudgetAndChangesNoBytes(t *testing.T) {
	defer SetBudget(0)
	for budget, want := range map[int64]int64{0: 1, 5: 5, 20: 8} {
		trim()
		trim()
		SetBudget(budget * chunk)
		live := Get(chunk)
		live.Bytes[0] = 7
		for range 3 { // each call saves the pages from the next trim
			Prefault(8*chunk, func() bool { return true })
			trim()
		}
		if got := pool.resident / chunk; got != want || live.Bytes[0] != 7 {
			t.Errorf("with a budget of %d chunks, %d are resident, want %d; a live byte is %d", budget, got, want, live.Bytes[0])
		}
		live.Release()
	}
}
