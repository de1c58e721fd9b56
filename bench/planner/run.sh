#!/bin/bash
# Measures the planner on pinned nodes of this machine. The default 16 need 32
# cores and 40 GB of /dev/shm. Further arguments go to the benchmark.
#
#   bench/planner/run.sh grid|hogs|mixed [FLAGS]
#
# Node N gets CORES (2) cores, from FIRST (0) + N * CORES. With MBIT, each is behind
# a link of that rate, which needs root. NODES, PACKED, MEMORY and LOADS may also be set.
set -euo pipefail
chirpdb=${CHIRPDB:-bin/chirpdb} nodes=${NODES:-16} cores=${CORES:-2} first=${FIRST:-0}
export MEMORY=${MEMORY:-2GiB}
if [[ -n ${MBIT:-} && -z ${IN_HUB:-} ]]; then
	exec "$(dirname "$0")/../namespaces.sh" "$nodes" "$MBIT" "$0" "$@"
fi
part=${1:?give grid, hogs or mixed}
shift
coresOf() { seq -s, $((first + $1 * cores)) $((first + ($1 + 1) * cores - 1)); }
if [[ -n ${MBIT:-} ]]; then
	for ((n = 0; n < nodes; n++)); do
		taskset -apc "$(coresOf $n)" "$(<"$CHIRPDB_CLUSTER/$n.pid")" >/dev/null
	done
else
	CHIRPDB_CLUSTER=$(mktemp -d /dev/shm/chirpdb-planner-XXXXXX)
	export CHIRPDB_CLUSTER
	trap '"$chirpdb" cluster stop >/dev/null; rm -rf "$CHIRPDB_CLUSTER"' EXIT
	taskset -c "$first-$((first + nodes * cores - 1))" "$chirpdb" cluster start --nodes "$nodes" --pin --memory "$MEMORY" >/dev/null
fi

# hog prints a command that gives some nodes RIVALS (2) rivals each. The kernel may
# share cores between sessions rather than threads, so a rival has one, as a node does.
hog() {
	for node; do
		for _ in $(seq "${RIVALS:-2}"); do
			printf 'setsid setpriv --pdeathsig KILL taskset -c %s %s hog --cpu %d & ' "$(coresOf "$node")" "$chirpdb" "$cores"
		done
	done
	echo wait
}

grid() {
	echo "$1"
	shift
	"$chirpdb" bench grid --packed "${PACKED:-3}" "$@" 2>&1 >/dev/null
}

# A packed signal's first copies are on these nodes, and paired mirrors half the cluster away.
packed=$(for ((k = 0; k < ${PACKED:=3}; k++)); do echo $((k * nodes / PACKED)); done)
others=$(seq 0 $((nodes - 1)) | grep -vxF "$(for n in $packed; do echo "$n" && echo $(((n + nodes / 2) % nodes)); done)" || true)

# cap prints a command that sets the rate into the nodes that hold no rows.
cap() {
	for node in $others; do
		printf 'tc qdisc change dev n%d root tbf rate %dmbit burst 256kb latency 50ms; ' "$node" "$1"
	done
	echo sleep 3600
}

# shellcheck disable=SC2086 # the lists are split on purpose
case $part in
grid) "$chirpdb" bench grid --packed "${PACKED:-3}" "$@" ;;
hogs)
	for load in ${LOADS:-quiet one two late moved}; do
		case $load in
		quiet) grid quiet "$@" ;;
		one) grid "one node" --hog "$(hog 5)" "$@" ;;
		two) grid "two nodes" --hog "$(hog 0 5)" "$@" ;;
		late) grid "two nodes, from mid-job" --late-hog "$(hog 0 5)" --late-by 400ms "$@" ;;
		moved) grid "moved after planning, onto the holders" --hog "$(hog $(tail -3 <<<"$others"))" --late-hog "$(hog $packed)" "$@" ;;
		others) grid "after planning, on all but the holders" --late-hog "$(hog $others)" "$@" ;;
		links) grid "after planning, the links of all but the holders fall to a tenth" --hog "$(cap "$MBIT")" --late-hog "$(cap $((MBIT / 10)))" "$@" ;;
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
