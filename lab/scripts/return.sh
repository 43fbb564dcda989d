#!/usr/bin/env bash
# Times how a member with an empty store returns to an old chain of four members.
#
#   go run ./cmd/tallylab longchain --dir DIR --full 2 && lab/scripts/return.sh DIR
#
# Member 2 is stopped as well, so no round opens and no block is certified until member 3 takes part.
# Needs curl and jq. Exit status 1 means that the return took more than 30 s.
set -euo pipefail
dir=${1:?name a folder made by tallylab longchain}
declare -a pids
trap 'kill "${pids[@]}" 2>/dev/null; wait' EXIT

field() { jq -r ".nodes[$1].$2" "$dir/devnet.json"; }
metric() { curl -s "$(field "$1" metrics_url)" | awk -v name="tallyglass_$2" '$1 == name { printf "%d", $2 }'; }
serves() { curl -sf -o /dev/null "$(field "$1" url)$2"; }
above() { [ "$(metric "$1" "$2")" -gt "$3" ] 2>/dev/null; }
now() { date +%s%3N; }

start() {
	mapfile -t argv < <(field "$1" 'argv[]')
	"${argv[@]}" >>"$dir/logs/node-$1.log" 2>&1 &
	pids[$1]=$!
}

stop() {
	kill -9 "${pids[$1]}"
	wait "${pids[$1]}" 2>/dev/null || true
	unset "pids[$1]"
}

# await WHAT SECONDS COMMAND... waits for the command to succeed, counting from $began.
await() {
	until "${@:3}"; do
		for pid in "${pids[@]}"; do
			kill -0 "$pid" 2>/dev/null || { echo "a member has stopped; see $dir/logs"; exit 2; }
		done
		if (($(now) - began > $2 * 1000)); then
			echo "$1: not within $2 s"
			exit 1
		fi
		sleep 0.02
	done
	echo "$1: $(($(now) - began)) ms"
}

began=$(now)
for member in 0 1 2 3; do start $member; done
await "all four on time" 600 serves 3 /healthz
sleep 10

stop 2
stop 3
rm -r "$(field 3 dir)" "$dir/keys/node-3/pending"
sleep 3
round=$(metric 0 round) height=$(metric 0 certified_height)
echo "halted at round $round; member 3 starts with an empty store"
began=$(now)
start 3
await "it serves the newest round" 30 serves 3 "/v1/rounds/$round"
await "a new round opens with its share" 30 above 0 round "$round"
await "it may vote" 30 above 3 voting 0
await "the next block is certified with its signature" 120 above 0 certified_height "$height"
await "it serves the round 100,000 before" 600 serves 3 "/v1/rounds/$((round - 100000))"
