#!/usr/bin/env bash
# Upgrades a chain of the last release to this tree under load, and opens all that the release stored.
#
#   lab/scripts/upgrade.sh [FLAGS OF tallylab chaos]
#
# RELEASE names that commit, or a program that is built already. It needs curl and jq.
set -euo pipefail
cd "$(dirname "$0")/../.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export CGO_ENABLED=0

release=${RELEASE:-e9cccf82}
if [ ! -f "$release" ]; then
	git archive "$release" | tar -x -C "$work"
	release=$work/release
	go build -C "$work" -o "$release" ./cmd/tallyglass
fi
go build -o "$work/new/" ./cmd/tallyglass ./cmd/tallylab
"$work/new/tallylab" chaos from-release --release "$release" --bin "$work/new/tallyglass" --uplink none "$@"
