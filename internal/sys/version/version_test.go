package version

import (
	"os"
	"regexp"
	"runtime/debug"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// Go, npm, dpkg and a registry all take this form. The other members show a name of over 40 bytes as "?".
func TestABuildIsNamedAfterTheRelease(t *testing.T) {
	plain := nameOf(nil)
	if !regexp.MustCompile(`^v[01](\.(0|[1-9]\d{0,5})){2}$`).MatchString(plain) {
		t.Errorf("the release is %q", plain)
	}
	for modified, want := range map[string]string{"false": "+e9cccf8", "true": "+e9cccf8.dirty"} {
		got := nameOf([]debug.BuildSetting{{Key: "vcs.revision", Value: "e9cccf82aa"}, {Key: "vcs.modified", Value: modified}})
		if got != plain+want {
			t.Errorf("got %q, want %q", got, plain+want)
		}
	}
}

func TestAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	for _, format := range []int{Disk - 1, Disk + 1} {
		dir := t.TempDir()
		os.WriteFile(stampPath(dir), []byte(stamp(format)), 0o644)
		if err := ClaimDir(dir); err == nil || !strings.Contains(err.Error(), "run the release that wrote it") {
			t.Errorf("got %v", err)
		}
		if data, _ := os.ReadFile(stampPath(dir)); string(data) != stamp(format) {
			t.Errorf("the stamp became %q", data)
		}
	}
}

// It may be of a newer format. A link to itself stands in for a bad sector: reading fails, and replacing would work.
func TestAnUnreadableStampIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	os.Symlink(stampPath(dir), stampPath(dir))
	err := ClaimDir(dir)
	if _, replaced := os.Readlink(stampPath(dir)); !durable.IsUnreadable(err) || replaced != nil {
		t.Errorf("it gave %v, and the link: %v", err, replaced)
	}
}

func TestDamageIsNotTakenForAnotherFormat(t *testing.T) {
	dir, good := t.TempDir(), stamp(Disk)
	for _, damaged := range []string{"", good[:20], strings.Replace(good, "format 3", "format 2", 1)} {
		os.WriteFile(stampPath(dir), []byte(damaged), 0o644)
		err := ClaimDir(dir)
		if data, _ := os.ReadFile(stampPath(dir)); err != nil || string(data) != good {
			t.Errorf("%q became %q: %v", damaged, data, err)
		}
	}
}
