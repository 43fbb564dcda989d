#!/usr/bin/env bash
# Plays one host's part of a run in which a crowd of shipped clients meets faults. README.md says how to lay a run out.
#
#   host.sh members                              starts 120 members, and leaves them running for many runs
#   host.sh TIMETABLE START members              plays the faults of the beacon
#   host.sh TIMETABLE START mirror N             runs the Nth mirror, with its share of the plain reads
#   host.sh TIMETABLE START clients N [FLAGS]    runs a part of the crowd; the flags go to "tallylab clients"
#
# START is in Unix seconds, and at least 30 s away. The timetable counts from the first round that is due after it.
# A line is SECONDS ROLE WHOM ACTION, where WHOM is a host's number N, or for members FIRST-LAST. The last line is
# SECONDS end. The actions are the functions that begin with a role's name.
# CORES, UPSTREAMS and RATE change a mirror's cores, its number of upstreams, and its plain reads a second.
set -uo pipefail
: "${BIN:?the folder from build.sh}" "${DIR:?a folder for data and logs}" "${MEMBERS:?their host}"
read -ra mirrors <<<"${MIRRORS:?their hosts, with spaces between}"
port=8443
mkdir -p "$DIR" && cd "$DIR" || exit 2

signal() { kill "-$1" "$(<"$2.pid")"; }
await_exit() { while signal 0 "$1" 2>/dev/null; do sleep 0.02; done; }
sleep_until() { sleep "$(awk -v at="$1" -v more="$2" -v now="$EPOCHREALTIME" 'BEGIN { left = at + more - now; print (left > 0 ? left : 0) }')"; }

members_start() {
	mapfile -t argv <"member-$1.argv"
	GOMAXPROCS=2 "$BIN/tallyglass" "${argv[@]}" >>members.log 2>&1 &
	echo $! >"member-$1.pid"
}
members_crash() { signal KILL "member-$1"; }
members_hang() { signal STOP "member-$1"; }
members_wake() { signal CONT "member-$1"; }

# The first half of the mirrors can turn traitor, and the rest are the product as it is shipped.
mirror_start() {
	local program=tallyglass upstreams=() k
	((2 * $1 >= ${#mirrors[@]})) || program=traitor
	for ((k = 0; k < ${UPSTREAMS:-79}; k++)); do upstreams+=(--upstream "http://$MEMBERS:$((7104 + 5 * (($1 * 40 + k) % 120)))"); done
	DEED=deed GOMAXPROCS=${CORES:-3} "$BIN/$program" mirror --chain "$(jq -r .chain genesis.json)" --dir "data-$zero" --pin "${upstreams[1]}" "${upstreams[@]}" \
		--http ":$port" --metrics 127.0.0.1:8081 --tls-cert both.pem --tls-key both.pem >>mirror.log 2>&1 &
	echo $! >mirror.pid
}
mirror_crash() { signal KILL mirror; }
mirror_restart() { signal TERM mirror && await_exit mirror && mirror_start "$1"; }
mirror_hang() { signal STOP mirror; }
mirror_wake() { signal CONT mirror; }
mirror_lie() { echo lie >deed; }
mirror_hold() { echo hold >deed; }
mirror_delay() { echo delay >deed; }
mirror_honest() { : >deed; }
use_certificate() { cp "$CERTIFICATES/${mirrors[$1]}.$2.pem" next.pem && mv next.pem both.pem; }
mirror_expire() { use_certificate "$1" expired; }
mirror_renew() { use_certificate "$1" renewed; }

# These drop packets between machines, so the plain reads on a mirror's own host go on.
drop() { nft add rule inet crowd "$@" drop; }
mirror_vanish() { drop in iif != lo tcp dport $port && drop out oif != lo tcp sport $port; }
mirror_lose() { drop in iif != lo tcp dport $port numgen random mod 100 lt 5 && drop out oif != lo tcp sport $port numgen random mod 100 lt 5; }
mirror_stall() { drop in tcp sport 7100-7700; } # nothing comes from its upstreams
mirror_mend() { nft flush table inet crowd; }
clients_lose() { drop in tcp sport $port numgen random mod 100 lt 2 && drop out tcp dport $port numgen random mod 100 lt 2; }
clients_mend() { mirror_mend; }

if [ "${1:-}" = members ]; then
	[ -d net ] || "$BIN/tallyglass" devnet --dir net --members 120 --mirrors 0 --hosts "$MEMBERS" --warmup "${WARMUP:-3m}" || exit 2
	for n in {0..119}; do
		jq -r ".nodes[$n].argv[1:][]" net/devnet.json >"member-$n.argv"
		members_start "$n"
	done
	exit
fi

timetable=$1 start=$2 role=$3 own=${4:-}
curl -fsS "http://$MEMBERS:7102/v1/info" >genesis.json || exit 2
zero=$(jq --argjson start "$start" '.genesis.genesis_unix_ms / 1000 | . + 2 * (($start - .) / 2 | floor) + 2' genesis.json)
seconds=$(awk '$2 == "end" { print $1 }' "$timetable")
nft add table inet crowd \; flush table inet crowd \; add chain inet crowd in '{ type filter hook input priority 0; }' \; \
	add chain inet crowd out '{ type filter hook output priority 0; }' || exit 2
trap 'nft delete table inet crowd' EXIT

case $role in
mirror)
	trap 'nft delete table inet crowd; mirror_crash' EXIT
	mirror_honest
	use_certificate "$own" first
	mirror_start "$own"
	sleep 8
	"$BIN/tallylab" load --genesis genesis.json --url "https://127.0.0.1:$port" --rate "${RATE:-30000}" --waiters 0 \
		--start "$start" --duration "${seconds}s" >load.txt 2>&1 &
	;;
clients)
	urls=("${mirrors[@]/#/--url=https://}")
	"$BIN/tallylab" clients --genesis genesis.json --ca "$CERTIFICATES/ca.pem" "${urls[@]/%/:$port}" \
		--start "$start" --duration "${seconds}s" --json "${@:5}" >clients.json 2>clients.txt &
	echo $! >clients.pid
	;;
esac

while read -r at who whom action; do
	[[ $who = "$role" && ($role = members || $whom = "$own") ]] || continue
	sleep_until "$zero" "$at"
	for ((n = ${whom%-*}; n <= ${whom#*-}; n++)); do "${role}_$action" "$n"; done
	echo "$EPOCHREALTIME $at $who $whom $action"
done <"$timetable"
[ "$role" != clients ] || await_exit clients
sleep_until "$zero" $((seconds + 5))
