package account

import (
	"context"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/sys/delay"
)

// minPause is the least that anybody waits for a bucket, since waking up is work too.
const minPause = 20 * time.Millisecond

// A Rate is how fast something is earned, and how much of it may be saved up.
type Rate struct{ PerSecond, Saved float64 }

// A Bucket holds what has been earned at some rate. It may be overdrawn, since the cost of
// a message is often known only afterwards. It is safe for concurrent use once it has a rate.
type Bucket struct {
	mu      sync.Mutex
	rate    Rate
	spent   float64 // overdrawn when above what may be saved
	updated time.Time
}

// SetRate keeps what has been spent.
func (b *Bucket) SetRate(r Rate) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rate = r
}

// earn needs the lock.
func (b *Bucket) earn() {
	now := time.Now()
	b.spent = max(0, b.spent-now.Sub(b.updated).Seconds()*b.rate.PerSecond)
	b.updated = now
}

// Spend takes an amount, or gives it back if it is negative. It returns how long the bucket will stay overdrawn.
func (b *Bucket) Spend(amount float64) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.earn()
	b.spent = max(0, b.spent+amount)
	return time.Duration(max(0, b.spent-b.rate.Saved) / b.rate.PerSecond * float64(time.Second))
}

// Overdrawn returns how long the bucket will stay overdrawn.
func (b *Bucket) Overdrawn() time.Duration { return b.Spend(0) }

// Pay spends an amount, and waits until that has been earned. It reports whether ctx has lasted.
func (b *Bucket) Pay(ctx context.Context, amount float64) bool {
	wait := b.Spend(amount)
	return wait == 0 || delay.Sleep(ctx, max(wait, minPause))
}

// Await waits until the bucket is not overdrawn, however many others spend from it meanwhile.
// It reports whether ctx has lasted.
func (b *Bucket) Await(ctx context.Context) bool {
	for b.Overdrawn() > 0 {
		if !b.Pay(ctx, 0) {
			return false
		}
	}
	return true
}

// take spends one, unless that would leave less than some part of what may be saved.
func (b *Bucket) take(reserved float64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.earn()
	if b.spent+1 > (1-reserved)*b.rate.Saved {
		return false
	}
	b.spent++
	return true
}

// spentBy returns what has been spent, and will not have been earned again at a moment.
func (b *Bucket) spentBy(now time.Time) float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(0, b.spent-now.Sub(b.updated).Seconds()*b.rate.PerSecond)
}

// LimitOverdraft cuts the overdraft down to limit.
func (b *Bucket) LimitOverdraft(limit float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = min(b.spent, b.rate.Saved+limit)
}

// Suspend leaves the bucket overdrawn for at least d.
func (b *Bucket) Suspend(d time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.earn()
	b.spent = max(b.spent, b.rate.Saved+d.Seconds()*b.rate.PerSecond)
}
