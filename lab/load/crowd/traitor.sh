#!/usr/bin/env bash
# Prepares a build of a source tree whose mirror can turn hostile: it gains testdata/traitor.go, through which all
# that it writes passes. The tree stays as it is. The script prints the name of a file for "go build -overlay".
#
#   lab/load/crowd/traitor.sh TREE FOLDER
set -euo pipefail
[ $# = 2 ] || { echo "usage: $0 TREE FOLDER" >&2; exit 2; }
mkdir -p "$2"
here=$(realpath "$(dirname "$0")")
httpd=$(find "$(realpath "$1")/internal" -type d -name httpd) # wherever that commit keeps it
out=$(realpath "$2")

write='c\.stream\.Write(b)'
replaced=
for file in $(cd "$httpd" && grep -l "$write" -- *.go); do
	sed "s/$write/c.stream.Write(betray(c, b))/" "$httpd/$file" >"$out/$file"
	replaced+="\"$httpd/$file\": \"$out/$file\", "
done
[ -n "$replaced" ] || { echo "$0: $httpd has no c.stream.Write(b) to pass through betray" >&2; exit 2; }
udp=$(realpath "$1")/internal/lease/udp
if [ -d "$udp" ]; then
	sed '/^func (w \*Writer) Write(datagrams /a datagrams = betray(datagrams)' "$udp/port.go" >"$out/udp_port.go"
	grep -q betray "$out/udp_port.go" || { echo "$0: $udp/port.go has no Write to pass through betray" >&2; exit 2; }
	replaced+="\"$udp/port.go\": \"$out/udp_port.go\", \"$udp/traitor.go\": \"$here/testdata/traitor_udp.go\", "
fi
echo "{\"Replace\": {$replaced\"$httpd/traitor.go\": \"$here/testdata/traitor.go\"}}" >"$out/overlay.json"
echo "$out/overlay.json"
