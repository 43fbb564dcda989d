package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"

	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

var flawsFlag = flag.Bool("flaws", false, "build the product with each flaw in testdata, and search -seeds for it")

// TestFlawsAreFound shows that the simulation can fail. Each file in testdata puts a flaw
// into the product, and names the failures that must follow. Without -flaws, this only
// checks that they still fit the code. Those named handover-* are sought in the schedules
// of TestHandovers, old-* in those of TestOldDisks, intent-* in those of TestIntents,
// unreadable-* in those of TestReadErrors, guard-* in those of TestGuard, guests-* in those of TestGuests,
// link-* in those of TestBrokenLinks, copy-* in those of TestCopies, resume-* in those of TestResumes,
// thieves-* in those of TestThieves, upgrade-* in those of TestUpgrades, and shunned-* with a slow dealer.
func TestFlawsAreFound(t *testing.T) {
	for _, path := range chaintest.Must(filepath.Glob("testdata/*.txtar")) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txtar"), func(t *testing.T) {
			flaw := chaintest.Must(txtar.ParseFile(path))
			overlay := writeOverlay(t, flaw)
			_, kinds, ok := strings.Cut(string(flaw.Comment), "\nfinds:")
			if !ok {
				t.Fatal("the file does not say what is to be found")
			}
			prefix, _, _ := strings.Cut(filepath.Base(path), "-")
			family := map[string]uint64{
				"handover": Changing, "old": OldDisks, "intent": Intents, "shunned": SlowDealing, "link": BrokenLinks, "copy": Copies,
				"thieves":    Thieves,
				"unreadable": ReadErrors,
				"resume":     Resumes,
				"upgrade":    Upgrades,
				"guard":      Guarded,
				"guests":     Guests,
			}[prefix]
			if *flawsFlag {
				search(t, build(t, overlay), family, strings.Fields(kinds))
			}
		})
	}
}

// writeOverlay applies a flaw to copies of the sources, and returns a file for "go build -overlay".
// The flaw's sections come in pairs: some lines of a source, and what they become.
func writeOverlay(t *testing.T, flaw *txtar.Archive) string {
	sources := map[string]string{}
	for pair := range slices.Chunk(flaw.Files, 2) {
		path := chaintest.Must(filepath.Abs(filepath.Join("../..", pair[0].Name)))
		if sources[path] == "" {
			sources[path] = string(chaintest.Must(os.ReadFile(path)))
		}
		if count := strings.Count(sources[path], string(pair[0].Data)); count != 1 {
			t.Fatalf("%s has this %d times; bring the flaw up to date:\n%s", pair[0].Name, count, pair[0].Data)
		}
		sources[path] = strings.Replace(sources[path], string(pair[0].Data), string(pair[1].Data), 1)
	}
	copies := map[string]string{}
	for path, source := range sources {
		copies[path] = filepath.Join(t.TempDir(), filepath.Base(path))
		must(os.WriteFile(copies[path], []byte(source), 0o600))
	}
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	must(os.WriteFile(overlay, chaintest.Must(json.Marshal(map[string]any{"Replace": copies})), 0o600))
	return overlay
}

func build(t *testing.T, overlay string) string {
	binary := filepath.Join(t.TempDir(), "flawed.test")
	said, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	return binary
}

// search runs schedules until each kind of failure has been seen.
func search(t *testing.T, binary string, family uint64, kinds []string) {
	first, last := seedRange(t, "1-5000")
	schedules, seen := 0, map[string]int{}
	runSeeds(t, binary, family+first, family+last, func(r Result) bool {
		schedules++
		for _, f := range r.Failures {
			seen[f.Kind]++
			if seen[f.Kind] == 1 && slices.Contains(kinds, f.Kind) {
				t.Logf("%s at seed %d: %s", f.Kind, r.Seed-family, f.Detail)
				if *storyFlag {
					t.Logf("\n%s", r.Story)
				}
			}
		}
		return slices.ContainsFunc(kinds, func(kind string) bool { return seen[kind] == 0 })
	})
	t.Logf("failures in %d schedules: %v", schedules, seen)
	for _, kind := range kinds {
		if seen[kind] == 0 {
			t.Errorf("no schedule found a %s", kind)
		}
	}
}
