# shellcheck shell=bash
# What each stage checks. jobs.sh says how a stage is written.

: "${cores:?}"
staticcheck=honnef.co/go/tools/cmd/staticcheck@v0.8.2

# each PATTERN... -- COMMAND... runs the command on the tree's files of some kinds.
each() {
	local patterns=()
	while [ "$1" != -- ]; do patterns+=("$1") && shift; done
	git ls-files -z --cached --others --exclude-standard "${patterns[@]}" | xargs -0 "${@:2}"
}

formatted() { ! each '*.go' -- gofmt -l | sed 's/^/run gofmt on /' | grep .; }

styled_java() {
	local said
	said=$(each '*.java' -- checkstyle -c /google_checks.xml) && ! grep -F '[WARN]' <<<"$said" # it only warns
}

stage_lint() {
	local module
	in_memory
	check formatted
	for module in . experiments; do
		check go vet -C "$module" ./...
		check go run -C "$module" "$staticcheck" ./...
	done
	flock .ci true # a tool is there some time before its installer has finished
	check each '*.sh' .ci/run -- shellcheck -x
	check each '*.yml' '*.yaml' -- yamllint --strict -c .ci/lint/yamllint.yml
	check each '*.py' -- /usr/bin/flake8
	check each '*.py' -- /usr/bin/mypy --strict --cache-dir /dev/null
	check styled_java
	own_js .ci/lint web evm
	check each '*.js' '*.mjs' '*.ts' '*.css' -- .ci/lint/node_modules/.bin/eslint --max-warnings 0 -c .ci/lint/eslint.config.js
	# These run prettier and the type checker, and see that the committed page was built from its source.
	check npm run -s --prefix js lint
	check npm run -s --prefix js build
	check npm run -s --prefix web check
	check npm run -s --prefix evm lint
}

stage_build() { CGO_ENABLED=0 go build -o bin/ ./cmd/...; }

# Fills the compiler's cache, or the first jobs would each compile the same packages.
stage_compile() {
	go list -export -test ./... >/dev/null &
	go list -race -export -test ./... >/dev/null
	wait $!
}

# The README's very command, on the two cores that it names, but with no result taken from Go's cache.
jobs_readme() { echo "timed 9999 readme_command"; }

readme_command() {
	GOFLAGS="$(go env GOFLAGS) -count=1" on 2 sh -euxc "$(grep -m 1 '^    go test ' README.md || echo false)"
}

# Every Go test of both modules, and then their short form under the race detector.
jobs_test() { test_jobs plain_tests; }

jobs_race() { race_jobs | grep -vP "$laboratory"; }

jobs_labrace() { race_jobs | grep -P "$laboratory"; }

# The simulation runs the product's members, so it goes with the product.
laboratory=' race_tests (experiments|lab/(?!sim ))'

# The tests of the program and of the load have instrumented chains that must keep to the real clock, so no other test joins them.
# The simulation's jobs are the longest, so they do not yield.
race_jobs() {
	test_jobs race_tests -race |
		sed -E -e '\, (cmd/tallyglass|lab/fake/stub|lab/load|lab/load/leases) ,s/^timed/live/' -e '\, lab/sim ,s/^untimed/timed/'
}

test_jobs() { # COMMAND FLAG...
	local module
	for module in . experiments; do
		go list -C "$module" -f '{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}' ./...
	done | xargs -d '\n' realpath --relative-to . | xargs go run ./lab/testjobs "${@:2}" | sed -E "s/^\S+ \S+/& $1/"
}

# These test flushes, locks on files, birth times or a full disk, or need two file systems.
on_disk=(cmd/tallyglass ticket internal/store internal/sys/{durable,host} internal/member/{heightdir,signstate}
	internal/ops/{backup,devnet,export} lab/chaos/volume experiments/layouts/pebblestore)

plain_tests() { # FOLDER FLAG...
	[[ " ${on_disk[*]} " == *" $1 "* ]] || in_memory
	go test -C "$1" -count 1 "${@:2}" .
}

