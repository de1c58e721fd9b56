#!/bin/bash
# Times 20 jobs by four users in turn on a packed signal, against one move and 20 jobs
# on an even one. Run it on a cluster of 12 or more nodes, of four segments each:
#
#   bench/namespaces.sh 12 300 bench/planner/packed.sh [FLAGS OF dedisperse]
#
# LOG2 (26) may be set.
set -euo pipefail
chirpdb=${CHIRPDB:-bin/chirpdb} dir=$CHIRPDB_CLUSTER
now() { date +%s.%N; }
since() { awk "BEGIN { printf \"%.1f\", $(now) - $1 }"; }

"$chirpdb" generate -o "$dir/in.dada" --samples $((1 << ${LOG2:-26})) --bw 400 --dm 2 >/dev/null
"$chirpdb" ingest even "$dir/in.dada" >/dev/null
for name in packed moved; do
	"$chirpdb" ingest $name "$dir/in.dada" --on-segments 0,4,8 --mirrors paired >/dev/null
done
for user in 0 1 2 3; do
	"$chirpdb" user add user$user >/dev/null
done

began=$(now)
"$chirpdb" redistribute moved >/dev/null
echo "one move: $(since "$began") s"
for name in even packed; do
	began=$(now)
	for job in {1..20}; do
		"$chirpdb" --cluster "$dir/users/user$((job % 4))" dedisperse $name --dm 2 --into "result$job" --json "$@" |
			sed -nE 's/^  "(placement|nodes|seconds)": "?([a-z]+|[0-9]+(\.[0-9]{2})?).*/\2/p' | paste -sd' '
		"$chirpdb" drop "result$job" >/dev/null
	done | paste -sd,
	echo "20 jobs on the $name signal: $(since "$began") s"
done
