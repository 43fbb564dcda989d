#!/bin/sh
# A removal disables the servers too, or installing again could run keys that have moved to another machine.
set -e

if [ "$1" = remove ]; then
	for server in member member-draws mirror mirror-draws keeper; do
		systemctl disable --quiet "tallyglass-$server.service"
		[ ! -d /run/systemd/system ] || systemctl stop "tallyglass-$server.service"
	done
fi
