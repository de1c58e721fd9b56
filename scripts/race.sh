#!/usr/bin/env bash
# race.sh PROCESSES PACKAGE...: runs every test of some packages under the race detector, a few to a process.
# The detector pauses a whole process now and then, for longer as its memory grows. After hundreds of
# clusters that is longer than nodes wait for a peer.
# Tests are dealt to the processes in turn, since heavy ones are neighbours. Each process keeps to its share of the cores.
set -euo pipefail
processes=$1 out=$PWD/bin/race
shift

# deal turns a list of names into lines of up to 16, each a pattern.
deal() {
	awk '{ name[NR] = $0 } END {
		hands = int((NR + 15) / 16)
		for (hand = 1; hand <= hands; hand++) for (i = hand; i <= NR; i += hands) printf "%s%s", name[i], (i + hands > NR ? "\n" : "|")
	}'
}

mkdir -p "$out"
CGO_ENABLED=1 go test -race -vet=off -c -o "$out/" "$@"
for package in "$@"; do
	tests=$out/${package##*/}.test
	(cd "$package" && "$tests" -test.list '^(Test|Fuzz|Example)') | deal | sed "s,.*,$package $tests ^(&)\$,"
done | GOMAXPROCS=$(($(nproc) / processes + 1)) xargs -L1 -P"$processes" sh -c 'cd "$0" && "$1" -test.run "$2" -test.parallel 8 -test.timeout 10m && echo "ok $0"'
