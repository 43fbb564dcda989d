#!/usr/bin/env bash
# Measures mirrors alone, behind "tallylab origin".
#
#   lab/scripts/reads.sh cpu | both | uneven | reconnect | sync | waiters | memory | kill ...
#
# It needs Linux, 24 cores, curl and openssl; "cpu" also needs nginx and wrk.
# Servers are pinned to the first cores, and their readers to those from 8 on. READERS
# names other cores for the readers, and CORES for a lone server, as in CORES=0-7.
set -euo pipefail
cd "$(dirname "$0")/../.."
work=$(mktemp -d) base=${PORT:-18400} cores=${CORES:-0-3} readers=${READERS:-8-$(($(nproc) - 1))} servers=()
trap 'stop; kill $origin; wait; rm -rf "$work"' EXIT
CGO_ENABLED=0 go build -o "$work/" ./cmd/...
CGO_ENABLED=0 go build -C experiments -o "$work/" ./engines
experiments/goroutines/build.sh "$work/goroutines"
cd "$work"
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout key.pem -out cert.pem 2>>log
tls_flags=(--tls-cert cert.pem --tls-key key.pem)

taskset -c "$readers" ./tallylab origin --history "${HISTORY:-20000}" --http "127.0.0.1:$base" --genesis genesis.json &
origin=$!
until [ -f genesis.json ]; do sleep 0.1; done
chain=$(grep -o '[0-9a-f]\{64\}' genesis.json | sed -n 1p)

