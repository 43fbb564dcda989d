#!/usr/bin/env bash
# Builds what host.sh needs for a commit: its tallyglass, a copy that can turn traitor, and a
# tallylab whose crowd is this tree's, around that commit's client.
#
#   lab/load/crowd/build.sh COMMIT FOLDER
set -euo pipefail
[ $# = 2 ] || { echo "usage: $0 COMMIT FOLDER" >&2; exit 2; }
out=$(realpath -m "$2")
cd "$(dirname "$0")/../../.."
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
git archive "$1" | tar -xC "$tree"
rm -r "$tree/lab/load/clients"
cp -r --parents lab/load/clients cmd/tallylab/load/clients.go "$tree"
build() { CGO_ENABLED=0 go build -C "$tree" -trimpath -ldflags='-s -w' -o "$out/$1" "${@:3}" "./cmd/$2"; }
build tallyglass tallyglass
build tallylab tallylab
overlay=$(lab/load/crowd/traitor.sh "$tree" "$tree/.traitor")
build traitor tallyglass -overlay "$overlay"
