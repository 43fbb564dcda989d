#!/usr/bin/env bash
# Builds static binaries of the checked-out source into dist/, with their hashes.
# The same source gives the same bytes on any machine, so each operator can build a release and compare.
#
#   deploy/release.sh [VERSION] [OS/ARCH ...]
#
# Like its neighbours, it stops if it is given a VERSION that is not the source's.
# shellcheck source=deploy/common.sh
. "$(dirname "$0")/common.sh"

[ $# -gt 0 ] || set -- linux/amd64 linux/arm64 darwin/arm64
for target; do
	[[ $target == ?*/?* ]] || refuse "a target is like linux/amd64, not \"$target\""
	build "$target" "dist/tallyglass-$version-${target/\//-}"
done
list_hashes
