#!/bin/bash
# Starts or harms the node of one machine. chirpdb must be on the PATH.
#
# Usage: machine.sh NODE_DIR DISK LOG ACTION...
#
# DISK is a directory on a file system that may be filled. The actions are done in turn, and a number is seconds to wait.
set -eu
node=$1 disk=$2 log=$3
shift 3

# The node leads a process group, which its catalog member is in too.
signal() { kill "-$1" -- "-$(cat "$log.pid")" 2>/dev/null; }
await_end() { while kill -0 "$(cat "$log.pid")" 2>/dev/null; do sleep 0.05; done; }

for action; do
	echo "$(date +%s.%3N) $action" >>"$log.faults"
	case $action in
	start)
		setsid chirpdb node --dir "$node" --data-dir "$disk/data" ${NODE_OPTIONS-} >>"$log" 2>&1 </dev/null &
		echo $! >"$log.pid"
		;;
	stop) kill "$(cat "$log.pid")" && await_end ;;
	kill) ! signal KILL || await_end ;;
	pause) signal STOP ;;
	resume) signal CONT ;;
	fill) fallocate -l $(($(df --output=avail -B1 "$disk" | tail -1) * 99 / 100)) "$disk/ballast" || true
		cat /dev/zero >>"$disk/ballast" 2>/dev/null || true ;;
	free) rm "$disk/ballast" ;;
	# The rest are for a node that is not running.
	wipe) rm -rf "$disk/data" ;;
	copy) cp -a "$disk/data" "$disk/old" && sync -f "$disk" ;;
	roll-back) rm -rf "$disk/data" && mv "$disk/old" "$disk/data" ;;
	lose-catalog) rm -r "$disk"/data/*/catalog || true ;;
	*) sleep "$action" ;;
	esac
done
