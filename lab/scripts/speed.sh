#!/usr/bin/env bash
# Measures lag and cost, mostly at 120 members. The runs need Linux and 32 cores to themselves.
#
#   lab/scripts/speed.sh healthy | down | raw | load | load-down | attack | periods | small | large ...
set -euo pipefail
cd "$(dirname "$0")/../.."
CGO_ENABLED=0 go build -o bin/ ./cmd/...

bench() { bin/tallylab bench --bin bin/tallyglass "$@" || echo "failed: $*"; }
readers=(--mirrors 4 --rate 300000 --waiters 40000)

for name; do
	case $name in
	healthy) bench --members 120 --rounds 150 ;;
	down) bench --members 120 --rounds 150 --down 39 ;;
	raw) bench --members 120 --rounds 90 --form raw ;;
	load) bench --members 120 --rounds 90 "${readers[@]}" ;;
	load-down) bench --members 120 --rounds 90 --down 39 "${readers[@]}" ;;
	attack) bench --members 120 --rounds 150 --attack everything "${readers[@]}" ;;
	periods)
		for ms in 200 150 100; do
			bench --members 120 --period ${ms}ms --epochs-per-block 3 --lookahead $((ms * 200))ms --warmup 30s --rounds 270
		done
		;;
	small) bench --members 16 && bench --members 40 ;;
	large) bench --members 240 --epochs-per-block 1 --lookahead 3m --rounds 60 ;;
	*) echo "no such run: $name" >&2 && exit 2 ;;
	esac
done
