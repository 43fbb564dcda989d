package member

import (
	"context"
	"time"

	"tallyglass.example/tallyglass/internal/member/upgrade"
	"tallyglass.example/tallyglass/internal/offpeak"
)

func (s *Services) openUpgrades() (err error) {
	for _, name := range s.Upgrade.Without {
		if _, seated := s.Chain.Newest().Find(name); !seated {
			s.Log.Warn("switch-without names nobody in the newest committee that this member knows", "name", name)
		}
	}
	s.upgrades, err = upgrade.Open(upgrade.Config{
		Choices: s.Upgrade, Path: s.pending("protocol"), Peers: s.stances, Joining: s.joining, Log: s.Log,
		Certified: func() uint64 { return s.store.Head().Certified }, Restarted: s.store.Head().Certified > 0,
	})
	return err
}

func (s *Services) followUpgrades(ctx context.Context) error {
	return s.upgrades.Run(ctx, func() time.Duration { return offpeak.UntilBeat(s.Chain.Params, s.Now(), offpeak.Beat) })
}

// stances returns what the others in the newest committee have said in their heartbeats.
func (s *Services) stances() []upgrade.Peer {
	seat := s.roster.SeatIn(s.Chain.Newest())
	if seat == nil {
		return nil
	}
	peers := make([]upgrade.Peer, 0, seat.Size()-1)
	for member, m := range seat.Members {
		if member != seat.Self {
			said, heard := s.monitor.Said(seat.Peer(member))
			peers = append(peers, upgrade.Peer{Name: m.Name, Heard: heard, Certified: said.Certified, Stance: said.Stance})
		}
	}
	return peers
}

func (s *Services) joining() (names []string) {
	motions, _ := s.changes.Requests()
	for _, motion := range motions {
		for _, newcomer := range motion.Add {
			names = append(names, newcomer.Name)
		}
	}
	return names
}
