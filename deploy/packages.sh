#!/usr/bin/env bash
# Packs the libraries into dist/: the committed Go module, as a folder that GOPROXY can name, and the npm package.
#
#   deploy/packages.sh VERSION
set -euo pipefail
cd "$(dirname "$0")/.."

version=${1:?usage: deploy/packages.sh VERSION}
[[ $version =~ ^v[01]\.[0-9]+\.[0-9]+(-[a-z0-9.]+)?$ ]] || { echo "a version is like v0.2.3" >&2; exit 2; }

scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
module=$(go list -m)
versions=$scratch/tallyglass-go/$module/@v
mkdir -p dist "$versions"
echo "$version" >"$versions/list"
git log -1 --format="{\"Version\": \"$version\", \"Time\": \"%cI\"}" >"$versions/$version.info"
git show HEAD:go.mod >"$versions/$version.mod"
git archive --prefix "$module@$version/" -o "$versions/$version.zip" HEAD ':!experiments' # which is another module
tar -czf "dist/tallyglass-$version-go.tar.gz" -C "$scratch" tallyglass-go

git archive HEAD js | tar -x -C "$scratch"
dist=$PWD/dist
cd "$scratch/js"
npm ci --ignore-scripts --no-audit --no-fund --loglevel error
npm version --silent --no-git-tag-version --allow-same-version "$version"
npm pack --silent --pack-destination "$dist"
