package store

import (
	"strings"
	"syscall"
	"testing"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A sector holds 64 rounds. The only source has the first few of the second sector, and gives them one by one.
func TestARepairDuringReadErrorsBlanksNoSoundRound(t *testing.T) {
	for name, fails := range map[string]func(path string) bool{
		"one file": func(path string) bool { return path == "/data/openings/000000000000" },
		"its spares too": func(path string) bool {
			return strings.HasPrefix(path, "/data/openings") && strings.Contains(path, "/0")
		},
	} {
		t.Run(name, func(t *testing.T) {
			forBothRoles(t, func(t *testing.T, open func(testing.TB, disk) *Store) {
				d := newMemDisk()
				s := open(t, d)
				must(t, s.PutOpenings(1, openings(Span{1, 140})...))
				must(t, s.PutOpenings(140, openings(Span{140, 153})...))
				d.before = func(op, path string) error {
					if op == "read" && fails(path) {
						return syscall.EIO
					}
					return nil
				}
				if second(s.Opening(70)) == nil {
					t.Fatal("the read did not fail")
				}
				for round := uint64(64); round < 76; round++ {
					for _, round := range []uint64{round, round - 63} { // so that the redo file has another sector each time
						err := s.PutOpenings(round, openings(Span{round, round + 1})...)
						if name == "one file" {
							must(t, second(s.Opening(round)))
						} else if !durable.IsUnreadable(err) {
							must(t, err)
						}
					}
				}
				must(t, second(open(t, d.afterKill()).Openings(1, 152)))
			})
		})
	}
}
