package monitor

import (
	"slices"
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/status"
)

func TestStatusNamesASlowDiskAndAMemberThatCannotVote(t *testing.T) {
	play(t, func(s *stage) {
		s.set(actor{syncMS: 2000}, 3)
		s.set(actor{abstains: true}, 4)
		r := s.run(2)
		s.want(r, status.OnTime, 1)
		table, slow, mute := strings.Join(strings.Fields(r.Table()), " "), r.Members[3].Name, r.Members[4].Name
		for _, want := range []string{"slow disks " + slow + " cannot vote " + mute + " MEMBER", "a sync takes 2s"} {
			if !strings.Contains(table, want) {
				s.t.Errorf("want %q in\n%s", want, r.Table())
			}
		}
		before := s.heartbeats
		for ms := range uint32(10) {
			s.set(actor{syncMS: 2001 + ms}, 3)
			s.run(1)
		}
		if sent := s.heartbeats - before; sent > 7*6 {
			s.t.Errorf("a time that varies has caused %d heartbeats", sent)
		}
		s.set(actor{}, 3)
		if slices.ContainsFunc(s.run(2).Members, status.Member.HasSlowDisk) {
			s.t.Error("a mended disk is still called slow")
		}
	})
}
