// Package organisers plays those who register draws: one who is honest, one who cheats, and
// a crowd that floods. What the first two send and get goes into a history, for package check.
package organisers

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/lab/check/history"
)

// The organisers' keys. Attackers may sign with the cheat's, and never with the honest one.
var (
	honestKey = chaintest.OrganiserKey("honest")
	CheatKey  = chaintest.OrganiserKey("cheat")
)

// WithKey returns the shipped library's organiser for a key.
func WithKey(key ed25519.PrivateKey) *draw.Organiser {
	return chaintest.Must(draw.ParseOrganiser(fmt.Appendf(nil, `{"organiser":"%x","seed":"%x"}`, key.Public(), key.Seed())))
}

// Listing returns the flags with which a member or a mirror serves both organisers first.
func Listing() []string {
	return []string{fmt.Sprintf("--organiser=%x", honestKey.Public()), fmt.Sprintf("--organiser=%x", CheatKey.Public())}
}

const (
	plansPerBlock = 6
	cheatEvery    = 3 // of so many plans, one is the cheat's
	// ClientName is what the history calls the shipped client, with which the organisers register.
	ClientName = "organiser"
)

// Organisers register plans at some mirrors, and look them up there and at some members.
type Organisers struct {
	History *history.History

	chain    *beacon.Chain
	schedule schedule.Schedule
	mirrors  []history.Reader
	servers  []history.Reader // the mirrors, and then the members
	clients  []*client.Client // each tries another mirror first

	running sync.WaitGroup
	begun   atomic.Int64
	waiting atomic.Int64
}

// New returns organisers that have yet to do anything. There must be a mirror.
func New(chain *spec.Chain, h *history.History, mirrors, members []history.Reader) *Organisers {
	o := &Organisers{
		History: h, chain: chaintest.Must(beacon.ParseInfo(chain.Info())), schedule: schedule.Of(chain),
		mirrors: mirrors, servers: slices.Concat(mirrors, members),
	}
	var urls []string
	for _, mirror := range mirrors {
		urls = append(urls, mirror.URL)
	}
	for i := range urls {
		o.clients = append(o.clients, chaintest.Must(client.New(o.chain, slices.Concat(urls[i:], urls[:i]))))
	}
	return o
}

// Waiting returns how many plans have been begun, and are not confirmed.
func (o *Organisers) Waiting() int { return int(o.waiting.Load()) }

// Wait returns when every plan is confirmed, or has been given up because its context ended.
func (o *Organisers) Wait() { o.running.Wait() }

// Keep begins new plans at random moments until stop is closed. Each is pursued until it is confirmed or ctx ends.
func (o *Organisers) Keep(ctx context.Context, stop <-chan struct{}) {
	o.running.Go(func() {
		var ids []string
		for {
			select {
			case <-ctx.Done():
				return
			case <-stop:
				return
			case <-time.After(rand.N(2 * o.schedule.Span() / plansPerBlock)):
			}
			if len(ids)%cheatEvery == cheatEvery-1 {
				ids = append(ids, o.Rivals(ctx, 2))
			} else {
				ids = append(ids, o.register(ctx, o.clients[len(ids)%len(o.clients)], o.sign(honestKey, o.terms(), 0), nil))
			}
			for _, id := range []string{oneOf(ids), oneOf(ids[max(0, len(ids)-2*plansPerBlock):])} {
				o.running.Go(func() { oneOf(o.servers).LookUp(ctx, id) })
			}
		}
	})
}

func oneOf[T any](choices []T) T { return choices[rand.IntN(len(choices))] }

