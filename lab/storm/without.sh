#!/usr/bin/env bash
# Builds the simulation once for each of the client's rules, with that rule taken out, and once with them all.
# The source is not touched. Run each program as: FOLDER/NAME -test.run Report -report .
#
# usage: lab/storm/without.sh FOLDER
set -euo pipefail
folder=$(realpath -m "${1:?usage: lab/storm/without.sh FOLDER}")
cd "$(dirname "$0")/../.."
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT

go test -c -ldflags=-s -o "$folder/all" ./lab/storm
while read -r name file edit; do
	source=$PWD/internal/follow/$file.go
	echo "{\"Replace\": {\"$source\": \"$scratch/edited.go\"}}" >"$scratch/overlay.json"
	sed -E "$edit" "$source" >"$scratch/edited.go"
	if cmp -s "$source" "$scratch/edited.go"; then
		echo "the edit for $name no longer applies" >&2
		exit 1
	fi
	go test -c -vet=off -ldflags=-s -overlay "$scratch/overlay.json" -o "$folder/$name" ./lab/storm
done <<'EDITS'
roles follow s/Role: s.role/Role: First/
role-change follow s/m.score < 0/false/
silence follow s/return m.config.Period\*5\/4 \+ 500/return 600_000/
behind follow s/return m.config.Period\/4 \+ 500/return 600_000/
polling follow s/m.polling \|\| s.mute/false/
read-pause follow s/^\t\tm.rest\(event.Mirror.*//
dial-gap dial s/(dialGap +Millis = )500/\11/
pause dial s/m.about\(failedPause\)/1/
no-hurry dial s/(replaceEvery +Millis = )10_000/\10/
joining dial s/min\(turn, p.joinAt\)/turn/
full dial s/p.full = /p.full = false \&\& /
search dial s/m.searchTurn\(p\)/Never/
read-budget reads s/if m.wanted/if false/
EDITS
