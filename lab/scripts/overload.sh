#!/usr/bin/env bash
# overload.sh BIN MIRROR_CORES OTHER_CORES "FLAGS OF THE CROWD" "FLAGS OF THE SURGE" [flags of the mirrors]
# Starts two mirrors with TLS, each on one of two cores such as 0,1, in a network of their own, and a crowd that stays throughout.
# A surge joins it for a minute, or for SURGE seconds. Ten seconds after that, a few new clients try the mirrors.
# The flags are those of "tallylab load". BIN holds tallyglass and tallylab. KEY=ec gives a P-256 certificate, in place of RSA.
set -euo pipefail
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --map-root-user --net "$0" "$@"
bin=$1 others=$3 length=${SURGE:-60} dir=$(mktemp -d)
IFS=, read -ra cores <<<"$2"
read -ra crowd <<<"$4"
read -ra surge <<<"$5"
shift 5
trap 'exec 2>/dev/null; kill -KILL $(jobs -p) || true; rm -rf "$dir"' EXIT
ip link set lo up
echo 20000 >/proc/sys/net/core/somaxconn
key=(rsa:2048)
[ "${KEY:-}" != ec ] || key=(ec -pkeyopt ec_paramgen_curve:P-256)
openssl req -x509 -newkey "${key[@]}" -nodes -subj /CN=mirror -out "$dir/cert" -keyout "$dir/key" 2>/dev/null
TMPDIR=$dir taskset -c "$others" "$bin/tallylab" origin --history 100 --genesis "$dir/genesis.json" 2>/dev/null &
until [ -s "$dir/genesis.json" ]; do sleep 0.2; done
chain=$(sed -E 's/.*"chain":"([0-9a-f]{64})".*/\1/' "$dir/genesis.json")
for i in 0 1; do
  taskset -c "${cores[i]}" "$bin/tallyglass" mirror --chain "$chain" --upstream http://127.0.0.1:7401 --dir "$dir/m$i" --log error \
    --http 127.0.0.1:844$i --metrics 127.0.0.1:808$i --tls-cert "$dir/cert" --tls-key "$dir/key" "$@" &
done
sleep 3

# load NAME START SECONDS FLAGS... The origin has no transcripts.
load() {
  taskset -c "$others" "$bin/tallylab" load --genesis "$dir/genesis.json" --url https://127.0.0.1:8440 --url https://127.0.0.1:8441 \
    --mix-transcript 0 --json --start "$2" --duration "$3s" "${@:4}" >"$dir/$1.json" 2>"$dir/$1.log" || true
}
wait_until() { while [ "$(date +%s)" -lt "$1" ]; do sleep 0.05; done; }
answers() { curl -s http://127.0.0.1:808{0,1}/metrics | awk '/^tallyglass_http_answers_total/ {n += $2} END {printf "%d", n}'; }

# A load's crowd connects in the seconds before its window, so the first 16 s are left to that of the surge.
start=$(($(date +%s) + 32)) loads=()
load crowd $((start - 16)) $((length + 36)) "${crowd[@]}" & loads+=($!)
load surge $start "$length" "${surge[@]}" & loads+=($!)
wait_until $start
before=$(answers)
wait_until $((start + length))
echo "the mirrors gave $((($(answers) - before) / length)) answers a second during the surge"
wait_until $((start + length + 7))
load after $((start + length + 10)) 10 --rate 5000 --waiters 100
wait "${loads[@]}"
for name in crowd surge after; do
  [ -s "$dir/$name.json" ] || { echo "$name: $(tail -1 "$dir/$name.log")" && continue; }
  jq -r --arg name $name '"\($name): \(.reads_answered / .seconds | floor) reads a second, \(.reads_refused + .reads_failed) lost, " +
    "p99 \(.read_ms.p99) ms; \(.missed) of \(.deliveries) rounds missed, lag p99 \(.lag_ms.p99) ms; " +
    "\(.connections_made) connections, \(.wrong) wrong"' "$dir/$name.json"
done
jq -r '"the crowd, lag p99 by round, of which the ninth is the first of the surge: " +
  ([.rounds[].lag_ms.p99 | if . then round else "never" end] | join(" "))' "$dir/crowd.json"
