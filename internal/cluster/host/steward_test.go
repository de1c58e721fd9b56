package host

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

func TestSeatsSettleWithoutLosingMembersOnTheWay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := member.Layout(make([]member.Addrs, rapid.IntRange(2, 20).Draw(t, "nodes")), 1)
		r := founders(all[:rapid.IntRange(2, len(all)).Draw(t, "founders")])
		var nodes []standing
		active := 0
		for i, n := range all {
			if i >= 2 && rapid.Bool().Draw(t, "drained") {
				all[i].State = member.Draining
			} else {
				active++
			}
			n.State = all[i].State
			nodes = append(nodes, standing{Node: n, live: true, votes: true})
		}
		members, seats := sizes(active)
		least := min(members, len(r.members()))
		for steps := 0; ; steps++ {
			next := step(r.Seats, nodes)
			if slices.Equal(next, r.Seats) {
				break
			}
			if r.Seats = next; len(r.members()) < least || steps > 30 {
				t.Fatalf("step %d gave %+v", steps, next)
			}
		}
		leaving := slices.ContainsFunc(r.Seats, func(s Seat) bool { return !nodes[s.Node].stays() })
		if len(r.members()) != members || len(r.Seats) != seats || leaving {
			t.Fatalf("%d active nodes ended with %+v", active, r.Seats)
		}
	})
}

func TestLostMemberKeepsItsSeatUntilThereIsASpare(t *testing.T) {
	var nodes []standing
	all := member.Layout(make([]member.Addrs, 4), 1)
	for _, n := range all {
		nodes = append(nodes, standing{Node: n, live: n.ID != 0, lost: n.ID == 0, votes: true})
	}
	for size, want := range map[int][]int{3: {0, 1, 2}, 4: {1, 2, 3}} {
		r := founders(all[:size])
		for range 10 {
			r.Seats = step(r.Seats, nodes[:size])
		}
		var got []int
		for _, m := range r.members() {
			got = append(got, m.Node)
		}
		if !slices.Equal(got, want) || len(r.Seats) != size {
			t.Errorf("%d nodes: seats %+v", size, r.Seats)
		}
	}
}

// Whichever majority witnessed a commit and whichever one of them was wiped or rolled back, a conclusive poll hears of it.
func TestConclusivePollsIncludeEveryCommit(t *testing.T) {
	old, commit := catalog.Mark{Term: 1, Index: 1}, catalog.Mark{Term: 1, Index: 2}
	for _, seats := range []int{2, 3, 4, 5, 6, 7} {
		for fault := range 2 * seats {
			forgot, kept := fault/2, []catalog.Mark{{}, old}[fault%2]
			for answered := range 1 << seats {
				var marks []catalog.Mark
				for seat := range seats {
					switch {
					case answered>>seat&1 == 0:
					case seat == forgot:
						marks = append(marks, kept)
					case seat < majority(seats):
						marks = append(marks, commit)
					default:
						marks = append(marks, old)
					}
				}
				if conclusive(marks, seats) && !slices.Contains(marks, commit) {
					t.Errorf("%d seats: %v is taken as conclusive", seats, marks)
				}
			}
		}
	}
}
