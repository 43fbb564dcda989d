#!/usr/bin/env bash
# Prints a timetable of random faults for host.sh, with 10 mirrors and 16 hosts of clients.
#
#   lab/load/crowd/random.sh SEED SECONDS
#
# A wave comes every 30 to 70 s. It has up to six faults, which begin within 24 s and last for 4 to 40 s, so they overlap,
# also with those of the wave before. At most three mirrors are faulty at once, since the crowd needs seven.
set -euo pipefail
state=${1:?a seed} seconds=${2:?a length}
# pick sets n to a number below its argument, the same in every version of bash.
pick() { state=$(((state * 1103515245 + 12345) % 2147483648)) n=$((state / 65536 % $1)); }
faults=(lie:honest hold:honest delay:honest crash:start hang:wake vanish:mend lose:mend stall:mend expire:renew restart:)
declare -A free # when each mirror, each host of clients, the beacon's delay and its 39 members may be struck again

for ((wave = 40; wave < seconds - 70; wave += 30 + 2 * n)); do
	pick 6
	for ((left = n, at = wave; left >= 0; left--)); do
		pick 3 && at=$((at + 2 * (n * n / 2)))
		pick 19 && end=$((at + 4 + 2 * n))
		pick 14 && kind=$n
		if ((kind < 10)); then
			pick $((kind < 3 ? 5 : 10)) # only the first five can turn traitor
			faulty=0
			for m in {0..9}; do faulty=$((faulty + (${free[$m]:-0} > at))); done
			((faulty < 3 && ${free[$n]:-0} <= at)) || continue
			free[$n]=$((end + 6))
			# A traitor turns just before a round, and the rest strike while it is being written.
			if ((kind < 3)); then moment=$((at - 1)).9; else moment=$at.03; fi
			echo "$moment mirror $n ${faults[kind]%:*}"
			((kind == 9)) || echo "$end.5 mirror $n ${faults[kind]#*:}"
		elif ((kind == 10)); then
			pick 16
			((${free[clients$n]:-0} <= at)) || continue
			free[clients$n]=$((end + 2))
			printf '%s\n' "$at clients $n lose" "$end clients $n mend"
		elif ((kind < 13)); then # one to four rounds are 0.5 to 1.7 s late
			((${free[late]:-0} <= at)) || continue
			pick 4 && free[late]=$((at + 2 * n + 4))
			for ((due = at; due < free[late] - 2; due += 2)); do
				pick 13
				printf '%s\n' "$((due - 1)).9 members 0-39 hang" "$((due + (n + 5) / 10)).$(((n + 5) % 10)) members 0-39 wake"
			done
		elif ((${free[lost]:-0} <= at)); then
			pick 2 && free[lost]=$((end + 120))
			if ((n)); then begin=crash undo=start; else begin=hang undo=wake; fi
			printf '%s\n' "$((at - 1)).5 members 80-118 $begin" "$((end + 20)).5 members 80-118 $undo"
		fi
	done
	pick 21
done | sort -sn
echo "$seconds end"
