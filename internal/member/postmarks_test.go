package member_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func (m *machine) postSlip(organiser string, round, first uint64) (status int) {
	m.t.Helper()
	key := chaintest.SlipKey(organiser)
	slip := spec.Slip{Organiser: [32]byte(key[ed25519.SeedSize:]), Round: round, First: first, Count: 1}
	a := apitest.Do(http.MethodPost, fmt.Sprintf("http://%s/v1/postmarks?slip=%x", m.http, slip.Sign(m.chain.Hash(), key).Bytes()))
	if postmark, _ := spec.ParsePostmark(a.Body); a.Status == http.StatusOK && m.chain.CheckPostmark(slip, postmark) != nil {
		m.t.Errorf("round %d has the wrong postmark %s", round, a.Body)
	}
	return a.Status
}

func TestPostmarksAndTheirNumbersOutlastAHandoverAndARestart(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b, all := newBeacon(t)
		all[0].followTo(10)
		expect := func(round uint64) {
			b.until("all have sealed the round", func() bool {
				return !slices.ContainsFunc(all, func(m *machine) bool { return metric(m.metrics, "sealed_round") < float64(round) })
			})
			if status := all[round%4].postSlip("ann", round, round); status != http.StatusOK {
				t.Errorf("round %d got %d", round, status)
			}
		}
		expect(21)
		all[1].renew(1)
		handover := firstRound(all[0].awaitCommittee(1))
		for round := handover - 2; round < handover+4; round++ {
			expect(round)
		}
		if now := b.chain.RoundAt(time.Now()); now >= handover {
			t.Errorf("the new committee was asked only in round %d, and not before its first", now)
		}
		all[3].stop()
		all[3].start()
		all[3].followTo(handover + 40)
		round := b.chain.RoundAt(time.Now()) + 5
		if status := all[1].postSlip("ann", round, 5); status != http.StatusConflict {
			t.Errorf("a number from before its renewal got %d from a member", status)
		}
		if status := all[3].postSlip("ann", round, 5); status != http.StatusServiceUnavailable {
			t.Errorf("an old number got %d from a sponsor that has forgotten it", status)
		}
		if status := all[3].postSlip("bob", b.chain.RoundAt(time.Now())+5, 0); status != http.StatusOK {
			t.Errorf("a member that has restarted gives %d", status)
		}
	})
}

// A tripwire shows a test what a member sends.
type tripwire struct {
	wire.Network
	saw func(wire.Message)
}

func (n tripwire) Send(m wire.Message, to ...int) { n.saw(m); n.Network.Send(m, to...) }

// The member's clock is set back at the instant when its share leaves, and it hears no more, so the round stays shut.
func TestAMemberWhoseClockIsSetBackSignsNothingForAShareThatHasLeft(t *testing.T) {
	t.Parallel()
	for _, early := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			var armed atomic.Bool
			var left atomic.Uint64
			var stoppedAt atomic.Pointer[time.Time]
			b, all := newBeacon(t, func(m *machine) {
				m.adjust = func(c *member.Config) {
					if c.NoHeadStart = !early; m.name != "b" {
						return
					}
					c.Now = func() time.Time {
						if at := stoppedAt.Load(); at != nil {
							return *at
						}
						return time.Now()
					}
					trip := func(round uint64) {
						if armed.Load() && left.CompareAndSwap(0, round) {
							stoppedAt.Store(new(m.chain.Due(round - 3).Add(m.chain.Period() / 2)))
						}
					}
					c.Links = deafOnce(&left, func(sent wire.Message) {
						if share, ok := sent.(*wire.EarlyShare); ok {
							trip(share.Round)
						} else if shares, ok := sent.(*wire.RevealedShares); ok && !early {
							trip(shares.First)
						}
					})
				}
			})
			all[0].followTo(20)
			armed.Store(true)
			b.until("a share left", func() bool { all[0].get("/v1/rounds/latest"); return left.Load() > 0 })
			if status := all[0].postSlip("ann", left.Load(), 0); status != http.StatusGone {
				t.Errorf("early: %v; a slip for the round of that share got %d", early, status)
			}
		})
	}
}

// deafOnce gives a member links on which it hears nothing once a number is set.
func deafOnce(set *atomic.Uint64, saw func(wire.Message)) func(wire.Network, member.Receiver) (wire.Network, member.Receiver) {
	return func(out wire.Network, in member.Receiver) (wire.Network, member.Receiver) {
		return tripwire{out, saw}, func(ctx context.Context, from int, m wire.Message, size int) {
			if set.Load() == 0 {
				in(ctx, from, m, size)
			}
		}
	}
}
