package lessor

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/lease/udp"
)

// gather is how long asks are left to gather once none is waiting. Waking for each costs more than answering it.
const gather = 10 * time.Millisecond

// An answerer has the room for one goroutine's answers.
type answerer struct {
	*server
	write func([]udp.Datagram) (refused int)
	mac   hash.Hash
	text  []byte // for mac

	// What a batch is answered from.
	now      time.Duration
	clock    int64
	past     *recent
	caughtUp bool

	answers []udp.Datagram
	room    [udp.Batch][lease.MaxSize]byte
}

func (s *server) newAnswerer(write func([]udp.Datagram) int) *answerer {
	return &answerer{server: s, write: write, mac: hmac.New(sha256.New, s.secret[:])}
}

// answerAsks is one reader. Only one has the turn, and it passes that on early only if more asks are waiting.
func (s *server) answerAsks() error {
	reader, a := s.Port.NewReader(lease.AskSize+1), s.newAnswerer(s.Port.NewWriter().Write)
	s.reading.Lock()
	defer s.reading.Unlock()
	for {
		asks, err := reader.Read()
		if err != nil {
			return fmt.Errorf("reading from the lease port: %w", err)
		}
		if len(asks) < udp.Batch {
			a.answerAll(asks)
			time.Sleep(gather)
			continue
		}
		s.reading.Unlock()
		a.answerAll(asks)
		s.yield()
		s.reading.Lock()
	}
}

func (a *answerer) answerAll(asks []udp.Datagram) {
	a.caughtUp = a.CaughtUp()
	a.now, a.clock, a.past = a.age(), a.Now().UnixMilli(), a.recent.Load()
	var outcomes [ignored + 1]int
	for i := range asks {
		outcomes[a.answer(&asks[i])]++
	}
	a.flush()
	for outcome, count := range outcomes {
		a.metrics.asks[outcome].Add(float64(count))
	}
}

// ignored is what becomes of a datagram that gets no answer.
const ignored = lease.Refused + 1

// answerable keeps answers from groups of machines, and from the ports of well-known services. No client has those.
func answerable(d *udp.Datagram) bool {
	from := d.Remote.Addr()
	return d.Remote.Port() >= 1024 && (from.IsGlobalUnicast() || from.IsLoopback())
}

func (a *answerer) answer(d *udp.Datagram) lease.Outcome {
	ask, err := lease.ParseAsk(d.Data)
	if err != nil || ask.Chain != lease.TagOf(a.Chain.Hash()) || !answerable(d) {
		return ignored
	}
	status := lease.Answer{
		Kind: lease.KindStatus, Cookie: a.cookie(d, a.now), Outcome: lease.Refused,
		Sealed: a.past.sealed, Committee: a.past.committee, UnixMilli: a.clock,
	}
	if a.caughtUp {
		status.Copy = a.past.newest
	}
	switch {
	case ask.Cookie != status.Cookie && ask.Cookie != a.cookie(d, a.now-time.Minute):
		status.Outcome = lease.Stale
	case ask.Kind != lease.WantLease:
		if a.fetch(d, &ask) {
			return lease.Granted
		}
	case (a.caughtUp || ask.Seconds == 0) && a.table.set(d.Remote, d.Local, &ask, a.now):
		status.Outcome = lease.Granted
	}
	a.send(d, &ask, &status)
	return status.Outcome
}

// cookie returns that of a datagram's flow, for the minute that holds a time.
func (a *answerer) cookie(d *udp.Datagram, at time.Duration) lease.Cookie {
	remote, local := d.Remote.Addr().As16(), d.Local.As16()
	a.text = append(append(a.text[:0], remote[:]...), local[:]...)
	a.text = binary.BigEndian.AppendUint16(a.text, d.Remote.Port())
	a.text = binary.BigEndian.AppendUint64(a.text, uint64(at/time.Minute))
	a.mac.Reset()
	a.mac.Write(a.text)
	return lease.Cookie(binary.BigEndian.Uint64(a.mac.Sum(a.text[:0])))
}

// fetch sends the openings or pieces that an ask wants, and reports whether it could.
func (a *answerer) fetch(d *udp.Datagram, ask *lease.Ask) bool {
	found := make([]lease.Answer, 0, lease.MaxPieces)
	if openings := a.past.openingsFrom(ask.Number, int(ask.Count)); ask.Kind == lease.WantOpenings && openings != nil {
		found = append(found, lease.Answer{Kind: lease.KindOpenings, Data: openings})
	}
	for piece := ask.Piece; ask.Kind == lease.WantSeal && len(found) < int(ask.Count); piece++ {
		seal := a.past.seals[ask.Number]
		data := lease.PieceOf(seal, piece)
		if data == nil {
			break
		}
		found = append(found, lease.Answer{Kind: lease.KindPiece, SealSize: uint32(len(seal)), Piece: piece, Data: data})
	}
	if len(found) == 0 || !a.networks.originOf(d.Remote.Addr()).spend(len(found), a.now) {
		return false
	}
	for i := range found {
		found[i].Number = ask.Number
		a.send(d, ask, &found[i])
	}
	return true
}

func (a *answerer) send(to *udp.Datagram, ask *lease.Ask, answer *lease.Answer) {
	if len(a.answers) == udp.Batch {
		a.flush()
	}
	answer.Token, answer.Serial = ask.Token, ask.Serial
	data := answer.Append(a.room[len(a.answers)][:0])
	stale := answer.Outcome == lease.Stale
	a.answers = append(a.answers, udp.Datagram{Remote: to.Remote, Local: to.Local, Data: data, Unproven: stale})
}

func (a *answerer) flush() {
	a.metrics.unsent.Add(float64(a.write(a.answers)))
	a.answers = a.answers[:0]
}
