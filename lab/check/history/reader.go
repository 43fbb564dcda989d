package history

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// A Reader asks one server for things, and records all that happens. It verifies
// nothing, so it takes next to no time from what it measures.
type Reader struct {
	History *History
	Chain   *spec.Chain
	Server  string // its name in the history
	URL     string
}

const (
	patience = 10 * time.Second // for an answer, beyond any wait
	longPoll = 20 * time.Second
	retry    = 50 * time.Millisecond
	maxBody  = 64 << 20
)

var connections = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 8, DisableCompression: true}}

// Ask makes one request, which the server may hold for wait, and returns its status.
func (r Reader) Ask(ctx context.Context, d Document, round uint64, wait time.Duration) int {
	url := r.URL + r.path(d, round)
	if wait > 0 {
		url += "?wait=" + wait.String()
	}
	status, _ := r.ask(ctx, Read{Document: d, Round: round}, url, wait)
	return status
}

// LookUp asks what has become of a draw's ID, and reports whether the server says that it has a plan.
func (r Reader) LookUp(ctx context.Context, id string) (registered bool) {
	_, body := r.ask(ctx, Read{Document: Draw, Draw: id}, r.URL+"/v1/draws/"+id, 0)
	return saysRegistered(body)
}

// LookUpAlone is [Reader.LookUp] for a server that is cut off from the beacon. That cannot know whether an overdue
// round is out, and so sends the stamp in a refusal. This records it as a registration, unless it had served the round.
func (r Reader) LookUpAlone(ctx context.Context, id string) (registered bool) {
	read := Read{Server: r.Server, Document: Draw, Draw: id, Asked: time.Now()}
	status, body := get(ctx, r.URL+"/v1/draws/"+id, patience)
	var refusal struct{ Stamp spec.Hex }
	if status == http.StatusServiceUnavailable && json.Unmarshal(body, &refusal) == nil {
		parsed, _ := registry.ParseID(id) // if it is none, no stamp verifies
		stamp, err := registry.VerifyStamp(r.Chain, parsed, refusal.Stamp)
		if err == nil && stamp.Round > r.History.NewestAt(r.Server) && stamp.Round <= r.Chain.RoundAt(time.Now()) {
			status, body = http.StatusOK, Registration(refusal.Stamp)
		}
	}
	read.Status, read.Answered = status, time.Now()
	r.History.AddRead(read, body)
	return saysRegistered(body)
}

// Registration returns an answer which says that a stamp proves a plan.
func Registration(stamp []byte) []byte {
	return fmt.Appendf(nil, `{"status":"registered","stamp":"%x"}`, stamp)
}

func saysRegistered(body []byte) bool {
	var answer struct{ Status string }
	_ = json.Unmarshal(body, &answer) // the checker finds fault with the answer
	return answer.Status == "registered" || answer.Status == "drawn"
}

func (r Reader) ask(ctx context.Context, read Read, url string, wait time.Duration) (status int, body []byte) {
	read.Server, read.Asked = r.Server, time.Now()
	status, body = get(ctx, url, wait+patience)
	read.Status, read.Answered = status, time.Now()
	if status != 0 || ctx.Err() == nil {
		r.History.AddRead(read, body)
	}
	return status, body
}

func (r Reader) path(d Document, round uint64) string {
	switch d {
	case Latest:
		return "/v1/rounds/latest"
	case Transcript:
		return fmt.Sprintf("/v1/rounds/%d/transcript", round)
	case Range:
		return fmt.Sprintf("/v1/rounds?from=%d&count=%d", round, RangeSize)
	case Lineage:
		return fmt.Sprintf("/v1/lineage?from=%d&changes=true", round)
	case Shares:
		return fmt.Sprintf("/v1/epochs/%d/shares", r.Chain.EpochOf(round))
	}
	return fmt.Sprintf("/v1/rounds/%d", round)
}

func get(ctx context.Context, url string, timeout time.Duration) (status int, body []byte) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil
	}
	response, err := connections.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxBody)); err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}

// Follow waits for each round in turn, from first through last or until ctx ends.
func (r Reader) Follow(ctx context.Context, first, last uint64) {
	for round := first; round <= last && ctx.Err() == nil; {
		if r.Ask(ctx, Round, round, longPoll) == http.StatusOK {
			round++
		} else {
			delay.Sleep(ctx, 2*retry)
		}
	}
}

// Probe asks for past, present and future things at random, about once an
// interval, until ctx ends.
func (r Reader) Probe(ctx context.Context, random *rand.Rand, interval time.Duration) {
	for delay.Sleep(ctx, time.Duration(random.Int64N(int64(2*interval)))) {
		newest := r.History.Newest()
		past := 1 + random.Uint64N(max(1, newest))
		future := max(newest, r.Chain.RoundAt(time.Now())) + 1 + random.Uint64N(3)
		// A large document takes the checker long, so all probes ask for the same few.
		landmark := 1 + (past-1)/64*64
		switch choice := random.IntN(20); {
		case choice < 6:
			r.Ask(ctx, Latest, 0, 0)
		case choice < 12:
			r.Ask(ctx, Round, past, 0)
		case choice < 15:
			r.Ask(ctx, Round, future, time.Millisecond)
		case choice < 16:
			r.Ask(ctx, Transcript, future, time.Millisecond)
		case choice < 18:
			r.Ask(ctx, Range, past, 0)
		case choice < 19 || random.IntN(8) > 0:
			r.Ask(ctx, Transcript, landmark, 0)
		default:
			r.Ask(ctx, Shares, landmark, 0)
		}
	}
}

// WatchLineage asks for the handovers from the newest that the Chain has, and from an
// earlier one, once an interval until ctx ends. Whoever owns the Chain must extend it.
func (r Reader) WatchLineage(ctx context.Context, random *rand.Rand, interval time.Duration) {
	for delay.Sleep(ctx, time.Duration(random.Int64N(int64(2*interval)))) {
		newest := max(1, r.Chain.Newest().Number)
		r.Ask(ctx, Lineage, newest, 0)
		r.Ask(ctx, Lineage, 1+random.Uint64N(newest), 0)
	}
}

// ReadLineage asks for every handover that the server has, for a history whose Chain nobody extends.
func (r Reader) ReadLineage(ctx context.Context) {
	for from, more := uint64(1), true; more; from++ {
		_, body := r.ask(ctx, Read{Document: Lineage, Round: from}, r.URL+r.path(Lineage, from), 0)
		var lineage struct{ Handovers []string }
		_ = json.Unmarshal(body, &lineage) // the checker finds fault with the answer
		more = len(lineage.Handovers) > 0
	}
}

// Reread claims that the server holds every round and every registered plan seen so far, and asks
// for each until it comes or the time is up.
func (r Reader) Reread(ctx context.Context, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	r.History.AddClaim(Claim{Duty: Holds, Server: r.Server, From: time.Now()})
	last := r.History.Newest() + 1 // a probe may have seen one more than any follower
	for round := uint64(1); round <= last && ctx.Err() == nil; {
		if r.Ask(ctx, Round, round, 0) == http.StatusOK {
			round++
		} else {
			delay.Sleep(ctx, 4*retry)
		}
	}
	// These are listed last, since an answer from just before the claim is recorded a moment after it.
	for _, id := range r.History.Registered() {
		for !r.LookUp(ctx, id) && delay.Sleep(ctx, 4*retry) {
		}
	}
}
