#!/usr/bin/env bash
# Builds tallyglass with a goroutine for each connection in place of the event loops.
#
#   experiments/goroutines/build.sh OUTPUT
#
# journal/event-loops.md has the comparison.
set -euo pipefail
output=$(realpath -m "${1:?say where to put the program}")
cd "$(dirname "$0")/../.."
socket=internal/httpd/socket overlay=$(mktemp)
trap 'rm "$overlay"' EXIT
cat >"$overlay" <<END
{"Replace": {"$socket/poller_linux.go": "", "$socket/socket_linux.go": "experiments/goroutines/socket.go"}}
END
CGO_ENABLED=0 go build -tags goroutines -overlay "$overlay" -o "$output" ./cmd/tallyglass
