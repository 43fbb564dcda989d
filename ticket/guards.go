package ticket

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/client"
)

// An office sells only while it has reason to think that the ticket will be registered.
const (
	// silence is how old, beyond two periods, the newest round that the office has heard of may be.
	silence = 15 * time.Second
	// pulseWait is how long sales wait for the mirrors, when the office has heard nothing for that long.
	pulseWait = 5 * time.Second
	// patience is for how many blocks, beyond silence, a claim may fail to show in one.
	patience = 8
	// mostUnstampedFull is how many claims may await their stamps before a batch that can take no more stops the sales.
	mostUnstampedFull = 6
	// mostUnconfirmed bounds the batches that stay in memory while too few mirrors confirm their stamps.
	mostUnconfirmed = 256
)

var errStalled = fmt.Errorf("%w: saving the plan took too long", ErrBusy)

// A pulse is what an office has heard of the beacon. It is under the office's lock.
type pulse struct {
	round  uint64
	err    error           // of the last question
	asking context.Context // while one is open; it ends when sales have waited enough
}

// checkPulse fails in a copy, if no mirror answers, if the beacon has halted, or if this machine's clock is far out.
func (o *Office) checkPulse() error {
	asking, err := o.takePulse()
	if err != nil && asking != nil {
		<-asking.Done()
		_, err = o.takePulse()
	}
	return err
}

// takePulse asks again well before the last answer is too old, so that a busy office's sales never wait.
func (o *Office) takePulse() (asking context.Context, _ error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ctx.Err() != nil {
		return nil, ErrClosed
	} else if o.copied != nil {
		return nil, o.copied
	}
	chain, p := o.client.Chain(), &o.pulse
	current := chain.RoundAt(time.Now())
	gap := chain.Due(current+1).Sub(chain.Due(p.round+1)).Abs() - 2*chain.Period()
	if gap > silence/3 && p.asking == nil {
		var answered context.CancelFunc
		p.asking, answered = context.WithTimeout(o.ctx, pulseWait)
		o.work.Go(func() {
			defer answered()
			o.askForPulse()
		})
	}
	if gap <= silence {
		return nil, nil
	} else if p.err != nil {
		return p.asking, fmt.Errorf("%w: its mirrors give no current round: %v", ErrBusy, p.err)
	}
	return p.asking, fmt.Errorf("%w: round %d is due by this machine's clock, and the last from its mirrors is %d",
		ErrBusy, current, p.round)
}

func (o *Office) askForPulse() {
	ctx, cancel := context.WithTimeout(o.ctx, silence)
	defer cancel()
	round, err := o.client.Latest(ctx)
	if stale, ok := errors.AsType[*client.StaleError](err); ok {
		round = stale.Round
	}
	o.mu.Lock()
	o.pulse.err, o.pulse.asking = err, nil
	if round != nil {
		o.pulse.round = round.Number
	}
	o.mu.Unlock()
	if err == nil {
		_, _ = o.client.Lookahead(ctx) // a motion may have changed it; the next pulse asks again
	}
}

// checkBacklog fails if claims are not getting through, though rounds may be. It needs the office's lock.
func (o *Office) checkBacklog(needsCut bool) error {
	for b := range o.unstamped {
		if !b.seen.Load() && time.Now().After(b.overdue) {
			return fmt.Errorf("%w: its claim %v has not reached a block", ErrBusy, b.id)
		}
	}
	if (needsCut && len(o.unstamped) >= mostUnstampedFull) || len(o.unstamped) >= mostUnconfirmed {
		return fmt.Errorf("%w: too many draws are waiting for a block", ErrBusy)
	}
	return nil
}
