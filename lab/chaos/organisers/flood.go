package organisers

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// overfill is how many times more valid claims a flood sends than the blocks can hold.
const overfill = 4

// A Flood is what came of sending servers too many claims, bad requests and look-ups.
type Flood struct {
	Valid map[int]int `json:"valid"` // how many valid claims got each status; 0 is no answer
	Bad   map[int]int `json:"bad"`   // the same of bad requests and look-ups
	// Blocks says how many of the valid claims each height holds, once [Flood.Count] has looked them up.
	Blocks map[uint64]int `json:"claims_by_height"`

	chain *spec.Chain
	urls  []string
	mu    sync.Mutex
	taken []registry.ID
}

func (f *Flood) String() string {
	return fmt.Sprintf("valid claims by status %v; bad requests and look-ups by status %v; claims by height %v",
		f.Valid, f.Bad, f.Blocks)
}

// RunFlood keeps every block full until ctx ends. Besides, each of so many connections
// sends one bad request or look-up after another, as fast as they are answered.
func RunFlood(ctx context.Context, chain *spec.Chain, urls []string, connections int) *Flood {
	f := &Flood{Valid: map[int]int{}, Bad: map[int]int{}, Blocks: map[uint64]int{}, chain: chain, urls: urls}
	var running sync.WaitGroup
	for i := range connections {
		running.Go(func() { f.pester(ctx, urls[i%len(urls)]) })
	}
	for delay.Sleep(ctx, schedule.Of(chain).Span()/(overfill*registry.MaxClaims)) {
		running.Go(func() { f.fill(ctx) })
	}
	running.Wait()
	return f
}

func (f *Flood) fill(ctx context.Context) {
	claim := Junk(f.chain.Hash(), time.Now().Add(-time.Minute))
	status, _ := send(ctx, http.MethodPost, submission(oneOf(f.urls), claim.Bytes()))
	f.mu.Lock()
	defer f.mu.Unlock()
	f.Valid[status]++
	if status == http.StatusAccepted {
		f.taken = append(f.taken, claim.ID(f.chain.Hash()))
	}
}

func (f *Flood) pester(ctx context.Context, url string) {
	forged, early := Junk(f.chain.Hash(), time.Now()), Junk(f.chain.Hash(), time.Now().AddDate(0, 1, 0))
	for ctx.Err() == nil {
		method, request := http.MethodPost, submission(url, early.Bytes())
		switch rand.IntN(8) {
		case 0:
			request = submission(url, []byte("junk"))
		case 1, 2, 3: // each is new, so that only a check of its signature can refuse it
			binary.BigEndian.PutUint64(forged.Label[:], rand.Uint64())
			request = submission(url, forged.Bytes())
		case 4, 5, 6: // an ID that is in no block takes the longest search, and most of all if its whole window has passed
			old := max(1, time.Since(f.chain.Due(0))-registry.Window*schedule.Of(f.chain).Span())
			var id registry.ID
			binary.BigEndian.PutUint32(id[:], uint32(f.chain.Due(0).Add(rand.N(old)).Unix()/60))
			binary.BigEndian.PutUint64(id[4:], rand.Uint64())
			method, request = http.MethodGet, fmt.Sprint(url, "/v1/draws/", id)
		}
		status, _ := send(ctx, method, request)
		f.mu.Lock()
		f.Bad[status]++
		f.mu.Unlock()
		if status == 0 {
			delay.Sleep(ctx, 100*time.Millisecond)
		}
	}
}

// Count looks up the claims that were taken, to show how full the blocks were. The committee must be the first.
func (f *Flood) Count(ctx context.Context) {
	for i, id := range f.taken {
		_, body := send(ctx, http.MethodGet, fmt.Sprint(f.urls[i%len(f.urls)], "/v1/draws/", id))
		var answer struct{ Stamp spec.Hex }
		_ = json.Unmarshal(body, &answer) // with no stamp, the claim is not counted
		if stamp, err := registry.VerifyStamp(f.chain, id, answer.Stamp); err == nil && stamp.Claim != nil {
			f.Blocks[stamp.Height]++
		}
	}
}
