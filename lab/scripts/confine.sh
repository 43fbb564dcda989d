#!/usr/bin/env bash
# Holds a member to the machine that the operator's guide asks for: 2 cores, 1 GiB without swap, 100 Mbit/s
# each way, and 300 MB for its keys folder. The command may leave the member running in the background.
# When that has ended, this prints the most memory that it was charged, and lifts the limits.
# Needs root, iproute2 and mkfs.ext4. It slows all the traffic of the interface, so give "-" for
# none if something else limits the link.
#
#   lab/scripts/confine.sh KEYS-FOLDER INTERFACE COMMAND...
set -euo pipefail
keys=$1 interface=$2
shift 2
undo=true
trap 'set +e; eval "$undo"' EXIT

if [ -d /sys/fs/cgroup/memory ]; then
	group=/sys/fs/cgroup/memory/confined-$$ peak=memory.max_usage_in_bytes
	limits=(memory.limit_in_bytes=1G memory.swappiness=0)
else
	group=/sys/fs/cgroup/confined-$$ peak=memory.peak
	limits=(memory.max=1G memory.swap.max=0)
fi
mkdir "$group"
undo="rmdir $group; $undo"
for limit in "${limits[@]}"; do echo "${limit#*=}" >"$group/${limit%=*}"; done

image=$(mktemp)
truncate -s 300M "$image"
mkfs.ext4 -q -m 0 -d "$keys" "$image"
mount -o loop "$image" "$keys"
undo="umount $(printf %q "$keys"); rm $image; $undo"

# Only what an interface sends can be queued, so what it receives is sent through a second one.
if [ "$interface" != - ]; then
	ip link add confined up type ifb
	undo="ip link del confined; tc qdisc del dev $interface root; tc qdisc del dev $interface ingress; $undo"
	tc qdisc add dev "$interface" ingress
	tc filter add dev "$interface" ingress u32 match u32 0 0 action mirred egress redirect dev confined
	for device in "$interface" confined; do tc qdisc add dev "$device" root tbf rate 100mbit burst 128kb latency 200ms; done
fi

(echo $BASHPID >"$group/cgroup.procs" && exec taskset -c 0,1 "$@") &
wait $!
fullest=0
while grep -q . "$group/cgroup.procs"; do
	used=$(df --output=used -m "$keys" | tail -1)
	fullest=$((used > fullest ? used : fullest))
	sleep 1
done
echo "at most $(($(cat "$group/$peak") >> 20)) MiB of memory with the kernel's and the page cache, and $fullest MiB of the keys' disk"
