package ticket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A Checker looks tickets up on one chain. It fetches and verifies each stamp, postmark and round
// once, however many tickets need them. It is safe for concurrent use, and needs no closing.
type Checker struct {
	client *client.Client
	life   context.Context

	// A caller who does not wait must not join one who does, so each kind has its own.
	foundParts, awaitedParts   shared[beacon.DrawID, draw.Parts]
	foundRounds, awaitedRounds shared[uint64, beacon.Round]
	newest, confirmed          shared[struct{}, beacon.Round]
	slips                      shared[slipKey, draw.Parts]
}

// A slipKey has the postmark too, so that a false one changes no verdict on another.
type slipKey struct {
	chain, organiser, root beacon.Hash
	round, first           uint64
	count                  uint32
	postmark               string
}

// NewChecker returns a checker for the client's chain. It fails a ticket of another with [beacon.ErrWrongChain].
func NewChecker(c *client.Client) *Checker { return &Checker{client: c, life: context.Background()} }

// Accept is for a buyer, who pays only if it returns nil. It refuses a ticket whose closing second has passed, by this
// machine's clock or by any server's latest round. It also refuses one of a batch that is not signed, and one of a
// series that is not registered in time for it. For a postmarked one it needs the postmark and a confirmed round.
// A ticket that it has accepted can never be void. See that its organiser and plan are those that you agreed to.
func (k *Checker) Accept(ctx context.Context, t *draw.Ticket) error {
	if t.Slip != nil {
		return k.acceptPostmarked(ctx, t)
	}
	err := t.CheckOffer(k.client.Chain().Hash(), time.Now())
	if err == nil && t.Series != nil {
		err = k.checkRegistered(ctx, t)
	}
	if err != nil {
		return err
	}
	lag, _ := k.clockLag(ctx, k.latest) // a beacon that has halted, or has not begun, proves nothing about the clock
	return cmp.Or(ctx.Err(), checkOpen(t.Code, lag))
}

// acceptPostmarked needs a current and confirmed round, which shows that the postmark's committee had not retired.
func (k *Checker) acceptPostmarked(ctx context.Context, t *draw.Ticket) error {
	parts, err := k.slip(ctx, t)
	if err == nil {
		err = parts.CheckOffer(t, time.Now())
	}
	if err != nil {
		return err
	}
	lag, unheard := k.clockLag(ctx, k.confirmedLatest)
	if err := cmp.Or(ctx.Err(), checkOpen(t.Code, lag)); err != nil {
		return err
	} else if unheard != nil {
		return unconfirmed(unheard)
	}
	return parts.CheckOffer(t, time.Now()) // with the lineage that the round has brought
}

func unconfirmed(why error) error {
	return fmt.Errorf("%w: a postmark needs a current round that most mirrors confirm: %v", client.ErrUnavailable, why)
}

// checkOpen reads the clock, which comes last, since a server may have drawn its answer out.
func checkOpen(code draw.Code, lag time.Duration) error {
	err := code.CheckOpen(time.Now().Add(lag))
	if err != nil && lag > 0 {
		return fmt.Errorf("%w; this machine's clock is at least %v slow", err, lag.Round(time.Millisecond))
	}
	return err
}

// latestWait is short, since a ticket may close within seconds, and a client may wait for confirmations for ever.
const latestWait = 2 * time.Second

// latest asks once for all the tickets that come together.
func (k *Checker) latest(ctx context.Context) (*beacon.Round, error) {
	return k.newest.get(ctx, k.life, struct{}{}, func(ctx context.Context) (*beacon.Round, bool, error) {
		ctx, cancel := context.WithTimeout(ctx, latestWait)
		defer cancel()
		round, err := k.client.Latest(ctx)
		return round, false, err
	})
}

// confirmedLatest is fit to decide a draw, so a server with retired keys cannot give it while the others are down.
func (k *Checker) confirmedLatest(ctx context.Context) (*beacon.Round, error) {
	return k.confirmed.get(ctx, k.life, struct{}{}, func(ctx context.Context) (*beacon.Round, bool, error) {
		ctx, cancel := context.WithTimeout(ctx, latestWait)
		defer cancel()
		round, err := k.client.Latest(ctx)
		if err == nil {
			round, err = k.client.Confirm(ctx, round)
		}
		return round, false, err
	})
}

// clockLag also asks for the latest round, since the client's survey may be ten seconds old.
// Its error says why there is no current one.
func (k *Checker) clockLag(
	ctx context.Context, getLatest func(context.Context) (*beacon.Round, error),
) (lag time.Duration, _ error) {
	surveyed := make(chan time.Duration, 1)
	go func() { surveyed <- k.client.ClockLag(ctx) }()
	latest, err := getLatest(ctx)
	if err == nil {
		lag = time.Until(latest.Due)
	}
	return max(lag, <-surveyed), err
}

// slip verifies a ticket's postmark. If that names an unknown committee, its round's seal brings the lineage.
func (k *Checker) slip(ctx context.Context, t *draw.Ticket) (*draw.Parts, error) {
	if t == nil || t.Slip == nil {
		return draw.ReadSlip(k.client.Chain(), t) // which says what is wrong
	}
	s := t.Slip
	key := slipKey{t.Chain, t.Organiser, s.Root, s.Round, s.First, s.Count, string(s.Postmark)}
	return k.slips.get(ctx, k.life, key, func(ctx context.Context) (*draw.Parts, bool, error) {
		parts, err := draw.ReadSlip(k.client.Chain(), t)
		if !errors.Is(err, beacon.ErrUnknownCommittee) {
			return parts, true, err
		} else if _, err := k.client.Seal(ctx, key.round); err != nil {
			return nil, false, fmt.Errorf("cannot learn which committee holds the ticket's round: %w", err)
		}
		parts, err = draw.ReadSlip(k.client.Chain(), t)
		if errors.Is(err, beacon.ErrUnknownCommittee) {
			err = fmt.Errorf("%w postmark: it is not of the committee that holds its round", beacon.ErrInvalid)
		}
		return parts, true, err
	})
}

