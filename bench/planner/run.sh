#!/bin/bash
# Measures the planner on 16 pinned nodes of this machine, which needs 32 cores
# and 40 GB of /dev/shm. Further arguments go to the benchmark.
#
#   bench/planner/run.sh grid|hogs|mixed [FLAGS]
set -euo pipefail
chirpdb=${CHIRPDB:-bin/chirpdb}
part=${1:?give grid, hogs or mixed}
shift
CHIRPDB_CLUSTER=$(mktemp -d /dev/shm/chirpdb-planner-XXXXXX)
export CHIRPDB_CLUSTER
trap '"$chirpdb" cluster stop >/dev/null; rm -rf "$CHIRPDB_CLUSTER"' EXIT
"$chirpdb" cluster start --nodes 16 --pin --memory "${MEMORY:-2GiB}" >/dev/null

# hog prints a command that puts the given nodes at triple load. The kernel may
# share a core between sessions rather than threads, so each rival has its own.
hog() {
	for node; do
		for core in $((2 * node)) $((2 * node + 1)); do
			for _ in 1 2; do
				printf 'setsid setpriv --pdeathsig KILL taskset -c %d %s hog --cpu 1 & ' "$core" "$chirpdb"
			done
		done
	done
	echo wait
}

grid() {
	echo "$1"
	shift
	"$chirpdb" bench grid "$@" 2>&1 >/dev/null
}

case $part in
grid) "$chirpdb" bench grid "$@" ;;
hogs)
	# Signals are packed on nodes 0, 5 and 10.
	for load in ${LOADS:-quiet one two late moved}; do
		case $load in
		quiet) grid quiet --hog 'sleep 3600' "$@" ;;
		one) grid "one node" --hog "$(hog 5)" "$@" ;;
		two) grid "two nodes" --hog "$(hog 0 5)" "$@" ;;
		late) grid "two nodes, from mid-job" --late-hog "$(hog 0 5)" --late-by 400ms "$@" ;;
		moved) grid "moved after planning, onto the holders" --hog "$(hog 3 8 13)" --late-hog "$(hog 0 5 10)" "$@" ;;
		others) grid "after planning, on all but the holders" --late-hog "$(hog 2 3 4 7 8 9 12 13 14 15)" "$@" ;;
		esac
	done
	;;
mixed)
	"$chirpdb" bench mixed "$@"
	for pid in $(pgrep -f -- "node --dir $CHIRPDB_CLUSTER"); do
		awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status"
	done | sort -n | tail -1 | sed 's/.*/the largest node peaked at & MiB/'
	;;
*) echo "there is no part $part; give grid, hogs or mixed" >&2 && exit 2 ;;
esac