race_tests() { # FOLDER FLAG...
	local flags=()
	case $1 in
	cmd/tallyglass)
		in_memory # its chains have no time to wait behind other jobs' flushes
		flags=(-parallel $((cores < 16 ? 2 : 4))) # two dozen instrumented beacons fill every core
		;;
	experiments/*) flags=(-cpu 1) ;;
	esac
	plain_tests "$@" -race -short -timeout 20m "${flags[@]}"
}

# Prints the folder and the name of every fuzzer, in whichever module.
fuzzers() { each '*_test.go' -- grep -Ho '^func Fuzz\w*' | sed 's|/[^/]*:func | |'; }

build_fuzzers() { fuzzers | cut -d ' ' -f 1 | uniq | xargs -P 4 -I {} go test -C {} -c -fuzz . -o /dev/null; }

# Every fuzzer gets an equal part of all cores for FUZZ_SECONDS. An input that fails is left
# in its package's testdata/fuzz: commit it with the fix, and it becomes a test.
stage_fuzz() {
	local count share waves at_once
	count=$(fuzzers | wc -l)
	share=$((${FUZZ_SECONDS:-180} * cores / count + 2)) # core-seconds
	# They run in waves of equal size, so that no core stands idle while the last few finish.
	waves=$(((count - 1) / (2 * cores) + 1))
	at_once=$(((count - 1) / waves + 1))
	# They are built first, so that no compiler takes a fuzzer's time.
	build_fuzzers
	export -f fuzz_one
	fuzzers | xargs -P "$at_once" -L 1 bash -c 'fuzz_one "$@"' - $((share * at_once / cores + 1)) $(((cores - 1) / at_once + 1))
}

fuzz_one() { # SECONDS WORKERS FOLDER NAME
	local said tried
	# By default Go spends up to a minute on shrinking each new input, and tries nothing meanwhile.
	if ! said=$(go test -C "$3" -run '^$' -fuzz "^$4\$" -fuzztime "$1s" -fuzzminimizetime 20x -parallel "$2" 2>&1); then
		# Go 1.26 can report the end of -fuzztime as a failure (go.dev/issue/75804). A real one names its input.
		if ! grep -qx ' *context deadline exceeded' <<<"$said" || grep -qi 'failing input\|seed corpus entry' <<<"$said"; then
			echo "$said"
			return 1
		fi
	fi
	tried=$(grep -o 'execs: [0-9]*' <<<"$said" | tail -n 1)
	echo "$3 $4: ${tried:-tried no new input}"
}

# Every state of the rules for voting, lost records and handovers, in committees too large for the plain tests.
stage_model() {
	in_memory
	go test -count 1 -timeout 30m ./lab/model -large
}

# Whole members on a fake clock: a hundred seeded schedules for each core, fifteen with handovers, five with old disks, five with intents, three with resumes and one with the guard.
jobs_sim() {
	schedules TestSchedules $((100 * cores))
	schedules TestHandovers $((15 * cores + 20))
	schedules TestOldDisks $((5 * cores + 20))
	schedules TestIntents $((5 * cores + 20))
	schedules TestResumes $((3 * cores + 20))
	schedules TestSlowDisks $((cores + 8))
	schedules TestThieves $((cores / 2 + 2))
	schedules TestGuard $((cores + 8))
	schedules TestGuests $((cores / 2))
}

# The same search on a product with each of some known flaws put in, all of which it must find.
jobs_flaws() {
	local flaw
	for flaw in lab/sim/testdata/*.txtar; do
		echo "untimed 700 simulate 60m ^TestFlawsAreFound\$/^$(basename "$flaw" .txtar)\$ 1-5000 -flaws"
	done | sed -E -e '/\^thieves-/ s/^untimed/timed/' \
		-e '/hidden-holes/ s/ 700 (.*)/ 9000 \1 -workers 8/' # which takes 700 schedules, and most take under 50
}

# schedules TEST COUNT deals the seeds from 1 to COUNT into jobs.
# One with thieves needs up to a minute of a core, where others need 10 s. So it does not yield.
# TestSchedules has most of them, and the cheapest. A quarter of its jobs even out the queue's end, and the rest are spare.
schedules() {
	local first size=20 place="untimed 400"
	[ "$1" != TestSchedules ] || size=40 place="untimed 20"
	[ "$1" != TestThieves ] || size=4 place="timed 700"
	for first in $(seq 1 $size "$2"); do
		[[ $1 != TestSchedules || $first -le $(($2 / 4)) ]] || place="spare 0"
		echo "$place simulate 30m $1 $first-$((first + size - 1 < $2 ? first + size - 1 : $2))"
	done
}

simulate() { # TIMEOUT TEST SEEDS FLAG...
	local program=$CI_SCRATCH/sim.test
	in_memory
	{
		flock 8
		[ -e "$program" ] || go test -c -o "$program" ./lab/sim # once, since linking costs as much as a few schedules
	} 8>>"$program.lock"
	env -C lab/sim "$program" -test.paniconexit0 -test.timeout "$1" -test.v -test.run "$2" -seeds "$3" -workers 2 "${@:4}" |
		tee "$TMPDIR/sim-$$"
	grep -q ' schedules' "$TMPDIR/sim-$$" # a pattern that fits no test would pass too
}

# A new mount namespace copies every volume that it can see, and such a volume stays failed after its
# power cut. So the scenarios mount theirs where no other program on the machine can see them.
with_own_mounts() {
	local apart=()
	! unshare --mount true 2>/dev/null || apart=(unshare --mount)
	"${apart[@]}" "$@"
}

chaos() { with_own_mounts bin/tallylab chaos --bin bin/tallyglass "$@"; }

# A scenario's disk must come back from its failure though another program makes a mount namespace meanwhile.
stage_namespaces() {
	stage_build
	unshare --mount true 2>/dev/null || skip "this user cannot make a mount namespace"
	chaos failing-disk 2>&1 | {
		local line other=
		while read -r line; do
			echo "$line"
			if [ -z "$other" ] && [[ $line = *started* ]]; then
				unshare --mount sleep 300 &
				other=$!
			fi
		done
		kill "$other"
	}
}

prepare_faults() {
	stage_build
	settle
}

# One scenario of each kind. Scenarios mostly wait for the clock, so several share the machine.
stage_sample() {
	prepare_faults
	chaos --parallel $((cores < 8 ? 2 : cores / 2)) power-cut halt backlog kill mid-make pause partition wipe-record corrupt \
		fast-clocks bad-shares split-brain worst-order patient-maker everything held-openings
}

# Every scenario, and some again in other settings, from one queue.
stage_faults() {
	prepare_faults
	# Like 120, nine is 3f + 3, so that three rebuilt members complete the second quorum.
	chaos --cores $((cores * 13 / 16)) all \
		{amnesia-fork,wiped-fork,two-wipes,false-polls}:members=9 \
		{power-cut,halt,split,reset-all,rollback-record,corrupt,failing-disk,stalled-wipe}:at-make \
		{kill,pause,halt,kill-all,partition,one-way,wipe,slow-clocks,bad-shares,everything}:few-readers
}

# A scenario must be able to fail.
stage_control() {
	[ "$cores" -ge 8 ] || skip "this goes with the scenarios of larger machines"
	lab/scripts/weakened-tickets.sh &
	local tickets=$! failed=0
	lab/scripts/weakened-poll.sh || failed=1
	wait "$tickets" || failed=1
	return "$failed"
}

# The attacker of the bias experiment must still beat each weakened beacon.
stage_bias() {
	stage_build
	bin/tallylab bias controls --rounds 630 --period "$((cores < 8 ? 150 : 50))ms"
}

# The real size and a real schedule. A block covers a minute, so it takes five.
stage_large() {
	[ "$cores" -ge 16 ] || skip "120 members need 16 cores"
	prepare_faults
	chaos kill --members 120
}

# The TypeScript client: every vector, and bad servers.
stage_js() {
	own_js
	npm test --prefix js
}

# The Solidity verifier, with the same vectors.
stage_evm() {
	in_memory
	own_js evm
	npm run -s --prefix js build
	npm test --prefix evm
}

# The same client on a devnet.
stage_live() {
	stage_build
	own_js
	TALLYGLASS=../bin/tallyglass npm run --prefix js test:live
}

# Ticket offices in Go and in Node, under sales and faults. Every ticket must get its receipt.
stage_offices() {
	prepare_faults
	own_js
	npm run -s --prefix js build
	with_own_mounts go test -count 1 -v ./lab/offices -bin "$PWD/bin/tallyglass"
}

# The page, in real browsers.
stage_web() {
	stage_build
	own_js web
	TALLYGLASS=../bin/tallyglass npm test --prefix web
}

# refused SCRIPT ARGUMENT... checks that a script of the release takes these for a mistake.
refused() {
	local status=0
	"deploy/$1" "${@:2}" || status=$?
	[ "$status" -eq 2 ]
}

# What operators install. The two Go tests also use promtool, now that it is there.
stage_deploy() {
	stage_build
	promtool check config deploy/prometheus/prometheus.yml
	promtool test rules deploy/prometheus/*_test.yml
	go test -count 1 -run 'TestOperating|TestEveryDashboardQueryParses' ./cmd/tallyglass
	local units unit complaints arch
	in_memory
	units=$(mktemp -d)
	for unit in deploy/systemd/*.service; do
		sed "s|/usr/local/bin/|$PWD/bin/|" "$unit" >"$units/${unit##*/}" # the program must exist
	done
	complaints=$(systemd-analyze verify "$units"/* 2>&1) # it only warns of an unknown setting
	rm -r "$units"
	if grep tallyglass <<<"$complaints"; then false; fi
	check refused deb.sh amd64 arm64
	check refused image.sh amd64 arm64
	check refused packages.sh 0.0.1
	check refused release.sh v0.0.1
	check refused release.sh '' linux/amd64
	arch=$(dpkg --print-architecture)
	deploy/deb.sh "$arch"
	deploy/image.sh "$arch"
	lintian --allow-root --fail-on error,warning "dist/tallyglass-$(<internal/sys/version/VERSION)-linux-$arch.deb" &
	local linting=$!
	if unshare --mount true 2>/dev/null; then
		.ci/installed.sh
	else
		echo "not installed or run: this user cannot make a mount namespace"
	fi
	wait "$linting"
}

# Each way to install, and the example in each language. The compilers' warnings count as errors.
stage_outside() {
	in_memory
	.ci/outside.sh
}

# A release must not depend on its folder, its time, its umask or the compiler's cache.
# The first build leaves the usual cache ready for stage_deploy.
stage_release() {
	[ "$cores" -ge 8 ] || skip "two whole builds need 8 cores"
	local scratch copy
	in_memory
	scratch=$(mktemp -d)
	for copy in one another; do
		mkdir "$scratch/$copy"
		git archive HEAD | tar -x -C "$scratch/$copy"
		env -C "$scratch/$copy" sh -c 'deploy/release.sh linux/amd64 && deploy/deb.sh && deploy/image.sh'
		export GOCACHE=$scratch/cache
		umask 077
	done
	diff -r "$scratch"/{one,another}/dist
	rm -r "$scratch"
}

