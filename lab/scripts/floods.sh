#!/usr/bin/env bash
# floods.sh BIN MIRROR_CORES OTHER_CORES [flags of lab/load/floods]
# Starts a mirror with default settings and an RSA-2048 certificate, in a network of its own, and has one stranger attack it.
# BIN holds tallyglass and tallylab. Unless it holds floods too, run this from the top of the tree.
# KEY=ec gives it a P-256 certificate, and KEY=none no TLS (then pass -plain).
set -euo pipefail
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --map-root-user --net "$0" "$@"
bin=$1 mine=$2 others=$3 dir=$(mktemp -d)
shift 3
trap 'exec 2>/dev/null; kill -KILL $(jobs -p) || true; rm -rf "$dir"' EXIT
ip link set lo up
echo 20000 >/proc/sys/net/core/somaxconn
if [ -x "$bin/floods" ]; then cp "$bin/floods" "$dir"; else go build -o "$dir/floods" ./lab/load/floods; fi
key=(rsa:2048) tls=(--tls-cert "$dir/cert" --tls-key "$dir/key")
case ${KEY:-} in ec) key=(ec -pkeyopt ec_paramgen_curve:P-256) ;; none) tls=() ;; esac
openssl req -x509 -newkey "${key[@]}" -nodes -subj /CN=mirror -out "$dir/cert" -keyout "$dir/key" 2>/dev/null
TMPDIR=$dir taskset -c "$others" "$bin/tallylab" origin --history 100 --genesis "$dir/genesis.json" 2>/dev/null &
until [ -s "$dir/genesis.json" ]; do sleep 0.2; done
chain=$(sed -E 's/.*"chain":"([0-9a-f]{64})".*/\1/' "$dir/genesis.json")
taskset -c "$mine" "$bin/tallyglass" mirror --chain "$chain" --upstream http://127.0.0.1:7401 --dir "$dir/m" \
  --http 127.0.0.1:8443 --metrics 127.0.0.1:8081 --log error "${tls[@]}" &
mirror=$!
sleep 3
taskset -c "$others" "$dir/floods" "$@"
echo "  the mirror's peak memory:$(awk '/VmHWM/ {printf " %d MiB", $2 / 1024}' /proc/$mirror/status)"
