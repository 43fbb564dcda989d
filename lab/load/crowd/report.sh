#!/usr/bin/env bash
# Adds up the clients.json of every host of one run, and prints a line for each span of its timetable's seconds.
#
#   lab/load/crowd/report.sh "FROM-TO FROM-TO ..." FILE...    a span includes FROM, and not TO
#   lab/load/crowd/report.sh rounds FILE...                   a line for each round
#
# Times are in milliseconds, and each is the worst over the span's rounds and over the hosts. The columns are those of
# lab/load/clients/result.go. "first" is the earliest delivery of the span's latest round, which is how late the beacon was.
set -euo pipefail
spans=${1:?the spans}
shift
jq -rs --arg spans "$spans" '
	def most(f): map(f) | max | round;
	def sum(f): map(f) | add;
	(map(.rounds[0].round) | unique | if length == 1 then .[0] else error("the files are of different runs") end) as $first
	| [.[].rounds[] | .at = 2 * (.round - $first)] as $all
	| ($all | group_by(.at)) as $rounds
	| (["seconds", "first", "p50", "p99", "slowest", "clocks", "wait", "5s", "missed", "read", "failed", "lies", "shakes", "most", "stall", "cores"],
		(if $spans == "rounds" then $rounds[][0].at | [., . + 2] else $spans | splits(" +") | split("-") | map(tonumber) end
		| . as [$from, $to] | $rounds[$from / 2:$to / 2] | select(length > 0) | most(map(.fastest_ms) | min) as $beacon | add
		| ["\($from)-\($to)", $beacon, most(.p50_ms), most(.p99_ms), most(.slowest_ms), most(.slowest_wrong_clock_ms),
			most(.longest_wait_ms), sum(.long_waits), sum(.missed), most(.slowest_read_ms), sum(.failed_reads), sum(.lies),
			sum(.handshakes), most(.most_handshakes), most(.stall_ms), most(.cores * 10) / 10]) | @tsv),
	"\(sum(.clients)) clients, \($rounds | length) rounds, \(sum(.reads)) reads; wrong: \(sum(.wrong)); rounds with two values: \(
		[$rounds[] | map(.randomness | select(test("[^0]"))) | unique | select(length > 1)] | length)"' "$@"
