#!/usr/bin/env bash
# Runs every test of "dieharder -a" on the draws' generator, several at a time:
#   URL=… CHAIN=… lab/scripts/dieharder.sh FOLDER [JOBS]
# Each test gets a draw of its own, so that no two read the same bytes. All the plans
# are made before their round, so that nobody can choose a stream that passes.
set -euo pipefail
mkdir "$1"
cd "$1"

# The longest come first. "dieharder -a" gives tests 200 to 203 these sizes of tuple.
tests=(17 203-{32..0} 2 200-{12..1} 201-{5..2} 202-{5..2} 0 1 {3..16} 100 101 102 {204..209})

at=$(date -u -d '30 seconds' +%FT%TZ)
for test in "${tests[@]}"; do
	tallyglass draw commit --unregistered --url "$URL" --chain "$CHAIN" --title "dieharder $test" \
		--integers 1 --max 6 --at "$at" --out "$test.plan" >"$test.hash" 2>>log
done
for test in "${tests[@]}"; do
	tallyglass draw run --url "$URL" --chain "$CHAIN" --out "$test.receipt" "$test.plan" >>log 2>&1
done

one() {
	local options=(-d "${1%-*}")
	[[ $1 != *-* ]] || options+=(-n "${1#*-}")
	{
		echo "# dieharder -g 200 ${options[*]}, on the stream of the plan $(cat "$1.hash")"
		tallyglass draw stream --chain "$CHAIN" --plan "$(cat "$1.hash")" "$1.receipt" | dieharder -g 200 "${options[@]}"
	} >"$1.txt" 2>&1
}
export -f one
# shellcheck disable=SC2016 # the inner shell expands it
printf '%s\n' "${tests[@]}" | xargs -P "${2:-$(nproc)}" -n 1 bash -c 'one "$1"' -

printf '%s.txt\n' "${tests[@]}" | sort -V | xargs cat >output
grep -E 'PASSED|WEAK|FAILED' output
