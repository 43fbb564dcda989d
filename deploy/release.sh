#!/usr/bin/env bash
# Builds static binaries of the checked-out source into dist/, with their hashes.
# The same source and name give the same bytes on any machine, so each operator
# can build a release and compare.
#
#   deploy/release.sh NAME [OS/ARCH ...]
set -euo pipefail
cd "$(dirname "$0")/.."

name=${1:?usage: deploy/release.sh NAME [OS/ARCH ...]}
shift
[[ $name =~ ^[A-Za-z0-9.+-]{1,40}$ ]] || { echo "a name is like v1.2.3" >&2; exit 2; }
[ $# -gt 0 ] || set -- linux/amd64 linux/arm64 darwin/arm64

# Everything that could differ between builders is pinned, the compiler first.
GOTOOLCHAIN=go$(sed -n 's/^go //p' go.mod)
export GOTOOLCHAIN CGO_ENABLED=0 GOFLAGS=-mod=readonly GOWORK=off GOEXPERIMENT='' GOAMD64=v1 GOARM64=v8.0 GOFIPS140=off

mkdir -p dist
files=()
for target; do
	files+=("tallyglass-$name-${target/\//-}")
	GOOS=${target%/*} GOARCH=${target#*/} go build -trimpath -buildvcs=false \
		-ldflags "-w -buildid= -X $(go list -m)/internal/sys/version.release=$name" -o "dist/${files[-1]}" ./cmd/tallyglass
done
cd dist
sha256sum "${files[@]}" | tee "SHA256SUMS-$name"
