#!/bin/sh
# It starts and restarts nothing, since an operator must look at the margin first.
set -e

if [ "$1" = configure ]; then
	systemd-sysusers tallyglass.conf
	[ ! -d /run/systemd/system ] || systemctl daemon-reload
fi
