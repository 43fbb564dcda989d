package inbox

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/account"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

const (
	room  = 128 << 10 // of each part of an account
	burst = time.Second
)

// seat returns a context with the new account of one of so many members.
func seat(t *testing.T, members int) context.Context {
	a := new(account.Account)
	a.SetLimits(account.Sizes{Members: members, Speed: 1e6, Period: time.Second, Fast: room / 4}.OfLink(1, true))
	return account.With(t.Context(), a)
}

func flood(ctx context.Context, in *Inbox, from, size int) {
	for ctx.Err() == nil {
		in.Put(ctx, from, &wire.HeightClaim{}, size)
	}
}

func ignore(int, wire.Message) error { return nil }

func TestAPeerHoldsOneLargeMessageAndBlocksNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := New(account.Rest)
		go flood(seat(t, 4), in, 1, 1<<20)
		go flood(seat(t, 4), in, 2, room/16-itemSize)
		synctest.Wait()
		in.Put(seat(t, 4), 3, &wire.HeightClaim{}, 100)
		// The last message of each flood is still its link's.
		if got, want := len(in.C), 1+(8+1)+1; got != want {
			t.Errorf("%d messages are queued, want %d", got, want)
		}
	})
}

func TestALargeMessageDoesNotOutlastItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := New(account.Rest)
		ctx, cancel := context.WithTimeout(seat(t, 4), time.Second)
		defer cancel()
		in.Put(ctx, 1, &wire.HeightClaim{}, 1<<20)
		_ = in.Handle(<-in.C, func(int, wire.Message) error { t.Error("it was kept"); return nil })
	})
}

// The flood goes to two receivers, which charge the same part.
func TestAPeerGetsItsShareOfTheTimeAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const members, work, span = 10, 10 * time.Millisecond, 100 * time.Second
		one, other, ctx, spent := New(account.Rest), New(account.Rest), seat(t, members), time.Duration(0)
		go flood(ctx, one, 1, 100)
		go flood(ctx, other, 1, 100)
		handle := func(int, wire.Message) error { time.Sleep(work); spent += work; return nil }
		for end := time.Now().Add(span); time.Now().Before(end); {
			select {
			case notice := <-one.C:
				_ = one.Handle(notice, handle)
			case notice := <-other.C:
				_ = other.Handle(notice, handle)
			}
		}
		if spent < span/members || spent > span/members+2*burst {
			t.Errorf("a flood took %v of %v", spent, span)
		}
	})
}

func TestASeatThatHasSpentOnePartStillHasTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		questions, ctx := New(account.Rest), seat(t, 120)
		for range 1000 {
			questions.Offer(ctx, 1, &wire.WantRounds{}, 100)
		}
		for range 100 {
			_ = questions.Handle(<-questions.C, func(int, wire.Message) error { time.Sleep(burst / 4); return nil })
		}
		start, shares, votes := time.Now(), New(account.Shares), New(account.Agreement)
		shares.Put(ctx, 1, &wire.RevealedShares{}, 100)
		votes.Offer(ctx, 1, &wire.Vote{}, 100)
		if len(shares.C) != 1 || len(votes.C) != 1 || time.Since(start) > 0 {
			t.Error("a share or a vote was held up")
		}
	})
}

// A member with an empty disk keeps several questions open, and its dealings come on the same lane. If
// the colluders are silent, no block can be made without those. Here a question takes 256 reads of 0.2 ms.
func TestASeatsQuestionsWaitWithoutHoldingUpItsDealings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const open, work, span = 4, 50 * time.Millisecond, 10 * time.Minute
		questions, blocks, ctx := New(account.Rest), New(account.Agreement), seat(t, 120)
		lane, answered, longest := make(chan func(), 1000), 0, time.Duration(0)
		ask := func() { lane <- func() { questions.Put(ctx, 1, &wire.WantHistory{}, 18) } }
		for range open {
			ask()
		}
		stop, stopped := make(chan struct{}), make(chan struct{})
		go func() {
			defer close(stopped)
			for tick := time.Tick(10 * time.Second); ; {
				select {
				case sent := <-tick:
					lane <- func() { blocks.Put(ctx, 1, &wire.Dealings{}, 100); longest = max(longest, time.Since(sent)) }
				case notice := <-questions.C:
					_ = questions.Handle(notice, func(int, wire.Message) error { time.Sleep(work); answered++; ask(); return nil })
				case <-stop:
					return
				}
			}
		}()
		for start := time.Now(); time.Since(start) < span; {
			(<-lane)()
		}
		close(stop)
		<-stopped
		if earned := int(span / 120 / work); longest > open*work || answered < earned {
			t.Errorf("dealings waited for %v, and %d questions were answered where %d were earned", longest, answered, earned)
		}
	})
}

