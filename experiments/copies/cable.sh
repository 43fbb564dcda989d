#!/usr/bin/env bash
# Is run.sh with a veth between the server and its clients, each in a new network namespace. It needs root.
#
#   BIN=FOLDER SERVER=0 CROWD=1-4 STEER=1e experiments/copies/cable.sh nchan lease xdp
#
# A veth does the receivers' work on the sender's core. STEER is a mask of other cores for that, as on a real network.
set -euo pipefail
home=lease-server-$$
export AWAY=lease-clients-$$ HOST=192.168.0.1
ip netns add $home
ip netns add $AWAY
trap 'ip netns delete $home; ip netns delete $AWAY' EXIT
ip -n $home -batch - <<END
link add cable type veth peer name cable netns $AWAY
address add $HOST/24 dev cable
link set lo up
link set cable up
route add default via 192.168.0.2
END
ip -n $AWAY -batch - <<END
address add 192.168.0.2/24 dev cable
link set lo up
link set cable up
route add local 10.0.0.0/8 dev lo
END
ip netns exec $AWAY tee /sys/class/net/cable/queues/rx-0/rps_cpus <<<"${STEER:-0}" >/dev/null
ip netns exec $home "$(dirname "$0")/run.sh" "$@"
