# shellcheck shell=bash
# Plays stages, and reports on them. A stage is one job or more, and each job runs in a process of its own.
#
#   stage_NAME   is a stage of one job
#   jobs_NAME    prints a line for each job of a stage: its queue, its rank, and its command
#   tools_NAME   names what the stage needs installed
#
# The queue is "timed" if a busy machine could fail the job, or "live" if even the timed jobs could.
# Otherwise it is "untimed", or "spare" if the job can be left until last.
# The highest ranks start first, so those go to the longest jobs.

: "${cores:?}"
logs=bin/ci
skipped=77 # the exit status of a stage that this machine cannot run

defined() { declare -F "$1" >/dev/null; }

is_stage() { defined "stage_$1" || defined "jobs_$1"; }

# check COMMAND... fails the job if the command fails, but lets it go on.
check() { "$@" || { echo "FAIL: $*" | cut -c -200 && failed=1; }; }

skip() { echo "skipped: $1" && exit "$skipped"; }

# begin makes the run's own folder, in memory if programs can run from there and it has 16 GiB free.
begin() {
	local parent=${TMPDIR:-/tmp}
	if findmnt -bn -o AVAIL,OPTIONS /dev/shm | awk '{ fit = $1 >= 2^34 && !/noexec/ } END { exit !fit }'; then parent=/dev/shm; fi
	CI_SCRATCH=$(mktemp -d -p "$parent" ci.XXXX)
	export CI_SCRATCH
	trap 'chmod -R u+w "$CI_SCRATCH"; rm -rf "$CI_SCRATCH"' EXIT
	chmod 755 "$CI_SCRATCH" # nginx and some other tests' programs run as another user
	mkdir -m 1777 "$CI_SCRATCH/t"
	queues=$CI_SCRATCH
	: >"$queues/spare"
	mkdir -p "$logs"
	: >"$logs/times"
	: >"$logs/jobs"
}

# in_memory gives the rest of a job temporary files that cost no disk, and that hold up nobody's flushes.
in_memory() { export TMPDIR=$CI_SCRATCH/t; }

# settle keeps the next flushes from waiting behind what was left unwritten.
# A sync of everything would also save what another stage's volumes are meant to lose.
settle() { sync --file-system . "${TMPDIR:-/tmp}"; }

# on COUNT COMMAND... runs the command on the last few of our cores.
on() (
	local last self=$BASHPID
	last=$(taskset -cp "$self" | sed 's/.* //' | tr , '\n' | awk -F - '{ for (core = $1; core <= $NF; core++) print core }' |
		tail -n "$1" | paste -sd ,)
	taskset -cp "$last" "$self" >/dev/null
	"${@:2}"
)

# idly COMMAND... gives the command only the time that nothing else wants.
idly() (
	chrt --idle --pid 0 "$BASHPID" || echo "could not lower the priority of $*"
	"$@"
)

# open_stage STAGE COUNT says how many jobs the stage has. It fails in the end unless that many have reported.
open_stage() {
	echo "$2" >"$CI_SCRATCH/$1.count"
	: >"$CI_SCRATCH/$1.ends"
	: >"$logs/$1.log"
	echo "== $1 is queued at ${SECONDS}s"
}

is_open() { [ -e "$CI_SCRATCH/$1.count" ]; }

# play STAGE... runs stages of one job, one after another.
play() {
	local stage
	for stage in "$@"; do
		open_stage "$stage" 1
		play_job "$stage" "stage_$stage"
	done
}

# enqueue STAGE... fills the queues with the stages' jobs. A stage of one job counts as untimed, and long.
enqueue() {
	local stage queue jobs
	queues=$(mktemp -d -p "$CI_SCRATCH")
	for stage in "$@"; do
		jobs="untimed 9999 stage_$stage"
		if defined "jobs_$stage"; then
			jobs=$(.ci/run --job "" "jobs_$stage") || jobs="untimed 0 false"
		fi
		open_stage "$stage" "$(wc -l <<<"$jobs")"
		sed -E "s/^\S+ \S+/& $stage/" <<<"$jobs" >>"$queues/all"
	done
	for queue in live timed untimed spare; do
		awk -v queue=$queue '$1 == queue' "$queues/all" | sort -s -k 2,2nr >"$queues/$queue"
	done
}

# work QUEUE COUNT [COMMAND] runs a queue's jobs, so many at once, and the command before each. Several callers can share a queue.
work() (
	for _ in $(seq "$2"); do
		worker "$queues/$1" "${3:-true}" &
	done
	wait
)

