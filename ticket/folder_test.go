package ticket

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestTheStampDecidesAmongCopiesOfABatch(t *testing.T) {
	t.Parallel()
	// A file is given by the draws that it has, with x for a damaged one and _ for one that has lost its line's end.
	for name, test := range map[string]struct {
		registered            int
		waiting, done, proved string
	}{
		"a short copy beside the whole": {4, "01", "0123", "0123"},
		"the whole beside a short copy": {4, "0123", "01", "0123"},
		"the whole beside a damaged":    {4, "0123", "0x23", "0123"},
		"two copies that make a whole":  {4, "01", "0x23", "0123"},
		"only a short copy":             {4, "01", "", ""},
		"lines added after the cut":     {3, "", "01234", "012"},
		"damage before the claim":       {0, "0x234", "", "0234"},
		"two lines run together":        {0, "0_234", "", "034"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, _, _ := live(t, 1)
				f := &folder{dir: t.TempDir(), organiser: draw.NewOrganiser()}
				b, whole := f.organiser.NewBatch(c.Chain(), time.Now()), new(bytes.Buffer)
				for range 5 {
					must(b.Add(dice, nil, time.Unix(time.Now().Unix()-5, 0)))
				}
				must(b.Save(whole, 0))
				if test.registered > 0 {
					must(c.Register(t.Context(), must(b.First(test.registered).Cut())))
				}
				lines, files := slices.Collect(strings.Lines(whole.String())), map[string]string{}
				for dir, draws := range map[string]string{waitingDir: test.waiting, retiredDir: test.done} {
					must(0, os.Mkdir(filepath.Join(f.dir, dir), 0o700))
					text := lines[0]
					for i, kind := range draws {
						damage := map[rune][]string{'x': {"20", "21"}, '_': {"\n", "_"}}[kind]
						text += strings.NewReplacer(damage...).Replace(lines[1+i])
						files[dir] = text
						must(0, os.WriteFile(f.pathOf(dir, b.ID()), []byte(text), 0o600))
					}
				}
				for range 2 {
					office := must(Open(t.Context(), c, f.organiser, f.dir))
					for i := range b.Len() {
						code, want := b.Ticket(i).Code, strings.ContainsRune(test.proved, rune('0'+i))
						_, noPath := office.Prove(t.Context(), code)
						_, noResult := office.Result(t.Context(), code, nil)
						if (noPath == nil) != want || (noResult == nil) != want || (i < 4 && noResult == ErrNotOurs) {
							t.Errorf("draw %d: %v, and %v", i, noPath, noResult)
						}
					}
					must(0, office.Close())
				}
				for dir, text := range files {
					here, _ := os.ReadFile(f.pathOf(dir, b.ID()))
					retired, _ := os.ReadFile(f.pathOf(retiredDir, b.ID()))
					if string(here) != text && !bytes.HasPrefix(retired, []byte(text)) {
						t.Errorf("the copy in %s is lost", dir)
					}
				}
			})
		})
	}
}

func TestAnOldCopyOverARunningOfficesFileLosesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, link, _ := live(t, 1)
		link.losing.Store(true)
		organiser, dir := draw.NewOrganiser(), t.TempDir()
		office := must(Open(t.Context(), c, organiser, dir))
		code := must(office.Submit(dice, nil)).Code
		must(0, os.Truncate(office.folder.pathOf(waitingDir, code.ID()), 100))
		link.losing.Store(false)
		must(office.Result(t.Context(), code, nil))
		must(0, office.Close())
		office = must(Open(t.Context(), c, organiser, dir))
		defer office.Close()
		if _, err := office.Result(t.Context(), code, nil); err != nil {
			t.Error(err)
		}
	})
}

func TestAFolderDoesNotOpenWithAnotherKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, link, _ := live(t, 1)
		link.losing.Store(true)
		dir := t.TempDir()
		office := must(Open(t.Context(), c, draw.NewOrganiser(), dir))
		must(office.Submit(dice, nil))
		must(0, office.Close())
		if _, err := Open(t.Context(), c, draw.NewOrganiser(), dir); !errors.Is(err, draw.ErrOtherKey) {
			t.Error(err)
		}
	})
}

// The first release with offices wrote these folders and receipts. Each has a batch that waits, and one that is done.
func TestReleasedFoldersGiveTheSameReceipts(t *testing.T) {
	t.Parallel()
	var released struct {
		StartMS   int64
		Organiser string
		Claims    map[uint64][]spec.Hex // by height
		Receipts  map[string][]*draw.Ticket
	}
	must(0, json.Unmarshal(must(os.ReadFile("testdata/released/chain.json")), &released))
	network := chaintest.New(1, 4, spec.Params{StartMS: released.StartMS, PeriodMS: 250,
		RoundsPerEpoch: 2, EpochsPerBlock: 1, LookaheadMS: 1000})
	for height, claims := range released.Claims {
		network.Register(height, must(registry.ParseSigned(slices.Concat(claims...)))...)
	}
	url, stop := apitest.Live(network, 200)
	defer stop()
	c := must(client.New(network.Reader(), []string{url}))
	for _, language := range []string{"go", "node"} {
		dir := t.TempDir()
		must(0, os.CopyFS(dir, os.DirFS("testdata/released/"+language)))
		if lock := filepath.Join(dir, "lock"); language == "node" { // it was killed, and git keeps no empty folder
			must(0, errors.Join(os.Mkdir(lock, 0o700), os.Chtimes(lock, time.Time{}, time.Unix(1, 0))))
		}
		office := must(Open(t.Context(), c, must(draw.ParseOrganiser([]byte(released.Organiser))), dir))
		for i := range 6 {
			want := released.Receipts[language][i]
			if got := must(office.Result(t.Context(), want.Code, nil)); !bytes.Equal(got.JSON(), want.JSON()) {
				t.Errorf("%s: got %s, want %s", language, got.JSON(), want.JSON())
			}
		}
		must(0, office.Close())
	}
}
