#!/bin/sh
# Times ChirpDB, as 4 pinned nodes, and FFTW-MPI on cores 0 to 15 of this machine.
#
#   make build
#   bench/one-machine.sh CASE...
#
# A CASE is peer, auto, subbands, transpose, prime, channels or dms; or hog, which puts two of
# the cores at triple load for the cases after it. LOG2 (28), SWEEPS ("20 25 27"),
# REPEATS (3), UNDER (/dev/shm) and CHIRPDB (bin/chirpdb) may be set.
#
# For hog, set the sysctl kernel.sched_autogroup_enabled to 0. Linux otherwise
# shares a core between sessions, not threads, and the load is not triple.
set -eu
log2=${LOG2:-28} repeats=${REPEATS:-3} under=${UNDER:-/dev/shm} chirpdb=${CHIRPDB:-bin/chirpdb}
on16() { taskset -c 0-15 "$@"; }
bench() { on16 "$chirpdb" bench --nodes 4 --pin --under "$under" --repeats "$repeats" "$@"; }
# The peer's transform is circular, and takes the same time at any sweep.
voltages() {
	for sweep in ${SWEEPS:-20 25 27}; do
		echo "-- sweep 2^$sweep"
		bench --log2 "$log2" --sweep "$sweep" --edges wrap "$@"
	done
}

for case; do
	echo "== $case"
	case $case in
	peer) on16 "$(dirname "$0")/fftwmpi/run.sh" "$log2" "$repeats" "$under" ;;
	auto) voltages ;;
	subbands | transpose) voltages --method "$case" ;;
	prime) voltages --samples "$(seq $((1 << log2)) -1 $(((1 << log2) - 999)) | factor | awk 'NF == 2 { print $2; exit }')" ;;
	channels) for n in 6 12; do bench --log2 $((log2 - n - 1)) --nchan $((1 << n)) --npol 2 --sweep 25; done ;;
	dms) for n in 1 8; do bench --log2 "$log2" --output filterbank --channels 1024 --average 64 --dms $n; done ;;
	hog)
		taskset -c 0,1 "$chirpdb" hog --cpu 4 --for 1h >/dev/null &
		trap 'kill $!' EXIT
		;;
	*) echo "$case is not a case: see the top of $0" >&2 && exit 2 ;;
	esac
done
