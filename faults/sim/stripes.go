package sim

import (
	"fmt"
	"maps"
	"slices"

	"gonum.org/v1/gonum/stat/combin"

	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// This file judges sealed rows by decoding the files on the disks.

// losses returns each set of machines that a stripe with some parity must survive: any so many, and any rack.
func (s *stage) losses(parity int) (sets [][]int) {
	racks := map[string][]int{}
	for _, n := range s.all() {
		racks[s.rackOf(n)] = append(racks[s.rackOf(n)], n)
	}
	delete(racks, "")
	return slices.AppendSeq(combin.Combinations(len(s.all()), parity), maps.Values(racks))
}

// decodes reports whether the bytes on the disks give a sealed piece its checksum, without some machines.
// known has the verdicts so far, by the machines that they read from.
func (f file) decodes(disks map[int]*segmenttest.Disk, lost []int, known map[string]bool) bool {
	st, sources := f.Stripe, map[int]int{} // by role, the machine to read
	for i := range st.Members {
		role := (f.Role + i) % len(st.Members)
		if at := slices.IndexFunc(f.members[role], func(n int) bool { return !slices.Contains(lost, n) }); at >= 0 && len(sources) < st.K {
			if sources[role] = f.members[role][at]; i == 0 {
				break
			}
		}
	}
	key := fmt.Sprint(sources)
	if verdict, ok := known[key]; ok {
		return verdict
	}
	shards := make([][]byte, len(st.Members))
	for role, n := range sources {
		shards[role] = make([]byte, f.Size)
		readFile(disks[n], st.Members[role].File, shards[role][:min(f.Size, st.Members[role].Size)])
	}
	rows := shards[f.Role]
	if rows == nil {
		rows = make([]byte, f.Size)
		_ = st.Solve(rows, f.Role, shards) // with too few, the checksum fails
	}
	known[key] = f.SumOf(rows) == f.Sum
	return known[key]
}

// awaitDecodable waits until every sealed piece can be read after each loss that it must survive. It returns how many there are.
func (s *stage) awaitDecodable() (pieces int) {
	s.work.Await(history.Repaired, func() error {
		disks := map[int]*segmenttest.Disk{anywhere: segmenttest.NewDisk()}
		for _, n := range s.all() {
			disks[n] = s.disk(n).Clone()
		}
		pieces = 0
		for name, f := range s.holders(s.running()) {
			if f.Stripe == nil || !f.Stripe.Members[f.Role].Rows {
				continue
			}
			pieces++
			known := map[string]bool{}
			for _, lost := range s.losses(f.Stripe.Parity()) {
				if !f.decodes(disks, lost, known) {
					return fmt.Errorf("%s %s, and can't be decoded without nodes %v", name, f, lost)
				}
			}
		}
		return nil
	})
	return pieces
}
