package recovery

import (
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

var thorough = flag.Bool("thorough", false, "try every fault in every story on five and six nodes too, and ten times the seeds")

func TestAReadQuorumSharesTwoNodesWithEveryMajority(t *testing.T) {
	for size := 3; size <= MaxSeats; size++ {
		r := Roster{Format: Format, Seats: seats(upTo(size)...)}
		for heard := range uint(1 << size) {
			got, safe := answers{}, true
			for node := range size {
				if heard>>node&1 == 1 {
					got[node] = Status{Stored: Stored{Log: &Position{}}}
				}
			}
			for majority := range uint(1 << size) {
				safe = safe && (bits.OnesCount(majority) < Majority(size) || bits.OnesCount(majority&heard) >= 2)
			}
			if err := got.suffice(r); (err == nil) != safe {
				t.Errorf("nodes %b of %d: %v", heard, size, err)
			}
		}
	}
}

func TestAConversionNeedsEnoughWitnessesAndALogThatReachesThem(t *testing.T) {
	r := Roster{Format: WitnessFormat, Seats: seats(0, 1, 2, 3)}
	at := func(index uint64) Position { return Position{Term: 1, Index: index} }
	got := answers{0: {Stored: Stored{Log: new(at(7))}}, 1: {}, 2: {Stored: Stored{Witnessed: at(8)}}}
	for _, step := range []struct {
		refusal string
		mend    Stored
		node    int
	}{{"nodes [3] do not answer", Stored{}, 3}, {"nodes [2] witnessed", Stored{Log: new(at(8))}, 1}} {
		if err := got.suffice(r); !strings.Contains(fmt.Sprint(err), step.refusal) {
			t.Errorf("got %v, and want %q", err, step.refusal)
		}
		got[step.node] = Status{Stored: step.mend}
	}
	if err := got.suffice(r); err != nil {
		t.Error(err)
	}
}

func TestNewMachinesFoundNoCatalogBesideANodeThatHasRun(t *testing.T) {
	fresh := Status{Stored: Stored{Log: &Position{}}}
	if err := (answers{0: {}, 1: fresh, 2: fresh}).suffice(Roster{Format: Format, Seats: seats(0, 1, 2)}); err == nil {
		t.Error("an empty catalog may be founded")
	}
}

// whole returns a world whose catalog has served for a while, and node 0's disk as it was at first.
func whole(t *testing.T, size int) (w *world, early files) {
	w = newWorld(t, size)
	w.do(func() { w.start(upTo(size)...) })
	w.await(seats(upTo(size)...))
	w.do(func() { early = w.machines[0].clone() })
	w.run(election, seats(upTo(size)...))
	return w, early
}

// Each story is told once for each of its steps and each fault. It must end with a whole catalog that has every commit.
func TestAFaultAtEveryStep(t *testing.T) {
	stories := map[string]func(w *world, size int) (ends int){
		"founding":   nil,
		"cold start": func(w *world, size int) int { w.crash(upTo(size)...); w.start(upTo(size)...); return size },
		"rejoin":     func(w *world, size int) int { w.crash(1); w.start(1); return size },
		"growth":     func(w *world, size int) int { w.start(size); return min(size+1, MaxSeats) },
		"shrinking":  func(_ *world, size int) int { return max(size-1, 3) },
	}
	faults := map[string]func(w *world, node int, early files){
		"crash":     func(w *world, node int, _ files) { w.crash(node) },
		"cut":       func(w *world, node int, _ files) { w.machines[node].cut = true },
		"power cut": func(w *world, _ int, early files) { w.crash(upTo(len(w.machines))...); w.machines[0].files = early },
	}
	for size := 3; size <= MaxSeats; size++ {
		for name, story := range stories {
			for kind, fault := range faults {
				if !*thorough && size > 4 && (size > 5 || kind != "power cut" || name != "growth" && name != "shrinking") {
					continue
				}
				t.Run(fmt.Sprint(size, " nodes/", name, "/", kind), func(t *testing.T) {
					t.Parallel()
					for at, struck := 1, true; struck && !t.Failed(); at++ {
						synctest.Test(t, func(t *testing.T) { struck = tell(t, size, story, at, fault) })
					}
				})
			}
		}
	}
}

func tell(t *testing.T, size int, story func(*world, int) int, at int, fault func(*world, int, files)) (struck bool) {
	var w *world
	var early files
	if story == nil {
		w = newWorld(t, size)
		early, story = w.machines[0].clone(), func(w *world, size int) int { w.start(upTo(size)...); return size }
	} else {
		w, early = whole(t, size)
	}
	var want []Seat
	w.do(func() {
		w.faultAt, w.fault = w.steps+at, func(node int) { struck = true; fault(w, node, early) }
		want = seats(upTo(story(w, size))...)
	})
	for began, hit := time.Now(), false; !hit && !w.tend(want); time.Sleep(election / 5) {
		if w.do(func() { hit = struck }); time.Since(began) > time.Minute {
			t.Fatal("the story does not end")
		}
	}
	w.do(func() { w.faultAt = 0 })
	w.run(time.Duration(at%3*at%5)*election, want)
	w.do(func() {
		for _, m := range w.machines {
			m.cut = false
		}
		w.start(upTo(max(size, len(want)))...)
	})
	if w.await(want); t.Failed() {
		t.Logf("the fault struck at step %d", at)
	}
	return struck
}

func TestRandomFaultsLoseNothing(t *testing.T) {
	t.Parallel()
	seeds := uint64(24)
	if *thorough {
		seeds *= 10
	}
	for seed := range seeds {
		synctest.Test(t, func(t *testing.T) {
			random, size := rand.New(rand.NewPCG(seed, 0)), 3+int(seed%4)
			w, early := whole(t, size)
			want, old := seats(upTo(size)...), []files{early, {kept: map[uint64]simLog{}, roster: early.roster}}
			for range 60 {
				w.do(func() {
					switch node := random.IntN(size); random.IntN(7) {
					case 0:
						w.crash(node)
					case 1:
						w.machines[node].cut = !w.machines[node].cut
					case 2:
						w.crash(0)
						old = append(old, w.machines[0].clone())
						w.machines[0].files = old[random.IntN(len(old))].clone()
					case 3:
						w.machines[node].cut = false
					default:
						w.start(node, 0)
					}
				})
				w.run(time.Duration(random.IntN(6))*election/2, want)
			}
			w.do(func() {
				for _, m := range w.machines {
					m.cut = false
				}
				w.start(upTo(size)...)
			})
			if w.await(want); t.Failed() {
				t.Log("seed", seed)
			}
		})
	}
}

func TestOneCrashOrPauseStartsNoRecovery(t *testing.T) {
	for size := 3; size <= MaxSeats; size++ {
		synctest.Test(t, func(t *testing.T) {
			w, _ := whole(t, size)
			want := seats(upTo(size)...)
			for _, event := range []func(){
				func() { w.crash(0) }, func() { w.start(0) }, func() { w.machines[1].cut = true }, func() { w.machines[1].cut = false },
			} {
				w.do(event)
				w.run(30*election, want)
			}
			if w.await(want); len(w.clusters) != 1 {
				t.Errorf("%d nodes have had %d incarnations", size, len(w.clusters))
			}
		})
	}
}

func TestTooFewLogsWaitForLeaveToLose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 3)
		want := seats(0, 1, 2)
		refuses := func(why string) {
			t.Helper()
			w.run(time.Minute, want)
			if err := w.machines[0].process.node.Trouble(); w.tend(want) || !strings.Contains(fmt.Sprint(err), why) {
				t.Fatalf("got %v, and want %q", err, why)
			}
		}
		var away files
		w.do(func() {
			w.crash(0, 1, 2)
			away = w.machines[1].clone()
			clear(w.machines[1].kept)
			clear(w.machines[2].kept)
			w.start(0, 1, 2)
		})
		refuses("those of nodes [1 2] are missing")
		w.do(func() { w.machines[1].files = away }) // under the running node
		w.await(want)

		// Restored alone, node 0 must not take its own word for it afterwards.
		w.do(func() {
			w.crash(0, 1, 2)
			w.machines[0].restore = &Restore{Without: map[int]int{1: 1}}
			w.start(0)
		})
		refuses("the restore waits for nodes [2]")
		w.do(func() {
			w.crash(0)
			w.machines[0].restore = &Restore{Without: map[int]int{1: 1, 2: 1}}
			w.start(0)
		})
		want = seats(0)
		w.await(want)
		if r := w.machines[0].roster; r.Restored == 0 || r.Withdrawn[2] != trust.GenerationAt(time.Now()) || !slices.Equal(r.Nodes(), []int{0}) {
			t.Errorf("the roster is %+v", r)
		}
		w.do(func() { w.crash(0); w.start(0) })
		refuses("on node 0 alone")
	})
}

func TestMembersThatKeepFailingAreStartedSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 3)
		want := seats(0, 1, 2)
		fail := func(failing bool) {
			w.do(func() { w.machines[1].failing, w.machines[2].failing = failing, failing })
		}
		fail(true)
		w.do(func() { w.crash(0, 1, 2); w.start(0, 1, 2) })
		w.run(5*time.Minute, want)
		fail(false)
		w.await(want)
		if most := 4 * int(5*time.Minute/Timing(election).longestRest()); len(w.clusters) > most {
			t.Errorf("%d incarnations in five minutes", len(w.clusters))
		}
	})
}

// The others have a leader, which the node may never follow again.
func TestAPromiseToARecoveryThatWentSilentStartsAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 4)
		if _, err := w.machines[1].process.node.Promise(t.Context(), 7); err != nil {
			t.Fatal(err)
		}
		if w.await(seats(0, 1, 2, 3)); w.clusters[8] == nil {
			t.Errorf("the incarnations are %v", w.clusters)
		}
	})
}

func TestAChangingRosterNeedsAReadQuorumOfEachSet(t *testing.T) {
	log := Status{Stored: Stored{Log: &Position{}}}
	three, four := seats(0, 1, 2), seats(0, 1, 2, 3)
	for _, r := range []Roster{{Seats: three, Next: four}, {Seats: four, Next: three}} {
		if err := (answers{0: log, 1: log, 3: log}).suffice(r); err == nil {
			t.Errorf("%+v recovers without node 2", r)
		}
		if err := (answers{0: log, 1: log, 2: log}).suffice(r); err != nil || len(r.founders()) != 4 {
			t.Errorf("%+v is founded by %v: %v", r, r.founders(), err)
		}
	}
}

