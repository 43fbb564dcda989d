#!/usr/bin/env bash
# Packs the libraries into dist/: the committed Go module, as a folder that GOPROXY can name, and the npm package.
#
#   deploy/packages.sh [VERSION]
# shellcheck source=deploy/common.sh
. "$(dirname "$0")/common.sh"

[ $# -eq 0 ] || refuse "this takes only the source's version, $version"
[ "$(git show HEAD:internal/sys/version/VERSION)" = "$version" ] || refuse "this needs a git checkout in which $version is committed"

module=$(go list -m)
versions=$scratch/tallyglass-go/$module/@v
mkdir -p "$versions"
echo "$version" >"$versions/list"
git log -1 --format="{\"Version\": \"$version\", \"Time\": \"%cI\"}" >"$versions/$version.info"
git show HEAD:go.mod >"$versions/$version.mod"
git archive --prefix "$module@$version/" -o "$versions/$version.zip" HEAD ':!experiments' # which is another module
tar -czf "dist/tallyglass-$version-go.tar.gz" -C "$scratch" tallyglass-go

git archive HEAD js | tar -x -C "$scratch"
dist=$PWD/dist
cd "$scratch/js"
npm ci --ignore-scripts --no-audit --no-fund --loglevel error
npm version --silent --no-git-tag-version "$version"
npm pack --silent --pack-destination "$dist"
