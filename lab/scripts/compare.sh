#!/usr/bin/env bash
# Measures several versions of the product in turn, all with the same load, and prints a line for each run.
#
#   lab/scripts/compare.sh VERSION... [-- FLAGS OF tallylab bench]
#
# A version is a commit, or the path of a tallyglass program, with any flags of its own, as in "HEAD --shipped".
# The version "floor" runs tallylab floor, with only its own flags. REPEATS is 3 by default.
# Each run's whole report is kept in the folder OUT. TALLYLAB may name a tallylab that is built already.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export CGO_ENABLED=0

versions=()
while [ $# -gt 0 ] && [ "$1" != -- ]; do
	versions+=("$1")
	shift
done
[ ${#versions[@]} -gt 0 ] || { echo "usage: lab/scripts/compare.sh VERSION... [-- FLAGS OF tallylab bench]" >&2 && exit 2; }
flags=("${@:2}")
out=${OUT:-$(mktemp -d)}
mkdir -p "$out"
lab=${TALLYLAB:-$work/tallylab}
[ -n "${TALLYLAB:-}" ] || go build -C "$root" -o "$lab" ./cmd/tallylab

build() { # VERSION PROGRAM
	if [ -f "$1" ]; then
		cp "$1" "$2"
	else
		mkdir "$2.source"
		git -C "$root" archive "$1" | tar -x -C "$2.source"
		go build -C "$2.source" -o "$2" ./cmd/tallyglass
	fi
}

summarise() { # REPORT
	sed -n -E '
		s/^lag at members +p50 ([^ ]+) ms, p99 ([^ ,]+).*/members \1 \2;/p
		s/^lag at verifying clients +p50 ([^ ]+) ms, p99 ([^ ,]+).*/clients \1 \2;/p
		s/^CPU a member a round +([^ ]+).*/CPU \1;/p
		s/^memory a member +([^ ]+) MiB, peak ([^ ]+).*/MiB \1, peak \2;/p
		s/^mirrors +([^ ]+) cores.*/mirror cores \1;/p
		s/^reads +.* ([0-9]+ refused, [0-9]+ failed).*/\1;/p
		s/^read time +p50 ([^ ]+) ms, p99 ([^ ,]+).*/reads \1 \2;/p
		s/^read p99 by round .*median ([^ ]+).*/in the median round \1;/p
		s/^deliveries to waiters .*(missed [0-9]+).*/\1;/p
		s/^lag, verified +p50 ([^ ]+) ms, p99 ([^ ,]+).*/waiters \1 \2;/p
		s/^the load itself .*stall ([^ ]+).* took ([^ ]+).*/stall \1, stolen \2;/p
		s/^the limit was ([^:]+).*/limit \1;/p
		s/^ROUND ([0-9]+) WAS SPOILED +(by [^:]+).*/round \1 SPOILED \2;/p
		s/^(THE LOAD WAS A BOTTLENECK|BROKEN|FAILED).*/\1;/p' "$1" | paste -s -d ' '
}

measure() { # NUMBER VERSION [FLAG...]
	if [ "$2" = floor ]; then
		"$lab" floor "${@:3}"
	else
		# Members on shaped links would run the laboratory's code, and not the version's.
		"$lab" bench --bin "$work/$1" --uplink none "${flags[@]}" "${@:3}"
	fi
}

for i in "${!versions[@]}"; do
	version=${versions[i]%% *}
	[ "$version" = floor ] || build "$version" "$work/$i"
done
echo "Times are in ms, and a pair is p50 and p99. The reports are in $out."
for run in $(seq "${REPEATS:-3}"); do
	for i in "${!versions[@]}"; do
		report=$out/version-$i-run-$run.txt
		read -ra words <<<"${versions[i]}"
		measure "$i" "${words[@]}" >"$report" 2>&1 || echo FAILED >>"$report"
		echo "${words[0]}: $(summarise "$report")"
	done
done
