// Package account says what others may make a member spend, and keeps count of it.
//
// Each seat has one account, of which each of its links has a part. Package mesh charges it for bytes
// and packets, and package inbox for work and for the memory of messages that wait. All strangers
// share one more account. Whoever has spent too much waits or goes unheard, and nobody is banned.
//
//	limits.go     every figure, which docs/SECURITY.md adds up
//	account.go    a seat's account
//	strangers.go  the strangers' account, and who gets a handshake
package account

import (
	"context"
	"sync/atomic"
	"time"
)

// A Part is one of the purposes between which a seat's work and memory are divided. A seat that
// has spent one part still has the others, so an honest seat's questions never cost it a share or a vote.
type Part int

// The parts.
const (
	Shares    Part = iota // opening rounds
	Agreement             // making, ordering and certifying blocks
	Rest                  // history, lineage and operators' requests
	Parts                 // how many there are
)

// An Account is one link's part of its seat's account. It outlasts connections, so that connecting
// again gains nothing. It is safe for concurrent use once it has limits.
type Account struct {
	// A lane is not read while its bytes or its small records are overdrawn.
	Fast, Bulk Lane
	// AtOnce counts the messages that are sent without pacing. They always leave,
	// but while it is overdrawn, questions that would add to them are ignored.
	AtOnce Bucket
	// CatchUp and ThisHeight count those classes of paced messages. While one is overdrawn, its class ranks as history.
	CatchUp, ThisHeight Bucket

	limits atomic.Pointer[Limits]
	work   [Parts]Bucket
	held   [Parts]atomic.Int64

	address            atomic.Uint64 // the hash of the last at which the link's key was proved, or else dialled
	knocks, handshakes Bucket        // begun from that address, and finished from any
}

// A Lane counts what is read from one of a link's two connections.
type Lane struct{ Bytes, Small Bucket }

// SetLimits keeps what has been spent.
func (a *Account) SetLimits(l Limits) {
	a.limits.Store(&l)
	for bucket, rate := range map[*Bucket]Rate{
		&a.Fast.Bytes: l.ReadFast, &a.Bulk.Bytes: l.ReadBulk, &a.Fast.Small: l.Small, &a.Bulk.Small: l.Small,
		&a.AtOnce: l.AtOnce, &a.CatchUp: l.CatchUp, &a.ThisHeight: l.ThisHeight,
		&a.knocks: l.Knocks, &a.handshakes: l.Handshakes,
	} {
		bucket.SetRate(rate)
	}
	for p := range Parts {
		a.work[p].SetRate(l.Work[p])
	}
}

// Limits returns what was last set, which must not be changed.
func (a *Account) Limits() *Limits { return a.limits.Load() }

// Hold counts the memory of a message that is to wait for some work, and reports whether
// there was room. Those that could make their link wait instead may fill only half of it.
func (a *Account) Hold(p Part, size int, canWait bool) bool {
	room := a.Limits().Held[p]
	if canWait {
		room /= 2
	}
	if a.held[p].Add(int64(size)) > int64(room) {
		a.Release(p, size)
		return false
	}
	return true
}

// Release gives back what Hold took.
func (a *Account) Release(p Part, size int) { a.held[p].Add(-int64(size)) }

// AwaitWork waits until the work that was done has been earned, and reports whether ctx has lasted.
func (a *Account) AwaitWork(ctx context.Context, p Part) bool { return a.work[p].Pay(ctx, 0) }

// UntilEarned returns how long AwaitWork would take.
func (a *Account) UntilEarned(p Part) time.Duration { return a.work[p].Overdrawn() }

// ChargeWork counts the time that a message took.
func (a *Account) ChargeWork(p Part, took time.Duration) {
	a.work[p].Spend(min(took, maxWork).Seconds())
}

// Owes returns the work that has been done of late, and is not yet earned.
func (a *Account) Owes(p Part, now time.Time) time.Duration {
	return time.Duration(a.work[p].spentBy(now) * float64(time.Second))
}

// Exhausted reports whether so much is owed that no more work should be done.
func (a *Account) Exhausted(p Part) bool { return a.Owes(p, time.Now()) > savedWork+overdraft }

type key struct{}

// With returns a context for passing on the messages that an account is to pay for.
func With(ctx context.Context, a *Account) context.Context { return context.WithValue(ctx, key{}, a) }

// From returns the account that pays for a message. It is nil if the message came on no link, as in a simulation.
func From(ctx context.Context) *Account {
	a, _ := ctx.Value(key{}).(*Account)
	return a
}
