#!/usr/bin/env bash
# Shows that the scenario crooked-tickets can fail: with one flaw put into the checkers for each
# of its three verdicts, it must give all three. Any flags are for "tallylab chaos".
set -euo pipefail
cd "$(dirname "$0")/../.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

stamp=internal/registry/stamp.go parts=draw/parts.go
cp "$stamp" "$parts" "$scratch"
weaken() {
	local copy=$scratch/${1##*/} text
	text=$(<"$copy")
	if [[ $text != *"$2"* ]]; then
		echo "$1 no longer holds \"$2\"; bring $0 up to date"
		exit 2
	fi
	echo "${text/"$2"/"$3"}" >"$copy"
}
weaken "$stamp" 's.Claim.Hash(c.Hash()) != l.claim' 'false'
weaken "$parts" 'max(c.earliest(p.chain), p.stamp.Round)' 'c.earliest(p.chain)'
weaken "$parts" 'a.Owed = Withheld, result' 'a.Owed = Withheld, nil'
echo "{\"Replace\": {\"$PWD/$stamp\": \"$scratch/stamp.go\", \"$PWD/$parts\": \"$scratch/parts.go\"}}" >"$scratch/overlay.json"
CGO_ENABLED=0 go build -overlay "$scratch/overlay.json" -o "$scratch/" ./cmd/...

"$scratch/tallylab" chaos --dir "$scratch/run" --bin "$scratch/tallyglass" crooked-tickets "$@" >"$scratch/said" 2>&1 || true
for verdict in "two results" "a chosen result" "a hidden result"; do
	if ! grep -m 1 "FAILED: $verdict" "$scratch/said"; then
		cat "$scratch/said"
		echo "the scenario did not find $verdict in the weakened checkers"
		exit 1
	fi
done
echo "the crook beat the weakened checkers in all three ways, as it must"