serve() { taskset -c "$@" 2>>log & servers+=($!); }
stop() {
	[ ${#servers[@]} = 0 ] || { kill "${servers[@]}"; wait "${servers[@]}"; } 2>/dev/null || true
	servers=()
}
ready() { until curl -fsk -o /dev/null "$1"; do sleep 0.05; done; }
mirror() { # CORES NUMBER [FLAG...]
	serve "$1" "./${program:-tallyglass}" mirror --chain "$chain" --upstream "http://127.0.0.1:$base" --dir "mirror$2" --http "127.0.0.1:$((base + $2))" "${@:3}"
}
mirrors() { # CORES...; sets $urls
	local i=0 cores
	urls=()
	for cores; do mirror "$cores" $((++i)) && urls+=("--url=http://127.0.0.1:$((base + i))"); done
	for url in "${urls[@]}"; do ready "${url#--url=}/healthz"; done
}
load() { taskset -c "$readers" ./tallylab load --genesis genesis.json --mix-transcript 0 "${urls[@]}" "$@" || true; }
ticks() { for pid in "${servers[@]}" $(pgrep -P "${servers[0]}"); do cat "/proc/$pid/stat"; done | awk '{sum += $14 + $15} END {print sum}'; }
resident() { awk -v field="${1:-VmRSS}:" '$1 == field {printf "%d ", $2 / 1024}' "/proc/${servers[0]}/status"; }

# Prints the CPU a read of three runs, and the last run's rate, then stops the server.
hammer() { # NAME URL [WRK FLAG...]
	ready "$2"
	printf '%-22s' "$1"
	for seconds in 1 2 2 2; do
		local before report
		before=$(ticks)
		report=$(taskset -c "$readers" wrk -t12 -c256 "-d${seconds}s" "$2" "${@:3}")
		[ $seconds = 1 ] || awk -v used=$(($(ticks) - before)) '
			/requests in/ {printf " %5.1f", used * 10000 / $1} /Non-2xx|Socket errors/ {printf " ERRORS"}' <<<"$report"
	done
	awk '/Requests\/sec/ {printf " us a read; %d a second\n", $2}' <<<"$report"
	stop
}

measure_cpu() {
	local at=127.0.0.1:$((base + 1)) tls=127.0.0.1:$((base + 2)) path=/v1/rounds/latest
	curl -fs "http://127.0.0.1:$base$path" >round.json
	cat >nginx.conf <<-END
		daemon off; pid $work/pid; worker_processes $(taskset -c "$cores" nproc); events { worker_connections 1024; }
		http { access_log off; keepalive_requests 1000000000; default_type application/json;
		  server { listen $at reuseport; listen $tls ssl reuseport; ssl_protocols TLSv1.3;
		    ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256; ssl_certificate cert.pem; ssl_certificate_key key.pem;
		    return 200 '$(cat round.json)\n'; } }
	END
	echo "a body of $(wc -c <round.json) bytes, on cores $cores"
	serve "$cores" nginx -e stderr -c "$work/nginx.conf" && hammer nginx "http://$at$path"
	mirror "$cores" 1 && hammer mirror "http://$at$path"
	for engine in ${ENGINES-bare fasthttp net/http}; do
		serve "$cores" ./engines "$engine" "$at" round.json && hammer "$engine" "http://$at$path"
	done
	echo 'request = function() return wrk.format(nil, "/v1/rounds/" .. math.random('"${HISTORY:-20000}"')) end' >old.lua
	mirror "$cores" 1 && hammer "mirror, any old round" "http://$at$path" -s old.lua
	serve "$cores" nginx -e stderr -c "$work/nginx.conf" && hammer "nginx, TLS" "https://$tls$path"
	mirror "$cores" 1 "${tls_flags[@]}" && hammer "mirror, TLS" "https://$at$path"
}

# Runs a load against one mirror, and prints the CPU and the memory that it took.
lone_mirror() { # SCHEME [LOAD FLAG...]
	local url=$1://127.0.0.1:$((base + 1)) flags=() before
	[ "$1" = http ] || flags=("${tls_flags[@]}")
	mirror "$cores" 1 "${flags[@]}" && ready "$url/healthz"
	urls=("--url=$url") before=$(ticks)
	load "${@:2}"
	echo "${program:-tallyglass}, $1: $((($(ticks) - before) * 10)) ms of CPU, peak $(resident VmHWM)MiB" && echo
	stop
}

measure_uneven() {
	local program
	for scheme in http https; do
		for program in tallyglass goroutines; do lone_mirror $scheme --rate 75000 --waiters 10000 --duration 12s; done
	done
}

# Reads and waiters that each need two cores, by the guide, on a mirror that has two and on one that has four.
measure_both() {
	local cores
	for cores in 0-1 0-3; do
		echo "on cores $cores"
		lone_mirror https --rate 50000 --waiters 5000 --duration 20s --read-warmup 2s
	done
}

measure_reconnect() { lone_mirror https --rate 1000 --waiters "${WAITERS:-10000}" --duration 12s --reconnect; }

measure_sync() {
	local cores
	for cores in 0 0-3 0-7; do
		rm -rf mirror1
		local began=$EPOCHREALTIME
		mirrors $cores
		awk -v cores=$cores -v n="${HISTORY:-20000}" -v began="$began" -v now="$EPOCHREALTIME" -v used="$(ticks)" 'BEGIN {
			printf "sync of %d rounds on cores %s: %d a second, %d a CPU second\n", n, cores, n / (now - began), n * 100 / used}'
		stop
	done
}

measure_waiters() {
	mirrors 0-1 2-3 4-5 6-7
	for kind in waiters streams; do
		echo "40,000 $kind on 8 cores"
		load --rate 0 --waiters 0 --$kind 40000 --duration 20s
	done
	stop
}

measure_memory() {
	mirrors "$cores"
	load --rate 50000 --waiters 15000 --duration "${DURATION:-60s}" >report &
	local loader=$!
	printf 'MiB, every 5 s, with 15,000 waiters and 50,000 reads a second: '
	while kill -0 $loader 2>/dev/null; do resident && sleep 5; done
	echo "peak $(resident VmHWM)" && cat report
	stop
}

measure_kill() {
	mirrors 0-1 2-3 4-5 6-7 8-9 10-11
	echo "two of six mirrors are killed halfway"
	disown "${servers[@]:0:2}"
	(sleep 13 && kill -KILL "${servers[@]:0:2}") &
	readers=12-$(($(nproc) - 1)) load --rate 300000 --waiters 40000 --duration 20s
	servers=("${servers[@]:2}") && stop
}

for name; do "measure_$name"; done
