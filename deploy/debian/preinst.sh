#!/bin/sh
# Shells prefer a program in /usr/local, and so do the units that its setup wrote. An upgrade would seem done, and not be.
set -e

other=/usr/local/bin/tallyglass
if [ "$1" != abort-upgrade ] && [ -e "$other" ] && [ "$(realpath "$other")" != /usr/bin/tallyglass ]; then
	echo "$other would hide this package's program. Keep a copy of it, run this, and install again:" >&2
	echo "  ln -sf /usr/bin/tallyglass /usr/local/bin/" >&2
	exit 1
fi
