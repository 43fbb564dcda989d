#!/usr/bin/env bash
# Makes an authority, ca.pem, and for each host three certificates with their keys: a first, a renewed and an expired one.
#
#   lab/load/crowd/certificates.sh FOLDER HOST...
set -euo pipefail
mkdir -p "$1"
cd "$1"
shift
key=(-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes)
openssl req -x509 "${key[@]}" -subj /CN=authority -out ca.pem -keyout ca.key
for host; do
	for kind in first:30 renewed:30 expired:-1; do
		file=$host.${kind%:*}.pem
		openssl req -new "${key[@]}" -subj "/CN=$host" -addext "subjectAltName=DNS:$host" -keyout "$file" -out request
		openssl x509 -req -in request -CA ca.pem -CAkey ca.key -days "${kind#*:}" -copy_extensions copy >>"$file"
	done
done
