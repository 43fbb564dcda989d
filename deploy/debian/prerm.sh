#!/bin/sh
# A removal disables the servers too, or installing again could run keys that have moved to another machine.
set -e

if [ "$1" = remove ]; then
	for role in member mirror keeper; do
		systemctl disable --quiet "tallyglass-$role.service" "tallyglass-$role-draws.service"
		if [ -d /run/systemd/system ]; then
			systemctl stop "tallyglass-$role.service" "tallyglass-$role-draws.service"
		fi
	done
fi
