#!/bin/sh
# Starts a local cluster in demo/, runs the main job on a recording that is packed
# on three segments, checks the result, draws it, and stops the cluster.
set -eu
cd "$(dirname "$0")/.."
export CHIRPDB_CLUSTER=demo/cluster

chirpdb() {
	printf '\n$ chirpdb %s\n' "$*"
	bin/chirpdb "$@"
}

# Only the picture is kept.
tidy() {
	if [ -e demo/cluster/cluster.json ]; then
		chirpdb cluster stop
	fi
	rm -rf demo/cluster demo/pulsar.dada
}

tidy
trap tidy EXIT
trap 'exit 130' INT TERM
mkdir -p demo

chirpdb cluster start --nodes 4 --segments-per-node 4
chirpdb generate -o demo/pulsar.dada --samples 16777216 --npol 2 --dm 71.02 --bw 64
chirpdb ingest B1937+21 demo/pulsar.dada --on-segments 0,1,2 --mirrors paired
chirpdb info B1937+21
chirpdb dedisperse B1937+21 --dm 71.02 --explain
chirpdb dedisperse B1937+21 --dm 71.02 --into clean
chirpdb verify clean
chirpdb plot clean -o demo/pulse.png
