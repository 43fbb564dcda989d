package member

import (
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/sys/host"
)

func (m *member) metrics() *prometheus.Registry {
	r := host.Registry("member", map[string]string{"data": m.Dir, "keys": filepath.Dir(m.Record)})
	r.MustRegister(m.store, m.monitor)
	r.MustRegister(m.notes.Collectors()...)
	r.MustRegister(m.postmarks.Collectors()...)
	gauge := func(name, help string, value func() float64) {
		r.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "tallyglass", Name: name, Help: help}, value))
	}
	flag := func(name, help string, isSet func() bool) {
		gauge(name, help, func() float64 { return status.GaugeOf(isSet()) })
	}
	counter := func(name, help string, value func() uint64) {
		opts := prometheus.CounterOpts{Namespace: "tallyglass", Name: name, Help: help}
		r.MustRegister(prometheus.NewCounterFunc(opts, func() float64 { return float64(value()) }))
	}
	gauge("round", "The newest stored round.", func() float64 { return float64(m.store.Head().Round) })
	sealed := func() uint64 { return m.Chain.RoundsThrough(m.store.Head().Sealed) }
	gauge("sealed_round", "The newest sealed round.", func() float64 { return float64(sealed()) })
	gauge("sealed_ahead_seconds", "How long the sealed rounds last; negative when overdue.", func() float64 {
		return m.Chain.Due(sealed()).Sub(m.Now()).Seconds()
	})
	gauge("sealed_ahead_least_seconds", "The least that is sealed ahead while agreement loses no time.", func() float64 {
		s := schedule.OfCommittee(m.Chain.Newest())
		if s.ForDraws() {
			return 0
		}
		return (s.Lookahead() - s.Span() - s.Period()).Seconds()
	})
	gauge("certified_height", "The newest certified height.", func() float64 {
		return float64(m.store.Head().Certified)
	})
	gauge("peers_connected", "Members to which both lanes are up.", func() float64 { return float64(len(m.mesh.Peers())) })
	flag("voting", "1 if this member votes, 0 while it rejoins or abstains.", m.voting)
	flag("active", "1 if this member gets every share, 0 while it has no readers and is quiet.", m.reveal.Active)
	flag("head_start", "1 if this member sends early shares.", func() bool {
		return m.parts.Key(m.Chain.CommitteeOfRound(m.reveal.Next()).Number) != nil
	})
	counter("rounds_unmasked_total", "Rounds that this member opened with early shares.", m.reveal.Unmasked.Load)
	counter("slips_signed_total", "Signatures on slips that this member has given to sponsors.", m.postmarks.Signed.Load)
	counter("wrong_slip_signers_total", "Wrong signers that this member has found as a sponsor.", m.postmarks.Liars.Load)
	counter("votes_signed_total", "Consensus votes signed.", m.counts.Votes.Load)
	counter("failed_turns_total", "Turns of agreement that ended without a decision.", m.counts.FailedTurns.Load)
	counter("peer_sent_bytes_total", "Bytes sent to members, TLS included.", func() uint64 {
		sent, _ := m.mesh.Traffic()
		return sent
	})
	counter("peer_received_bytes_total", "Bytes received from members, TLS included.", func() uint64 {
		_, got := m.mesh.Traffic()
		return got
	})
	return r
}

// othersOf names the other members that open a round, by peer.
func (s *Services) othersOf(round uint64) map[int]string {
	others := map[int]string{}
	if seat := s.roster.SeatIn(s.Chain.CommitteeOfRound(round)); seat != nil {
		for i, member := range seat.Members {
			others[seat.Peer(i)] = member.Name
		}
		delete(others, seat.Peer(seat.Self))
	}
	return others
}
