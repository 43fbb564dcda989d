#!/bin/bash
# Times export and verify for one day and for ten, three times each, on a chain of 120 members.
# usage: export.sh DIR CORES, from the top of the tree. DIR keeps the chain, which takes ten minutes to make.
set -euo pipefail
dir=$(realpath -m "$1") cores=$2 port=${PORT:-7461}
go build -o "$dir/bin/" ./cmd/...
tallyglass=$dir/bin/tallyglass
[ -d "$dir/net" ] || "$dir/bin/tallylab" longchain --bin "$tallyglass" --dir "$dir/net" \
	--members 120 --rounds-per-epoch 30 --epochs-per-block 1 --rounds 435000 --with-shares 0
cd "$dir/net"
stores=(data/node-*)
name=${stores[0]#data/}
echo "{\"$name\": \"127.0.0.1:$((port + 1))\"}" >"$dir/no-peers.json" # one member serves alone
taskset -c "$cores" "$tallyglass" member --risk-old-disks --genesis genesis.json --peers "$dir/no-peers.json" --keys "keys/$name" \
	--dir "data/$name" --listen "127.0.0.1:$((port + 1))" --http "127.0.0.1:$port" 2>"$dir/member.log" &
trap 'kill $!' EXIT
curl -sf --retry 20 --retry-delay 1 --retry-connrefused -o /dev/null "http://127.0.0.1:$port/v1/info"
chain=$(jq -r .chain genesis.json)
timed() { /usr/bin/time -f "$days days, $1: %e s, %U s of CPU, %M KiB" taskset -c "$cores" "$tallyglass" "$@" >/dev/null; }
for days in ${DAYS:-1 1 1 10 10 10}; do
	rm -rf "$dir/export"
	timed export --url "http://127.0.0.1:$port" --chain "$chain" --to $((days * 43200)) --out "$dir/export"
	timed verify --chain "$chain" "$dir/export"
done
