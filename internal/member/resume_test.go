package member_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/ops/resume"
	"tallyglass.example/tallyglass/internal/store"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/internal/testkit/known"
	"tallyglass.example/tallyglass/internal/upstream"
)

// The folders are those of release a16f3d4, which handed over with no notice. So at the height that was open when
// it stopped, colluders may hold a certified handover that no other block would repeat, and that nobody else has seen.
func TestNoResumeUndoesAHandoverThatHadNoNotice(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs whole members")
	}
	t.Parallel()
	if known.Bug(t, "KB28", "resumed members certified a new block at height \\d+, which a16f3d4 had begun") {
		return
	}
	dir := t.TempDir()
	const archive = "../../cmd/tallyglass/testdata/released/format-3.tar.gz"
	chaintest.Must(exec.Command("tar", "--no-same-owner", "-xzf", archive, "-C", dir).Output())
	bubble.Test(t, func(t *testing.T) {
		all, open := releasedMembers(t, dir)
		chain := all[0].chain
		time.Sleep(time.Until(chain.Due(chain.RoundsThrough(open))))
		for _, m := range all {
			seat := chaintest.Must(keyfolder.FindSeat(m.keys, chain.Newest()))
			chaintest.Must(0, os.Remove(keyfolder.RecordPath(seat.Folder)))
			chaintest.Must(0, os.RemoveAll(string(heightdir.Beside(m.keys))))
			m.start()
		}
		for _, m := range all {
			m.until("agreement stopped", func() bool { return m.status().Agreement.Resume != nil })
		}

		height := all[0].status().Agreement.Height
		sealed := chain.RoundsThrough(height - 2)
		for _, m := range all[:chain.Quorum()] {
			r := resume.Request{
				Keys: m.keys, Height: height, Servers: []*upstream.Server{apitest.Upstream("http://" + m.http)},
				LastRound: &sealed, LastSealed: &sealed, RiskFork: true, // which any resume among four members does
			}
			if _, err := r.Do(t.Context()); errors.Is(err, resume.ErrRefused) {
				t.Log(err)
				return
			} else if err != nil {
				t.Fatal(err)
			}
			chaintest.Must(0, r.AwaitPickup(t.Context()))
		}
		all[0].until("the chain went on", func() bool { return all[0].status().Agreement.Height > height })
		if height <= open {
			t.Errorf("resumed members certified a new block at height %d, which a16f3d4 had begun", height)
		}
	})
}

// releasedMembers returns the machines of an unpacked archive, and the first height that they do not hold.
func releasedMembers(t *testing.T, dir string) (all []*machine, open uint64) {
	chain := chaintest.Must(ceremony.LoadGenesis(filepath.Join(dir, "genesis.json")))
	b := &beacon{t: t, chain: chain, addresses: map[string]string{}}
	for _, seat := range chain.Members {
		m := &machine{
			beacon: b, name: seat.Name, keys: filepath.Join(dir, "keys", seat.Name), data: filepath.Join(dir, "data", seat.Name),
			listen: lastingAddress(), http: lastingAddress(),
		}
		all, b.addresses[m.name] = append(all, m), m.listen
		held := chaintest.Must(store.Inspect(filepath.Join(m.data, "store"), chain, apitest.Quiet))
		open = max(open, held.Head().Certified+1)
		if notice := chaintest.Must(held.Notice(chain.HandoverHeight() - 1)); notice != nil {
			t.Fatal("the archive is of a release with notices")
		}
		chaintest.Must(0, held.Close())
	}
	return all, open
}
