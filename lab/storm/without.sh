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
	source=$PWD/internal/feeds/$file.go
	echo "{\"Replace\": {\"$source\": \"$scratch/edited.go\"}}" >"$scratch/overlay.json"
	sed -E "$edit" "$source" >"$scratch/edited.go"
	if cmp -s "$source" "$scratch/edited.go"; then
		echo "the edit for $name no longer applies" >&2
		exit 1
	fi
	go test -c -vet=off -ldflags=-s -overlay "$scratch/overlay.json" -o "$folder/$name" ./lab/storm
done <<'EDITS'
ranks streams s/Rank: s.rank/Rank: 0/
closing-up feeds s/ && other.holdsRank\(\)//
silence feeds s/return min\(m.config.Period\*9\/8, 15_000\)/return 600_000/
behind streams s/if lacks &&/if false \&\& lacks \&\&/
polling streams s/m.polling \|\| s.spokeAt == Never/false/
turns dial s/m.about\(turn\*/m.about(1+0*/
leisure dial s/f.joinAt\+busy/0*busy/
full dial s/f.full = /f.full = false \&\& /
search dial s/m.searchTime\(f, failsAt, rank\)/max(Never, failsAt)/
stagger leases s/Millis\(f.place\)/Millis(0)/
EDITS
