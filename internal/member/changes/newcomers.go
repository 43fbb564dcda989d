package changes

import (
	"context"
	"crypto/ed25519"
	"crypto/subtle"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

// A newcomer has no link before it has a seat. So it shows each member that it runs by signing that member's
// challenge, with the link key that the motion names. Either end may call, as either may later dial their link.

const (
	// A newcomer is challenged at every tick, unless it has been heard within callAgainAfter.
	callAgainAfter = 4 * time.Second
	// presenceLasts is counted from the challenge, so a signature that is held back or sent again gains nothing.
	presenceLasts = 14 * time.Second
)

type linkKey = [ed25519.PublicKeySize]byte

// SeemsToRun reports whether a newcomer, whom a waiting motion adds, has just signed a challenge of this member's.
func (s *Service) SeemsToRun(newcomer *spec.Member) bool {
	return s.heardWithin(linkKey(newcomer.LinkKey), presenceLasts)
}

func (s *Service) heardWithin(key linkKey, d time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.heard[key]) < d
}

// newcomers returns the seats that the waiting motions add. Nobody else is challenged or remembered.
func (s *Service) newcomers() (added []*spec.Member) {
	motions, _ := s.Requests()
	for _, m := range motions {
		added = append(added, m.Newcomers()...)
	}
	return added
}

// challenge returns the challenge of a moment. It can be made again, so a stranger can make this member keep nothing,
// and can spoil no challenge that is under way. called is the name of this member if it was called, or else empty.
func (s *Service) challenge(key linkKey, at time.Duration, called string) *wire.Challenge {
	nonce := curve.Hash("challenge", s.secret[:], key[:], binary.BigEndian.AppendUint64(nil, uint64(at)), []byte(called))
	return &wire.Challenge{Key: key, At: uint64(at), Nonce: nonce}
}

// presenceDigest covers the name that the newcomer has called, or is without one if the newcomer was called itself.
// Otherwise anybody could carry challenges to a newcomer that no honest member can reach, and bring its answers back.
func (s *Service) presenceDigest(c *wire.Challenge, called string) []byte {
	chain := s.Chain.Hash()
	sum := curve.Hash("presence", chain[:], c.Key[:], c.Nonce[:], []byte(called))
	return sum[:]
}

// sign returns nil unless this member holds the key that is challenged.
func (s *Service) sign(c *wire.Challenge, called string) wire.Message {
	for _, set := range s.Keys() {
		if linkKeyOf(set) == c.Key {
			return &wire.Presence{Challenge: *c, Signature: [64]byte(ed25519.Sign(set.Link, s.presenceDigest(c, called)))}
		}
	}
	return nil
}

func linkKeyOf(set keys.Set) linkKey { return linkKey(set.Link.Public().(ed25519.PublicKey)) }

// hear notes a newcomer's signature on a challenge of this process.
func (s *Service) hear(p *wire.Presence, called string) {
	want := s.challenge(p.Key, time.Duration(p.At), called)
	if subtle.ConstantTimeCompare(want.Nonce[:], p.Nonce[:]) == 0 ||
		!ed25519.Verify(p.Key[:], s.presenceDigest(want, called), p.Signature[:]) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := s.began.Add(time.Duration(p.At)); at.After(s.heard[p.Key]) {
		s.heard[p.Key] = at
	}
}

// callNewcomers does not wait, since they may be dead or silent.
func (s *Service) callNewcomers(ctx context.Context, g *errgroup.Group) {
	s.mu.Lock()
	maps.DeleteFunc(s.heard, func(_ linkKey, at time.Time) bool { return time.Since(at) >= presenceLasts })
	s.mu.Unlock()
	for _, newcomer := range s.newcomers() {
		key := linkKey(newcomer.LinkKey)
		if s.heardWithin(key, callAgainAfter) {
			continue
		}
		g.Go(func() error {
			answer, _ := s.Call(ctx, newcomer.Name, s.challenge(key, time.Since(s.began), "")) // a failure is no answer
			if p, ok := answer.(*wire.Presence); ok {
				s.hear(p, "")
			}
			return nil
		})
	}
}

// answerNewcomer gives a challenge to a caller who names the key of a newcomer, or returns nil.
func (s *Service) answerNewcomer(key linkKey) wire.Message {
	name := s.ownName()
	if name == "" || !slices.ContainsFunc(s.newcomers(), func(m *spec.Member) bool { return linkKey(m.LinkKey) == key }) {
		return nil
	}
	return s.challenge(key, time.Since(s.began), name)
}

// ownName returns that of this member's seat in the newest committee, or "".
func (s *Service) ownName() string {
	c := s.Chain.Newest()
	for _, set := range s.Keys() {
		if member, seated := set.SeatIn(c); seated {
			return c.Members[member].Name
		}
	}
	return ""
}

// callAsNewcomer is for a member without a seat, whose address the others may lack. It may wait for weeks, so it asks
// one member for a challenge. Only if it gets one does a motion wait for it, and then it calls them all.
func (s *Service) callAsNewcomer(ctx context.Context, g *errgroup.Group, random *rand.Rand) {
	if s.ownName() != "" {
		return
	}
	c := s.Chain.Newest()
	names := slices.DeleteFunc(slices.Clone(s.Contacts()), func(name string) bool { _, ok := c.Find(name); return !ok })
	if len(names) == 0 {
		return
	}
	for _, set := range s.Keys() {
		key, asked := linkKeyOf(set), names[random.IntN(len(names))]
		g.Go(func() error {
			if s.askForChallenge(ctx, asked, key) == nil {
				return nil
			}
			s.Awaited()
			if s.callsToAll.Allow() {
				for _, name := range names {
					g.Go(func() error { s.showPresence(ctx, name, key); return nil })
				}
			}
			return nil
		})
	}
}

func (s *Service) askForChallenge(ctx context.Context, name string, key linkKey) *wire.Challenge {
	answer, _ := s.Call(ctx, name, &wire.WantChallenge{Key: key}) // a failure is no answer
	challenge, _ := answer.(*wire.Challenge)
	return challenge
}

func (s *Service) showPresence(ctx context.Context, name string, key linkKey) {
	if challenge := s.askForChallenge(ctx, name, key); challenge != nil {
		if presence := s.sign(challenge, name); presence != nil {
			_, _ = s.Call(ctx, name, presence) // it is repeated while the motion waits
		}
	}
}
