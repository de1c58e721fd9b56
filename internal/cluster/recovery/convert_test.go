package recovery

import (
	"math/rand/v2"
	"testing"
)

// witnessOf returns a seat of release 0.2.0 that has reached some index.
func witnessOf(index uint64, isMember bool) Status {
	s := Status{Stored: Stored{Witnessed: Position{Term: 1, Index: index}}}
	if isMember {
		s.Log = new(s.Witnessed)
	}
	return s
}

func TestAConversionDoesWithoutOneSeat(t *testing.T) {
	member, witness, empty := witnessOf(7, true), witnessOf(7, false), Status{}
	converted := Status{Stored: Stored{Log: &Position{Incarnation: 1}}}
	outdated := member
	outdated.Outdated = true
	for name, c := range map[string]struct {
		seats    int
		got      answers
		converts bool
	}{
		"a member of four is missing":     {4, answers{1: member, 2: member, 3: witness}, true},
		"a witness of four":               {4, answers{0: member, 1: member, 2: member}, true},
		"one of three":                    {3, answers{1: member, 2: member}, false},
		"two of six":                      {6, answers{2: member, 3: witness, 4: witness, 5: witness}, false},
		"one of four, and a disk is new":  {4, answers{1: member, 2: member, 3: empty}, false},
		"one of six, and a disk is new":   {6, answers{1: empty, 2: member, 3: witness, 4: witness, 5: witness}, true},
		"one, and a disk knows it is old": {4, answers{1: outdated, 2: member, 3: witness}, false},
		"the only log with a commit":      {4, answers{1: member, 2: member, 3: witnessOf(8, false)}, false},
		"one, at the second attempt":      {4, answers{1: converted, 2: converted, 3: witness}, true},
	} {
		if err := c.got.suffice(Roster{Format: WitnessFormat, Seats: seats(upTo(c.seats)...)}); (err == nil) != c.converts {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// The last commit reached bare majorities of the members and of the witnesses. Then one disk is put back, and any are emptied or missing.
func TestAConversionWithoutASeatKeepsTheLastCommit(t *testing.T) {
	const members, last = 3, 8
	random, conversions := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		size, got := members+random.IntN(MaxSeats-members+1), answers{}
		for i, node := range random.Perm(size) {
			got[node] = witnessOf(last-1, node < members)
			if i < Majority(size) {
				got[node] = witnessOf(last, node < members)
			}
		}
		for i, node := range random.Perm(members) {
			got[node].Log.Index = last - 1
			if i < Majority(members) {
				got[node].Log.Index = last
			}
		}
		old := random.IntN(size)
		got[old] = witnessOf(last-1, old < members)
		for range random.IntN(3) {
			got[random.IntN(size)] = Status{}
		}
		for range 1 + random.IntN(2) {
			delete(got, random.IntN(size))
		}
		if r := (Roster{Format: WitnessFormat, Seats: seats(upTo(size)...)}); got.suffice(r) == nil {
			conversions++
			if got[got.founder(r)].Log.Index != last {
				t.Fatalf("%d seats lose a commit, with the answers %+v", size, got)
			}
		}
	}
	if conversions == 0 {
		t.Error("no catalog was converted")
	}
}

// Nodes 0 and 1 witnessed commit 8 as two of three, while node 3 was being seated. Node 1 then has an old disk.
func TestAConversionKeepsACommitMadeAmidAChangeOfSeats(t *testing.T) {
	got := answers{1: witnessOf(7, true), 2: witnessOf(7, true), 3: witnessOf(7, false)}
	r := Roster{Format: WitnessFormat, Version: 2, Seats: seats(0, 1, 2, 3)}
	if got.suffice(r) == nil {
		t.Error("the catalog is converted without node 0, which alone has the commit")
	}
	if got[0] = witnessOf(8, true); got.suffice(r) != nil || got.founder(r) != 0 {
		t.Errorf("with node 0: %v", got.suffice(r))
	}
}
