#!/bin/bash
# Runs the Go, Python and SQL workloads at once on this machine, under faults and changes of nodes, and then a restore.
# Each node has its own network and disk, in namespaces that end with the script. It needs root, 12 GB and 8 minutes.
#
# Usage: local.sh NEW_DIRECTORY SEED, with chirpdb and faults on the PATH, and numpy and psycopg in $CHIRPDB_PYTHON.
set -eu
[ $$ = 1 ] || exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
here=$(dirname "$(realpath "$0")") out=$(realpath "$1") seed=$2
export CHIRPDB_CLUSTER=$out/cluster PYTHONPATH=$here/../../python/src
export NODE_OPTIONS="--repair-after 6s --memory 512MiB --cores 2"
RANDOM=$seed seconds=270 failed=0

mkdir "$out"
mount -t tmpfs none /run
ip link set lo up && ip link add name switch type bridge && ip addr add 192.0.2.1/24 dev switch && ip link set switch up
for n in {0..7}; do
	ip netns add "n$n" && ip link add name "port$n" type veth peer name eth0 netns "n$n"
	ip link set "port$n" master switch up
	ip -n "n$n" addr add "192.0.2.1$n/24" dev eth0 && ip -n "n$n" link set eth0 up && ip -n "n$n" link set lo up
	mkdir "$out/disk$n" && mount -t tmpfs -o size=2g none "$out/disk$n"
done

say() { echo "$(date +%s.%3N) $*" | tee -a "$out/faults.log"; }
on() {
	say "node $*"
	nsenter --net="/run/netns/n$1" "$here/machine.sh" "$CHIRPDB_CLUSTER/nodes/$1" "$out/disk$1" "$out/node$1.log" "${@:2}"
}
all() { for n in $nodes; do on "$n" "$@"; done; }
port() { say "port $*" && ip link set "port$1" "${@:2}"; }
# An administrator repeats a command that fails while the cluster recovers.
admin() {
	say "$*"
	for _ in {1..60}; do chirpdb "$@" >>"$out/admin.log" 2>&1 && return || sleep 1; done
	say "FAILED: $*" && failed=1
}
# Only one disk may be lost at a time.
repaired() { timeout 120 "$CHIRPDB_PYTHON" "$here/record.py" repaired --dir "$CHIRPDB_CLUSTER" || { say "FAILED: repair" && exit 1; }; }
clients() { "$CHIRPDB_PYTHON" "$here/record.py" "$1" --dir "$CHIRPDB_CLUSTER" --seed "$seed" --record "$out/$2" "${@:3}"; }
judge() { clients audit "$1" && "$CHIRPDB_PYTHON" "$here/check.py" "$out/$1" || failed=1; }

chirpdb cluster init --dir "$CHIRPDB_CLUSTER" --hosts "$(echo 192.0.2.1{0..6} | tr ' ' ,)" --segments-per-node 2 >/dev/null
nodes=$(echo {0..6})
all start
chirpdb catalog create --dir "$CHIRPDB_CLUSTER" >/dev/null
admin list && repaired
faults watch --dir "$CHIRPDB_CLUSTER" --seed "$seed" --users 2 --rebalancer --leaving 2 --for "${seconds}s" \
	--timeout 11m --record "$out/go.jsonl" >"$out/go.log" 2>&1 &
go=$!
sleep 1
clients work faults.jsonl --seconds $seconds &
python=$!
sleep 8

n=$((RANDOM % 7)) && on $n stop copy start 4 && old=$n
on $((RANDOM % 7)) kill 3 start 4
on $((RANDOM % 7)) pause 9 resume 4
n=$((RANDOM % 7)) && port $n nomaster && sleep 12 && port $n master switch && sleep 4
on $((RANDOM % 7)) fill 12 free 4
all kill && all start && sleep 8
repaired && on $old kill roll-back start 5
repaired && on $((RANDOM % 7)) kill wipe start 5
repaired && n=$((RANDOM % 7)) && admin cluster maintain $n && on $n stop 12 start 3 && admin cluster maintain $n --cancel
admin cluster add --host 192.0.2.17 && on 7 start 3 && nodes="$nodes 7"
admin cluster rebalance --detach && on $((RANDOM % 7)) 1 kill 2 start 4
repaired && n=$((RANDOM % 7)) && on $n kill wipe && admin cluster replace $n && on $n start 5
repaired && admin cluster drain 2 && on $((3 + RANDOM % 4)) pause 5 resume
admin cluster remove 2 && on 2 kill && nodes=${nodes/2 /}
admin catalog backup "$out/early.gz" && all kill
admin catalog restore "$out/early.gz" --dir "$CHIRPDB_CLUSTER/nodes/0" --data-dir "$out/disk0/data" --users '*'
all start
while [ $SECONDS -lt $((seconds - 15)) ]; do
	n=$((3 + RANDOM % 5)) && on $n 3 pause $((2 + RANDOM % 6)) resume
	n=$((3 + RANDOM % 5)) && port $n nomaster && sleep $((2 + RANDOM % 6)) && port $n master switch
done
wait $python || failed=1
judge faults.jsonl
wait $go || failed=1
cat "$out/go.log"

say "a restore with loss"
clients work restore.jsonl --seconds 20 --backup "$out/backup.gz" || failed=1
all kill lose-catalog
admin catalog restore "$out/backup.gz" --dir "$CHIRPDB_CLUSTER/nodes/0" --data-dir "$out/disk0/data" --users '*' --accept-loss
all start
admin catalog reopen
judge restore.jsonl
exit $failed
