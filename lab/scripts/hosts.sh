#!/usr/bin/env bash
# hosts.sh BIN DIR [FLAG...] tries a run for several hosts on this machine, with a network namespace for each host.
# Two sites have a host for members, two for mirrors and one for the load each. BIN holds tallyglass and tallylab. It needs root.
set -euo pipefail
bin=$(realpath "$1") dir=$(realpath -m "$2")
shift 2
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --net --mount "$0" "$bin" "$dir" "$@"
mount -t tmpfs namespaces /run
ip link add hub type bridge
ip link set hub up
hosts=(10.0.0.{1..8})
for host in "${hosts[@]}"; do
  ip netns add "$host"
  ip link add "to$host" master hub up type veth peer name eth0 netns "$host"
  ip -n "$host" address add "$host/24" dev eth0
  ip -n "$host" link set eth0 up
  ip -n "$host" link set lo up
done

"$bin/tallylab" bench --dir "$dir/plan" --bin "$bin/tallyglass" --sites 2 --hosts 10.0.0.1,10.0.0.2 \
  --mirrors 4 --mirror-hosts 10.0.0.3,10.0.0.4,10.0.0.5,10.0.0.6 --load-hosts 10.0.0.7,10.0.0.8 "$@"
for host in "${hosts[@]}"; do
  cp -r "$dir/plan" "$dir/$host"
  ip netns exec "$host" "$bin/tallylab" bench --dir "$dir/$host" --host "$host" 2>"$dir/$host.log" &
done
wait
"$bin/tallylab" bench report "$dir"/*/record-*.json
