package backup

import (
	"errors"
	"os"
	"testing"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// planned lays out a member that has handed in a renewal for the term of rounds 21 to 40, and has then
// lost the new keys. Only "second.tar" has them.
func planned(t *testing.T) *chaintest.Network {
	params := spec.Params{EpochsPerBlock: 1, RoundsPerEpoch: 2, BlocksPerTerm: 10}
	n, later := chaintest.New(1, 4, params), chaintest.New(1, 4, params)
	renewals := later.Renew(11, 0)
	later.Change(11, spec.Changes{Renewals: renewals})
	lay(t, n, "cp -r disk keys; mkdir keys/requests; tar -cf first.tar keys")
	seed := later.SeedOf(later.KeysOf(later.Newest())[0])
	chaintest.Must(keyfolder.AddKeys("keys", keyfolder.FolderName(renewals[0]), n.Members[0].Name, seed))
	os.WriteFile("keys/requests/r.json", renewals[0].JSON(), 0o644)
	shell(t, "tar -cf second.tar keys; rm keys/renewed/*/secret.key")
	return n
}

func TestKeysThatMayYetGetASeatAreNotDestroyed(t *testing.T) {
	for _, harm := range []string{
		":", "rm -r keys/renewed", "rm -r keys/requests", ": >keys/requests/r.json", "ln -sf nowhere keys/requests/r.json",
	} {
		m := Member{"keys", planned(t).Chain, 0}
		shell(t, harm)
		for _, m.Round = range []uint64{0, 10, 40} {
			if err := m.Destroy([]string{"first.tar", "second.tar"}, "new.tar"); err == nil || !exists("second.tar") {
				t.Fatalf("after %q, the last copy was destroyed at round %d", harm, m.Round)
			}
		}
		shell(t, "rm -rf keys/requests")
		m.Round = 41
		if err := m.Destroy([]string{"first.tar", "second.tar"}, "new.tar"); err != nil {
			t.Errorf("after %q, and their term: %v", harm, err)
		}
	}
}

func TestABackupWithoutTheKeysOfARenewalIsNotComplete(t *testing.T) {
	m := Member{"keys", planned(t).Chain, 10}
	if _, err := m.Write("third.tar"); err == nil || !exists("third.tar") {
		t.Errorf("a new backup must save what there is, and fail; it gave %v", err)
	}
	for file, isComplete := range map[string]bool{"first.tar": false, "second.tar": true, "third.tar": false} {
		if _, err := m.Check(file); (err == nil) != isComplete {
			t.Errorf("%s: %v", file, err)
		}
	}
}

func TestLostKeysAreNotDestroyedBeforeTheirLastRound(t *testing.T) {
	n := renewed()
	lay(t, n, "cp -r retired keys; tar -cf old.tar keys; rm keys/secret.key")
	last := n.FirstRound(n.Newest().Since) - 1
	for _, round := range []uint64{0, last - 1, last} {
		err := Member{"keys", n.Chain, round}.Destroy([]string{"old.tar"}, "")
		if (err == nil) != (round == last) || exists("old.tar") == (round == last) {
			t.Fatalf("at round %d of %d: %v", round, last, err)
		}
	}
}

func TestHiddenCopiesGoWithTheBackups(t *testing.T) {
	n := renewed()
	lay(t, n, `cp -r other keys; tar -cf .tmp-ANOTHERS keys; cp retired/* keys; mkdir keys/renewed; mv disk keys/renewed
		tar -cf old.tar keys; cp old.tar .tmp-COPY; echo notes >.tmp-NOTES; rm keys/secret.key`)
	if err := memberOf(n).Destroy([]string{"old.tar"}, "new.tar"); err != nil {
		t.Error(err)
	}
	shell(t, "test ! -e .tmp-COPY; test -s .tmp-ANOTHERS; test -s .tmp-NOTES")
}

func TestABackupOfAnotherChainIsRefused(t *testing.T) {
	n := renewed()
	for chain, isOwn := range map[spec.Hash]bool{{}: false, {1}: false, n.Hash(): true} {
		t.Chdir(t.TempDir())
		chaintest.Must(keyfolder.Holder{Chain: chain, Name: "ann", Address: "ann.example:1"}.Keygen("made"))
		chaintest.Must(Member{Dir: "made"}.Write("keys.tar"))
		if _, err := memberOf(n).ReadOwn("keys.tar"); (err == nil) != isOwn || errors.Is(err, ErrNoSeat) {
			t.Errorf("keys for chain %v: %v", chain, err)
		}
	}
	lay(t, n, "cp -r disk keys; tar -cf unlabelled.tar keys")
	chaintest.Must(memberOf(n).Write("renewed.tar"))
	fresh := Member{Dir: "new", Chain: n.AtGenesis()}
	for file, want := range map[string]error{"renewed.tar": nil, "unlabelled.tar": ErrNoSeat} {
		if seeds, err := fresh.ReadOwn(file); len(seeds) != 1 || !errors.Is(err, want) {
			t.Errorf("%s, on a machine that has only the genesis: %v", file, err)
		}
	}
}

func TestAnUnlabelledBackupOfAnotherChainIsRefused(t *testing.T) {
	n := renewed()
	lay(t, n, "cp -r other keys; tar -cf other.tar keys")
	if _, err := memberOf(n).ReadOwn("other.tar"); err == nil {
		t.Error("another chain's keys would be restored")
	}
}

// The machine runs two chains, and the settings that are in force are the other's.
func TestABackupIsNotLabelledWithAChainOnWhichItsKeysHaveNoSeat(t *testing.T) {
	n := renewed()
	lay(t, n, "cp -r disk keys")
	chaintest.Must(memberOf(chaintest.New(99, 4, spec.Params{})).Write("keys.tar"))
	shell(t, "mkdir -p later/renewed; mv keys later/renewed/disk; mv later keys")
	chaintest.Must(memberOf(chaintest.New(99, 4, spec.Params{})).Write("renewed.tar"))
	for _, file := range []string{"keys.tar", "renewed.tar"} {
		if _, err := (Member{Dir: "new", Chain: n.AtGenesis()}).ReadOwn(file); !errors.Is(err, ErrNoSeat) {
			t.Errorf("%s names a chain: %v", file, err)
		} else if _, err := (Member{Dir: "new", Chain: n.Chain}).ReadOwn(file); err != nil {
			t.Error(err)
		}
	}
}
