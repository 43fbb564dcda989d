#!/usr/bin/env bash
# make.sh PROGRAM ARCHIVE packs what a release stores, for TestWhatAReleaseStoredOpensWholeAndGoesOn.
# Run it once for each release, with that release's program, and never change the archive afterwards.
# Its keys are those of a throwaway devnet. It needs curl and jq, and takes a minute or two.
set -euo pipefail
program=$(realpath "$1") archive=$(realpath "$2") work=$(mktemp -d)
cd "$work"
"$program" devnet --dir . --members 4 --period 1s --timeout 1s --epochs-per-block 5 --lookahead 16s --rehearse renew >devnet.log &
devnet=$!
trap 'kill $devnet 2>/dev/null || true; wait; rm -rf "$work"' EXIT
await() { for _ in $(seq 300); do "$@" >/dev/null 2>&1 && return; sleep 1; done; return 1; }
await grep '^round 1 ' devnet.log
chain=$(jq -r .chain devnet.json) url=$(jq -r '.mirrors[0].url' devnet.json)

mkdir draws
printf '%s\n' Ada Björn Chidi 'Dmitri Ivanov' 恵子 Farida >draws/names.txt
printf 'name;weight\r\nAda;3\r\nBj\xf6rn;1\r\n"Chidi; jr";12\r\nFarida;2\r\n' >draws/tickets.csv
printf '%s\n' 'T-1 1 2 3' 'T-2 4 5 6' 'T-3 2 8 9' >draws/bets.txt

# check runs a command, and notes it as one that every later release must pass. @ stands for this folder.
check() {
	echo "$*" >>checks
	local words=("${@//@/$work}")
	"$program" "${words[@]//MIRROR/$url}" >/dev/null || { echo "failed: $*" >&2; return 1; }
}

# play NAME KIND LIST FLAGS... makes a plan and its receipt. KIND is draw for a registered one, and otherwise plan.
play() {
	local name=$1 kind=$2 id list flags from=(--url "$url" --chain "$chain")
	read -ra list <<<"$3"
	shift 3
	if [[ $kind == draw ]]; then flags=(--name "$name" --key draws/organiser.key); else flags=(--unregistered --in 10s); fi
	id=$("$program" draw commit "${from[@]}" "${list[@]//@/.}" "${flags[@]}" "$@" --yes --out "draws/$name.plan.json")
	echo "$id" >"draws/$name.id"
	"$program" draw run "${from[@]}" "${list[@]//@/.}" --out "draws/$name.receipt.json" "draws/$name.plan.json" >/dev/null
	check draw verify --chain "$chain" "--$kind" "$id" "${list[@]}" "@/draws/$name.receipt.json"
	check draw run --url MIRROR --chain "$chain" "${list[@]}" --out "@/again/$name.receipt.json" "@/draws/$name.plan.json"
}

mkdir again
plays=()
start() { play "$@" & plays+=($!); }
start raffle draw '--entrants @/draws/names.txt' --winners 2 --alternates 1
await test -s draws/organiser.key
start tickets draw '--entrants @/draws/tickets.csv' --winners 2
start lotto draw '--bets @/draws/bets.txt' --drum '3 of 9'
start sample plan '--entrants @/draws/names.txt' --sample 2 --extensions 2
start weighted plan '--entrants @/draws/tickets.csv' --winners 1 --title "Prix d’été"
start bracket plan '--entrants @/draws/names.txt' --bracket --seeds 2
start shuffle plan '--entrants @/draws/names.txt' --shuffle
start dice plan '' --integers 3 --max 6
for pid in "${plays[@]}"; do wait "$pid"; done

# A private draw publishes a hidden list, or only those drawn and a proof for each entrant.
for pair in tickets:draw weighted:plan; do
	name=${pair%:*} own=("--${pair#*:}" "$(cat "draws/${pair%:*}.id")") list=(--entrants draws/tickets.csv)
	"$program" draw hide "${list[@]}" "draws/$name.plan.json" >"draws/$name.hidden.json"
	"$program" draw hide "${list[@]}" --only-drawn "draws/$name.receipt.json" "draws/$name.plan.json" >"draws/$name.drawn.json"
	"$program" draw prove "${list[@]}" --name Björn "draws/$name.plan.json" >"draws/$name.proof.json"
	for file in hidden drawn; do
		check draw verify --chain "$chain" "${own[@]}" --hidden "@/draws/$name.$file.json" "@/draws/$name.receipt.json"
	done
	[[ $pair == *:plan ]] || own+=(--url MIRROR)
	check draw check --chain "$chain" "${own[@]}" "@/draws/$name.proof.json"
	check draw check --chain "$chain" "${own[@]}" --name Ada "@/draws/$name.hidden.json"
done

await curl -f "$url/v1/rounds/45" # which is after the handover
mkdir rounds
for round in $(seq "$(curl -fs "$url/v1/rounds/latest" | jq .round)"); do
	curl -fs "$url/v1/rounds/$round" >"rounds/$round.json"
done
kill -INT $devnet
wait $devnet || true
tar --sort=name --owner=0 --group=0 --numeric-owner -czf "$archive" genesis.json keys data draws rounds checks
