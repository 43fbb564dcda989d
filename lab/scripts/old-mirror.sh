#!/usr/bin/env bash
# Times an empty mirror, the repair of one damaged round, and a restore, against
# a running devnet that "tallylab longchain" made. Needs curl and jq.
#
#   lab/scripts/old-mirror.sh DEVNET-DIR
set -euo pipefail
devnet=$1 bin=$1/bin/tallyglass url=http://127.0.0.1:${PORT:-18099}
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
chain=$(jq -r .chain "$devnet/devnet.json")
upstream=http://$(jq -r '.nodes[0].argv | .[index("--reserved-http") + 1]' "$devnet/devnet.json")

start() { began=$(date +%s%N); }
say() { echo "$1: $((($(date +%s%N) - began) / 1000000)) ms"; }
status() { curl -s -o /dev/null -w '%{http_code}' "$url$1"; }
await() { until [ "$(status "$1")" = 200 ]; do sleep 0.01; done; }

# repair flips a bit of a round's opening, which has 64 bytes of one of the store's files.
repair() {
	local file byte
	file=$(find "$work/mirror/store/openings" -type f | sort | sed -n "$(($1 / 4194304 + 1))p")
	byte=$(od -An -tu1 -j $(($1 % 4194304 * 64)) -N1 "$file")
	printf '%b' "\\0$(printf %o $((byte ^ 1)))" | dd of="$file" bs=1 seek=$(($1 % 4194304 * 64)) conv=notrunc status=none
	start
	[ "$(status "/v1/rounds/$1")" = 503 ]
	await "/v1/rounds/$1"
	say "round $1 served again"
}

start
"$bin" mirror --chain "$chain" --upstream "$upstream" --dir "$work/mirror" --http "${url#http://}" &
await /healthz
newest=$(curl -s "$url/healthz" | jq .round)
say "an empty mirror serves round $newest"
started=$began

await "/v1/rounds/$((newest * 9 / 10))"
for back in 1 2 3 4 5; do repair $((newest * (1000 - 10 * back) / 1000)); done
until [ "$(curl -s "$url/healthz" | jq .missing.rounds)" = 0 ]; do sleep 1; done
began=$started
say "it serves every round"
for round in 10 20 30 40 50; do repair $((newest * round / 1000 + 1)); done

restore=("$bin" restore --genesis "$devnet/genesis.json" --dir "$work/member" --from "$url")
start
"${restore[@]}" --recent
say "restore --recent"
start
"${restore[@]}" || true # the oldest shares exist nowhere
say "restore"
