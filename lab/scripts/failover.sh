#!/usr/bin/env bash
# Runs real clients over TLS against four mirrors, and breaks one of them 10 s into
# the measured window. It fails if a client is too late or a read fails. It needs root,
# or user namespaces, since the mirror that is broken has a network of its own.
#
#   lab/scripts/failover.sh drop|stop|reconnect|none [flags of "tallylab clients"]
#
# drop makes its packets vanish, stop freezes its process, and reconnect cuts every
# client's connections. BIN may name a folder that holds tallyglass and tallylab.
set -euo pipefail
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --map-root-user --net "$0" "$@"
fault=${1:-}
case $fault in
  drop | stop | reconnect | none) shift ;;
  *) echo "usage: $0 drop|stop|reconnect|none [flags]" >&2; exit 2 ;;
esac

dir=$(mktemp -d)
trap 'exec 2>/dev/null; kill -KILL $(jobs -p) || true; rm -rf "$dir"' EXIT
[ -n "${BIN:-}" ] || go build -o "$dir" ./cmd/tallyglass ./cmd/tallylab
bin=${BIN:-$dir}
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=mirror -out "$dir/cert" -keyout "$dir/key" \
  -addext subjectAltName=IP:10.0.0.1,IP:10.0.0.2,IP:10.0.0.3,IP:10.0.0.4 2>/dev/null

# Mirror 1 is at the far end of a virtual cable.
unshare --net sleep infinity &
far=$!
sleep 0.5
on_far() { nsenter --target "$far" --net "$@"; }
ip link set lo up
ip link add near type veth peer name far address 02:00:00:00:00:01 netns "$far"
for i in 2 3 4; do ip address add "10.0.0.$i/24" dev near; done
ip link set near up
ip neighbour add 10.0.0.1 lladdr 02:00:00:00:00:01 dev near # or its silence would become "no route to host"
on_far ip address add 10.0.0.1/24 dev far
on_far ip link set far up

TMPDIR=$dir "$bin/tallylab" origin --history 100 --http 10.0.0.2:7401 --genesis "$dir/genesis.json" 2>"$dir/log" &
until [ -s "$dir/genesis.json" ]; do kill -0 $!; sleep 0.2; done
chain=$(sed -E 's/.*"(hash|chain)":"([0-9a-f]{64})".*/\2/' "$dir/genesis.json")
mirrors=() flags=()
for i in 1 2 3 4; do
  enter=()
  [ $i != 1 ] || enter=(nsenter --target "$far" --net)
  "${enter[@]}" "$bin/tallyglass" mirror --chain "$chain" --upstream http://10.0.0.2:7401 --dir "$dir/$i" \
    --http "10.0.0.$i:8443" --tls-cert "$dir/cert" --tls-key "$dir/key" 2>>"$dir/log" &
  mirrors+=($!) flags+=(--url "https://10.0.0.$i:8443")
done
sleep 4

# ticks prints the CPU time that the mirrors have used, in hundredths of a second.
ticks() { for pid in "${mirrors[@]}"; do cat "/proc/$pid/stat"; done | awk '{sum += $14 + $15} END {print sum}'; }
start=$(($(date +%s) + 25))
[ "$fault" != reconnect ] || flags+=(--reconnect 10s --limit 1s)
"$bin/tallylab" clients --genesis "$dir/genesis.json" --ca "$dir/cert" --start "$start" "${flags[@]}" "$@" &
clients=$!
sleep $((start - $(date +%s)))
before=$(ticks)
sleep 10
middle=$(ticks)
case $fault in
  drop) on_far ip address flush dev far ;;
  stop) kill -STOP "${mirrors[0]}" ;;
esac
sleep 10
echo "the mirrors used $((middle - before))0 ms of CPU in the 10 s before the fault, and $(($(ticks) - middle))0 in the 10 s after"
wait "$clients"
