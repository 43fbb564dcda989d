#!/usr/bin/env bash
# Builds the simulation once for each of the client's rules, with that rule taken out, and once with them all.
# The source is not touched. Run each program as: FOLDER/NAME -test.run Report -report .
#
# usage: lab/storm/without.sh FOLDER
set -euo pipefail
folder=$(realpath -m "${1:?usage: lab/storm/without.sh FOLDER}")
cd "$(dirname "$0")/../.."
source=$PWD/internal/follow/follow.go
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
echo "{\"Replace\": {\"$source\": \"$scratch/follow.go\"}}" >"$scratch/overlay.json"

go test -c -ldflags=-s -o "$folder/all" ./lab/storm
while read -r name edit; do
	sed -E "$edit" "$source" >"$scratch/follow.go"
	if cmp -s "$source" "$scratch/follow.go"; then
		echo "the edit for $name no longer applies" >&2
		exit 1
	fi
	go test -c -ldflags=-s -overlay "$scratch/overlay.json" -o "$folder/$name" ./lab/storm
done <<'EDITS'
second-stream s/(kept += )2/\11/
roles s/First: s.first/First: true/
role-change s/m.score < 0/false/
lead s/(lead +Millis = )60/\11/
silence s/return m.config.Period\*5\/4 \+ 500/return 600_000/
behind s/return m.config.Period\/4 \+ 500/return 600_000/
search s/m.renewAt = min\(m.rotateAt, .*/m.renewAt = m.rotateAt/
late-hint s/if !event.Late/if true/
slow-search s/m.searched < m.config.Mirrors/true/
rotation s/(renewEvery +Millis = )600_000/\12_000_000_000/
polling s/m.polling \|\| s.mute/false/
jitter s/m.below\(spread\)/0/
dial-gap s/(dialGap +Millis = )500/\10/
parallel-dials s/\(working > 0 && working < len\(m.streams\)\)/working < len(m.streams)/
one-attempt s/\(working > 0 && working < len\(m.streams\)\)/false/
pause s/m.about\(failedPause\)/0/
read-pause s/^\t\tm.rest\(event.Mirror.*//
own-pause s/^(\tm.rest\(s.mirror.*)/\1; defer func() { m.dialAt = m.rested[s.mirror] }()/
EDITS
