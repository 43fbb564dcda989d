package byzantine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/agree"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/lab/chaos/harness"
	"tallyglass.example/tallyglass/lab/chaos/organisers"
)

// The deeds of those who attack the registration of draws.
const (
	SecondClaim   = "second-claim" // an honest member checked a block with a rival of a claim in an earlier block
	DroppedClaim  = "dropped-claim"
	CensoredBlock = "censored-block"
	ForgedBlock   = "forged-block"
)

// A rigger is a turncoat that works for the cheating organiser, whose key it has.
type rigger struct {
	*turncoat
	mu      sync.Mutex
	heights map[registry.ID]uint64 // of the first block in which each of the cheat's IDs was seen
	cheats  []registry.Signed      // from those blocks, oldest first
	honest  *registry.Signed       // the last claim that it saw of anybody else
}

func rigging(ctx context.Context, plot harness.Plot, c *member.Config) *rigger {
	r := &rigger{turncoat: turning(ctx, plot, c), heights: map[registry.ID]uint64{}}
	r.hear = func(m wire.Message) bool {
		if candidate, ok := m.(*wire.Candidate); ok {
			r.study(candidate)
		}
		return true
	}
	return r
}

func (r *rigger) parse(c *wire.Candidate) (*agree.Block, error) {
	return agree.ParseBlock(r.config.Chain.CommitteeOfHeight(c.Height), c.Height, c.Block)
}

func (r *rigger) study(c *wire.Candidate) {
	block, err := r.parse(c)
	if err != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, claim := range block.Claims {
		id := claim.ID(r.config.Chain.Hash())
		if claim.IsNotice() {
			continue
		} else if !slices.Equal(claim.Organiser[:], organisers.CheatKey[32:]) {
			r.honest = &claim
		} else if r.heights[id] == 0 {
			r.heights[id], r.cheats = c.Height, append(r.cheats, claim)
		} else if r.heights[id] < c.Height {
			r.note(SecondClaim)
		}
	}
}

// rivals returns new claims for some of the cheat's IDs that blocks hold already: the newest, and any others.
func (r *rigger) rivals(most int) (rivals []registry.Signed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range min(most, len(r.cheats)) {
		claim := r.cheats[len(r.cheats)-1-min(i, 1)*mathrand.IntN(len(r.cheats))].Claim
		if _, err := draw.ParseClaim(beacon.Hash{}, claim.Bytes()); errors.Is(err, draw.ErrParts) {
			claim.Count++ // a batch's receipts fit this too, and get other results; a series becomes senseless
		} else {
			rand.Read(claim.Root[:])
		}
		rivals = append(rivals, claim.Sign(r.config.Chain.Hash(), organisers.CheatKey))
	}
	return rivals
}

// secondClaims keep the beacon going. They add rivals for IDs that are taken to what they offer makers,
// and they spoil the end of all the history that they give, which is where a block's claims are.
func secondClaims(ctx context.Context, plot harness.Plot, c *member.Config) {
	r := rigging(ctx, plot, c)
	honestly := r.say
	r.say = func(message wire.Message, to []int) {
		switch m := message.(type) {
		case *wire.Offer:
			r.act(&wire.Offer{Height: m.Height, Claims: slices.Concat(m.Claims, registry.JoinSigned(r.rivals(8)))}, to...)
		case *wire.History:
			cut := max(0, len(m.Records)-registry.ClaimSize)
			records := slices.Concat(m.Records[:cut], [][]byte{nil, spoil(m.Records[cut:])}[mathrand.IntN(2)])
			r.act(&wire.History{Want: m.Want, First: m.First, Records: records}, to...)
		default:
			honestly(message, to)
		}
	}
}

