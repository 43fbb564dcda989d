#!/usr/bin/env bash
# Strikes a devnet that is spread over hosts, by a timetable. Every host plays its own part by the clock.
#
#   strike.sh TIMETABLE DIR HOST    starts this host's processes, and plays the lines that are still to come
#   strike.sh TIMETABLE DIR         prints what was owed, for "tallylab check --claims"
#
# After a real power cut, run it again. A line is SECONDS ACTION WHOM, where the seconds count from genesis.
# WHOM is "all", "mirrors", or FIRST,STEP,LAST of the members' numbers. The actions are the functions in the middle
# of this file. A line that has "owes" for its action goes on with the second at which that ends, and a duty.
set -euo pipefail
timetable=$1 dir=$(realpath "$2") host=${3:-}
layout=$dir/devnet.json tallyglass=$dir/bin/tallyglass
genesis=$(jq '.genesis_unix_ms / 1000' "$layout")
# These keys are those of the organisers in "tallylab record --draws".
listing=(--organiser=c6fa018ef5faf13b4491027264c1d452edf5d6b37c54a76c08a53f5ac5c990bf
	--organiser=04ff8cc0702838d7a59d957a763f8e3021f2a332fdaee0e63b1a3e1577c31098)

if [ -z "$host" ]; then
	awk '$2 == "owes"' "$timetable" | jq -Rs --argjson genesis "$genesis" '
		def time: tonumber + $genesis | floor | todate;
		[splits("\n") | select(. != "") | [splits(" +")] | {duty: (.[3:] | join(" ")), from: (.[0] | time), to: (.[2] | time)}]'
	exit
fi

# names prints those of some processes that run on this host.
names() {
	jq -r --arg whom "$1" --arg here "http://$host:" '
		if $whom == "all" then .nodes[] elif $whom == "mirrors" then .mirrors[]
		else ($whom | split(",") | map(tonumber)) as [$first, $step, $last] | .nodes[range($first; $last + 1; $step)] end
		| select(.url | startswith($here)) | .dir | split("/")[-1]' "$layout"
}
field() { jq -r --arg name "/$1" ".nodes + .mirrors | .[] | select(.dir | endswith(\$name)) | $2" "$layout"; }
signal() { kill "-$1" "$(<"$dir/logs/$2.pid")"; }

start() {
	mapfile -t argv < <(field "$1" '.argv[]')
	GOMAXPROCS=2 "${argv[@]}" "${listing[@]}" >>"$dir/logs/$1.log" 2>&1 &
	echo $! >"$dir/logs/$1.pid"
}
crash() {
	signal KILL "$1"
	sleep 0.2
}
pause() { signal STOP "$1"; }
wipe() { rm -rf "$dir/data/$1" "$dir/keys/$1/pending"; }
restore() { "$tallyglass" restore --genesis "$dir/genesis.json" --dir "$dir/data/$1" --from "$(jq -r '[.mirrors[].url] | join(",")' "$layout")" >/dev/null; }
renew() {
	local own=(--genesis "$dir/genesis.json" --keys "$dir/keys/$1" --url "$(field "$1" .url)") file=$dir/logs/$1.$SECONDS
	"$tallyglass" renew "${own[@]}" --out "$file.draft" >/dev/null
	"$tallyglass" sign --yes --key "$dir/keys/$1/operator.key" --out "$file.signed" "$file.draft" >/dev/null
	"$tallyglass" submit "${own[@]}" --force "$file.signed" >/dev/null
}
# These wait until a member holds a vouched block, and until it has certified that.
vouched() { until compgen -G "$dir/keys/$1/pending/heights/*/value-*" >/dev/null; do sleep 0.01; done; }
certified() { while compgen -G "$dir/keys/$1/pending/heights/*/block-*" >/dev/null; do sleep 0.01; done; }

play() { # ACTION WHOM
	echo "$(jq -n "now - $genesis | . * 10 | round / 10") $1 $2"
	for name in $(names "$2"); do "$1" "$name" & done
	wait
}

began=$(jq -n "now - $genesis")
play start all
play start mirrors
awk -v began="$began" '/^[0-9]/ && $2 != "owes" && $1 > began' "$timetable" | while read -r at action whom; do
	sleep "$(jq -n "[$genesis + $at - now, 0] | max")"
	play "$action" "$whom"
done
