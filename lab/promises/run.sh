#!/usr/bin/env bash
# Checks a commit against docs/PROMISES.md. lab/README.md explains how, and how to read the result.
#
#   lab/promises/run.sh small|full [COMMIT [FOLDER]]   COMMIT is HEAD by default, and FOLDER a new temporary one
#   lab/promises/run.sh judge FOLDER                   judges the record of an earlier run again
#   lab/promises/run.sh selftest FOLDER                plants faults in copies of that record
#
# The product is the commit's, and the check is always this tree's, so that two commits are checked alike.
# The exit status is 1 if a promise was broken, and otherwise 2 if any was not put to the test.
#
# For debugging, $STEPS names the only steps to play, with commas between them, and $KEEP keeps the servers' data.
# With $STEPS it also runs on under 10 cores, where its times say nothing of the product.
# $CLIENTS and $READS change the crowd, and $LIMIT the seconds after which the timetable is ended.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
fail() { echo "$0: $*" >&2; exit 2; }
case ${1:-} in
judge | selftest)
	[ -d "${2:-}/record" ] || fail "$1 needs the folder of an earlier run"
	go build -C "$root" -o bin/promises ./lab/promises || fail "could not build the judge"
	exec "$root/bin/promises" "$1" "$2"
	;;
small | full) ;;
*) fail "usage: run.sh small|full [COMMIT [FOLDER]], or run.sh judge|selftest FOLDER" ;;
esac
for tool in git go node npm ip nft unshare nsenter taskset timeout; do
	command -v $tool >/dev/null || fail "$tool is missing (ip is in the package iproute2, and nft in nftables)"
done
[ "$(nproc)" -ge 10 ] || [ -n "${STEPS:-}" ] || fail "$(nproc) cores are too few to time anything"
trap 'fail "could not prepare the run (line $LINENO)"' ERR
commit=$(git -C "$root" rev-parse --short "${2:-HEAD}^{commit}")
[ $# -gt 1 ] || git -C "$root" diff --quiet HEAD || echo "Changes to the product that are not committed are left out."
out=$(realpath -m "${3:-$(mktemp -d -t promises-XXXXXX)}")
[ ! -e "$out/tree" ] || fail "$out holds an earlier run"
mkdir -p "$out/tree" "$out/bin"
git -C "$root" archive "$commit" | tar -xC "$out/tree"
rm -rf "$out/tree/lab/promises" "$out/tree/js/test/promises"
tar -cC "$root" lab/promises js/test/promises | tar -xC "$out/tree"
echo "checking $commit in $out"

build() {
	CGO_ENABLED=0 timeout 600 go build -C "$out/${tree:-tree}" -trimpath -buildvcs=false -o "$out/bin/$1" "${@:2}"
}
build tallyglass ./cmd/tallyglass
build promises ./lab/promises
for release in bd7d54a e9cccf82; do # from which the upgrades begin
	mkdir "$out/released"
	git -C "$root" archive $release | tar -xC "$out/released"
	tree=released build $release ./cmd/tallyglass
	rm -r "$out/released"
done
echo "{\"Replace\": {\"$out/tree/cmd/tallyglass/slow.go\": \"$root/lab/promises/testdata/slow.go\"}}" >"$out/slow.json"
build slow -overlay "$out/slow.json" ./cmd/tallyglass
overlay=$("$root/lab/load/crowd/traitor.sh" "$out/tree" "$out/traitor")
build traitor -overlay "$overlay" ./cmd/tallyglass
(cd "$out/tree/js" && timeout 300 npm ci --prefer-offline --no-audit --no-fund && timeout 300 npm run build) \
	>"$out/npm.log" 2>&1 || fail "could not build the TypeScript client; see $out/npm.log"

trap - ERR
set +e
[ "$(id -u)" = 0 ] || as_root=--map-root-user
# With its own namespaces, the run reaches nothing outside, and all its processes end with it.
timeout --foreground -s KILL "${LIMIT:-1890}" \
	unshare ${as_root:+"$as_root"} --net --mount --pid --fork --kill-child --mount-proc \
	"$out/bin/promises" play "$out" "$1" </dev/null 2>&1 | tee "$out/play.txt"
played=${PIPESTATUS[0]}
[ -n "${KEEP:-}" ] || rm -rf "$out/net/data" "$out/old" "$out/restored" "$out/tree/js/node_modules"
echo
{
	echo "run.sh $1 on $commit${STEPS:+, with only STEPS=$STEPS}"
	[ "$played" = 0 ] ||
		echo "UNFINISHED: the timetable ended with status $played. Its last words: $(tail -n 1 "$out/play.txt")"
	"$out/bin/promises" judge "$out"
	judged=$?
	"$out/bin/promises" selftest "$out" >"$out/selftest.txt"
	tested=$?
	grep -v '^caught\|^no place' "$out/selftest.txt"
	[ "$judged" != 0 ] || [ "$played$tested" = 00 ] || judged=2
	exit "$judged"
} 2>&1 | tee "$out/verdicts.txt"
exit "${PIPESTATUS[0]}"
