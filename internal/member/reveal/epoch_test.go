package reveal

import (
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// Anybody can put a member's public card into a genesis of its own, and give itself a quorum of the seats. Suppose that
// the operator is talked into running its keys there, from a backup that has no signing record to refuse that chain.
// The colluders then seal a set that they have copied from the true chain, and wait for the member's shares.
func TestKeysThatJoinARehearsalGiveAwayNoShareOfTheTrueChain(t *testing.T) {
	const victim = 2
	for _, form := range []string{spec.FormMixed, spec.FormRaw} {
		net := chaintest.New(1, 4, spec.Params{Form: form})
		rehearsal := chaintest.New(1, 4, spec.Params{Form: form, StartMS: 1})
		copied, set := net.Epoch(0)
		own, ownSet := rehearsal.Epoch(0) // which the member has checked, and must not take for the copied one
		chaintest.Must(rehearsal.Scheme().Verify(own.Header.Epoch, ownSet))
		chaintest.Must(net.Scheme().Verify(0, set))
		for name, c := range map[string]struct {
			committee *spec.Committee
			epoch     uint64
			decrypts  bool
		}{
			"where it belongs":     {net.Committee(0), 0, true},
			"on another chain":     {rehearsal.Committee(0), 0, false},
			"in a different epoch": {net.Committee(0), 1024, false},
		} {
			sealed := copied
			sealed.Header.Chain, sealed.Header.Epoch = c.committee.Chain().Hash(), c.epoch
			e, err := Prepare(c.committee, sealed, set, victim, net.Keys[victim].Decryption, 0)
			if decrypted := err == nil && e.Own(0) == net.Share(1, victim).S; decrypted != c.decrypts {
				t.Errorf("%s, %s: true share decrypted = %v (%v)", form, name, decrypted, err)
			}
		}
	}
}

func BenchmarkPreparingAnEpoch(b *testing.B) {
	net := chaintest.New(1, 120, spec.Params{})
	sealed, set := net.Epoch(0)
	_, other := net.Epoch(1)
	for name, vouched := range map[string]bool{"after vouching": true, "after a restart": false} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c := chaintest.Must(spec.ReloadInfo(net.Hash(), net.Info())).Committee(0)
				chaintest.Must(c.Scheme().Verify(1, other)) // which fills the scheme's tables
				if vouched {
					chaintest.Must(c.Scheme().Verify(0, set))
				}
				b.StartTimer()
				chaintest.Must(Prepare(c, sealed, set, 0, net.Keys[0].Decryption, 0))
			}
		})
	}
}