worker() {
	local job number=0
	while read -ra job; do
		number=$((number + 1))
		[ ! -e "$1.$number" ] || continue
		"$2"
		if mkdir "$1.$number" 2>/dev/null; then play_job "${job[@]:2}"; fi # only one worker can claim it
	done <"$1"
}

# Prints the clock ticks in which the machine's cores had work to do, and those of them that its host took.
ticks() { awk '{ print $2 + $3 + $4 + $7 + $8 + $9, $9; exit }' /proc/stat; }

# host_share SECONDS waits so long, and prints the percentage of the working time that the host took meanwhile.
host_share() { echo "$(ticks) $(sleep "$1" && ticks)" | awk '{ print int(100 * ($4 - $2) / ($3 - $1 + 1)) }'; }

# play_job STAGE COMMAND... runs a job, and notes how it ended. The stage's last job prints what they all said,
# so that stages side by side do not mix their lines.
play_job() {
	local stage=$1 began=$SECONDS before outcome=ok said user system TIMEFORMAT='%0U %0S'
	before=$(ticks)
	said=$(mktemp -p "$CI_SCRATCH")
	# A shell has its background jobs ignore two signals that tests send.
	{ time env --default-signal=INT,QUIT .ci/run --job "$@" >"$said" 2>&1 </dev/null; } 2>"$said.time" || outcome=$?
	read -r user system < <(tail -n 1 "$said.time")
	case $outcome in
	ok) ;;
	"$skipped") outcome=skip ;;
	*) outcome=FAIL && echo "FAIL: ${*:2}" | cut -c -200 >>"$said" ;;
	esac
	{
		flock 9
		cat "$said" >>"$logs/$stage.log"
		echo "$outcome $began $SECONDS $((user + system)) $before $(ticks)" >>"$CI_SCRATCH/$stage.ends"
		echo "$outcome began $began took $((SECONDS - began)) cpu $((user + system)) $*" | cut -c -200 >&9
		[ "$(wc -l <"$CI_SCRATCH/$stage.ends")" -ne "$(<"$CI_SCRATCH/$stage.count")" ] || close_stage "$stage"
	} 9>>"$logs/jobs"
}

# close_stage STAGE prints its outcome, the time from its first job to its last, their CPU time,
# and the share of the whole machine's working time that the host took meanwhile.
close_stage() {
	awk -v stage="$1" -v count="$(<"$CI_SCRATCH/$1.count")" '
		NR == 1 || $2 < began { began = $2; busy = $5; stolen = $6 }
		{ seen[$1]++; ended = $3; cpu += $4; share = ($8 - stolen) / ($7 - busy + 1) }
		END {
			outcome = seen["FAIL"] || NR != count ? "FAIL" : seen["ok"] ? "ok" : "skip"
			printf "%-4s  %-10s  began at %4ds  took %4ds  used %5ds of CPU  the host took %2d%%\n",
				outcome, stage, began, ended - began, cpu, 100 * share
		}' "$CI_SCRATCH/$1.ends" | tee -a "$logs/times" | sed 's/^/== /' | cat - "$logs/$1.log"
	rm "$CI_SCRATCH/$1.count"
}

# report repeats the failures where they are easy to find, and then lists every stage.
report() {
	local stage failures
	while read -r stage; do
		echo "FAIL: not every job reported" >>"$logs/$stage.log"
		close_stage "$stage"
	done < <(find "$CI_SCRATCH" -maxdepth 1 -name '*.count' -printf '%f\n' | sed 's/\.count$//')
	while read -r stage; do
		echo "== why $stage failed; $logs/$stage.log has all of it"
		grep -a -E -m 20 -A 5 'FAIL|BROKEN|DATA RACE|^panic:|✖' "$logs/$stage.log" || true
		tail -n 20 "$logs/$stage.log"
	done < <(awk '$1 == "FAIL" { print $2 }' "$logs/times")
	echo "== the stages took ${SECONDS}s on $cores cores"
	sort -s -k 5,5n "$logs/times"
	# One line each, since a reader of only the end would otherwise not learn which test or scenario it was.
	awk -v logs="$logs" '$1 == "FAIL" { print logs "/" $2 ".log" }' "$logs/times" |
		xargs -r grep -a -H -m 10 -E '^(--- )?FAIL|BROKEN|FAILED:|✖' | cut -c -300 || true
	failures=$(grep -c ^FAIL "$logs/times" || true)
	echo "$(grep -c ^ok "$logs/times") passed, $failures failed"
	[ "$failures" -eq 0 ]
}

# run_job STAGE COMMAND... is a job's own process.
run_job() {
	shopt -s inherit_errexit
	failed=0
	if defined "tools_$1"; then install "tools_$1"; fi
	"${@:2}"
	return "$failed"
}
