package api

import (
	"fmt"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/store"
)

func (s *server) getSeal(req *request) error {
	epoch, err := s.awaitEpoch(req, sealed)
	if err != nil {
		return err
	}
	height, binary := s.Chain.HeightOf(epoch), req.wantsBinary()
	if s.isPast(history.Seals, height) {
		seal, err := s.pastSeal(req, height)
		if err != nil {
			return err
		}
		render := func() (*httpd.Document, error) { return sealDocument(seal, binary), nil }
		return s.sendOfBlocks(req, httpd.SharedBody{Kind: "seal", Number: height, Binary: binary, Render: render}, true)
	}
	shared := httpd.SharedBody{
		Kind: "seal", Number: height, Binary: binary,
		Keep: true,
		// Clients accept no round without its seal, so a full queue must not hold up the newest.
		Urgent: s.Chain.RoundsThrough(height) >= s.Store.Head().Round,
		Render: func() (*httpd.Document, error) { return s.renderSeal(epoch, binary) },
	}
	// The next block picks this one's certificates, and a seal holds that block's first header.
	return s.sendOfBlocks(req, shared, s.settled(height+1))
}

func (s *server) getShares(req *request) error {
	epoch, err := s.awaitEpoch(req, certified)
	if err != nil {
		return err
	}
	s.recall(req, history.Commitments, epoch, epoch)
	s.recall(req, history.Shares, epoch, epoch)
	binary := req.wantsBinary()
	render := func() (*httpd.Document, error) { return s.renderShares(epoch, binary) }
	shared := httpd.SharedBody{Kind: "shares", Number: epoch, Binary: binary, Render: render}
	return s.sendOfBlocks(req, shared, s.settled(s.Chain.HeightOf(epoch)))
}

// A stage is a step in the life of a block: it is certified first, and sealed when the next one is certified.
type stage struct {
	name   string
	newest func(store.Head) uint64 // the newest height that has reached it
	// blocksLater is how many blocks after its own must be certified for a block to reach it.
	blocksLater uint64
}

var (
	certified = stage{"certified", func(h store.Head) uint64 { return h.Certified }, 0}
	sealed    = stage{"sealed", func(h store.Head) uint64 { return h.Sealed }, 1}
)

// awaitEpoch returns the epoch that the path names, once its block has reached a stage.
func (s *server) awaitEpoch(req *request, reached stage) (uint64, error) {
	epoch, err := parseNumber("an epoch", req.name, 0, s.Chain.EpochOf(s.Chain.LastRound()))
	if err != nil {
		return 0, err
	}
	return epoch, s.awaitBlock(req, reached, s.Chain.HeightOf(epoch), req.query.wait)
}

func (s *server) awaitBlock(req *request, reached stage, height uint64, wait time.Duration) error {
	if s.await(req, wait, func(h store.Head) bool { return reached.newest(h) >= height }) {
		return nil
	} else if !s.CaughtUp() || s.mayHaveServedBlock(height+reached.blocksLater) {
		return errCatchingUp
	}
	first := s.Chain.FirstEpoch(height)
	earliest := s.Chain.Due(s.Chain.FirstRound(first)).Add(-time.Duration(s.Chain.Newest().LookaheadMS) * time.Millisecond)
	return s.notYet(fmt.Sprintf("height %d, from epoch %d on, is not %s yet", height, first, reached.name), earliest)
}

func (s *server) renderSeal(epoch uint64, binary bool) (*httpd.Document, error) {
	seal, err := s.Store.Seal(s.Chain.HeightOf(epoch))
	if err != nil {
		return nil, err
	}
	return sealDocument(seal, binary), nil
}

func sealDocument(seal *spec.Seal, binary bool) *httpd.Document {
	if binary {
		return httpd.NewDocument(seal.Bytes(), Binary)
	}
	return httpd.NewDocument(seal.JSON(), typeJSON)
}

func (s *server) renderShares(epoch uint64, binary bool) (*httpd.Document, error) {
	shares, err := s.Store.Shares(epoch)
	if err != nil {
		return nil, err
	} else if binary {
		return httpd.NewDocument(slices.Concat(shares.Commitments, shares.Encrypted), Binary), nil
	}
	return httpd.NewDocument(s.Chain.SharesJSON(shares), typeJSON), nil
}
