#!/bin/bash
# Runs a command against a cluster of nodes in network namespaces on this machine,
# each behind a link that is capped both ways. It needs root, ip and tc.
#
#   make build
#   bench/namespaces.sh NODES MBIT COMMAND...
#
# The command gets CHIRPDB_CLUSTER and an uncapped link. Node N's link is the device
# nN of its namespace, and the node's process id is in $CHIRPDB_CLUSTER/N.pid.
# With TRUNK, the second half of the nodes is in another room, behind one link of that many Mbit/s.
# With PIN, node N runs only on the two cores from number PIN+2N.
# UNDER (/dev/shm), MEMORY (512MiB) and CHIRPDB (bin/chirpdb) may be set.
set -euo pipefail
if [[ -z ${IN_HUB:-} ]]; then
	IN_HUB=1 exec unshare --net --mount "$0" "$@"
fi
nodes=$1 cap="tbf rate ${2}mbit burst 256kb latency 50ms"
shift 2
chirpdb=${CHIRPDB:-bin/chirpdb}
CHIRPDB_CLUSTER=$(mktemp -d "${UNDER:-/dev/shm}/chirpdb-XXXXXX")
export CHIRPDB_CLUSTER
trap 'kill $(cat "$CHIRPDB_CLUSTER"/*.pid) 2>/dev/null || true; wait; rm -rf "$CHIRPDB_CLUSTER"' EXIT

# The names of the namespaces stay private, and go with this process.
mkdir -p /run/netns
mount -t tmpfs none /run/netns
address() { echo "10.9.$((1 + $1 / 250)).$((1 + $1 % 250))"; }
ip link set lo up
ip link add hub type bridge
ip address add 10.9.0.1/16 dev hub
ip link set hub up
if [[ -n ${TRUNK:-} ]]; then
	ip link add annex up type bridge
	ip link add trunk0 mtu 9000 type veth peer name trunk1 mtu 9000
	ip link set trunk0 master hub up
	ip link set trunk1 master annex up
	for end in trunk0 trunk1; do
		tc qdisc add dev $end root tbf rate "${TRUNK}mbit" burst 256kb latency 50ms
	done
fi
hosts=()
for ((n = 0; n < nodes; n++)); do
	hosts+=("$(address $n)")
	ip netns add n$n
	ip link add n$n mtu 9000 type veth peer name eth0 mtu 9000 netns n$n
	room=hub
	[[ -n ${TRUNK:-} && $n -ge $((nodes / 2)) ]] && room=annex
	ip link set n$n master $room up
	ip -n n$n -batch - <<<"address add $(address $n)/16 dev eth0
link set eth0 up
link set lo up"
	tc qdisc add dev n$n root $cap
	tc -n n$n qdisc add dev eth0 root $cap
done

"$chirpdb" cluster init --hosts "$(IFS=, && echo "${hosts[*]}")" >/dev/null
for ((n = 0; n < nodes; n++)); do
	setsid ${PIN:+taskset -c $((PIN + 2 * n))-$((PIN + 2 * n + 1))} ip netns exec n$n "$chirpdb" node --dir "$CHIRPDB_CLUSTER/nodes/$n" --cores 2 --memory "${MEMORY:-512MiB}" 2>"$CHIRPDB_CLUSTER/$n.log" &
	echo $! >"$CHIRPDB_CLUSTER/$n.pid"
done
"$chirpdb" catalog create >/dev/null
for _ in {1..60}; do
	[[ $("$chirpdb" cluster status --json | grep -c '"up": true') -ge $nodes ]] && break
	sleep 1
done
"$@"
