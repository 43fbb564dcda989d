package backup

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// renewed returns a chain whose first member has renewed.
func renewed() *chaintest.Network {
	n := chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2})
	n.Change(2, spec.Changes{Renewals: n.Renew(2, 0)})
	return n
}

// lay enters a new folder, in which "disk" holds that member's present keys, "retired" its
// earlier ones and "other" those of another chain. It then runs some lines of shell there.
func lay(t *testing.T, n *chaintest.Network, script string) {
	t.Chdir(t.TempDir())
	for name, seed := range map[string]keys.Seed{"disk": n.SeedOf(n.KeysOf(n.Newest())[0]), "retired": n.SeedOf(n.Keys[0]), "other": {1}} {
		os.Rename(chaintest.Must(keyfolder.AddKeys(".", name, "", seed)), name)
	}
	shell(t, script)
}

func shell(t *testing.T, script string) {
	t.Helper()
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		t.Errorf("%s: %v\n%s", script, err, out)
	}
}

// memberOf is the member with the folder "keys", long after any change.
func memberOf(n *chaintest.Network) Member { return Member{"keys", n.Chain, 1000} }

func exists(path string) bool { _, err := os.Stat(path); return err == nil }

func TestABackupHoldsTheKeysOrFails(t *testing.T) {
	n := renewed()
	for layout, saved := range map[string]bool{
		"cp -r disk keys": true,
		"ln -s disk keys": true,
		"mkdir keys later; cp -r disk later/1; ln -s ../later keys/renewed": true,
		"mkdir -p keys/renewed; ln -s ../../disk keys/renewed/1":            true,
		"mkdir keys; ln -s ../disk/secret.key keys":                         true,
		"cp -r disk keys; cp -r other keys/.new-1":                          true,
		"mkdir keys; cp -r other keys/.new-1":                               false,
		":":                                                                 false,
		"mkdir keys":                                                        false,
		"ln -s nowhere keys":                                                false,
		"cp -r disk keys; ln -s nowhere keys/renewed":                       false,
		"cp -r disk keys; sed -i 's/.$/x/' keys/secret.key":                 false,
	} {
		withOld := "cp -r disk keys; tar -cf old.tar keys; rm -r keys; cp -r retired keys; tar -cf older.tar keys; rm -r keys; " + layout
		for _, destroys := range []bool{false, true} {
			lay(t, n, withOld)
			var err error
			if destroys {
				err = memberOf(n).Destroy([]string{"old.tar"}, "new.tar")
			} else {
				_, err = memberOf(n).Write("new.tar")
			}
			if (err == nil) != saved || exists("new.tar") != saved || exists("old.tar") == (saved && destroys) {
				t.Errorf("after %q, with destroying %v, it gave %v", layout, destroys, err)
			} else if saved {
				shell(t, `tar -xOf new.tar | cmp - disk/secret.key; test "$(find new.tar -perm 600)"`)
			}
		}
		shell(t, "cp older.tar before")
		if _, err := memberOf(n).Write("older.tar"); err == nil || memberOf(n).Destroy([]string{"older.tar"}, "older.tar") == nil {
			t.Errorf("after %q, a backup took the place of an earlier one", layout)
		}
		shell(t, "cmp older.tar before")
		hasLeft := layout == "mkdir keys" || layout == "mkdir keys; cp -r other keys/.new-1"
		if err := memberOf(n).Destroy([]string{"older.tar"}, ""); (err == nil) != hasLeft || exists("older.tar") == hasLeft {
			t.Errorf("after %q, a leaver got %v", layout, err)
		}
	}
}

func TestNoBackupIsDestroyedThatMayBeNeeded(t *testing.T) {
	n := renewed()
	const cut, changed = "head -c 20000 /dev/zero >big; tar -cf - keys big | head -c 8192 >old.tar", "; cp other/secret.key keys"
	for story, done := range map[string]bool{
		"tar -cf old.tar keys/secret.key": true,
		"tar -cf old.tar ./keys":          true,
		"mkdir keys/renewed; mv disk keys/renewed; cp retired/* keys; tar -cf old.tar keys; rm keys/secret.key": true,
		"mkdir keys/renewed; mv disk keys/renewed; cp retired/* keys; tar -cf old.tar keys":                     false,
		"tar -cf old.tar keys" + changed:                             false,
		"tar -cf old.tar keys" + changed + "; tar -cf old2.tar keys": false,
		"tar -cf old.tar keys; : >keys/secret.key":                   false,
		"tar -cf old.tar -C keys secret.key" + changed:               false,
		cut:                             false,
		cut + "; tar -cf old2.tar keys": false,
		"tar -cf old.tar keys; rm keys/secret.key":                                                   false,
		"tar -cf old.tar keys; mkdir -p x/keys/renewed; mv other x/keys/renewed; tar -cf old2.tar x": false,
		"mkdir -p x/keys/renewed; mv retired x/keys/renewed; tar -cf old.tar x":                      false,
	} {
		lay(t, n, "cp -r disk keys; "+story)
		old, replacement := chaintest.Must(filepath.Glob("old*")), "new.tar"
		if keyfolder.HoldsNoKeys("keys") {
			replacement = ""
		}
		err := memberOf(n).Destroy(old, replacement)
		if (err == nil) != done || slices.ContainsFunc(old, func(file string) bool { return exists(file) == done }) {
			t.Errorf("after %q it gave %v", story, err)
		}
	}
}

