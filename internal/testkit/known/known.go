// Package known marks the test of a bug that is still open as expected to fail.
package known

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// playing is the environment variable that names the test which a process was started to play.
const playing = "TALLYGLASS_KNOWN_BUG"

// Bug marks a test as showing the open bug with this ID, which the README's known issues must list.
// The test begins like this, outside any synctest bubble:
//
//	if known.Bug(t, "X1", `no round came for \d+ s`) {
//		return
//	}
//
// Bug plays the rest of the test in a process of its own, since a failure cannot be taken back in this one.
// The test then passes only if that process failed and printed something that matches the regular
// expression symptom. So it turns red once the bug is fixed, and also if it fails without that symptom,
// or the race detector reports a race.
func Bug(t *testing.T, id, symptom string) (played bool) {
	t.Helper()
	if os.Getenv(playing) == t.Name() {
		return false
	}
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	play := exec.CommandContext(t.Context(), program, flagsFor(t.Name())...)
	play.Env = append(os.Environ(), playing+"="+t.Name())
	said, err := play.CombinedOutput()
	switch {
	case err == nil && strings.Contains(string(said), "--- SKIP: "+t.Name()+" "):
		t.Skipf("the test of bug %s cannot run here:\n%s", id, said)
	case err == nil:
		t.Errorf("bug %s no longer shows: remove this mark, and its line in the README's known issues", id)
	case strings.Contains(string(said), "WARNING: DATA RACE"):
		t.Errorf("the test of bug %s also has a data race:\n%s", id, said)
	case !regexp.MustCompile(symptom).Match(said):
		t.Errorf("the test of bug %s failed (%v), but not with %q:\n%s", id, err, symptom, said)
	default:
		t.Logf("bug %s still shows, as expected:\n%s", id, said)
	}
	return true
}

// flagsFor returns the flags that make this program play only the named test, in the way that this run would.
func flagsFor(test string) []string {
	levels := strings.Split(test, "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	flags := []string{"-test.v", "-test.run=" + strings.Join(levels, "/")}
	inherited := []string{"test.short", "test.cpu", "test.timeout"}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || slices.Contains(inherited, f.Name) {
			flags = append(flags, "-"+f.Name+"="+f.Value.String())
		}
	})
	return flags
}
