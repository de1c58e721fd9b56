#!/bin/sh
# spin.sh MODEL.pml holds|fails [-DOPTION...] searches one configuration of a model, and fails unless that is its verdict.
# TRACE=1 prints a counterexample, BFS=1 finds the shortest, and COMPACT=1 stores only hashes of states, so could miss one.
# QUICK=1 suits small searches, whose time goes in compiling. A search may take 3 GB.
set -e
model=$1 expected=$2; shift 2
work=$(mktemp -d); trap 'rm -r "$work"' EXIT
cp "$model" "$work/model.pml"; cd "$work"
spin "$@" -a model.pml >&2
if [ -n "$QUICK" ]; then optimise=-O0 table=20; else optimise=-O1 table=26; fi
gcc $optimise -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=3000 ${BFS:+-DBFS} ${COMPACT:+-DHC4} -o pan pan.c
./pan -E -m10000 -w$table >out || true
if grep -q 'invalid array index' out; then verdict=broken
elif grep -q 'assertion violated' out; then verdict=fails
elif grep -q 'Search not completed\|too small' out || ! grep -q 'errors: 0' out; then verdict=incomplete
else verdict=holds; fi
echo "$verdict in $(awk '/states, stored/ {print $1}' out) states: $*"
if [ $verdict = fails ] && [ -n "$TRACE" ]; then spin "$@" -t -T model.pml | sed '/^spin: /,$d'; fi
[ $verdict = "$expected" ] || { echo "that search should say \"$expected\"" >&2; exit 1; }