func TestARestoreBringsBackKeysAndNeverARecord(t *testing.T) {
	n := renewed()
	for _, c := range []struct {
		harm                  string
		runs, done, hasRecord bool
	}{
		{"rm -r keys", false, true, false},
		{"rm keys/secret.key", false, true, false}, // as from a snapshot that left out the secrets
		{"rm keys/secret.key", true, true, true},
		{": >keys/secret.key", false, true, true},
		{":", false, true, true},
		{"cp other/secret.key keys; rm -r keys/renewed", false, false, true},
	} {
		lay(t, n, "cp -r retired keys; mkdir keys/renewed; cp -r disk keys/renewed; tar -cf all.tar keys; "+c.harm)
		if lock := flock.New("keys", flock.SetFlag(os.O_RDONLY)); c.runs {
			chaintest.Must(lock.TryLock())
			defer lock.Close()
		}
		_, err := Restore(chaintest.Must(read("all.tar")).seeds, "keys")
		if (err == nil) != c.done || exists("keys/signing.record") != c.hasRecord {
			t.Errorf("%+v gave %v", c, err)
		}
		if _, err := memberOf(n).Check("all.tar"); (err == nil) != c.done {
			t.Errorf("%+v: the check gave %v", c, err)
		}
		shell(t, map[bool]string{
			true:  "cmp retired/secret.key keys/secret.key; cmp disk/secret.key keys/renewed/disk/secret.key",
			false: "cmp other/secret.key keys/secret.key; test ! -e keys/renewed",
		}[c.done])
	}
}

func FuzzABackupLeadsNowhereButIntoTheKeyFolder(f *testing.F) {
	dir := f.TempDir()
	chaintest.Must(keyfolder.AddKeys(dir, "later", "ann", keys.Seed{1}))
	file := filepath.Join(dir, "backup")
	chaintest.Must(Member{Dir: dir}.Write(file))
	f.Add(chaintest.Must(os.ReadFile(file)))
	f.Fuzz(func(t *testing.T, data []byte) {
		os.WriteFile(file, data, 0o600)
		saved, _ := read(file)
		seeds := saved.seeds
		for folder := range seeds {
			if !filepath.IsLocal(folder) || (folder != "." && filepath.Dir(folder) != "renewed") {
				t.Errorf("keys would go to %q", folder)
			}
		}
	})
}

func TestAPackedKeyAmongAMembersFilesIsNotDestroyed(t *testing.T) {
	n := renewed()
	for _, name := range []string{
		"requests/operator.key.gz", "pending/operator", "pending/blocks/seals/key.gpg", "pending/heights/7/operator",
		"public.json-and-key.gz", "renewed/1/addresses.age",
	} {
		lay(t, n, "cp -r disk keys; f=keys/"+name+"; mkdir -p ${f%/*}; gzip <other/secret.key >$f; tar -cf old.tar keys")
		if err := memberOf(n).Destroy([]string{"old.tar"}, "new.tar"); !exists("old.tar") || !strings.Contains(err.Error(), name) {
			t.Errorf("with a key in %s, destroying gave %v", name, err)
		}
	}
}

func TestAllThatAReleasedMemberWroteIsKnownAsItsOwn(t *testing.T) {
	released := chaintest.Must(filepath.Abs("../../../cmd/tallyglass/testdata/released/format-3.tar.gz"))
	t.Chdir(t.TempDir())
	shell(t, "mkdir all; tar -xzf '"+released+"' -C all; r=$(find all -name requests); mv ${r%/*} keys; "+
		"test -d keys/pending/heights; tar -cf old.tar keys")
	if strays := chaintest.Must(read("old.tar")).strays; !slices.Equal(strays, []string{"keys/operator.key"}) {
		t.Errorf("the strays are %v", strays)
	}
}

func TestAnArchiveOfTwoKeyFoldersIsNotTakenForOne(t *testing.T) {
	n := renewed()
	const hasRenewed = "mkdir -p b/keys/renewed/1; mv b/keys/secret.key b/keys/renewed/1; "
	for story, want := range map[string]struct{ isRead, isDestroyed bool }{
		"tar -cf old.tar b/keys keys":                                 {},
		"tar -cf old.tar keys b/keys":                                 {},
		hasRenewed + "tar -cf old.tar b/keys keys":                    {},
		"tar -cf old.tar -C b keys; tar -rf old.tar keys":             {},
		"(tar -c keys; tar -c -C b keys) >old.tar":                    {},
		"tar -cf old.tar other keys":                                  {isRead: true},
		"tar -czf b.tgz b; tar -cf old.tar keys b.tgz":                {isRead: true},
		"tar -cf keys/b.tar b; tar -cf old.tar keys":                  {isRead: true},
		"cp other/secret.key keys/operator.key; tar -cf old.tar keys": {isRead: true},
		"echo {} >keys/organiser.key; tar -cf old.tar keys":           {isRead: true},
		"tar -czf keys/b.tgz b; tar -cf old.tar keys":                 {isRead: true},
		"echo 1 >keys/addresses.2; tar -cf old.tar keys":              {true, true},
		"cp keys/secret.key b/keys; tar -cf old.tar b keys":           {true, true},
	} {
		lay(t, n, "cp -r disk keys; mkdir b; cp -r other b/keys; "+story)
		if _, err := memberOf(n).ReadOwn("old.tar"); (err == nil) != want.isRead {
			t.Errorf("after %q, reading gave %v", story, err)
		}
		err := memberOf(n).Destroy([]string{"old.tar"}, "new.tar")
		if (err == nil) != want.isDestroyed || exists("old.tar") == want.isDestroyed {
			t.Errorf("after %q, destroying gave %v", story, err)
		}
	}
}