// Rivals has the cheat send many plans for one ID at once, through each mirror in turn, and returns that ID.
// When one is confirmed, and again when the value is known, the cheat tries to put yet another in its place.
func (o *Organisers) Rivals(ctx context.Context, count int) (id string) {
	terms := o.terms()
	for list := 1; list < count; list++ {
		plan := o.sign(CheatKey, terms, list)
		o.running.Go(func() { o.post(ctx, plan, o.mirrors[list%len(o.mirrors)]) })
	}
	return o.register(ctx, o.clients[0], o.sign(CheatKey, terms, 0), func(stamp *beacon.Stamp) {
		o.post(ctx, o.sign(CheatKey, terms, count), oneOf(o.mirrors), oneOf(o.servers))
		if delay.Sleep(ctx, time.Until(o.chain.Due(stamp.Round+1))) {
			o.post(ctx, o.sign(CheatKey, terms, count+1), oneOf(o.mirrors), oneOf(o.servers))
		}
	})
}

// terms are a new draw's. One in two closed minutes ago, as a lotto's has, and the rest as soon as can be.
func (o *Organisers) terms() draw.Terms {
	number := o.begun.Add(1)
	closes := time.Now().Add(-2 * time.Minute).Truncate(time.Minute)
	if number%2 == 0 {
		closes = draw.Soonest(o.chain, time.Now())
	}
	return draw.Terms{Rules: draw.Rules{Method: draw.Winners, Count: 3}, Name: fmt.Sprint(number), Closes: closes}
}

type signedPlan struct {
	history.Plan
	claim []byte
}

// sign makes a plan, with a list that has so many entrants beyond the least.
func (o *Organisers) sign(key ed25519.PrivateKey, terms draw.Terms, more int) signedPlan {
	var names strings.Builder
	for i := range 10 + more {
		fmt.Fprintln(&names, "entrant", i)
	}
	list := chaintest.Must(draw.ReadList(strings.NewReader(names.String()), draw.Layout{Format: draw.Text}))
	organiser := WithKey(key)
	plan := chaintest.Must(organiser.Plan(o.chain, terms, list))
	recorded := history.Plan{Draw: plan.ID().String(), Hash: spec.Hash(plan.Hash()), Cheat: key.Equal(CheatKey)}
	return signedPlan{recorded, chaintest.Must(organiser.Sign(plan))}
}

func (o *Organisers) begin(p signedPlan) {
	p.Began = time.Now()
	o.History.AddPlan(p.Plan)
}

// register leaves a plan to the shipped client, and returns its ID. It calls then, unless that is nil, with the stamp.
func (o *Organisers) register(ctx context.Context, c *client.Client, p signedPlan, then func(*beacon.Stamp)) string {
	o.waiting.Add(1)
	o.begin(p)
	o.running.Go(func() {
		read := history.Read{Server: ClientName, Document: history.Draw, Draw: p.Draw, Asked: time.Now(), Status: http.StatusOK}
		stamp, err := c.Register(ctx, p.claim)
		if err != nil {
			return // it is still waiting
		}
		read.Answered = time.Now()
		o.History.AddRead(read, history.Registration(stamp.Bytes()))
		o.waiting.Add(-1)
		if then != nil {
			then(stamp)
		}
	})
	return p.Draw
}

// post sends a plan once to each server, and does not mind what becomes of it.
func (o *Organisers) post(ctx context.Context, p signedPlan, to ...history.Reader) {
	o.begin(p)
	for _, server := range to {
		send(ctx, http.MethodPost, submission(server.URL, p.claim))
	}
}

func submission(server string, claim []byte) string {
	return fmt.Sprintf("%s/v1/draws?claim=%x", server, claim)
}

var connections = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 12}}

// send returns the status 0 if no answer came.
func send(ctx context.Context, method, url string) (status int, body []byte) {
	response, err := connections.Do(chaintest.Must(http.NewRequestWithContext(ctx, method, url, nil)))
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	body, _ = io.ReadAll(response.Body) // a short one fails whatever check it gets
	return response.StatusCode, body
}

// Junk returns a valid claim under a key that nobody lists, and that has never been used.
func Junk(chain spec.Hash, closes time.Time) registry.Signed {
	return chaintest.Claim(chain, fmt.Sprint(rand.Uint64()), "junk", closes, "")
}
