package postmark

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/known"
)

const (
	// An office cuts its slip so long before the round, and waits so long for the postmark.
	officeLead, officeWait = 7 * time.Second, 2 * time.Second
	// Outside the peak, a signer has time for 541 quick signatures a round, or 325 slow ones. Its sponsors bring 476.
	quickSignature, slowSignature = 3 * time.Millisecond, 5 * time.Millisecond
)

// A slowPost charges its signer's time for each signature, and notes when it left. A refusal is free.
type slowPost struct {
	post
	each time.Duration

	mu     sync.Mutex
	leftAt map[spec.Hash]time.Time
}

func (p *slowPost) Send(m wire.Message, _ ...int) {
	for _, signed := range m.(*wire.SlipSignatures).Signatures {
		time.Sleep(p.each)
		p.mu.Lock()
		p.leftAt[signed.Slip] = time.Now()
		p.mu.Unlock()
	}
}

// signTheQuota has all other sponsors bring their quota of unlisted slips for six rounds, and one a listed slip too.
// It returns how many of each kind were signed while their offices waited, by round.
func signTheQuota(t *testing.T, each time.Duration) (unlisted, listed [6]int) {
	n := full()
	synctest.Test(t, func(t *testing.T) {
		net := &slowPost{each: each, leftAt: map[spec.Hash]time.Time{}}
		s, payers := newService(n, net), make([]account.Account, 120)
		for i := range payers {
			payers[i].SetLimits(account.Sizes{Members: 120, Speed: 1e6, Period: n.Period(), Fast: 1 << 16}.OfLink(1, true))
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { s.Run(ctx) })
		counters := map[spec.Slip]*int{}
		bring := func(sponsor int, isListed bool, slip spec.SignedSlip, counter *int) {
			counters[slip.Slip] = counter
			want := &wire.WantSignatures{Listed: isListed, Slips: slip.Bytes()}
			s.Deliver(account.With(ctx, &payers[sponsor]), sponsor, want, len(want.Slips))
			synctest.Wait()
		}
		quota, _ := Quotas(120)
		for i := range unlisted {
			round := uint64(5 + i)
			time.Sleep(time.Until(n.Due(round).Add(-officeLead)))
			for office := range 119 * quota.Unlisted {
				bring(1+office%119, false, n.Slip(fmt.Sprint(office), round, 10*round), &unlisted[i])
			}
			bring(1, true, n.Slip("ann", round, 10*round), &listed[i])
		}
		time.Sleep(officeWait)
		net.mu.Lock()
		defer net.mu.Unlock()
		for slip, counter := range counters {
			if at, ok := net.leftAt[slip.Hash(n.Hash())]; ok && at.Before(n.Due(slip.Round).Add(officeWait-officeLead)) {
				*counter++
			}
		}
	})
	t.Logf("signed in time, by round: %v unlisted, %v listed", unlisted, listed)
	return unlisted, listed
}

func TestAQuickSignerSignsTheWholeQuotaInTime(t *testing.T) {
	if unlisted, _ := signTheQuota(t, quickSignature); unlisted != [6]int{476, 476, 476, 476, 476, 476} {
		t.Error("some slips were late")
	}
}

func TestASlowSignerSignsListedSlipsInTime(t *testing.T) {
	if _, listed := signTheQuota(t, slowSignature); listed != [6]int{1, 1, 1, 1, 1, 1} {
		t.Error("a listed slip was late")
	}
}

func TestASlowSignerSpendsItsTimeOnSlipsThatAreStillWanted(t *testing.T) {
	if known.Bug(t, "PM1", "it signed 0 of the last round's slips in time") {
		return
	}
	if unlisted, _ := signTheQuota(t, slowSignature); unlisted[5] < 300 {
		t.Errorf("it signed %d of the last round's slips in time, and had time for 325", unlisted[5])
	}
}