// Colluders save up their budgets, and spend them at once on costly messages.
func TestAQuietPeerGoesAheadOfAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const members, work = 120, 3 * time.Millisecond
		in := New(account.Shares)
		for colluder := range members / 3 {
			go flood(seat(t, members), in, colluder, 100)
		}
		sent := time.Now().Add(time.Second)
		time.AfterFunc(time.Second, func() { in.Put(seat(t, members), members-1, &wire.HeightClaim{}, 100) })
		for heard := false; !heard; {
			_ = in.Drain(<-in.C, func(from int, _ wire.Message) error {
				if heard = heard || from == members-1; from != members-1 {
					time.Sleep(work)
				}
				return nil
			})
		}
		if waited := time.Since(sent); waited > 5*work {
			t.Errorf("the receiver could act on it only after %v", waited)
		}
	})
}

func TestAnOfferNeverWaitsAndIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, first, second := New(account.Agreement), seat(t, 4), seat(t, 4)
		go flood(first, in, 1, 1<<20) // which takes none of the room for offers
		synctest.Wait()
		for range 10_000 {
			in.Offer(first, 1, &wire.HeightClaim{}, 1024-itemSize)
			in.Offer(second, 2, &wire.HeightClaim{}, room/8-itemSize)
		}
		if got, want := len(in.C), 1+128+8; got != want {
			t.Errorf("%d messages are queued, want %d", got, want)
		}
		for range len(in.C) {
			_ = in.Handle(<-in.C, ignore)
		}
		synctest.Wait()
		before := len(in.C)
		if in.Offer(second, 2, &wire.HeightClaim{}, room/2); len(in.C) != before+1 {
			t.Error("the room was not given back")
		}
	})
}

func TestOffersGetAPeersShareOfTheTimeAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const members, work, span = 10, 10 * time.Millisecond, 100 * time.Second
		in, ctx, spent := New(account.Rest), seat(t, members), time.Duration(0)
		for range span / work {
			in.Offer(ctx, 1, &wire.HeightClaim{}, 100)
			if len(in.C) == 0 {
				time.Sleep(work)
				continue
			}
			_ = in.Handle(<-in.C, func(int, wire.Message) error { time.Sleep(work); return nil })
			spent += work
		}
		if spent < span/members || spent > span/members+3*burst {
			t.Errorf("a flood took %v of %v", spent, span)
		}
	})
}

func TestMessagesThatWereQueuedTogetherCannotOverdrawAnAccountFar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, ctx, start := New(account.Agreement), seat(t, 120), time.Now()
		for range 100 {
			in.Offer(ctx, 1, &wire.Value{}, 100)
		}
		for len(in.C) > 0 {
			_ = in.Handle(<-in.C, func(int, wire.Message) error { time.Sleep(burst / 10); return nil })
		}
		if spent := time.Since(start); spent > 2*burst {
			t.Errorf("they took %v", spent)
		}
	})
}

func TestAClosedInboxHoldsNoMemoryAndNoLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, next, ctx := New(account.Agreement), New(account.Agreement), seat(t, 4)
		old.Offer(ctx, 1, &wire.Vote{}, room/2)
		time.AfterFunc(time.Second, old.Close)
		for range 2 {
			old.Put(ctx, 1, &wire.Block{}, 1<<20)
			old.Offer(ctx, 1, &wire.Vote{}, room/2)
		}
		if next.Offer(ctx, 1, &wire.Vote{}, room-itemSize); len(next.C) != 1 {
			t.Error("the next committee's agreement has less room")
		}
	})
}

func TestAMessageThatIsNoLongerWantedIsSkipped(t *testing.T) {
	in, handled := New(account.Rest), 0
	ctx := OnlyIf(t.Context(), func() bool { return handled < 2 })
	for range 3 {
		in.Put(ctx, 1, &wire.HeightClaim{}, 100)
		in.Offer(ctx, 1, &wire.HeightClaim{}, 100)
	}
	for len(in.C) > 0 {
		_ = in.Handle(<-in.C, func(int, wire.Message) error { handled++; return nil })
	}
	if handled != 2 {
		t.Errorf("%d were handled", handled)
	}
}

// Agreement saves the first value of a height while it handles the message that brought it. That is two syncs,
// of 100 ms each here. After a halt the heights come every 5 s, and the nearest seat is always first.
func TestOurOwnSlowDiskCostsAnHonestSeatNoVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, ctx := New(account.Agreement), seat(t, 120)
		for height := 1; height <= 30; height++ {
			voted := false
			in.Offer(ctx, 1, &wire.Value{}, 100)
			in.Offer(ctx, 1, &wire.Vote{}, 100)
			for len(in.C) > 0 {
				_ = in.Handle(<-in.C, func(_ int, m wire.Message) error {
					if _, voted = m.(*wire.Vote); !voted {
						return in.Excuse(func() error { time.Sleep(200 * time.Millisecond); return nil })
					}
					return nil
				})
			}
			if !voted {
				t.Fatalf("the vote at height %d was dropped", height)
			}
			time.Sleep(5 * time.Second)
		}
	})
}
