package export_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gofrs/flock"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/ops/audit"
	"tallyglass.example/tallyglass/internal/ops/export"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/upstream"
)

// A tile has 120 rounds and a block 4, so at round 365 three tiles have just become final.
const newest = 365

var (
	params  = spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2}
	network = sync.OnceValue(func() *chaintest.Network {
		n := chaintest.New(1, 4, params)
		n.Change(2, spec.Changes{Renewals: n.Renew(2, 1)})
		n.Change(70, spec.Changes{Renewals: n.Renew(70, 0)})
		return n
	})
	// thief has the keys that retire in the third tile, and other values from the second on.
	thief = sync.OnceValue(func() *chaintest.Network {
		n := chaintest.New(1, 4, params)
		n.Change(2, spec.Changes{Renewals: n.Renew(2, 1)})
		n.Epoch(70)
		return n.DealOtherwise()
	})
	honest = sync.OnceValue(func() string { return live(network()) })
	forged = sync.OnceValue(func() string { return live(thief()) })
	stops  []func()
)

func live(n *chaintest.Network) string {
	url, stop := apitest.Live(n, newest)
	stops = append(stops, stop)
	return url
}

func TestMain(m *testing.M) {
	m.Run()
	for _, stop := range stops {
		stop()
	}
}

func write(t *testing.T, dir string, first, last uint64, urls ...string) (spec.Index, uint64, error) {
	job := export.Job{Remote: audit.NewRemote(network().AtGenesis()), Dir: dir, First: first, Last: last}
	for _, url := range urls {
		job.Servers = append(job.Servers, chaintest.Must(upstream.New(url)))
	}
	index, err := job.Run(t.Context())
	return index, job.Progress.Total.Load(), err
}

func whole(t *testing.T) export.Folder {
	f := export.Folder{Dir: t.TempDir(), Chain: network().Hash()}
	if _, _, err := write(t, f.Dir, 0, 0, honest()); err != nil {
		t.Fatal(err)
	}
	return f
}

func verify(t *testing.T, dir string) error {
	e, err := export.Folder{Dir: dir, Chain: network().Hash()}.Open(t.Context())
	if err != nil {
		return err
	}
	last, err := e.CheckTiles(t.Context(), new(export.Progress), new(audit.Signers))
	if _, number := e.Chain.RoundsOf(e.Index); err == nil && !bytes.Equal(last.JSON(), network().Open(number).JSON()) {
		t.Errorf("it ends with %s", last.JSON())
	}
	return err
}

func serve(t *testing.T, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL
}

// except is the honest server but for one file.
func except(t *testing.T, name string, status int, body []byte) string {
	rest := httputil.NewSingleHostReverseProxy(chaintest.Must(url.Parse(honest())))
	return serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, name) {
			rest.ServeHTTP(w, r)
			return
		}
		w.WriteHeader(status)
		w.Write(body)
	}))
}

func stuckAt(t *testing.T, round uint64) string {
	want := history.Want{Part: history.Openings, First: history.Endless, End: history.Endless}
	return except(t, api.HistoryPath(want), 200, binary.BigEndian.AppendUint64(nil, round+1))
}

func TestAnExportGrowsByOnlyWhatItLacks(t *testing.T) {
	f := export.Folder{Dir: t.TempDir(), Chain: network().Hash()}
	step := func(first, last uint64, want spec.Index, wantFetched uint64) {
		t.Helper()
		index, fetched, err := write(t, f.Dir, first, last, honest())
		if err := errors.Join(err, verify(t, f.Dir)); err != nil || index != want || fetched != wantFetched {
			t.Fatalf("got %+v by %d tiles: %v", index, fetched, err)
		}
	}
	step(121, 240, spec.Index{FirstTile: 1, LastTile: 1, Handovers: 1}, 1)
	step(0, 0, spec.Index{FirstTile: 1, LastTile: 2, Handovers: 2}, 1)
	step(120, 120, spec.Index{LastTile: 2, Handovers: 2}, 1)
	step(0, 0, spec.Index{LastTile: 2, Handovers: 2}, 0)

	// As a kill leaves it.
	os.Rename(f.Path("tiles/1"), f.Path("tiles/1.tmp"))
	os.Remove(f.Path("export"))
	os.RemoveAll(f.Path("handovers"))
	os.WriteFile(f.Dir+"/export.lock", nil, 0o600)
	if err := verify(t, f.Dir); !errors.Is(err, spec.ErrInvalid) || !strings.Contains(err.Error(), "run it again") {
		t.Errorf("an unfinished export gave %v", err)
	}
	step(0, 0, spec.Index{LastTile: 2, Handovers: 2}, 1)
}

