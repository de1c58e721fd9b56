package member

import (
	"fmt"
	"testing"
)

func TestTheDutiesHomesAreInDifferentRacks(t *testing.T) {
	for racks := 1; racks <= 8; racks++ {
		for size := max(homesFrom, 2*racks); size <= 80; size++ {
			for numbered, rackOf := range map[string]func(int) int{
				"along":  func(node int) int { return node * racks / size },
				"across": func(node int) int { return node % racks },
			} {
				nodes := Layout(make([]Addrs, size), 1)
				for id := range nodes {
					nodes[id].Rack = fmt.Sprint(rackOf(id))
				}
				homes, used := map[int]bool{}, map[string]bool{}
				for _, name := range duties {
					home := homeOf(name, RingOf(nodes))
					homes[home], used[nodes[home].Rack] = true, true
				}
				if len(homes) != len(duties) || len(used) != min(racks, len(duties)) {
					t.Errorf("%d nodes numbered %s %d racks have homes %v, in racks %v", size, numbered, racks, homes, used)
				}
			}
		}
	}
}
