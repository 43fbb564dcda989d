#!/usr/bin/env bash
# Measures what a copy costs each kind of server that is named. It needs Linux, openssl, nginx and libnginx-mod-nchan.
#
#   BIN=FOLDER SERVER=0 CROWD=1-4 experiments/copies/run.sh bare nchan http https lease
#
# FOLDER has tallyglass, tallylab and this folder's program. SERVER and CROWD are cores. RANKS is 1 unless it is set.
set -euo pipefail
work=$(mktemp -d) port=${PORT:-18500} server=
at=${HOST:-127.0.0.1}:$((port + 1))
cd "$work"
taskset -c "$CROWD" "$BIN/tallylab" origin --history 10 --http "127.0.0.1:$port" 2>>log &
origin=$!
trap 'kill $origin $server; wait; rm -rf "$work"' EXIT
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout key.pem -out cert.pem 2>>log
cat >nginx.conf <<END
load_module /usr/lib/nginx/modules/ngx_nchan_module.so; daemon off; master_process off; pid $work/pid; error_log $work/log;
events { worker_connections 19000; }
http { access_log off; server { listen $at;
  location /sub { nchan_subscriber; nchan_channel_id r; }
  location /pub { nchan_publisher; nchan_channel_id r; } } }
END
until [ -s genesis.json ]; do sleep 0.1; done
chain=$(grep -o '[0-9a-f]\{64\}' genesis.json | sed -n 1p)

for kind; do
	command=("$BIN/tallyglass" mirror --chain "$chain" --upstream "http://127.0.0.1:$port" --dir mirror --http "$at")
	command+=(--metrics "127.0.0.1:$((port + 2))")
	flags=(-url "$kind://$at/v1/stream?rank=RANK&count=30" -ranks "${RANKS:-1}")
	case $kind in
	bare) command=("$BIN/copies" -bare "$at") flags=(-url "http://$at/") ;;
	nchan) command=(nginx -e log -p "$work" -c nginx.conf) flags=(-url "http://$at/sub" -publish "http://$at/pub") ;;
	lease) command+=(--leases "$at") flags=(-url "udp://$at" -chain "$chain") ;;
	xdp) command+=(--leases "$at" --lease-device cable) flags=(-url "udp://$at" -chain "$chain") ;;
	https) command+=(--tls-cert cert.pem --tls-key key.pem) ;;
	esac
	taskset -c "${SERVER:?}" "${command[@]}" 2>>log &
	server=$!
	sleep 1
	printf '%-6s' "$kind"
	${AWAY:+ip netns exec "$AWAY"} taskset -c "$CROWD" "$BIN/copies" ${AWAY:+-network 10} -pid $server "${flags[@]}"
	{ kill -KILL $server && wait $server; } 2>>log || server=
done
