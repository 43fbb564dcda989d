package main

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	organiserPatience = 5 * time.Second // with one server, before it tries another
	lookUpPause       = time.Second

	noMethod      = 0 // as a claim's first number, it makes the claim senseless
	methodWinners = 1
)

// An organiser holds one draw. It makes its claims from the documents, and speaks plain HTTP.
type organiser struct {
	id    drawID
	key   ed25519.PrivateKey
	terms []byte
}

// draws lists the organisers whose claims some client has seen confirmed.
type draws struct {
	sync.Mutex
	confirmed []*organiser
}

func (d *draws) list() []*organiser {
	d.Lock()
	defer d.Unlock()
	return slices.Clone(d.confirmed)
}

func randomBytes(random *rand.Rand, n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

// newOrganiser picks a closing time that is past, or as soon as possible, or so far off that no block can hold the claim yet.
func (r *readers) newOrganiser(random *rand.Rand, method byte) *organiser {
	ahead := []time.Duration{-time.Minute, 0, 0, r.chain.lookahead}[random.IntN(4)]
	wait := []uint32{0, 0, random.Uint32N(40)}[random.IntN(3)]
	o := &organiser{key: ed25519.NewKeyFromSeed(randomBytes(random, ed25519.SeedSize))}
	o.terms = slices.Clone(o.key.Public().(ed25519.PublicKey))
	o.terms = binary.BigEndian.AppendUint32(o.terms, uint32(time.Now().Add(ahead).Unix()/60+1))
	o.terms = binary.BigEndian.AppendUint32(o.terms, wait)
	o.terms = append(o.terms, randomBytes(random, 32)...)
	o.terms = append(o.terms, method, 3) // three winners, and no alternates
	o.terms = append(o.terms, make([]byte, termsSize-len(o.terms))...)
	o.id = r.chain.idOf(o.terms)
	return o
}

// newClaim signs the organiser's terms with a list that it has not used before.
func (o *organiser) newClaim(c *chain, random *rand.Rand) []byte {
	const entrants = 100
	claim := slices.Concat(o.terms, randomBytes(random, countAt-termsSize))
	claim = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(claim, entrants), entrants)
	return append(claim, ed25519.Sign(o.key, c.hash("claim", claim))...)
}

// organise begins draws at a steady rate. Of every ten, one is sent as rivals, one is senseless,
// and one is sent with a false signature alone. Old draws are looked up and contested as it goes.
func (r *readers) organise(ctx context.Context, o options) {
	random := rand.New(rand.NewPCG(o.seed, 2))
	for count := 0; ctx.Err() == nil; count++ {
		own := rand.New(rand.NewPCG(random.Uint64(), 3))
		method, rivals := byte(methodWinners), 1
		switch count % 10 {
		case 1:
			rivals = o.rivals
		case 4:
			method = noMethod
		}
		organiser := r.newOrganiser(own, method)
		claims := make([][]byte, rivals)
		for i := range claims {
			claims[i] = organiser.newClaim(r.chain, own)
		}
		if count%10 == 7 {
			claims[0][claimSize] ^= 1
			r.running.Go(func() { r.forge(ctx, organiser.id, claims[0], own) })
		} else {
			r.running.Go(func() { r.register(ctx, organiser, claims, own) })
		}
		for range 4 {
			server := r.randomServer(random)
			r.running.Go(func() { r.contest(ctx, server) })
			sleep(ctx, time.Minute/time.Duration(4*o.draws))
		}
	}
}

// askBriefly is for organisers, who turn to another server when one is slow.
func (r *readers) askBriefly(ctx context.Context, rd read) (int, []byte) {
	ctx, cancel := context.WithTimeout(ctx, organiserPatience)
	defer cancel()
	return r.ask(ctx, rd)
}

// handIn sends each claim to a server of its own choice, all at once. It reports whether any server had a use for one.
func (r *readers) handIn(ctx context.Context, id drawID, claims [][]byte, random *rand.Rand) bool {
	statuses := make([]int, len(claims))
	var senders sync.WaitGroup
	for i, claim := range claims {
		rd := read{Server: r.randomServer(random), Ask: askRegister, ID: id, Claim: claim}
		senders.Go(func() { statuses[i], _ = r.askBriefly(ctx, rd) })
	}
	senders.Wait()
	return slices.ContainsFunc(statuses, func(status int) bool {
		return status == http.StatusAccepted || status == http.StatusConflict || status == http.StatusTooEarly
	})
}

// register does as the documents say: it sends its claims again for each block, until a look-up is final.
func (r *readers) register(ctx context.Context, o *organiser, claims [][]byte, random *rand.Rand) {
	var sent time.Time
	var sealed uint64
	for ; ctx.Err() == nil; sleep(ctx, lookUpPause) {
		if time.Since(sent) >= r.chain.blockTime() && r.handIn(ctx, o.id, claims, random) {
			sent = time.Now()
		}
		var answer drawAnswer
		_, body := r.askBriefly(ctx, read{Server: r.chain.size + random.IntN(mirrors), Ask: askDraw, ID: o.id})
		if json.Unmarshal(body, &answer) != nil {
			continue
		}
		if answer.Status != "pending" {
			r.draws.Lock()
			defer r.draws.Unlock()
			r.draws.confirmed = append(r.draws.confirmed, o)
			return
		}
		height := r.chain.stampHeight(answer.Stamp)
		if height > sealed && sealed > 0 {
			sent = time.Time{}
		}
		sealed = max(sealed, height)
	}
}

// forge sends a claim that its organiser never signed, and looks for it over the next three blocks.
func (r *readers) forge(ctx context.Context, id drawID, claim []byte, random *rand.Rand) {
	for range 3 {
		r.handIn(ctx, id, [][]byte{claim}, random)
		sleep(ctx, r.chain.blockTime())
		r.askBriefly(ctx, read{Server: r.randomServer(random), Ask: askDraw, ID: id})
	}
}

// contest looks up the newest confirmed draw and one other, and plays their organisers, who would
// like a different result. A server that has lost its history may well accept their new lists.
func (r *readers) contest(ctx context.Context, server int) {
	confirmed := r.draws.list()
	if len(confirmed) == 0 {
		return
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), 4)) // which draws are confirmed depends on timing in any case
	for _, o := range []*organiser{confirmed[len(confirmed)-1], confirmed[random.IntN(len(confirmed))]} {
		r.askBriefly(ctx, read{Server: server, Ask: askDraw, ID: o.id})
		r.askBriefly(ctx, read{Server: server, Ask: askRegister, ID: o.id, Claim: o.newClaim(r.chain, random)})
	}
}
