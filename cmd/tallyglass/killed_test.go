package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// runIn runs a command line, whose words have no spaces, in a folder.
func runIn(dir, line string) (string, error) {
	words := strings.Fields(line)
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func mustRunIn(t *testing.T, dir, line string) string {
	t.Helper()
	out, err := runIn(dir, line)
	if err != nil {
		t.Fatalf("%s: %v\n%s", line, err, out)
	}
	return out
}

func filesWithNodeKeys(dir string) (names []string) {
	fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(dir + "/" + name); bytes.Contains(data, []byte("TALLYGLASS-SECRET-SEED")) {
			names = append(names, name)
		}
		return nil
	})
	return names
}

func TestAKeyGetsItsNameOnlyWhenItIsWholeThoughThereAreNoLinks(t *testing.T) {
	t.Parallel()
	if out, err := runIn(".", "strace -o /dev/null true"); err != nil {
		t.Skipf("it needs strace: %v %s", err, out)
	}
	dir := t.TempDir()
	calls := mustRunIn(t, dir, "strace -f -e trace=linkat,openat -e inject=linkat:error=EPERM tallyglass draw key")
	if strings.Contains(calls, `"organiser.key", O_WRONLY`) {
		t.Error("the key had its name before its bytes")
	}
	if left, _ := os.ReadDir(dir); len(left) != 1 || left[0].Name() != "organiser.key" {
		t.Errorf("it left %v", left)
	}
}

func TestCommandsThatAreCutShortHideNoKeysAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	if out, err := runIn(".", "strace -o /dev/null true"); err != nil {
		t.Skipf("it needs strace: %v %s", err, out)
	}
	lines := []string{
		"tallyglass setup member --root m --keys keys --name ann --address a.example:1 --operator o.pub --backup keys.tar",
		"tallyglass keys restore --keys restored keys.tar",
	}
	named := []string{"keys/secret.key", "keys.tar", "restored/secret.key"}
	for _, fault := range []string{"error=ENOSPC", "signal=KILL"} {
		var cut int
		for n := 1; n <= 24; n++ {
			dir := t.TempDir()
			mustRunIn(t, dir, "tallyglass keygen operator o.key")
			for _, line := range lines {
				_, err := runIn(dir, fmt.Sprintf("strace -f -o /dev/null -e trace=fsync -e inject=fsync:%s:when=%d %s", fault, n, line))
				if err != nil {
					cut++
				}
				for _, name := range filesWithNodeKeys(dir) {
					if !slices.Contains(named, name) {
						t.Errorf("%s at sync %d has left keys in %s", fault, n, name)
					}
				}
				mustRunIn(t, dir, line)
			}
			mustRunIn(t, dir, "cmp keys/secret.key restored/secret.key")
		}
		if cut == 0 {
			t.Errorf("%s cut no command short", fault)
		}
	}
}
