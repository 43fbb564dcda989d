#!/usr/bin/env bash
# Times a 6/49 with a bonus ball, system bets and stakes, on a devnet of its own: lotto.sh TALLYGLASS BETS
set -euo pipefail
program=$(realpath "$1") count=$2 work=$(mktemp -d) started=()
trap 'kill "${started[@]}"; wait; rm -rf "$work"' EXIT
cd "$work"

timed() { # takes a title and a command, whose output is left in the file "out"
	local TIMEFORMAT="%7R s %7U s user %6S s system   $1"
	shift
	time "$@" >out 2>err || { cat err out >&2 && false; }
}

# A ticket has one to three lines, and one bet in 16 is a system bet.
awk -v n="$count" 'BEGIN {
	srand(); for (k = 1; k <= 49; k++) drum[k] = k
	for (i = 0; i < n; i++) {
		if (left-- <= 0) { ticket++; left = int(rand() * 3) }
		bet = sprintf("T%08d", ticket); marks = rand() < 1 / 16 ? 7 + int(rand() * 6) : 6
		for (k = 1; k <= marks; k++) { o = k + int(rand() * (50 - k)); b = drum[o]; drum[o] = drum[k]; drum[k] = b; bet = bet " " b }
		print bet " x" left + 1
	} }' >bets.txt
last=$(tail -n 1 bets.txt | cut -d ' ' -f 1)

"$program" devnet --members 4 --preset draws --dir net >net.log 2>&1 &
started+=($!)
until grep -q '^round 2 ' net.log; do kill -0 "${started[0]}" && sleep 0.5; done
eval "$(grep -m 1 'export URL=' net.log)"
on=(--url "$URL" --chain "$CHAIN")
game=(--drum "6 of 49" --bonus 1 --system 12 --stakes --lines --prizes "6,5+B,5,4,3" --closes "$(date -u '+%F %H:%M UTC')")

timed "sha256sum of $(du -h bets.txt | cut -f 1)" sha256sum bets.txt
timed "check and hash the bets" "$program" draw commit "${on[@]}" "${game[@]}" --bets bets.txt --dry-run
timed "the same, with registering and the index" "$program" draw commit "${on[@]}" "${game[@]}" --bets bets.txt
winners=("$program" draw winners --chain "$CHAIN" --draw "$(cat out)" receipt.json)
"$program" draw run "${on[@]}" plan.json >/dev/null 2>&1
timed "all classes and winners" "${winners[@]}" --bets bets.txt
grep '^prize' out
timed "one ticket, from all the bets" "${winners[@]}" --bets bets.txt --ticket "$last"
grep '^bet' out >expected
timed "one ticket, from the index" "${winners[@]}" --index plan.index --ticket "$last"
grep '^bet' out | cmp - expected
timed "its proofs, from the index" "$program" draw prove --index plan.index --ticket "$last" plan.json
mv out proofs.json
timed "one ticket, from its proofs" "${winners[@]}" --proof proofs.json
grep '^bet' out | cmp - expected
