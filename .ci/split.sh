#!/usr/bin/env bash
# For `go test -exec`: runs a slow package's tests in several processes at once, since many of
# them run one at a time. It fails unless the parts ran every test that `go test -list` names.
set -euo pipefail

parts=${PARTS:-$(($(nproc) / 4))}
slow='/(client|cmd/tallyglass|internal/(api|fetch|member|member/(agree|order|reveal)|mirror|store))$'
[[ $parts -gt 1 && $PWD =~ $slow ]] || exec "$@"

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
"$1" -test.list '^(Test|Fuzz|Example)' >"$scratch/listed"
# Neighbours in a file tend to cost alike, so the tests are dealt out like cards.
split --elide-empty-files --number "r/$parts" "$scratch/listed" "$scratch/part-"

jobs=()
for part in "$scratch"/part-??; do
	"$@" -test.v -test.run "^($(paste -sd '|' "$part"))\$" >"$part.log" 2>&1 || {
		flock "$scratch" grep -aEv '^=== (RUN|PAUSE)|^ *--- (PASS|SKIP)' "$part.log"
		exit 1
	} &
	jobs+=($!)
done
failed=0
for job in "${jobs[@]}"; do wait "$job" || failed=1; done

missed=$(comm -23 <(sort "$scratch/listed") <(sed -n 's/.*=== RUN  *//p' "$scratch"/*.log | sort))
[ -z "$missed" ] || { echo "FAIL: no part ran these tests: ${missed//$'\n'/ }" && failed=1; }
exit "$failed"
