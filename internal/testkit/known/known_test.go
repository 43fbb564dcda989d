package known_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/testkit/known"
)

// TestMarked is the marked test that the next one watches. Left to itself, it shows its bug.
func TestMarked(t *testing.T) {
	if known.Bug(t, "X1", "the symptom") {
		return
	}
	switch os.Getenv("MARKED_TEST") {
	case "passes":
	case "breaks":
		t.Fatal("something else")
	case "races":
		t.Fatal("WARNING: DATA RACE, and the symptom")
	default:
		t.Fatal("the symptom")
	}
}

func TestAMarkedTestIsGreenOnlyWhileItsBugShows(t *testing.T) {
	for outcome, want := range map[string]string{
		"shows":  "--- PASS: TestMarked",
		"passes": "bug X1 no longer shows",
		"races":  "also has a data race",
		"breaks": `but not with "the symptom"`,
	} {
		run := exec.Command(os.Args[0], "-test.v", "-test.run=^TestMarked$")
		run.Env = append(os.Environ(), "MARKED_TEST="+outcome)
		said, err := run.CombinedOutput()
		if green := err == nil; green != (outcome == "shows") || !strings.Contains(string(said), want) {
			t.Errorf("a marked test that %s ended with %v, and should have said %q:\n%s", outcome, err, want, said)
		}
	}
}