// drawCensors try everything to keep the honest organiser out. They take its claims from mirrors and drop them,
// and make blocks without them. They offer honest makers junk to fill their blocks, with forgeries among it, again and
// again. The first of them, and every second after it, also makes blocks with claims that must not be vouched for.
func drawCensors(ctx context.Context, plot harness.Plot, c *member.Config) {
	r := rigging(ctx, plot, c)
	r.dropSubmissions()
	forges := slices.Index(plot.Colluders, plot.Self)%2 == 0
	honestly, watching := r.say, r.hear
	r.say = func(message wire.Message, to []int) {
		switch m := message.(type) {
		case *wire.Offer:
			r.floodMakers(m.Height, slices.Clone(to))
		case *wire.Candidate:
			if !forges {
				r.note(CensoredBlock)
				honestly(m, to)
				return
			}
			for _, peer := range to {
				r.note(ForgedBlock)
				r.act(r.forgeBlock(m, peer), peer)
			}
		default:
			honestly(message, to)
		}
	}
	r.hear = func(message wire.Message) bool {
		switch m := message.(type) {
		case *wire.Offer: // its own node is to hear only of junk and rivals
			m.Claims = registry.JoinSigned(append(r.rivals(1), r.junk(registry.MaxClaims/c.Chain.Size()+1)...))
		case *wire.Checked:
			if forges && m.Token != (wire.Token{}) && time.Now().After(r.firstForgery()) {
				c.Log.Error("a member gave a token for a block with bad claims")
				os.Exit(1)
			}
		}
		return watching(message)
	}
}

// firstForgery is a time after which no token can be for a block from before the attack.
func (r *rigger) firstForgery() time.Time {
	return r.config.Chain.Due(Onset + r.config.Chain.RoundsThrough(1))
}

func (r *rigger) junk(count int) (claims []registry.Signed) {
	for range min(count, registry.MaxOffer-1) {
		claims = append(claims, organisers.Junk(r.config.Chain.Hash(), time.Now().Add(-time.Minute)))
	}
	return claims
}

// badClaim returns one that is too early, or another list under somebody else's ID and signature.
func (r *rigger) badClaim(kind int) registry.Signed {
	if kind%2 == 0 {
		return organisers.Junk(r.config.Chain.Hash(), time.Now().AddDate(0, 0, 1))
	}
	forged := r.junk(1)[0]
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.honest != nil {
		forged = *r.honest
	}
	forged.Root[0]++
	return forged
}

// floodMakers sends a full offer many times over. Most are valid in their first places, which are those that crowd others out.
func (r *rigger) floodMakers(height uint64, makers []int) {
	claims := slices.Concat(r.rivals(1), r.junk(registry.MaxOffer))[:registry.MaxOffer-1]
	place := []int{0, 2, len(claims), len(claims)}[mathrand.IntN(4)]
	offer := registry.JoinSigned(slices.Insert(claims, place, r.badClaim(mathrand.Int())))
	for range 8 {
		r.act(&wire.Offer{Height: height, Claims: slices.Concat(offer, offer)}, makers...)
		r.act(&wire.Offer{Height: height, Claims: offer[1:]}, makers...)
		r.act(&wire.Offer{Height: height, Claims: offer}, makers...)
	}
}

// forgeBlock breaks one rule for a block's claims, and another for the next peer.
func (r *rigger) forgeBlock(c *wire.Candidate, peer int) *wire.Candidate {
	block, chain := must(r.parse(c)), r.config.Chain.Hash()
	byID := func(a, b registry.Signed) int { return a.ID(chain).Compare(b.ID(chain)) }
	block.Claims = slices.SortedFunc(slices.Values(r.junk(3)), byID)
	switch peer % 4 {
	case 0, 1:
		block.Claims = slices.SortedFunc(slices.Values(append(block.Claims, r.badClaim(peer))), byID)
	case 2:
		slices.Reverse(block.Claims)
	case 3:
		block.Claims[1] = block.Claims[0]
	}
	return &wire.Candidate{Height: c.Height, Block: block.Bytes()}
}

// dropSubmissions stands between the node and its readers, and tells them that it has taken each claim.
func (r *rigger) dropSubmissions() {
	for _, address := range []*string{&r.config.HTTP, &r.config.Reserved} {
		outer := must(net.Listen("tcp", *address))
		// Nothing else uses this address, so its port stays free until the node takes it.
		inner := must(net.Listen("tcp", fmt.Sprintf("127.2.%d.%d:0", mathrand.IntN(256), 1+mathrand.IntN(254))))
		*address = inner.Addr().String()
		inner.Close()
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: *address})
		proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		go http.Serve(outer, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodPost {
				proxy.ServeHTTP(w, request)
				return
			}
			r.note(DroppedClaim)
			w.WriteHeader(http.StatusAccepted)
		}))
	}
}
