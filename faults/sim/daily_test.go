package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// The steps of a scenario differ a little from run to run. So they are listed once, and all shards choose from those lists.
var lists = flag.String("lists", "", "the `folder` for the lists of each scenario's steps")

func TestListSteps(t *testing.T) {
	if *lists == "" {
		t.Skip("it needs -lists")
	}
	part, parts := ownShard(t)
	for i, name := range Scenarios() {
		if uint64(i)%parts == part {
			text, err := json.Marshal(run(t, Case{Scenario: name, Seed: *seed}).Steps)
			if err = cmp.Or(err, os.WriteFile(filepath.Join(*lists, name), text, 0o600)); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestEachStepAndFaultTwice(t *testing.T) {
	if *lists == "" {
		t.Skip("it needs -lists")
	}
	byKind := map[string][]Case{}
	for _, name := range Scenarios() {
		var steps map[string]int
		text, err := os.ReadFile(filepath.Join(*lists, name))
		if err = cmp.Or(err, json.Unmarshal(text, &steps)); err != nil {
			t.Fatal(err)
		}
		for _, c := range Enumerate(Case{Scenario: name, Seed: *seed}, steps, 1) {
			kind := c.Step + " " + string(c.Fault)
			byKind[kind] = append(byKind[kind], c)
		}
	}
	part, parts := ownShard(t)
	ran, struck := 0, 0
	for i, kind := range slices.Sorted(maps.Keys(byKind)) {
		if uint64(i)%parts != part {
			continue
		}
		// A case may miss its step, and then another scenario takes its place.
		met := 0
		cases := slices.SortedFunc(slices.Values(byKind[kind]), func(a, b Case) int { return cmp.Compare(a.hash(), b.hash()) })
		for _, c := range cases[:min(len(cases), 4)] {
			if met < 2 {
				ran, met = ran+1, met+min(1, run(t, c).Struck)
			}
		}
		struck += met
	}
	fmt.Printf("of %d steps and faults in all shards, %d cases ran here, and %d met a fault\n", len(byKind), ran, struck)
}