func TestALearnerThatKeepsALostLeaderHoldsUpNoRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 3)
		crashed := false
		w.do(func() {
			w.crash(1)
			w.start(1)
			w.faultAt, w.fault = w.steps+1, func(int) {
				if m := w.machines[1].process.member; m == nil || !m.leaderless.IsZero() {
					w.faultAt++
					return
				}
				w.crash(0)
				w.start(0)
				crashed = true
			}
		})
		w.run(5*election, seats(0, 1, 2))
		if w.await(seats(0, 1, 2)); !crashed || len(w.clusters) == 1 {
			t.Error("the leader did not crash beside a learner")
		}
	})
}

// Node 0's log is the latest, or as late as any, at every try.
func TestAFounderThatStallsIsPassedOver(t *testing.T) {
	for size := 3; size <= 4; size++ {
		synctest.Test(t, func(t *testing.T) {
			w, _ := whole(t, size)
			w.do(func() {
				w.machines[0].stalling = true
				w.crash(upTo(size)...)
				w.start(upTo(size)...)
			})
			w.await(seats(upTo(size)...))
		})
	}
}

func TestAnUnfitNodeFoundsIfOnlyItMayHaveACommit(t *testing.T) {
	at := func(index uint64) Status { return Status{Stored: Stored{Log: &Position{Term: 1, Index: index}}} }
	unfit := at(9)
	unfit.Unfit = true
	got, r := answers{0: unfit, 1: at(8), 2: at(7)}, Roster{Format: Format, Seats: seats(0, 1, 2, 3)}
	if founder := got.founder(r); founder != 0 {
		t.Errorf("node %d founds, though it may be on an old disk", founder)
	}
	got[3] = at(7)
	if founder := got.founder(r); founder != 1 {
		t.Errorf("node %d founds, though three others suffice", founder)
	}
}

// Each incarnation that it founds makes its log the latest, though nobody can copy that.
func TestAFounderThatNobodyCanReachIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 4)
		w.do(func() {
			w.machines[0].walled = true
			w.crash(upTo(4)...)
			w.start(upTo(4)...)
		})
		w.run(time.Minute, seats(upTo(4)...))
		w.do(func() {
			if w.serving() == nil {
				t.Errorf("three sound nodes of four do not serve, after %d incarnations", len(w.clusters))
			}
		})
	})
}

func TestAFalseRosterIsOverruledByTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 3)
		w.do(func() {
			w.crash(1)
			w.machines[1].roster.Version += 4
			w.start(1, 3)
		})
		w.await(seats(0, 1, 2, 3))
		w.do(func() {
			for node, m := range w.machines {
				if want := w.serving().log.roster; !reflect.DeepEqual(m.roster, want) {
					t.Errorf("node %d has roster %+v, and the catalog %+v", node, m.roster, want)
				}
			}
		})
	})
}

func TestARestoreWaitsForTheNodesThatTheBackupWouldSeat(t *testing.T) {
	got, restore := answers{0: {}, 1: {}, 2: {}}, Restore{Seats: seats(0, 1, 2, 3, 4, 5), Without: map[int]int{5: 1}}
	for _, r := range []Roster{{Seats: seats(0, 1, 2)}, {Seats: seats(0, 1, 2), Version: 1}} {
		r.Withdrawn = trust.Withdrawn{4: trust.Forever}
		if err := got.sufficeToRestore(r, restore); !strings.Contains(fmt.Sprint(err), "waits for nodes [3]") {
			t.Errorf("with roster %+v: %v", r, err)
		}
	}
}

func TestARestoreIsNotDatedByOneWrongClock(t *testing.T) {
	for _, wrong := range []time.Duration{-1e6 * time.Hour, 1e6 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			w, _ := whole(t, 3)
			began := time.Now().Add(time.Hour)
			w.do(func() {
				w.crash(0, 1, 2)
				clear(w.machines[1].kept)
				clear(w.machines[2].kept)
				w.machines[0].restore = &Restore{}
				w.machines[0].skew, w.machines[1].skew, w.machines[2].skew = wrong, time.Hour, time.Hour
				w.start(0, 1, 2)
			})
			w.await(seats(0, 1, 2))
			if at := time.UnixMicro(int64(w.machines[0].process.node.Roster().Restored)); at.Sub(began).Abs() > time.Minute {
				t.Errorf("a restore at %v is dated %v", began, at)
			}
		})
	}
}
