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
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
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
	restartAll("echo any >keys/guests; cp -a keys data ..; tallyglass setup member --restore-from " + front.URL)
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

// The blocks may come from restored members. Only a folder that has lost nothing still speaks for what it has served.
func TestAMirrorHasAnotherIDAfterRestoreHasRefilledIt(t *testing.T) {
	t.Parallel()
	network := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli() - 10_000, PeriodMS: 500, RoundsPerEpoch: 2, EpochsPerBlock: 1})
	source, stop := apitest.Live(network, 3)
	t.Cleanup(stop)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	dir := t.TempDir()
	genesis := filepath.Join(dir, "genesis.json")
	chaintest.Must(0, os.WriteFile(genesis, network.Info(), 0o644)) // as a mirror that has lost its store leaves it
	idAfterRestore := func() (id string) {
		restore := exec.CommandContext(ctx, "tallyglass", "restore", "--genesis", genesis, "--dir", dir, "--from", source)
		if out, err := restore.CombinedOutput(); err != nil {
			t.Fatalf("restore: %v\n%s", err, out)
		}
		address := memberAddress()
		mirror := start(ctx, t, "tallyglass", "mirror", "--chain", network.Hash().String(), "--dir", dir,
			"--http", address, "--upstream", "http://"+memberAddress()) // which is down
		until(ctx, t, "the mirror names its store", func() bool {
			held, _ := apitest.Upstream("http://"+address).Held(ctx, network.Hash())
			id = held.ID
			return id != ""
		})
		mirror.Process.Kill()
		mirror.Wait()
		return id
	}
	first := idAfterRestore()
	if again := idAfterRestore(); again != first {
		t.Errorf("it has lost nothing, and its ID went from %s to %s", first, again)
	}
	chaintest.Must(0, os.RemoveAll(filepath.Join(dir, "store")))
	if idAfterRestore() == first {
		t.Error("it has lost its store, and kept its ID")
	}
}

func TestSetupRefusesAListOfOnlyRelays(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	mirror, address, root := apitest.Start(t), memberAddress(), t.TempDir()
	relay := "http://" + address
	start(ctx, t, "tallyglass", "relay", "--chain", apitest.Network().Hash().String(), "--http", address, "--url", mirror.URL)
	until(ctx, t, "the relay answers", func() bool { return fetchFrom(ctx, relay+"/v1/info") != "" })
	for _, list := range []string{relay, relay + "," + mirror.URL, relay + ",http://" + memberAddress()} {
		said, err := exec.CommandContext(ctx, "tallyglass", "setup", "member", "--root", root, "--restore-from", list).CombinedOutput()
		written, _ := os.ReadDir(root)
		if refused := err != nil && strings.Contains(string(said), "only relays") && len(written) == 0; refused != (list == relay) {
			t.Errorf("with %s, setup ended with %v: %s", list, err, said)
		}
	}
}

// The other three go on, so no disk is old. The mirror is new, and has nobody to follow but the member.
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
	until(b.ctx, t, "it lists its mirror", func() bool { return ann.lists(address) })
}

func (s *site) lists(guest string) bool {
	list, _ := durable.Load(keyfolder.GuestsPath(s.keys()))
	return strings.Contains(string(list), guest)
}
