package recovery

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

const year = 365 * 24 * time.Hour

// Node 0 has the order, and a clock that may be wrong. An earlier restore that nobody remembers may have run a moment ago.
func TestARestoreWithdrawsEveryCertificateFromBeforeItRuns(t *testing.T) {
	for _, wrong := range []time.Duration{0, -20 * year, 20 * year, -time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const right = 30 * year // a bubble starts in 2000
			w, _ := whole(t, 4)
			least := trust.GenerationAt(time.Now().Add(right))
			w.do(func() {
				w.crash(upTo(4)...)
				for _, m := range w.machines {
					m.skew = right
				}
				clear(w.machines[1].kept)
				clear(w.machines[2].kept)
				w.machines[0].skew += wrong
				w.machines[0].restore = &Restore{Without: map[int]int{3: 1}}
				w.start(0, 1, 2)
			})
			w.await(seats(0, 1, 2))
			if got, most := w.machines[0].process.node.Roster().Withdrawn[3], trust.GenerationAt(time.Now().Add(right)); got < least || got > most {
				t.Errorf("with a clock that is out by %v, node 3 is good from generation %d, and not %d to %d", wrong, got, least, most)
			}
		})
	}
}

// Each restore knows of node 3 only from records of any age, and one of its three clocks is wrong.
func TestNoMachineOutlivesAHistoryOfRestores(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		now, issued := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC), []int{0}
		oldRecord := func() int { return issued[random.IntN(len(issued))] }
		for range 20 {
			now = now.Add(time.Minute << random.IntN(16))
			up := answers{0: {Clock: now}, 1: {Clock: now}, 2: {Clock: now}}
			up[random.IntN(len(up))] = Status{Clock: now.Add(time.Duration(random.Int64N(int64(2*year))) - year)}
			good := Restore{Without: map[int]int{3: oldRecord() + 1}}.withdrawals(trust.Withdrawn{3: oldRecord()}, up.now())[3]
			if newest := issued[len(issued)-1]; newest >= good {
				t.Fatalf("seed %d: generation %d outlives a restore that withdraws those before %d", seed, newest, good)
			}
			for replacement := range random.IntN(4) {
				issued = append(issued, good+replacement+1)
			}
		}
	}
}
