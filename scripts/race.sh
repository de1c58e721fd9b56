#!/usr/bin/env bash
# race.sh PROCESSES PACKAGE...: runs every test of some packages under the race detector, a few to a process.
# The detector pauses a whole process now and then, for longer as its memory grows. After hundreds of
# clusters that is longer than nodes wait for a peer.
set -euo pipefail
processes=$1 out=$PWD/bin/race
shift
mkdir -p "$out"
CGO_ENABLED=1 go test -race -vet=off -c -o "$out/" "$@"
for package in "$@"; do
	tests=$out/${package##*/}.test
	(cd "$package" && "$tests" -test.list '^(Test|Fuzz|Example)') | xargs -n 16 | tr ' ' '|' | sed "s,.*,$package $tests ^(&)\$,"
done | xargs -L1 -P"$processes" sh -c 'cd "$0" && "$1" -test.run "$2" -test.parallel 8 -test.timeout 10m && echo "ok $0"'
