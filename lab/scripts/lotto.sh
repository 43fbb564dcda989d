#!/usr/bin/env bash
# Times a 6/49 with a bonus ball, system bets and stakes, on a devnet of its own: lotto.sh TALLYGLASS BETS
# It also times the relay, a sample with strata and, if js/ is built, TypeScript.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..") calls=${CALLS:-127.0.0.1:8071}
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
until grep -qs '^round 2 ' net.log; do kill -0 "${started[0]}" && sleep 0.5; done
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

echo "Through a relay, from Python:"
"$program" relay "${on[@]}" --http 127.0.0.1:0 --calls "$calls" --office office >relay.log 2>&1 &
started+=($!)
curl -fs --retry 60 --retry-all-errors --retry-delay 1 "http://$calls/next" -d '{}' >/dev/null
python3 "$root/examples/lotto/lotto.py" "http://$calls" bets.txt >/dev/null

if [ -d "$root/js/dist" ]; then
	echo "In TypeScript:"
	node "$root/js/test/bench-lotto.js" "$CHAIN" receipt.json bets.txt proofs.json
fi

echo "A sample of 5,000 in 50 strata, from a batch for each 100 bets, with 500 ballots in each on average:"
awk -v n="$count" 'BEGIN { print "County,Batch,Ballots"
	for (i = 0; i < n / 100 || i < 500; i++) printf "C%02d,B%d,%d\n", i % 50, i, 1 + rand() * 1000 }' >manifest.csv
mapfile -t strata < <(seq -f '--stratum=C%02g=100' 0 49)
timed "commit" "$program" draw commit "${on[@]}" --unregistered --in 15s --out sample.json "${strata[@]}" --extensions 5000 \
	--entrants manifest.csv --name-column County --name-column Batch --weight-column Ballots
hash=$(cat out)
grep '^entrants' err
"$program" draw run "${on[@]}" --entrants manifest.csv --extend 5000 --out drawn.json sample.json >/dev/null 2>&1
timed "verify, with the extension" "$program" draw verify --chain "$CHAIN" --plan "$hash" --entrants manifest.csv drawn.json
[ ! -d "$root/js/dist" ] || node "$root/js/test/bench-lotto.js" "$CHAIN" drawn.json sample.list.csv
