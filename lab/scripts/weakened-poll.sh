#!/usr/bin/env bash
# Shows that the scenario amnesia-fork can fail: with a poll that settles for 2f answers
# in place of 2f + 1, one round must get two values. Any flags are for "tallylab chaos".
set -euo pipefail
cd "$(dirname "$0")/../.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

poll=internal/member/order/poll.go
sed 's/Size())) > 2\*/Size())) >= 2*/' "$poll" >"$scratch/poll.go"
if cmp -s "$poll" "$scratch/poll.go"; then
	echo "$poll no longer holds the rule as it is written here; bring $0 up to date"
	exit 2
fi
echo "{\"Replace\": {\"$PWD/$poll\": \"$scratch/poll.go\"}}" >"$scratch/overlay.json"
CGO_ENABLED=0 go build -overlay "$scratch/overlay.json" -o "$scratch/" ./cmd/...

"$scratch/tallylab" chaos --dir "$scratch/run" --bin "$scratch/tallyglass" amnesia-fork "$@" >"$scratch/said" 2>&1 || true
if ! grep -A 2 'one-value  *BROKEN' "$scratch/said"; then
	cat "$scratch/said"
	echo "the weakened poll did not fork, so the scenario no longer attacks it"
	exit 1
fi
echo "the weakened poll forked, as it must"
