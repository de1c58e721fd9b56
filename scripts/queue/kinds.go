package main

import (
	"regexp"
	"slices"
)

// A build is a way to compile tests.
type build struct {
	// name is also the Makefile's target that runs them.
	name     string
	flags    []string
	env      []string
	packages []string
	// slowness is how many times as long its tests take as the plain build's.
	slowness float64
}

var plain = build{name: "test", packages: []string{"./..."}, slowness: 1}

// raced has the packages whose goroutines share memory. The numerical ones are far too slow under the race detector, and
// those whose tests run the binary would build it a second time, with cgo and no detector.
var raced = build{name: "race", flags: []string{"-race"}, env: []string{"CGO_ENABLED=1"}, slowness: 5, packages: []string{
	"./internal/base/memory", "./internal/job/service", "./internal/job/tile", "./internal/storage/segment", "./internal/storage/store",
	"./internal/cluster/catalog", "./internal/cluster/load", "./internal/cluster/member", "./internal/cluster/rpc", "./internal/cluster/user",
}}

// timedPackages are those whose tests all hold something to the wall clock, with the cores that one process of them needs.
var timedPackages = map[string]int{
	"bench":                                4,
	"client":                               6,
	"cmd/chirpdb":                          6,
	"faults/disk":                          4,
	"faults/nemesis":                       6,
	"faults/rig":                           4,
	"internal/cluster/catalog":             4,
	"internal/cluster/catalog/catalogtest": 4,
	"internal/cluster/etcd":                4,
	"internal/cluster/host":                6,
	"internal/cluster/rpc":                 4,
	"internal/server/node":                 6,
	"internal/server/pgwire":               4,
	"internal/server/sql":                  6,
	"internal/storage/segment":             2, // a mount waits only a moment for its index
}

// timedName matches such tests in any other package.
var timedName = regexp.MustCompile(`OnRealEtcd|InRealTime`)

// reservation returns the cores to reserve for a process that runs a test, or 0 if the test is only slower when it is starved.
func reservation(folder, test string) int {
	if cores := timedPackages[folder]; cores > 0 || !timedName.MatchString(test) {
		return cores
	}
	return 4
}

// shards is how many processes share a test that takes -shard.
var shards = map[string]int{"faults/sim TestScenarios": 16}

// A chore is a target of the Makefile that holds nothing to the wall clock.
type chore struct {
	target string
	cores  int
}

var chores = []chore{{"guards", 6}, {"lint", 4}, {"portable", 2}, {"model", 2}, {"lint-python", 1}}

func (b build) command(words ...string) []string {
	return slices.Concat([]string{"go"}, words[:1], b.flags, words[1:])
}
