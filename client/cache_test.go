package client_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var (
	renewing      = sync.OnceValue(func() *chaintest.Network { return chaintest.Renewing(1, 40) })
	otherRenewing = sync.OnceValue(func() *chaintest.Network { return chaintest.Renewing(2, 33) })
)

// runWith is one run of a program, against a server that shows so many handovers. It returns how many the client had
// before it asked, and whether it then asked for the first.
func runWith(t *testing.T, n *chaintest.Network, shown uint64, options ...client.Option) (recalled int, fromStart bool) {
	t.Helper()
	var first atomic.Bool
	honest := serving(n, shown)
	f := newFleet(func(r *http.Request) (*http.Response, error) {
		first.CompareAndSwap(false, r.FormValue("from") == "1")
		return honest(r)
	})
	c := chaintest.Must(client.Dial(t.Context(), beacon.Hash(n.Hash()), f.urls(), append(options, f.option())...))
	recalled = len(c.Chain().Committees()) - 1
	known, err := c.Committees(t.Context())
	if err != nil || known[len(known)-1].Hash != beacon.Hash(n.Committee(shown).ID()) {
		t.Fatalf("it has %d committees (error: %v)", len(known), err)
	}
	return recalled, first.Load()
}

func TestAClientKeepsWhatItHasChecked(t *testing.T) {
	fileOf := func(dir string, n *chaintest.Network) string { return filepath.Join(dir, n.Hash().String()+".lineage") }
	bubble(t, "and checks only what has come since", func(t *testing.T) {
		cache := client.WithCache(filepath.Join(t.TempDir(), "new"))
		for i, want := range []int{0, 35, 40} {
			if got, fromStart := runWith(t, renewing(), min(40, 35+5*uint64(i)), cache); got != want || fromStart != (i == 0) {
				t.Errorf("run %d began with %d handovers, and asked for the first: %v", i, got, fromStart)
			}
		}
	})

	bubble(t, "and passes over a file that is damaged or foreign", func(t *testing.T) {
		dir, elsewhere := t.TempDir(), t.TempDir()
		runWith(t, renewing(), 33, client.WithCache(dir))
		runWith(t, renewing(), 33, client.WithCache(elsewhere))
		runWith(t, otherRenewing(), 33, client.WithCache(dir))
		path := fileOf(dir, renewing())
		good := chaintest.Must(os.ReadFile(path))
		certificate := bytes.Index(good, []byte(`["`)) + 2 + 2*(296+2+10) // which no committee's hash covers
		for name, file := range map[string][]byte{
			"empty": nil, "cut short": good[:len(good)/2],
			"with another certificate": []byte(string(good[:certificate]) + strings.Repeat("0", 16) + string(good[certificate+16:])),
			"from another folder":      chaintest.Must(os.ReadFile(fileOf(elsewhere, renewing()))),
			"of another chain":         chaintest.Must(os.ReadFile(fileOf(dir, otherRenewing()))),
		} {
			chaintest.Must(0, os.WriteFile(path, file, 0o600))
			if got, _ := runWith(t, renewing(), 33, client.WithCache(dir)); got != 0 {
				t.Errorf("it took %d handovers from a file that is %s", got, name)
			} else if !bytes.Equal(chaintest.Must(os.ReadFile(path)), good) {
				t.Errorf("it did not replace a file that is %s", name)
			}
		}
		runWith(t, renewing(), 33, client.WithCache(filepath.Join(path, "below a file")))
	})

	forgery := chaintest.Renewing(1, 35)
	forgery.Renew(37, 1) // so that its next keys are others
	for range 7 {
		forgery.RenewOnce()
	}
	fooled := func(t *testing.T) client.Option {
		cache := client.WithCache(t.TempDir())
		runWith(t, forgery, 42, cache)
		return cache
	}
	bubble(t, "and a forgery that it has kept goes with its server", func(t *testing.T) {
		for _, trusted := range []uint64{0, 2, 38} {
			options := []client.Option{fooled(t)}
			if trusted > 0 {
				options = append(options, client.WithCommittee(beacon.Hash(renewing().Committee(trusted).ID())))
			}
			for _, want := range []bool{true, false} {
				if _, fromStart := runWith(t, renewing(), 40, options...); fromStart != want {
					t.Errorf("with committee %d, it asked for the first handover: %v", trusted, fromStart)
				}
			}
		}
	})

	// The honest server answers each request in time, but not two in a row.
	bubble(t, "and a forgery that it has kept costs an honest server no second request", func(t *testing.T) {
		for _, cache := range []client.Option{client.WithCache(t.TempDir()), fooled(t)} {
			forger := serving(forgery, 42)
			f := newFleet(forger, forger, slow(1500*time.Millisecond, serving(renewing(), 40)))
			c := chaintest.Must(client.Dial(t.Context(), beacon.Hash(forgery.Hash()), f.urls(), f.option(), cache))
			wantConflict(t, errorOf(c.Lookahead(t.Context())))
		}
	})

	bubble(t, "and a silent server does not cost it that", func(t *testing.T) {
		cache, n := client.WithCache(t.TempDir()), renewing()
		runWith(t, n, 40, cache)
		f, began := newFleet(serving(n, 40), slow(time.Minute, serving(n, 40))), time.Now()
		c := chaintest.Must(client.Dial(t.Context(), beacon.Hash(n.Hash()), f.urls(), f.option(), cache))
		if known, took := len(c.Chain().Committees()), time.Since(began); known != 41 || took > time.Second/2 {
			t.Errorf("it has %d committees after %v", known, took)
		}
	})
}
