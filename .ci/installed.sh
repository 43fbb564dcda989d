#!/usr/bin/env bash
# Uses the Debian package and the image in dist/ as an operator would, with the commands of docs/INSTALLING.md.
# It needs root. Its mounts, network and processes are its own, so it leaves nothing on the machine.
set -Eeuo pipefail
cd "$(dirname "$0")/.."

if [ $$ -ne 1 ]; then
	scratch=$(mktemp -d)
	trap 'rmdir "$scratch"' EXIT
	unshare --mount --net --pid --fork --kill-child --mount-proc .ci/installed.sh "$scratch"
	exit
fi

scratch=$1 root=$1/root arch=$(dpkg --print-architecture)
RELEASE=$(<internal/sys/version/VERSION)
export RELEASE MEMBER CHAIN UPSTREAMS
trap 'echo "FAIL: line $LINENO: $BASH_COMMAND"; tail -n 20 "$scratch"/*.log' ERR
ip link set lo up
mount -t tmpfs -o mode=755 scratch "$scratch"
mkdir "$scratch"/{root,changes,work}

# documented HEADING prints the commands under it.
documented() {
	awk -v heading="## $1" '/^## / { here = $0 == heading } /^```/ { inside = !inside; next } here && inside' docs/INSTALLING.md |
		sed "s/amd64/$arch/"
}

