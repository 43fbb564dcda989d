#!/usr/bin/env bash
# Measures reads of a long past, from a retired mirror's folder that has rounds up to LAST.
#
#   lab/scripts/old-reads.sh DIR LAST mirror | relay | go | node ...
#
#   mirror    rounds with a cold cache, uniform and then by Zipf
#   relay     rounds from a new relay that lists UPSTREAMS addresses of that mirror (3), by Zipf and then uniform
#   go, node  a new client's first round from as many addresses, and again with what it has kept
#
# BIN holds tallyglass and tallylab, and TALLYGLASS may name another build to be measured. "node" needs js/dist.
# What is measured runs on CORES (0), and the rest on OTHERS (all the others). Each load lasts DURATION (20s).
set -euo pipefail
dir=$1 last=$2 bin=${BIN:-.} cores=${CORES:-0} others=${OTHERS:-1-$(($(nproc) - 1))} port=${PORT:-18500}
program=${TALLYGLASS:-$bin/tallyglass} js=$(cd "$(dirname "$0")/../../js" && pwd) work=$(mktemp -d) servers=() urls=()
chain=$(grep -o '[0-9a-f]\{64\}' "$dir/genesis.json" | sed -n 1p)
for ((i = 1; i <= ${UPSTREAMS:-3}; i++)); do urls+=("http://127.0.0.$i:$port"); done
trap 'stop; rm -rf "$work"' EXIT

stop() {
	[ ${#servers[@]} = 0 ] || { kill "${servers[@]}"; wait "${servers[@]}"; } 2>/dev/null || true
	servers=()
}
serve() { # CORES PORT PROGRAM ARGUMENT...
	taskset -c "$1" "${@:3}" --chain "$chain" --http "0.0.0.0:$2" --metrics "127.0.0.1:$(($2 + 10))" 2>"$work/log" &
	servers+=($!)
	until curl -fs -o /dev/null "http://127.0.0.1:$2/v1/rounds/$last"; do
		kill -0 $! 2>/dev/null || { cat "$work/log" && exit 2; }
		sleep 0.2
	done
}
mirror() { serve "$1" "$port" "$2" mirror --retired --last-round "$last" --last-sealed "$last" --dir "$dir"; }
ticks() { awk '{print $14 + $15}' "/proc/${servers[-1]}/stat"; }
load() { # NAME PORT [FLAG...]
	local before report
	sync && find "$dir" -type f -exec dd if={} iflag=nocache count=0 status=none \;
	before=$(ticks)
	report=$(taskset -c "$others" "$bin/tallylab" oldreads --dir "$dir" --url "http://127.0.0.1:$2" --last "$last" \
		--duration "${DURATION:-20s}" "${@:3}")
	awk -v name="$1" -v used=$(($(ticks) - before)) -v peak="$(awk '$1 == "VmHWM:" {print $2}' "/proc/${servers[-1]}/status")" \
		'{printf "%s: %s; %d a CPU second, peak %d MiB\n", name, $0, $8 * 100 / used, peak / 1024}' <<<"$report"
	stop
}
relay() { mirror "$others" "$bin/tallyglass" && serve "$cores" $((port + 1)) "$program" relay "${urls[@]/#/--url=}"; }
twice() { # NAME COMMAND...
	mirror "$others" "$bin/tallyglass"
	for run in new kept; do
		TIMEFORMAT="$1, $run: %R s, with %U + %S s of CPU"
		time XDG_CACHE_HOME=$work/cache taskset -c "$cores" "${@:2}" >/dev/null
	done
	rm -rf "$work/cache" && stop
}

for what in "${@:3}"; do
	case $what in
	mirror)
		mirror "$cores" "$program" && load "mirror, uniform" "$port"
		mirror "$cores" "$program" && load "mirror, Zipf" "$port" --zipf
		;;
	relay)
		relay && load "relay, Zipf" $((port + 1)) --zipf
		relay && load "relay, uniform" $((port + 1))
		;;
	go) twice Go "$program" get "$last" --chain "$chain" "${urls[@]/#/--url=}" ;;
	node) twice TypeScript node "$js/test/bench-lineage.js" "$work/cache" "$dir/genesis.json" "$last" "${urls[@]}" ;;
	*) echo "no such measurement: $what" >&2 && exit 2 ;;
	esac
done
