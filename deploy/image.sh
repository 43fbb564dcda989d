#!/usr/bin/env bash
# Builds the container image into dist/, for amd64 or arm64, as a file that "docker load" and "podman load" take.
# It needs umoci, skopeo and openssl, and no daemon, registry or root.
#
#   deploy/image.sh [VERSION] [ARCH]
# shellcheck source=deploy/common.sh
. "$(dirname "$0")/common.sh"

arch=${*:-amd64}
[[ $arch == amd64 || $arch == arm64 ]] || refuse "name one architecture, amd64 or arm64"
root=$scratch/root image=$scratch/layout:$version user=65532
mkdir -p "$root"/{etc/ssl/certs,usr/bin,var/lib/tallyglass{,-mirror}{,-draws}}
chmod 700 "$root"/var/lib/*
build "linux/$arch" "$root/usr/bin/tallyglass"

# Mozilla's authorities, as Go publishes them. The builder's own would differ between machines, and may include private ones.
authorities=golang.org/x/crypto/x509roots/fallback@v0.0.0-20261222204925-9fdfd382df7f
go mod download "$authorities"
openssl storeutl -certs "$(go env GOMODCACHE)/$authorities/bundle/bundle.der" |
	sed -n '/^-----BEGIN/,/^-----END/p' >"$root/etc/ssl/certs/ca-certificates.crt"

pack() { # OWNER PATH...
	tar -r -f "$scratch/layer.tar" --format ustar --sort name --mtime "@$SOURCE_DATE_EPOCH" \
		--numeric-owner --owner "$1" --group "$1" -C "$root" "${@:2}"
}
pack 0 --exclude 'var/lib/*' etc usr var
pack "$user" var/lib/tallyglass{,-mirror}{,-draws} # a new volume takes its owner from these

created=$(date -d "@$SOURCE_DATE_EPOCH" +%FT%TZ)
umoci init --layout "$scratch/layout"
umoci new --image "$image"
umoci raw add-layer --image "$image" --history.created "$created" --history.created_by deploy/image.sh "$scratch/layer.tar"
umoci config --image "$image" --no-history --created "$created" --author '' --os linux --architecture "$arch" \
	--config.user "$user:$user" --config.entrypoint /usr/bin/tallyglass --config.env PATH=/usr/bin \
	--config.label org.opencontainers.image.title=tallyglass --config.label "org.opencontainers.image.version=$version"
skopeo copy --quiet "oci:$image" "docker-archive:$scratch/image.tar:tallyglass:$version"
install -m 644 "$scratch/image.tar" "dist/tallyglass-$version-linux-$arch.image.tar"
list_hashes
