#!/usr/bin/env bash
# Uses the committed product from outside the checkout. It installs it in each way that client/README.md
# and js/README.md show, and has each copy, and the example in each language, read a devnet.
set -euo pipefail
cd "$(dirname "$0")/.."
top=$PWD scratch=$(mktemp -d)
servers=()
trap 'kill "${servers[@]}"; wait; chmod -R u+w "$scratch"; rm -r "$scratch"' EXIT

RELEASE=$(git show HEAD:internal/sys/version/VERSION)
export RELEASE REPOSITORY=file://$scratch/origin
git init -q "$scratch/origin"
git archive HEAD | tar -x -C "$scratch/origin"
cd "$scratch/origin"
git add -f . && git -c user.name=test -c user.email=test@example.com commit -q -m release
deploy/packages.sh

# A cache of its own keeps this version, which changes with each commit, from everybody else's builds. The usual one serves as its proxy.
GOPROXY=file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY)
GOFLAGS="$(go env GOFLAGS) -trimpath" # so that the second build can use the first one's work
export GOMODCACHE=$scratch/modules GOPROXY GOFLAGS
for way in 1 2; do
	mkdir -p "$scratch/$way/app" && cd "$scratch/$way"
	cp "$scratch"/origin/dist/*-go.tar.gz . && cp "$top/examples/die/main.go" app
	go mod init -C app app
	awk -v way=$way '/^```/ { inside = $0 == "```sh" && ++seen == way; next } inside' "$top/client/README.md" |
		GOBIN=$PWD/bin sh -eu
	go build -C app
	bin/tallyglass version | grep "^tallyglass ${RELEASE}[ +]"
done
go list -C app -m tallyglass.example/tallyglass | grep -F " $RELEASE"

mkdir "$scratch/npm" && cd "$scratch/npm"
npm init -y >/dev/null
npm install --no-audit --no-fund --loglevel error "$scratch/origin/dist/tallyglass-${RELEASE#v}.tgz"
cp "$top/examples/die/die.mjs" .

cd "$scratch"
mcs -r:System.Net.Http -r:System.Runtime.Serialization -warn:4 -warnaserror -out:Die.exe "$top/examples/die/Die.cs"
javac -Xlint:all -Werror -cp /usr/share/java/gson.jar -d . "$top/examples/die/Die.java"

1/bin/tallyglass devnet --members 4 --dir devnet >devnet.log 2>&1 &
servers+=($!)
timeout 120 sh -c 'until grep -q "^round 1 " devnet.log; do sleep 0.2; done' || { cat devnet.log && exit 1; }
chain=$(awk '$1 == "chain" { print $2; exit }' devnet.log)
url=$(grep -o -m 1 'http://[0-9.:]*' devnet.log)
calls=127.0.0.1:$((10000 + $$ % 100)) # just below the ports that devnets take
2/bin/tallyglass relay --chain "$chain" --url "$url" --http 127.0.0.1:0 --calls "$calls" 2>relay.log &
servers+=($!)
curl -fs --retry 30 --retry-all-errors --retry-delay 1 "http://$calls/next" -d '{}' || { cat relay.log && exit 1; }

# rolls COMMAND... wants the die that the command prints to be the true one for its round.
rolls() {
	local said
	said=$(timeout 120 "$@")
	echo "$1:" "${said//$'\n'/, }"
	[[ $said =~ ^round\ ([0-9]+).die\ ([1-6])$ ]]
	[ "${BASH_REMATCH[2]}" = "$(1/bin/tallyglass game dice --chain "$chain" --url "$url" \
		--round "${BASH_REMATCH[1]}" --label "turn 1")" ]
}

programs=()
rolls 1/app/app "$chain" "$url" & programs+=($!)
rolls 2/app/app "$chain" "$url" & programs+=($!)
rolls node npm/die.mjs "$chain" "$url" & programs+=($!)
rolls python3 "$top/examples/die/die.py" "http://$calls" & programs+=($!)
rolls java -cp /usr/share/java/gson.jar:. Die "http://$calls" & programs+=($!)
rolls mono Die.exe "http://$calls" & programs+=($!)
for program in "${programs[@]}"; do wait "$program"; done