func TestAServerThatIsBehindCutsNoExportShort(t *testing.T) {
	if index, _, err := write(t, t.TempDir(), 0, 0, stuckAt(t, 130), honest()); err != nil || index.LastTile != 2 {
		t.Errorf("got %+v: %v", index, err)
	}
}

func TestEveryFaultNamesItsFile(t *testing.T) {
	f := whole(t)
	try := func(path string, content []byte) {
		t.Helper()
		original, absent := os.ReadFile(path)
		os.Remove(path)
		if content != nil {
			os.MkdirAll(filepath.Dir(path), 0o755)
			os.WriteFile(path, content, 0o644)
		}
		if err := verify(t, f.Dir); !history.IsLie(err) || !strings.Contains(err.Error(), path) {
			t.Errorf("%s with %d bytes in place of %d: %v", path, len(content), len(original), err)
		}
		os.Remove(path)
		if absent == nil {
			os.WriteFile(path, original, 0o644)
		}
	}
	read := func(name string) []byte { return chaintest.Must(os.ReadFile(f.Path(name))) }
	for _, name := range []string{"info", "export", "lineage", "handovers/1", "handovers/2", "tiles/0", "tiles/2"} {
		data := read(name)
		for _, content := range [][]byte{nil, {}, data[:len(data)-1], append(bytes.Clone(data), ' ')} {
			try(f.Path(name), content)
		}
		for _, at := range []int{0, len(data) / 2, len(data) - 1} {
			flipped := bytes.Clone(data)
			flipped[at] ^= 0x20
			try(f.Path(name), flipped)
		}
		if testing.Short() && name == "lineage" {
			return
		}
	}
	try(f.Path("tiles/1"), read("tiles/0"))
	try(f.Path("tiles/1"), thief().Tile(1).Bytes())
	try(f.Path("handovers/2"), read("handovers/1"))
	try(f.Path("handovers/2"), network().Committee(2).Handover().Brief().Bytes())
	try(f.Path("export"), spec.Index{LastTile: 1, Handovers: 2}.JSON())
	for _, name := range []string{"tiles/3", "tiles/01", "handovers/3", "rounds/1", "../../other/v1/info", "../../../index.html"} {
		try(f.Path(name), read("tiles/1"))
	}
	if err := verify(t, f.Dir); err != nil {
		t.Error(err)
	}
}

func TestNothingFalseIsWritten(t *testing.T) {
	bad := network().Tile(1).Bytes()
	copy(bad[48:], bad[:48])
	liar, gone := except(t, "tiles/1", 200, bad), serve(t, http.NotFoundHandler())
	for name, urls := range map[string][]string{
		"a false opening": {liar}, "retired keys": {forged(), honest()}, "no majority": {forged(), gone},
		"an export confirms nothing": {forged(), oldArchive(t)},
	} {
		f := export.Folder{Dir: t.TempDir(), Chain: network().Hash()}
		_, _, err := write(t, f.Dir, 0, 240, urls...)
		if _, absent := os.Stat(f.Path("")); err == nil || !errors.Is(absent, fs.ErrNotExist) {
			t.Errorf("%s: it wrote files, and gave %v", name, err)
		}
	}
	dir := t.TempDir()
	if _, _, err := write(t, dir, 0, 240, liar, except(t, "tiles/1", 410, nil), honest()); err != nil {
		t.Errorf("beside an honest server: %v", err)
	}
	if _, _, err := write(t, dir, 0, 0, forged()); !errors.Is(err, spec.ErrInvalid) {
		t.Errorf("going on with another history gave %v", err)
	}
	if err := verify(t, dir); err != nil {
		t.Error(err)
	}
}

// oldArchive serves an export that was made before the thief's keys retired, and names them as its newest.
func oldArchive(t *testing.T) string {
	dir := t.TempDir()
	if _, _, err := write(t, dir, 1, 1, honest()); err != nil {
		t.Fatal(err)
	}
	return serve(t, http.FileServer(http.Dir(dir)))
}

func TestWhatAnExportRefuses(t *testing.T) {
	want := func(text string, dir string, last uint64, url string) {
		t.Helper()
		if _, _, err := write(t, dir, 0, last, url); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("got %v, want %q", err, text)
		}
	}
	dir := t.TempDir()
	want("once round 365 is out", dir, 241, stuckAt(t, 364))
	want("serves an export", dir, 0, oldArchive(t))
	lock := flock.New(dir + "/export.lock")
	lock.Lock()
	want("another export", dir, 0, honest())
	lock.Unlock()
	os.WriteFile(dir+"/thesis.tmp", nil, 0o644)
	want("thesis.tmp", dir, 0, honest())
	chaintest.Must(os.Stat(dir + "/thesis.tmp"))
}

