#!/usr/bin/env bash
# Measures how a mirror, a restore or a member fetches the past over a slow, long link, with real TCP.
#
#   go build -o BIN ./cmd/... ./lab/load/longlink
#   BIN/tallylab longchain --dir DIR --members 40 --mirrors 0 --rounds-per-epoch 10 --epochs-per-block 3 \
#       --rounds 600000 --with-shares 600000
#   lab/scripts/fetching.sh DIR BIN/longlink mirror|restore|member MBIT ROUND-TRIP [SECONDS]
#
# The sources and the fetcher each get a network namespace. A mirror or a restore fetches from one server, and the last member
# from SOURCES others (24 by default), which must be fewer than a quorum so that their stores do not change. The run ends when
# nothing is missing, or after SECONDS (40 by default). Needs root, curl, ip and jq.
# Checking rounds takes far more time than carrying them, so on a fast link set ONLY_SHARES=1: the mirror then lacks no round.
# WARMUP leaves out so many seconds at the start, MTU sets the size of packets, and UPLINK_MBIT misinforms the member.
# Exit status 1 means that it used under 70% of the link, or that over 1.2 times as much came as was stored.
set -euo pipefail
dir=$(realpath "$1") longlink=$2 who=$3 mbit=$4 trip=$5 seconds=${6:-40} sources=${SOURCES:-24}
bin=$dir/bin/tallyglass work=$(mktemp -d -p "$dir") far=far$$ near=near$$
trap 'kill $(jobs -p) 2>/dev/null; wait; ip netns del $far; ip netns del $near; rm -rf "$work"' EXIT

"$longlink" $far $near "$mbit" "$trip" &
until ip link show $near >/dev/null 2>&1; do sleep 0.1; done
for end in "$far 10.99.0.1" "$near 10.99.0.2"; do
	read -r name address <<<"$end"
	ip netns add "$name"
	ip link set "$name" netns "$name"
	ip -n "$name" address add "$address/24" dev "$name"
	ip -n "$name" link set "$name" up mtu "${MTU:-1500}" txqueuelen 20000
	ip -n "$name" link set lo up
done

chain=$(jq -r .chain "$dir/devnet.json") last=$(jq '.nodes | length - 1' "$dir/devnet.json")
node() { jq -r ".nodes[$1].dir" "$dir/devnet.json"; }
get() { ip netns exec "$1" curl -sf -H 'Accept: application/octet-stream' "$2"; }
arrived() { ip netns exec $near cat /sys/class/net/$near/statistics/rx_bytes; }
now() { date +%s%3N; }

# copy makes a data folder that shares its large files with another's.
copy() {
	cp -al "$1" "$2"
	(cd "$1" && find . -type f ! -name '[0-9]*' -exec cp --remove-destination {} "$2/{}" \;)
}

# member NUMBER NAMESPACE MBIT
member() {
	cp -a "$dir/keys/$(basename "$(node "$1")")" "$work/keys$1"
	ip netns exec "$2" "$bin" member --risk-old-disks --genesis "$dir/genesis.json" --peers "$work/peers.json" --keys "$work/keys$1" \
		--dir "$work/data$1" --listen "0.0.0.0:$((7000 + $1))" --http "127.0.0.1:$((8000 + $1))" \
		--metrics "127.0.0.1:$((9000 + $1))" --uplink-mbit "$3" 2>"$work/log$1" &
}

copy "$(node 0)" "$work/server"
ip netns exec $far "$bin" mirror --retired --last-round 1 --last-sealed 1 \
	--chain "$chain" --genesis "$dir/genesis.json" --dir "$work/server" \
	--http 0.0.0.0:80 2>"$work/log" &
server=http://10.99.0.1
until get $far $server/v1/info >/dev/null; do sleep 0.1; done
seal=$(get $far $server/v1/epochs/0/seal | wc -c) set=$(get $far $server/v1/epochs/0/shares | wc -c)
commitments=$(ip netns exec $far curl -s $server/v1/epochs/0/shares | jq '.commitments | add | length / 2')

case $who in
restore)
	began=$(now)
	ip netns exec $near "$bin" restore --genesis "$dir/genesis.json" --dir "$work/restored" --from $server >/dev/null 2>&1
	echo "restore, $mbit Mbit/s, $trip: done after $(($(now) - began)) ms"
	exit
	;;
mirror)
	if [ -n "${ONLY_SHARES:-}" ]; then
		copy "$(node 0)" "$work/mirror"
		rm -r "$work/mirror"/store/{shares,commitments}*
	fi
	ip netns exec $near "$bin" mirror --chain "$chain" --upstream $server --dir "$work/mirror" \
		--metrics "127.0.0.1:$((9000 + last))" 2>"$work/log$last" &
	;;
member)
	jq --argjson last "$last" 'to_entries | [to_entries[] | {key: .value.key,
		value: "10.99.0.\(if .key == $last then 2 else 1 end):\(7000 + .key)"}] | from_entries' \
		"$dir/peers.json" >"$work/peers.json"
	for ((i = 0; i < sources; i++)); do
		copy "$(node 0)" "$work/data$i"
		member $i $far 1000
	done
	# Members talk even when they lack nothing, and that much is not counted as fetched.
	copy "$(node 0)" "$work/data$last"
	member "$last" $near "$mbit"
	sleep 10
	before=$(arrived)
	sleep 10
	chatter=$((($(arrived) - before) / 10))
	kill $! && wait $!
	rm -r "$work/data$last" "$work/keys$last"
	cp -a "$(node "$last")" "$work/data$last"
	member "$last" $near "${UPLINK_MBIT:-$mbit}"
	;;
esac
fetcher=$!

# sample prints the time, the bytes that are missing, and the bytes that the link has brought.
sample() {
	get $near "http://127.0.0.1:$((9000 + last))/metrics" | awk -v now="$(now)" -v seal="$seal" -v set="$set" -v c="$commitments" \
		-v came="$(arrived)" '
		/^tallyglass_store_missing_records/ { split($1, label, "\""); n[label[2]] = $2 }
		END {
			missing = n["seals"] * seal + n["openings"] * 48 + n["claims"] * 34 + n["commitments"] * c + n["shares"] * (set - c)
			printf "%.0f %.0f %.0f %.0f\n", now, missing, came, n["shares"]
		}' || true
}
shares=0
until ((shares > 0)); do read -r began lacked before shares < <(sample); done
sleep "${WARMUP:-0}"
read -r began lacked before shares < <(sample)
at=$began missing=$lacked
while ((missing > 0 && at - began < seconds * 1000)); do
	sleep 0.25
	read -r at missing came shares < <(sample)
	((missing <= lacked)) || began=$at lacked=$missing before=$came # it has only now learnt of the rounds
done
awk -v what="$who, $mbit Mbit/s, $trip" -v ms=$((at - began)) -v stored=$((lacked - missing)) -v came=$((came - before - ${chatter:-0} * (at - began) / 1000)) \
	-v mbit="$mbit" -v missing="$missing" -v ticks="$(awk '{ print $14 + $15 }' /proc/$fetcher/stat)" \
	-v memory="$(awk '/VmHWM/ { print $2 }' /proc/$fetcher/status)" 'BEGIN {
	used = stored * 8 / ms / 1000 / mbit; ratio = came / (stored + 1)
	printf "%s: stored %.1f MB in %.1f s%s, which is %.0f%% of the link; %.2f times as much came; %.1f cores, %.0f MiB\n",
		what, stored / 1e6, ms / 1000, missing ? "" : " (all)", 100 * used, ratio, ticks * 10 / ms, memory / 1024
	exit used < 0.7 || ratio > 1.2
}'
