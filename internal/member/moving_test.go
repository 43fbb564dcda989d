package member_test

import (
	"log/slog"
	"os"
	"testing"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/addresses"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// All keep the ceremony's peers file. In the end all restart, and every one of them is needed,
// though that file is right about only one.
func TestMembersJoinAndMoveWithNoEdit(t *testing.T) {
	t.Parallel()
	peers := ceremony.PeersPath(t.TempDir())
	open := func(m *machine) (*ceremony.Directory, *addresses.Book) {
		directory := chaintest.Must(ceremony.OpenDirectory(peers, slog.New(slog.DiscardHandler)))
		book := addresses.NewBook(m.keys, directory.Listed)
		directory.Learned = book.Learned
		return directory, book
	}
	learn := func(m *machine) {
		m.adjust = func(c *member.Config) {
			directory, book := open(m)
			c.Dial, c.Contacts, c.Book, c.Address = directory.Dial, directory.Names, book, m.listen
		}
	}
	b, all := newBeacon(t, learn, func(m *machine) {
		if m.name == "b" {
			chaintest.Must(0, os.WriteFile(peers, keyfolder.Indented(m.addresses), 0o644))
		}
	})
	isKnown := func(m *machine) {
		for _, other := range all {
			b.until(other.name+" saved the address of "+m.name, func() bool {
				_, book := open(other)
				return other == m || (book.Load() == nil && book.Learned(m.name) == m.listen)
			})
		}
	}
	b.wantRounds(1, 1, all...)
	newcomer := b.newMachine("c")
	learn(newcomer)
	newcomer.start()
	all[0].move(spec.Motion{}, newcomer)
	all[0].awaitCommittee(1)
	all = append(all, newcomer)
	isKnown(newcomer)
	for _, m := range all[2:4] {
		m.stop()
		m.listen = lastingAddress()
		m.start()
		isKnown(m)
	}
	for _, m := range all {
		m.stop()
	}
	for _, m := range all[1:] {
		m.start()
	}
	b.wantNewBlocks(all[1:]...)
}