func TestAClientReadsFromAPlainWebServer(t *testing.T) {
	f := whole(t)
	site := serve(t, http.FileServer(http.Dir(f.Dir)))
	dial := func(urls ...string) *client.Client {
		return chaintest.Must(client.Dial(t.Context(), beacon.Hash(f.Chain), urls))
	}
	for _, c := range []*client.Client{dial(site), dial(oldArchive(t), site)} {
		for _, number := range []uint64{360, 1, 2, 121} {
			if r, err := c.Get(t.Context(), number); err != nil || !bytes.Equal(r.JSON(), network().Open(number).JSON()) {
				t.Errorf("round %d: %v", number, err)
			}
		}
		if _, err := c.Get(t.Context(), 361); !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrNotYet) {
			t.Errorf("a round beyond it: %v", err)
		}
	}
	os.WriteFile(f.Path("tiles/1"), network().Tile(0).Bytes(), 0o644)
	if _, err := dial(site).Get(t.Context(), 121); !errors.Is(err, beacon.ErrInvalid) {
		t.Errorf("another tile: %v", err)
	}
	os.WriteFile(f.Path("lineage"), network().ExportedLineage(0), 0o644)
	if _, err := dial(site).Committees(t.Context()); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("an old export's lineage was taken for complete: %v", err)
	}
}

// With a majority for the thief, the client would wait only 0.75 s for the honest mirror.
func TestAnOldExportConfirmsNoThiefForAClient(t *testing.T) {
	answerAfter := map[string]time.Duration{"thief": 0, "archive": 0, "honest": 1500 * time.Millisecond}
	chain := network().Reader()
	files := map[string][]byte{
		"thief/rounds/300": thief().Open(300).JSON(), "thief/epochs/148/seal": thief().Seal(75).JSON(),
		"thief/lineage": thief().LineageJSON(1, false), "honest/lineage": network().LineageJSON(1, false),
		"archive/lineage": network().ExportedLineage(1),
	}
	synctest.Test(t, func(t *testing.T) {
		transport := roundTrip(func(r *http.Request) (*http.Response, error) {
			time.Sleep(answerAfter[r.Host])
			w := httptest.NewRecorder()
			if _, name, _ := strings.Cut(r.URL.Path, "/v1"); files[r.Host+name] != nil {
				w.Write(files[r.Host+name])
			} else {
				w.WriteHeader(http.StatusNotFound)
			}
			return w.Result(), nil
		})
		c := chaintest.Must(client.New(chain, []string{"http://thief", "http://archive", "http://honest"},
			client.WithHTTPClient(&http.Client{Transport: transport})))
		if _, err := c.Get(t.Context(), 300); !errors.Is(err, client.ErrConflict) {
			t.Errorf("got %v", err)
		}
		time.Sleep(time.Hour) // until the client's goroutines have ended
	})
}

type roundTrip func(*http.Request) (*http.Response, error)

func (f roundTrip) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAnExportSucceedsOnlyIfTheFolderIsThenSound(t *testing.T) {
	flipped := network().Tile(0).Bytes()
	flipped[len(flipped)-9] ^= 1
	for _, c := range []struct {
		name    string
		content []byte
	}{
		{"tiles/0", flipped}, {"tiles/0", []byte{}}, {"tiles/1", network().Tile(0).Bytes()}, {"tiles/2", thief().Tile(2).Bytes()},
		{"handovers/2", []byte("x")}, {"handovers/4", []byte("x")},
	} {
		f := whole(t)
		os.WriteFile(f.Path(c.name), c.content, 0o644)
		for _, lost := range []string{"export", "handovers/1"} {
			os.Remove(f.Path(lost))
			if _, _, err := write(t, f.Dir, 0, 0, honest()); err == nil || !strings.Contains(err.Error(), f.Path(c.name)) {
				t.Errorf("with a false %s and no %s: %v", c.name, lost, err)
			}
		}
		os.Remove(f.Path(c.name))
		if _, _, err := write(t, f.Dir, 0, 0, honest()); errors.Join(err, verify(t, f.Dir)) != nil {
			t.Errorf("without the false %s: %v", c.name, err)
		}
	}
}
