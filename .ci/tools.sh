# shellcheck shell=bash
# Installs what the stages need.

# need COMMAND PACKAGE... asks for Debian's packages, unless the command is there. A file's path may stand for it.
need() { command -v "$1" >/dev/null || [[ $1 == /* && -e $1 ]] || echo "${*:2}"; }

# missing FUNCTION... prints the packages that these functions ask for.
missing() { for asks in "$@"; do "$asks"; done | xargs; }

# install FUNCTION... installs them in one go. Jobs that run side by side take turns, and look again when theirs comes.
install() (
	local sudo=sudo packages
	[ -n "$(missing "$@")" ] || return 0
	exec 6<.ci
	flock 6
	read -ra packages <<<"$(missing "$@")"
	[ "${#packages[@]}" -gt 0 ] || return 0
	[ "$(id -u)" -ne 0 ] || sudo=
	$sudo apt-get update -qq 6<&-
	$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${packages[@]}" >/dev/null 6<&-
)

# npm_ci FOLDER... installs each folder's locked packages, once in a run.
npm_ci() {
	local folder installed
	for folder in "$@"; do
		installed=$CI_SCRATCH/npm-${folder##*/}
		{
			flock 8
			[ -e "$installed" ] || npm ci --prefix "$folder" --ignore-scripts --no-audit --no-fund --loglevel error
			touch "$installed"
		} 8>>"$installed.lock"
	done
}

# own_js FOLDER... waits until no other job builds or reads js/dist, and keeps it for the rest of this job.
own_js() {
	exec 7>>"$CI_SCRATCH/js"
	flock 7
	npm_ci js "$@"
}

tools_lint() {
	need shellcheck shellcheck
	need yamllint yamllint
	need /usr/bin/flake8 flake8
	need /usr/bin/mypy mypy
	need checkstyle checkstyle
}

# Some tests put a real nginx cache in front of the API, and skip themselves without it or its stream module.
tools_test() {
	[ -z "${CI:-}" ] || need /usr/lib/nginx/modules/ngx_stream_module.so nginx-light libnginx-mod-stream
	[ -z "${CI:-}" ] || need strace strace # which cuts commands short
}

tools_race() { tools_test; }

tools_labrace() { tools_test; }

# Scenarios that mount a disk skip themselves without root.
tools_faults() {
	[ "$(id -u)" -ne 0 ] || need mkfs.ext4 e2fsprogs
	[ "$(id -u)" -ne 0 ] || need strace strace
}

tools_sample() { tools_faults; }

tools_offices() { tools_faults; }

tools_namespaces() { tools_faults; }

tools_web() {
	[ -n "${CHROMIUM:-}" ] || need chromium chromium fonts-liberation
	[ -n "${FIREFOX:-}" ] || need firefox-esr firefox-esr fonts-liberation
	need pdfinfo poppler-utils
}

tools_release() {
	need umoci umoci
	need skopeo skopeo
	need openssl openssl
}

tools_deploy() {
	tools_release
	need lintian lintian
	need jq jq
	need curl curl
	need ip iproute2
	need update-ca-certificates ca-certificates
	need promtool prometheus
	need systemd-analyze systemd
}

tools_outside() {
	need mcs mono-mcs
	need /usr/lib/mono/4.5/System.Net.Http.dll libmono-system-net-http4.0-cil
	need /usr/lib/mono/4.5/System.Runtime.Serialization.dll libmono-system-runtime-serialization4.0-cil
	need javac default-jdk-headless
	need /usr/share/java/gson.jar libgoogle-gson-java
	need python3 python3
	need curl curl
}

# Everything at once, so that no installer runs beside a stage on the real clock.
stage_tools() {
	local lists
	mapfile -t lists < <(compgen -A function tools_)
	install "${lists[@]}"
	npm_ci .ci/lint js web evm
}
