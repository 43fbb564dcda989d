package client_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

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

	bubble(t, "and a forgery that it has kept is a conflict, unless a committee is trusted", func(t *testing.T) {
		cache, n, forgery := client.WithCache(t.TempDir()), renewing(), chaintest.Renewing(1, 35)
		forgery.Renew(37, 1) // so that its next keys are others
		forgery.RenewOnce()
		runWith(t, forgery, 36, cache)
		f := newFleet(serving(n, 40))
		c := chaintest.Must(client.Dial(t.Context(), beacon.Hash(n.Hash()), f.urls(), f.option(), cache))
		if _, err := c.Committees(t.Context()); !errors.Is(err, client.ErrConflict) || !strings.Contains(err.Error(), ".lineage") {
			t.Errorf("with the true server: %v", err)
		}
		trusted := client.WithCommittee(beacon.Hash(n.Committee(38).ID()))
		for _, want := range []bool{true, false} {
			if _, fromStart := runWith(t, n, 40, cache, trusted); fromStart != want {
				t.Errorf("it asked for the first handover: %v", fromStart)
			}
		}
	})
}
