#!/usr/bin/env bash
# The users of the scenario from-release, which runs each function here in their folder.
# It sets OLD and NEW to the two programs, NET to the devnet's folder, CHAIN, URLS to the mirrors,
# CALLS to a free address, and EXPORTABLE to the round that completes the first tile.
set -euo pipefail
trap 'echo "failed: $BASH_COMMAND" >&2' ERR
set -o errtrace
trap 'jobs -p | xargs -r kill' EXIT
from=(--chain "$CHAIN" --url "$URLS")

# together runs commands side by side, and fails if one does.
together() {
	local pids=() pid command
	for command in "$@"; do
		$command &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid"; done
}

commit() { # NAME LIST FLAGS...
	"$OLD" draw commit "${from[@]}" "$2" --name "$1" "${@:3}" --yes --out "$1.plan.json" >"$1.id"
	echo "$2" >"$1.list"
}

run() { "$1" draw run "${from[@]}" "$(<"$2.list")" --out "$3" "$2.plan.json"; } # PROGRAM NAME RECEIPT

verify() { "$1" draw verify --chain "$CHAIN" --draw "$(<"$2.id")" "$(<"$2.list")" "$3"; } # PROGRAM NAME RECEIPT

raffle() { commit raffle --entrants=names.txt --winners 2 --alternates 1 && run "$OLD" raffle raffle.receipt.json; }
lotto() { commit lotto --bets=bets.txt --drum '3 of 9' && run "$OLD" lotto lotto.receipt.json; }
sample() { commit sample --entrants=names.txt --sample 2 && run "$OLD" sample sample.receipt.json; }
later() { commit later --entrants=names.txt --winners 1 --in 3m; }
sell() { "$OLD" ticket batch "${from[@]}" --in 3s --out "$1" plans.jsonl >"$1.codes"; }
batch() { "$OLD" ticket run "${from[@]}" --plans plans.jsonl batch; }
series() { "$1" ticket run "${from[@]}" --json --count 1 series.json; }
first_game() {
	"$OLD" ticket series "${from[@]}" --title Keno --drum '20 of 80' --every 4m --draws 1000 --out series.json
	series "$OLD" >game.json
}

# office starts a relay of a program on the one office's folder.
office() {
	"$1" relay "${from[@]}" --http 127.0.0.1:0 --calls "$CALLS" --office office >>relay.log 2>&1 &
	relay=$!
}
close_office() { kill "$relay" && wait "$relay"; }
call() { curl -fsS --noproxy '*' --retry 30 --retry-connrefused --retry-delay 1 "http://$CALLS/ticket/$1" -d "$2"; }
result() { call result "$(jq -c '{code: .ticket}' "$1")"; }
office_sale() { call submit "$(head -1 plans.jsonl)" >sold.json && result sold.json >sold.receipt.json; }

# store has the release make one of everything, and leaves a plan, a batch and an office's sale unfinished.
store() {
	printf '%s\n' Ada Björn Chidi 'Dmitri Ivanov' 恵子 Farida >names.txt
	printf '%s\n' 'T-1 1 2 3' 'T-2 4 5 6' 'T-3 2 8 9' >bets.txt
	cat >plans.jsonl <<-'EOF'
		{"title": "Ann's dice", "method": "integers", "count": 2, "range": {"min": 1, "max": 6}}
		{"title": "Bob's chest", "method": "winners", "count": 1, "names": ["gold", "tin"], "weights": [1, 99]}
	EOF
	office "$OLD"
	sell batch # which makes the organiser's key
	together raffle lotto sample later batch first_game office_sale
	"$OLD" watch "${from[@]}" --from "$EXPORTABLE" --count 1
	"$OLD" export "${from[@]}" --out history
	mkdir backups
	for keys in "$NET"/keys/*; do "$OLD" keys backup --keys "$keys" "backups/${keys##*/}"; done

	sell unfinished
	call submit "$(head -1 plans.jsonl)" >unfinished.json
	close_office
}

# finish has the new program go on with what store left.
finish() {
	office "$NEW"
	result unfinished.json >unfinished.receipt.json
	"$NEW" ticket find "${from[@]}" --receipt unfinished.receipt.json "$(jq -r .ticket unfinished.json)"
	result sold.json | cmp - sold.receipt.json
	close_office
	"$NEW" ticket check "${from[@]}" office
	run "$NEW" later later.receipt.json
	verify "$NEW" later later.receipt.json
}

finish_batch() {
	"$NEW" ticket run "${from[@]}" --plans plans.jsonl unfinished
	"$NEW" ticket find "${from[@]}" --receipt unfinished/receipts.jsonl "$(head -1 unfinished.codes)"
}

# reopen has a program open all that the release had finished. Each command ends with status 0 only for a good verdict.
reopen() {
	local name again
	again=$(mktemp -d -p .)
	for name in raffle lotto sample; do
		verify "$1" $name $name.receipt.json
		run "$1" $name "$again/$name.json"
		verify "$1" $name "$again/$name.json"
		# Servers may hold different certificates for a stamp, as docs/REGISTRY.md says. All else must be the same bytes.
		cmp <(grep -v '^  "stamp": ' "$again/$name.json") <(grep -v '^  "stamp": ' $name.receipt.json)
	done
	series "$1" | cmp - game.json
	"$1" ticket find "${from[@]}" --receipt sold.receipt.json "$(jq -r .ticket sold.json)"
	"$1" ticket find "${from[@]}" --receipt batch/receipts.jsonl "$(head -1 batch.codes)"
	"$1" ticket find --chain "$CHAIN" --bundle batch/bundle.json --receipt batch/receipts.jsonl "$(head -1 batch.codes)"
	cp -r batch history "$again"
	rm "$again/batch/receipts.jsonl"
	"$1" ticket run "${from[@]}" --plans plans.jsonl "$again/batch"
	cmp "$again/batch/receipts.jsonl" batch/receipts.jsonl
	"$1" verify --chain "$CHAIN" history
	"$1" export "${from[@]}" --out "$again/history"
	"$1" verify --chain "$CHAIN" "$again/history"
	for name in backups/*; do
		"$1" keys check --keys "$NET/keys/${name#*/}" "$name"
		"$1" keys restore --keys "$again/$name" "$name"
		cmp "$again/$name/secret.key" "$NET/keys/${name#*/}/secret.key"
	done
}

# check follows the upgrade. The release's own commands must go on working too.
check() {
	together finish finish_batch
	reopen "$NEW"
	reopen "$OLD"
	"$NEW" audit "${from[@]}"
	# Each folder was copied as the release left it, and its name ends in the newest round that it had served.
	for copy in "$NET"/left/*; do
		"$NEW" audit --chain "$CHAIN" --genesis "$NET/genesis.json" --dir "$copy"
		"$NEW" audit --chain "$CHAIN" --genesis "$NET/genesis.json" --dir "$copy" --depth proofs --to "${copy##*@}"
	done
}

"$1"
