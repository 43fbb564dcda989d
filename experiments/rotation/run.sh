#!/usr/bin/env bash
# Runs the brief's load on the programs in bin/, with ROUNDS rounds that take the variants in turn.
set -u
KNOBS="$*" bin/tallylab bench --json --bin bin/tallyglass --members 120 --uplink none --lookahead 166s --warmup 14s \
	--read-warmup 4s --rounds "${ROUNDS:-30}" --mirrors 24 --rate 300000 --waiters 40000 --shipped --clients 8 >run.json 2>run.txt
"$(dirname "$0")/summary.py" run.json "$@" || tail -5 run.txt
