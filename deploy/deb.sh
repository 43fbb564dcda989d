#!/usr/bin/env bash
# Builds the Debian package into dist/, for amd64 or arm64. It needs dpkg-deb, and not root.
#
#   deploy/deb.sh [VERSION] [ARCH]
# shellcheck source=deploy/common.sh
. "$(dirname "$0")/common.sh"

arch=${*:-amd64}
[[ $arch == amd64 || $arch == arm64 ]] || refuse "name one architecture, amd64 or arm64"
root=$scratch/root

# put PATH [MODE] packs its input.
put() { install -D -m "${2:-644}" /dev/stdin "$root/$1"; }

build "linux/$arch" "$scratch/program"
put usr/bin/tallyglass 755 <"$scratch/program"

build "$(go env GOHOSTOS)/$(go env GOHOSTARCH)" "$scratch/program" # one that runs here
"$scratch/program" completion bash | put usr/share/bash-completion/completions/tallyglass
"$scratch/program" completion zsh | put usr/share/zsh/vendor-completions/_tallyglass
"$scratch/program" completion fish | put usr/share/fish/vendor_completions.d/tallyglass.fish

for file in deploy/systemd/*.service; do
	sed 's|/usr/local/bin/|/usr/bin/|' "$file" | put "usr/lib/systemd/system/${file##*/}"
done
# The chain for draws has its own servers, but no keeper.
for unit in usr/lib/systemd/system/tallyglass-{member,mirror}; do
	sed 's|/etc/tallyglass|&-draws|; /^StateDirectory=/s/$/-draws/' "$root/$unit.service" | put "$unit-draws.service"
done
put usr/lib/sysusers.d/tallyglass.conf <deploy/debian/sysusers.conf
put etc/needrestart/conf.d/tallyglass.conf <deploy/debian/needrestart.conf

# The package owns nothing in /etc/tallyglass or /var/lib, so dpkg can never replace or delete what is there.
for file in tallyglass.toml nginx.conf grafana/tallyglass.json prometheus/{alerts,office,prometheus}.yml; do
	put "usr/share/tallyglass/$file" <"deploy/$file"
done

fill() {
	sed "s/@VERSION@/${version#v}/; s/@ARCH@/$arch/; s/@DATE@/$(date -R -d "@$SOURCE_DATE_EPOCH")/; s/@SIZE@/${size:-}/" "$1"
}
put usr/share/doc/tallyglass/copyright <deploy/debian/copyright
put usr/share/lintian/overrides/tallyglass <deploy/debian/lintian-overrides
fill deploy/debian/changelog | gzip -9n | put usr/share/doc/tallyglass/changelog.gz

size=$(($(find "$root" -type f -exec cat {} + | wc -c) / 1024)) # du's answer would depend on the file system
fill deploy/debian/control | put DEBIAN/control
(cd "$root" && find usr -type f | sort | xargs md5sum) | put DEBIAN/md5sums
echo /etc/needrestart/conf.d/tallyglass.conf | put DEBIAN/conffiles
for script in preinst postinst prerm; do
	put "DEBIAN/$script" 755 <"deploy/debian/$script.sh"
done

find "$root" -exec touch -d "@$SOURCE_DATE_EPOCH" {} +
# Compressed, its bytes would depend on the builder's release of the compressor.
dpkg-deb --root-owner-group -Z none --build "$root" "dist/tallyglass-$version-linux-$arch.deb" >/dev/null
list_hashes
