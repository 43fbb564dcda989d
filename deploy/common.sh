# shellcheck shell=bash
# What the scripts that make a release share. Whatever could differ between two builders is pinned here.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022
export LC_ALL=C TZ=UTC
export SOURCE_DATE_EPOCH=1798761600 # the time of every packed file. A commit's would need git.

# refuse MESSAGE ends the script over a mistake of its caller's.
refuse() { echo "$1" >&2 && exit 2; }

version=$(<internal/sys/version/VERSION)
if [[ ${1:-} == v* ]]; then
	[ "$1" = "$version" ] || refuse "this source is $version, as internal/sys/version/VERSION says"
	shift
fi

mkdir -p dist
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT

# build OS/ARCH FILE compiles the program.
build() {
	GOTOOLCHAIN=go$(sed -n 's/^go //p' go.mod) CGO_ENABLED=0 GOFLAGS=-mod=readonly GOWORK=off GOEXPERIMENT='' \
		GOAMD64=v1 GOARM64=v8.0 GOFIPS140=off GOOS=${1%/*} GOARCH=${1#*/} \
		go build -trimpath -buildvcs=false -ldflags '-w -buildid=' -o "$2" ./cmd/tallyglass
}

# list_hashes notes and prints those of all the programs, Debian packages and images that dist has of this version.
list_hashes() (
	cd dist
	sha256sum "tallyglass-$version"-*-* | tee "SHA256SUMS-$version"
)
