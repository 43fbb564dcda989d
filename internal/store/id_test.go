package store

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Each script runs beside a store of three seals, and a copy of it from when it had one.
func TestAStoreKeepsItsIDOnlyWhileItForgetsNothing(t *testing.T) {
	network := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 2})
	for _, c := range []struct {
		name, script string
		keeps        bool
	}{
		{"restarted", ":", true},
		{"renamed", "mv store away; mv away store", true},
		{"given other rights", "chmod -R g+r store; chown -R $(id -u) store", true},
		{"emptied", "rm -r store", false},
		{"emptied but for its mark", "cd store; rm -r $(ls | grep -v ^id-)", false},
		{"of an earlier release", "rm store/id-*", false},
		{"copied", "cp -a store copy; rm -r store; mv copy store", false},
		{"copied by links", "mkdir copy; cp -al store/. copy; rm -r store; mv copy store", false},
		{"restored", "rm -r store; cp -a old store", false},
		{"restored into its folder", "rm -r store/*; cp -a old/. store", false},
		{"restored over its files", "cp -a old/. store", false},
		{"restored by tar", "tar -cC old . | tar -xC store", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			if runtime.GOOS != "linux" {
				t.Skip("other systems do not tell when a file was born")
			}
			dir := t.TempDir()
			shell := func(script string) {
				if said, err := exec.Command("sh", "-ec", "cd "+dir+"; "+script).CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, said)
				}
			}
			var since time.Time
			run := func(seals ...*spec.Seal) string {
				s := chaintest.Must(Open(filepath.Join(dir, "store"), network.Chain, quiet))
				must(t, s.PutSeals(seals...))
				must(t, s.Close())
				since = s.Since()
				return s.ID()
			}
			first := run(network.Seal(1))
			shell("cp -a store old")
			if again := run(network.Seal(2), network.Seal(3)); len(first) != 32 || again != first {
				t.Fatalf("its ID was %q, and then %q", first, again)
			}
			lost := time.Now()
			shell("sleep 0.1; " + c.script)                                // since the times of files are coarse
			next := run(network.Seal(1), network.Seal(2), network.Seal(3)) // it catches up
			if len(next) != 32 || (next == first) != c.keeps {
				t.Errorf("its ID was %s, and is %q", first, next)
			}
			if asOld := c.keeps || c.name == "of an earlier release"; since.Before(lost) != asOld {
				t.Errorf("the script ran at %v, and it is from %v", lost, since)
			}
			if last := run(); last != next {
				t.Errorf("at one more start, its ID went from %s to %s", next, last)
			}
		})
	}
}

// A member's store would be restored with the member.
func TestAMembersStoreHasNoID(t *testing.T) {
	s := chaintest.Must(OpenMember(t.TempDir(), t.TempDir(), chaintest.New(1, 4, spec.Params{}).Chain, quiet))
	defer s.Close()
	if s.ID() != "" {
		t.Errorf("it has the ID %s", s.ID())
	}
}
