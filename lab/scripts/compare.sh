#!/usr/bin/env bash
# Measures several versions of the product in turn, all with the same load, and prints a line for each run.
#
#   lab/scripts/compare.sh VERSION... [-- FLAGS OF tallylab bench]
#
# A version is a commit, or the path of a tallyglass program, with any flags of its own, as in "bcfa001 --spares".
# The version "floor" runs tallylab floor, with only its own flags. REPEATS is 3 by default.
# Each run's whole report is kept in the folder OUT. TALLYLAB may name a tallylab that is built already.
#
# This tree verifies only today's formats. So an older commit is measured by a tallylab of its own format. That of
# version 2 is built with this tree's load in it. For a program of an older format, OLD_TALLYLAB must name one.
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

# The last commits of the two older formats.
version_1=69c5de5 version_2=bcfa001
load_sources=(lab/load internal/follow cmd/tallylab/load.go)

build_commit() { # COMMIT COMMAND PROGRAM [PATH TO TAKE FROM THIS TREE...]
	mkdir "$3.source"
	git -C "$root" archive "$1" | tar -x -C "$3.source"
	[ $# = 3 ] || tar -c -C "$root" "${@:4}" | tar -x -C "$3.source"
	go build -C "$3.source" -o "$3" "./cmd/$2"
}

build() { # VERSION PROGRAM
	if [ -f "$1" ]; then
		cp "$1" "$2"
		cp "${OLD_TALLYLAB:-$lab}" "$2.lab"
	else
		build_commit "$1" tallyglass "$2"
		if git -C "$root" merge-base --is-ancestor "$1" $version_1; then
			build_commit $version_1 tallylab "$2.lab"
		elif git -C "$root" merge-base --is-ancestor "$1" $version_2; then
			build_commit $version_2 tallylab "$2.lab" "${load_sources[@]}"
		else
			cp "$lab" "$2.lab"
		fi
	fi
	# The baseline has only raw blocks, and one port. Its mirrors get that, so --watch-members cannot work.
	if [[ $("$2" node --help) != *--reserved-http* ]]; then
		mv "$2" "$2.baseline"
		# shellcheck disable=SC2016
		printf '#!/usr/bin/env bash\nexec %q "${@/#--reserved-http/--http}"\n' "$2.baseline" >"$2"
		chmod +x "$2"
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
		s/^ROUND ([0-9]+) WAS SPOILED +(by [^:]+).*/round \1 SPOILED \2;/p
		s/^(THE LOAD WAS A BOTTLENECK|BROKEN|FAILED).*/\1;/p' "$1" | paste -s -d ' '
}

measure() { # NUMBER VERSION [FLAG...]
	local form=()
	if [ "$2" = floor ]; then
		"$lab" floor "${@:3}"
	else
		[ ! -f "$work/$1.baseline" ] || form=(--form raw)
		# Members on shaped links would run the laboratory's code, and not the version's.
		"$work/$1.lab" bench --bin "$work/$1" --uplink none "${form[@]}" "${flags[@]}" "${@:3}"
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