func (k *Checker) checkRegistered(ctx context.Context, t *draw.Ticket) error {
	parts, err := k.parts(ctx, t.Code.ID())
	if err != nil {
		return err
	}
	a, err := parts.Answer(draw.Query{Code: t.Code, Ticket: t}, nil)
	if err != nil {
		return err
	} else if a.Status != draw.Registered {
		return fmt.Errorf("%w ticket: its series is not registered for it", beacon.ErrInvalid)
	}
	return nil
}

// Find says what has become of a ticket so far. Until a postmarked one's round, it needs a current, confirmed one.
func (k *Checker) Find(ctx context.Context, q draw.Query) (*draw.Answer, error) {
	return k.answer(ctx, q, k.parts, k.round)
}

// Wait is [Checker.Find], but waits for as long as the ticket is pending, registered or postmarked.
func (k *Checker) Wait(ctx context.Context, q draw.Query) (*draw.Answer, error) {
	return k.answer(ctx, q, k.finalParts, k.awaitRound)
}

func (k *Checker) answer(ctx context.Context, q draw.Query,
	getParts func(context.Context, beacon.DrawID) (*draw.Parts, error),
	getRound func(context.Context, uint64) (*beacon.Round, error),
) (_ *draw.Answer, err error) {
	if err := q.Code.CheckChain(k.client.Chain().Hash()); err != nil {
		return nil, err
	}
	var parts *draw.Parts
	if q.Code.Postmarked() {
		parts, err = k.slip(ctx, q.Ticket)
	} else {
		parts, err = getParts(ctx, q.Code.ID())
	}
	if err != nil {
		return nil, err
	}
	var round *beacon.Round
	if number := parts.RoundOf(q.Code); number != 0 {
		round, err = getRound(ctx, number)
	}
	if err != nil {
		return nil, err
	} else if round == nil && q.Code.Postmarked() {
		if _, unheard := k.confirmedLatest(ctx); unheard != nil { // for the lineage that its own round would bring
			return nil, cmp.Or(ctx.Err(), unconfirmed(unheard))
		}
	}
	return parts.Answer(q, round)
}

func (k *Checker) parts(ctx context.Context, id beacon.DrawID) (*draw.Parts, error) {
	return k.foundParts.get(ctx, k.life, id, func(ctx context.Context) (*draw.Parts, bool, error) {
		stamp, err := k.client.Stamp(ctx, id)
		if err != nil {
			return nil, false, err
		}
		parts, err := draw.ReadParts(k.client.Chain(), stamp)
		return parts, stamp.Final, err
	})
}

func (k *Checker) finalParts(ctx context.Context, id beacon.DrawID) (*draw.Parts, error) {
	return k.awaitedParts.get(ctx, k.life, id, func(ctx context.Context) (*draw.Parts, bool, error) {
		stamp, err := k.finalStamp(ctx, id)
		if err != nil {
			return nil, false, err
		}
		parts, err := draw.ReadParts(k.client.Chain(), stamp)
		return parts, true, err
	})
}

// learn spares the look-up of a final stamp that the client has given.
func (k *Checker) learn(stamp *beacon.Stamp) error {
	parts, err := draw.ReadParts(k.client.Chain(), stamp)
	if err == nil {
		k.awaitedParts.remember(stamp.ID, parts)
	}
	return err
}

// finalStamp looks an ID up whenever a block's first round comes. No round of a block comes before the
// block is sealed, and no draw of a block before its first round, so that is neither too soon nor too late.
func (k *Checker) finalStamp(ctx context.Context, id beacon.DrawID) (*beacon.Stamp, error) {
	var awaited uint64
	for {
		stamp, err := k.client.Stamp(ctx, id)
		switch {
		case errors.Is(err, client.ErrConflict) || (err == nil && stamp.Final):
			return stamp, err
		case err == nil && stamp.Through >= awaited:
			awaited = max(stamp.Through+1, k.client.Chain().EarliestRound(id))
			if _, err := k.client.Wait(ctx, awaited); err != nil {
				return nil, err
			}
		case !delay.Sleep(ctx, min(time.Second, k.client.Chain().Period())): // the servers are behind, or have failed
			return nil, ctx.Err()
		}
	}
}

// round returns nil if the round has not come.
func (k *Checker) round(ctx context.Context, number uint64) (*beacon.Round, error) {
	return k.foundRounds.get(ctx, k.life, number, func(ctx context.Context) (*beacon.Round, bool, error) {
		round, err := k.client.Get(ctx, number)
		if errors.Is(err, client.ErrNotYet) || errors.Is(err, client.ErrOverdue) {
			return nil, false, nil
		} else if err == nil {
			round, err = k.client.Confirm(ctx, round)
		}
		return round, true, err
	})
}

func (k *Checker) awaitRound(ctx context.Context, number uint64) (*beacon.Round, error) {
	return k.awaitedRounds.get(ctx, k.life, number, func(ctx context.Context) (*beacon.Round, bool, error) {
		round, err := k.client.Wait(ctx, number)
		if err == nil {
			round, err = k.client.Confirm(ctx, round)
		}
		return round, true, err
	})
}
