package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// All four members go back to snapshots, while their mirror is out of reach for longer than they wait for a second one.
func TestRestoredMembersDoNotVoteWhileTheirMirrorIsDown(t *testing.T) {
	t.Parallel()
	b := holdCeremony(t, "--period 500ms --timeout 400ms --rounds-per-epoch 2 --epochs-per-block 2 --lookahead 6s")
	ann, address := b.sites[0], memberAddress()
	argv := []string{"tallyglass", "mirror", "--chain", ann.genesis().Hash().String(), "--dir", t.TempDir(), "--http", address}
	var isCutOff atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isCutOff.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	restartAll := func(script string) {
		for _, s := range b.sites {
			s.stop()
		}
		for _, s := range b.sites {
			s.wants("", script)
			s.start()
		}
	}
	for _, s := range b.sites {
		argv = append(argv, "--upstream", "http://"+s.http)
	}
	// A mirror that had seen no block agreed could not tell the coming restart from the restore after it.
	first := start(b.ctx, t, argv...)
	until(b.ctx, t, "the mirror follows", func() bool {
		followed := apitest.Get("http://" + address + "/v1/rounds/latest?held=true").Header.Get(api.FollowedHeader)
		return followed != "" && followed != "0"
	})
	first.Process.Kill()
	first.Wait()
	restartAll("cp -a keys data ..; tallyglass setup member --restore-from " + front.URL)
	later := b.awaitView(ann, "a view", func(status.Report) bool { return true }).SealedRound + 24
	start(b.ctx, t, argv...) // which must answer though no member votes yet
	published := roundAt(b.ctx, t, address, later)

	isCutOff.Store(true)
	restartAll("rm -r keys data; cp -a ../keys ../data .")
	votes := func(m status.Member) bool { return m.Says != nil && m.Says.Votes }
	for end := time.Now().Add(26 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if r := b.awaitView(ann, "a view", func(status.Report) bool { return true }); slices.ContainsFunc(r.Members, votes) {
			t.Fatalf("a restored member votes, and round %d was\n%sand is\n%s", later, published, roundAt(b.ctx, t, ann.http, later))
		}
	}
	isCutOff.Store(false)
	for _, s := range b.sites {
		if again := roundAt(b.ctx, t, s.http, later); again != published {
			t.Errorf("round %d was\n%sand at %s it is\n%s", later, published, s.name, again)
		}
	}
}

func roundAt(ctx context.Context, t *testing.T, address string, round uint64) (body string) {
	t.Helper()
	url := fmt.Sprintf("http://%s/v1/rounds/%d?wait=5s", address, round)
	until(ctx, t, url, func() bool { body = fetchFrom(ctx, url); return body != "" })
	return body
}

// The blocks may come from restored members. Only a folder that held some before can be that of an older mirror.
func TestAMirrorHasFollowedNothingThatRestoreGaveIt(t *testing.T) {
	t.Parallel()
	network := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli() - 10_000, PeriodMS: 500, RoundsPerEpoch: 2, EpochsPerBlock: 1})
	source, stop := apitest.Live(network, 3)
	t.Cleanup(stop)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	dir := t.TempDir()
	genesis, mark := filepath.Join(dir, "genesis.json"), filepath.Join(dir, "followed")
	chaintest.Must(0, os.WriteFile(genesis, network.Info(), 0o644)) // as a mirror that has lost its store leaves it
	wantAfterRestore := func(folder, want string) {
		t.Helper()
		restore := exec.CommandContext(ctx, "tallyglass", "restore", "--genesis", genesis, "--dir", dir, "--from", source)
		if out, err := restore.CombinedOutput(); err != nil {
			t.Fatalf("restore: %v\n%s", err, out)
		}
		address := memberAddress()
		mirror := start(ctx, t, "tallyglass", "mirror", "--chain", network.Hash().String(), "--dir", dir,
			"--http", address, "--upstream", "http://"+memberAddress()) // which is down
		var got string
		until(ctx, t, "the mirror answers", func() bool {
			got = apitest.Get("http://" + address + "/v1/rounds/latest?held=true").Header.Get(api.FollowedHeader)
			return got != ""
		})
		mirror.Process.Kill()
		mirror.Wait()
		if got != want {
			t.Errorf("in a folder %s, the mirror has followed height %s, and not %s", folder, got, want)
		}
	}
	wantAfterRestore("that was emptied", "0")

	chaintest.Must(0, os.Remove(mark))
	wantAfterRestore("of an older release", fmt.Sprint(api.FollowedUnknown))

	chaintest.Must(0, durable.Save(mark, []byte("17")))
	chaintest.Must(0, os.RemoveAll(filepath.Join(dir, "store")))
	wantAfterRestore("that has lost only its store", "17")
}

// The other three go on, so no disk is old. The mirror waits for the member's word, so only peers can free both.
func TestAMemberVotesBesideANewMirrorThatFollowsOnlyIt(t *testing.T) {
	t.Parallel()
	b := holdCeremony(t, "--period 500ms --timeout 400ms --rounds-per-epoch 2 --epochs-per-block 2 --lookahead 6s")
	ann, address := b.sites[0], memberAddress()
	roundAt(b.ctx, t, ann.http, 4)
	ann.stop()
	ann.wants("", "tallyglass setup member --restore-from http://"+address)
	ann.start()
	start(b.ctx, t, "tallyglass", "mirror", "--chain", ann.genesis().Hash().String(), "--dir", t.TempDir(),
		"--http", address, "--upstream", "http://"+ann.http)
	roundAt(b.ctx, t, address, 4)
	votes := func(m status.Member) bool { return m.Name == ann.name && m.Says != nil && m.Says.Votes }
	end := time.Now().Add(25 * time.Second)
	b.awaitView(ann, "it votes", func(r status.Report) bool { return slices.ContainsFunc(r.Members, votes) })
	if time.Now().After(end) {
		t.Error("it has not voted for 25 s")
	}
	until(b.ctx, t, "its mirror follows it", func() bool {
		followed := apitest.Get("http://" + address + "/v1/rounds/latest?held=true").Header.Get(api.FollowedHeader)
		return followed != "" && followed != "0"
	})
}