# The image, unpacked by programs that follow the specification, and run as its settings say.
skopeo copy --quiet "docker-archive:dist/tallyglass-$RELEASE-linux-$arch.image.tar:tallyglass:$RELEASE" "oci:$scratch/layout:image"
umoci unpack --image "$scratch/layout:image" "$scratch/bundle"
image=$scratch/bundle/rootfs
read -r user entry < <(jq -r '.process | "\(.user.uid):\(.user.gid) \(.args[0])"' "$scratch/bundle/config.json")
[ "$user" = 65532:65532 ]
[ "$(jq -r '.annotations["org.opencontainers.image.version"]' "$scratch/bundle/config.json")" = "$RELEASE" ]
openssl storeutl -noout -certs "$image/etc/ssl/certs/ca-certificates.crt" | grep -E 'Total found: [0-9]{3}$'
mkdir "$image"/{dev,proc}
mount --bind "$image" "$image"
mount --rbind /dev "$image/dev"
mount -t proc proc "$image/proc"
for volume in "$image"/var/lib/*; do mount --bind "$volume" "$volume"; done
mount -o remount,bind,ro "$image"
contained() { env -i "$(command -v chroot)" --userspec "$user" "$image" "$entry" "$@"; }

contained version | grep -F "tallyglass $RELEASE ("
contained devnet --members 4 --mirrors 1 --dir /var/lib/tallyglass/devnet >"$scratch/devnet.log" 2>&1 &
devnet=$image/var/lib/tallyglass/devnet/devnet.json
timeout 120 sh -c "until grep -q '^round 1 ' '$scratch/devnet.log'; do sleep 0.2; done"
CHAIN=$(jq -r .chain "$devnet") MEMBER=$(jq -r '.nodes[0].url' "$devnet") UPSTREAMS=$(jq -r '.mirrors[0].url' "$devnet")
eval "contained $(documented 'In a container' | grep '^ *mirror ')" 2>"$scratch/contained.log" &
curl -fs --retry 60 --retry-all-errors --retry-delay 1 http://127.0.0.1:8080/healthz
contained get --chain "$CHAIN" --url http://127.0.0.1:8080 1 | grep randomness
[ "$(contained status --url "$MEMBER" | grep -cF " $RELEASE ")" -eq 4 ]

# The package, in a copy of this machine. There systemctl acts on files alone, and each call is noted.
mount -t overlay -o "lowerdir=/,upperdir=$scratch/changes,workdir=$scratch/work" root "$root"
mount --rbind /dev "$root/dev"
mount -t proc proc "$root/proc"
mkdir -p "$root"/{run/systemd/system,trial}
cp dist/{"SHA256SUMS-$RELEASE","tallyglass-$RELEASE"-*-*} "$root/trial"
mv "$root"/usr/bin/systemctl{,.real}
printf '#!/bin/sh\necho "$*" >>/trial/calls\nexec systemctl.real "$@"\n' | install /dev/stdin "$root/usr/bin/systemctl"
echo 'APT::Install-Recommends false; APT::Get::Assume-Yes true;' >"$root/etc/apt/apt.conf.d/trial"
as_root() { PATH=/usr/sbin:/usr/bin TMPDIR=/tmp chroot "$root" env -C /trial bash -euo pipefail -c "$1"; }

# An earlier program would go on running in its units, so it must make way first.
as_root 'rm -f /usr/local/bin/tallyglass; install /dev/null /usr/local/bin/tallyglass'
if as_root "$(documented Install)" >"$scratch/hidden.log" 2>&1; then false; fi
as_root "test ! -e /usr/bin/tallyglass; $(grep -m 1 -o 'ln -sf [[:print:]]*' "$scratch/hidden.log")"

as_root "$(documented Install)"
as_root 'dpkg --verify tallyglass; test ! -e /etc/tallyglass -a ! -e /var/lib/tallyglass; id tallyglass tallyglass-{mirror,keeper}'
[ "v$(as_root "dpkg-query -W -f '\${Version}' tallyglass")" = "$RELEASE" ]
cmp "$root/usr/bin/tallyglass" "$image$entry"
as_root 'cmp /usr/{local/,}bin/tallyglass'
[ "$(as_root 'ls /usr/lib/systemd/system/tallyglass-*' | wc -l)" -eq 5 ]
complaints=$(as_root 'systemd-analyze verify /usr/lib/systemd/system/tallyglass-*' 2>&1) # it only warns of an unknown setting
if grep tallyglass <<<"$complaints"; then false; fi

member='setup member --for beacon,draws --name ann --address 127.0.0.1:7400 --operator operator.pub --risk-old-disks'
mirror="setup mirror --chain $CHAIN --pin $MEMBER --upstream $UPSTREAMS --http 127.0.0.1:8090 --metrics 127.0.0.1:8091"
as_root "tallyglass keygen operator operator.key; tallyglass $member --backup keys.tar; tallyglass $mirror" 2>"$scratch/setup.log"
if grep 'unit runs\|not this release' "$scratch/setup.log"; then false; fi
as_root 'systemctl enable tallyglass-{member,member-draws,mirror}'

# Its units are those that setup writes where there is no package.
as_root "mkdir plain; cp operator.pub plain; cd plain; tallyglass $member --backup keys.tar --root .; tallyglass $mirror --root ." >/dev/null
for unit in tallyglass-{member,member-draws,mirror}.service; do
	sed 's|/usr/local/bin/|/usr/bin/|' "$root/trial/plain/etc/systemd/system/$unit" | diff - "$root/usr/lib/systemd/system/$unit"
done

setting() { sed -n "s/^$1=//p" "$root/usr/lib/systemd/system/tallyglass-mirror.service"; }
as_root "echo \$\$ >pid; exec setpriv --reuid $(setting User) --regid $(setting User) --init-groups $(setting ExecStart)" 2>"$scratch/mirror.log" &
as_root 'tallyglass health --wait 60s; timeout 60 sh -c "until tallyglass status; do sleep 1; done"'
kill "$(<"$root/trial/pid")"
wait $!

# Nothing that dpkg does may touch what the servers keep.
kept() {
	as_root 'find /etc/tallyglass* /var/lib/tallyglass* -printf "%p %i %u %m %s %C@\n" | sort; grep tallyglass /etc/passwd'
}
before=$(kept)
grep keys/signing.record <<<"$before"
as_root "dpkg-deb -R ./*-$arch.deb next; sed -i '/^Version/s/\$/.1/' next/DEBIAN/control; dpkg-deb -Z none -b next next.deb; dpkg -i next.deb"
if grep -E 'start|stop|kill|disable' "$root/trial/calls"; then false; fi
as_root 'systemctl is-enabled tallyglass-member'
for step in remove purge; do
	diff <(echo "$before") <(kept)
	as_root "dpkg --$step tallyglass"
done
diff <(echo "$before") <(kept)
[ "$(grep -c '^stop tallyglass-' "$root/trial/calls")" -eq 5 ]
[ -z "$(as_root 'find /usr/bin /etc/systemd /usr/lib/systemd -name "tallyglass*"')" ]
