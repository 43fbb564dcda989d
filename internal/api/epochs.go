package api

import (
	"fmt"
	"slices"
	"time"

	"github.com/valyala/fasthttp"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/store"
)

const maxSealBytes = 2 << 20

// SealsPerAnswer returns the greatest count that /v1/seals takes on a chain.
func SealsPerAnswer(c *beacon.Chain) uint64 {
	return uint64(min(MaxSeals, max(1, maxSealBytes/c.SealSize())))
}

func (d *door) getEpoch(ctx *fasthttp.RequestCtx, name []byte, part string) error {
	var render func(epoch uint64, binary bool) (*document, error)
	switch part {
	case "seal":
		render = d.renderSeal
	case "commitments":
		render = d.renderCommitments
	case "shares":
		render = d.renderShares
	default:
		return errNoRoute
	}
	epoch, err := parseNumber("an epoch", name, 0, d.Chain.EpochOf(d.Chain.LastRound()))
	if err != nil {
		return err
	}
	q, err := parseQuery(ctx, waitParameter)
	if err != nil {
		return err
	}
	if err := d.awaitSeal(d.Chain.HeightOf(epoch), q.wait); err != nil {
		return err
	}
	binary := wantsBinary(ctx)
	return d.sendLarge(ctx, cacheForever, func() (*document, error) { return render(epoch, binary) })
}

func (s *server) awaitSeal(height uint64, wait time.Duration) error {
	if s.await(wait, func(h store.Head) bool { return h.Sealed >= height }) {
		return nil
	}
	first := s.Chain.FirstEpoch(height)
	earliest := s.Chain.Due(s.Chain.FirstRound(first)).Add(-time.Duration(s.Chain.LookaheadMS) * time.Millisecond)
	return s.notYet(fmt.Sprintf("height %d, from epoch %d on, is not sealed yet", height, first), earliest)
}

func (s *server) renderSeal(epoch uint64, binary bool) (*document, error) {
	seal, err := s.Store.Seal(s.Chain.HeightOf(epoch))
	if err != nil {
		return nil, err
	} else if binary {
		return newDocument(seal.Bytes(), Binary), nil
	}
	return newDocument(seal.JSON(), typeJSON), nil
}

// renderCommitments has only a binary form: a transcript is the readable one.
func (s *server) renderCommitments(epoch uint64, _ bool) (*document, error) {
	commitments, err := s.Store.Commitments(epoch)
	if err != nil {
		return nil, lacking(err)
	}
	return newDocument(commitments, Binary), nil
}

func (s *server) renderShares(epoch uint64, binary bool) (*document, error) {
	shares, err := s.Store.Shares(epoch)
	if err != nil {
		return nil, lacking(err)
	} else if binary {
		return newDocument(slices.Concat(shares.Commitments, shares.Encrypted), Binary), nil
	}
	return newDocument(s.Chain.SharesJSON(shares), typeJSON), nil
}

// getSeals serves mirrors seals by height, in bulk and as soon as they exist.
func (d *door) getSeals(ctx *fasthttp.RequestCtx) error {
	q, err := parseQuery(ctx, fromParameter|countParameter|waitParameter)
	if err != nil {
		return err
	}
	most := SealsPerAnswer(d.Chain)
	last, err := q.span(d.Chain.HeightOf(d.Chain.EpochOf(d.Chain.LastRound())), most, most)
	if err != nil {
		return err
	}
	if err := d.awaitSeal(q.from, q.wait); err != nil {
		return err
	}
	last, caching := clip(last, d.Store.Head().Sealed)
	return d.sendLarge(ctx, caching, func() (*document, error) {
		body := make([]byte, 0, int(last-q.from+1)*d.Chain.SealSize())
		for height := q.from; height <= last; height++ {
			seal, err := d.Store.Seal(height)
			if err != nil {
				return nil, err
			}
			body = append(body, seal.Bytes()...)
		}
		return newDocument(body, Binary), nil
	})
}

// fewOpenings are sent without queueing behind large reads: that is how the
// newest round reaches the mirrors below this server.
const fewOpenings = 64

// getOpenings serves all that a holder of the seals lacks: 48 bytes a round.
func (d *door) getOpenings(ctx *fasthttp.RequestCtx) error {
	q, err := parseQuery(ctx, fromParameter|countParameter|waitParameter)
	if err != nil {
		return err
	}
	last, err := q.span(d.Chain.LastRound(), MaxOpenings, MaxOpenings)
	if err != nil {
		return err
	}
	if err := d.awaitRound(q.from, q); err != nil {
		return err
	}
	head := d.Store.Head().Round
	last, caching := clip(last, head)
	var doc *document
	render := func() error {
		openings, err := d.Store.Openings(q.from, last)
		body := make([]byte, 0, len(openings)*len(beacon.Opening{}))
		for _, opening := range openings {
			body = append(body, opening[:]...)
		}
		doc = newDocument(body, Binary)
		return err
	}
	if head-q.from >= fewOpenings {
		return d.sendLarge(ctx, caching, func() (*document, error) { err := render(); return doc, err })
	}
	if err := d.read(render); err != nil {
		return err
	}
	doc.send(ctx, caching)
	return nil
}
