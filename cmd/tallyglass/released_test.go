package main

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/mirror"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// A release is the files that testdata/released/make.sh got from an earlier program.
type release struct {
	*testing.T
	dir   string
	chain *spec.Chain
}

// What users stored must open in every later release. So if this fails, mend the product, and never the archive.
func TestWhatAReleaseStoredOpensWholeAndGoesOn(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs whole members")
	}
	t.Parallel()
	archives := chaintest.Must(filepath.Glob("testdata/released/*.tar.gz"))
	if len(archives) == 0 {
		t.Fatal("there is no archive")
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			r := release{T: t, dir: t.TempDir()}
			r.run("tar", "--no-same-owner", "-xzf", archive, "-C", r.dir)
			r.chain = chaintest.Must(ceremony.LoadGenesis(r.dir + "/genesis.json"))
			sealed := r.wantWholeFolders()

			// Sealed rounds are saved up in a halt until they are a minute late. After that they come at once.
			age := time.Since(r.chain.Due(sealed).Add(2 * time.Minute))
			now := func() time.Time { return time.Now().Add(-age) }
			alone, stop := r.startMirror(now, "http://127.0.0.1:1")
			r.wantOldRounds(alone)
			stop()

			members := r.startMembers(now)
			url, _ := r.startMirror(now, members...)
			for _, server := range append(members, url) {
				r.wantOldRounds(server)
				r.round(server, sealed+2*r.chain.RoundsThrough(1)) // whose block no folder held
			}
			r.wantDraws(url)
		})
	}
}

func (r release) glob(pattern string) []string {
	r.Helper()
	paths := chaintest.Must(filepath.Glob(filepath.Join(r.dir, pattern)))
	if len(paths) == 0 {
		r.Fatalf("the archive has no %s", pattern)
	}
	return paths
}

func (r release) run(program string, args ...string) {
	r.Helper()
	if said, err := exec.CommandContext(r.Context(), program, args...).CombinedOutput(); err != nil {
		r.Fatalf("%s %v: %v\n%s", program, args, err, said)
	}
}

// wantWholeFolders comes before any server could mend another. It returns the last sealed round.
func (r release) wantWholeFolders() (sealed uint64) {
	for _, dir := range r.glob("data/*") {
		r.run("tallyglass", "audit", "--chain", r.chain.Hash().String(), "--genesis", r.dir+"/genesis.json", "--dir", dir,
			"--to", fmt.Sprint(len(r.glob("rounds/*"))))
		s := chaintest.Must(store.Inspect(dir+"/store", r.chain, apitest.Quiet))
		if !s.HasTip() || r.chain.Newest().Number == 0 {
			r.Errorf("%s lacks its tip or its handover", dir)
		}
		sealed = max(sealed, r.chain.RoundsThrough(s.Head().Sealed))
		chaintest.Must(0, s.Close())
	}
	for _, dir := range r.glob("keys/*") {
		known := r.chain.AtGenesis()
		chaintest.Must(0, keyfolder.LoadLineage(dir, known))
		chaintest.Must(keyfolder.LoadOperatorKey(keyfolder.OperatorPath(dir)))
		seat := chaintest.Must(keyfolder.FindSeat(dir, r.chain.Newest()))
		if held, err := signstate.Load(keyfolder.RecordPath(seat.Folder)); held.Last.Height == 0 || known.Newest().Number == 0 {
			r.Errorf("%s has forgotten its vote or its handover: %v", dir, err)
		}
	}
	return sealed
}

func (r release) startMembers(now func() time.Time) (urls []string) {
	addresses := map[string]string{}
	for i, dir := range r.glob("keys/*") {
		addresses[filepath.Base(dir)] = loopbackAddress(i)
	}
	dial := func(ctx context.Context, name string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addresses[name])
	}
	for name, address := range addresses {
		keys := r.dir + "/keys/" + name
		cfg := member.Config{
			Chain: chaintest.Must(ceremony.LoadMembersGenesis(r.dir+"/genesis.json", keys)), Record: keyfolder.RecordPath(keys),
			Dir: r.dir + "/data/" + name, Listen: address, HTTP: "127.0.0.1:0", Reserved: loopbackAddress(len(addresses) + len(urls)),
			Dial: dial, Now: now, Log: slog.New(slog.NewTextHandler(r.Output(), nil)).With("member", name),
		}
		apitest.Background(r, func(ctx context.Context) error { return member.Run(ctx, cfg) })
		urls = append(urls, "http://"+cfg.Reserved)
	}
	return urls
}

// loopbackAddress is on a host of its own if the system has those, so that no other test takes its port meanwhile.
func loopbackAddress(host int) string {
	l, err := net.Listen("tcp", fmt.Sprintf("127.201.%d.%d:0", os.Getpid()%256, 1+host))
	if err != nil {
		l = apitest.Listen()
	}
	defer l.Close()
	return l.Addr().String()
}

func (r release) startMirror(now func() time.Time, upstreams ...string) (url string, stop func()) {
	c := mirror.Config{Hash: r.chain.Hash(), Dir: r.dir + "/data/mirror-0", Listener: apitest.Listen(), Log: apitest.Quiet, Now: now}
	for _, url := range upstreams {
		c.Upstreams = append(c.Upstreams, chaintest.Must(upstream.New(url)))
	}
	return "http://" + c.Listener.Addr().String(), apitest.Background(r, func(ctx context.Context) error { return mirror.Run(ctx, c) })
}

// round waits until a server has a round, and verifies it.
func (r release) round(server string, number uint64) []byte {
	r.Helper()
	var a apitest.Answer
	apitest.Eventually(r, fmt.Sprint(server, " serves round ", number), func() bool {
		a = apitest.Get(fmt.Sprint(server, "/v1/rounds/", number))
		return a.Status == http.StatusOK
	})
	if _, err := r.chain.VerifyRound(a.Body); err != nil {
		r.Fatalf("round %d: %v", number, err)
	}
	return a.Body
}

func (r release) wantOldRounds(server string) {
	for i := range r.glob("rounds/*") {
		if was := chaintest.Must(os.ReadFile(fmt.Sprintf("%s/rounds/%d.json", r.dir, i+1))); !bytes.Equal(r.round(server, uint64(i+1)), was) {
			r.Errorf("round %d has other bytes at %s than it had", i+1, server)
		}
	}
}

// wantDraws runs the commands that passed on the release. They verify each receipt and proof, and run each plan again.
func (r release) wantDraws(mirror string) {
	chaintest.Must(0, os.Mkdir(r.dir+"/again", 0o700))
	for line := range strings.Lines(string(chaintest.Must(os.ReadFile(r.dir + "/checks")))) {
		r.run("tallyglass", strings.Fields(strings.NewReplacer("@", r.dir, "MIRROR", mirror).Replace(line))...)
	}
	for _, path := range r.glob("draws/*.receipt.json") {
		if !bytes.Equal(chaintest.Must(os.ReadFile(path)), chaintest.Must(os.ReadFile(r.dir+"/again/"+filepath.Base(path)))) {
			r.Errorf("its plan no longer gives %s", filepath.Base(path))
		}
	}
}
