package api

import (
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/store"
)

// A resume may replace a block that is not sealed. Its shares then change, and so may the certificates that it picks
// for the block before. This file keeps the old bytes out of caches, the server's own among them.

// holdsSeal reports whether the store has a block's seal. Until then it cannot know of a resume that has replaced the
// block, however far its head has skipped ahead.
func (s *server) holdsSeal(height uint64) bool {
	return s.Store.Holds(store.Seals, store.Span{First: height, End: height + 1})
}

// settled reports whether the store has the block that stays at a height, even if every server should lose its seal.
// No resume replaces a block once one of its rounds is out.
func (s *server) settled(height uint64) bool {
	return s.Store.Head().Round > s.Chain.RoundsThrough(height-1) && s.holdsSeal(height)
}

// keepsCertificate reports whether the block that picks a round's certificate is sealed.
// That is so minutes before the round is due, unless agreement has stalled.
func (s *server) keepsCertificate(round uint64) bool {
	return s.holdsSeal(s.Chain.HeightOf(s.Chain.EpochOf(round)) + 1)
}

// A blockEdition keeps a body from being sent once a block has been replaced, or as final if it was not made as final.
type blockEdition struct {
	replaced uint64
	final    bool
}

func (s *server) edition(final bool) blockEdition { return blockEdition{s.Store.Replaced(), final} }

// sendOfBlocks sends a document that a resume can change, unless it is final.
func (s *server) sendOfBlocks(req *request, body httpd.SharedBody, final bool) error {
	body.Edition = s.edition(final)
	return req.conn.SendShared(req.queue(), body, req.caching(final))
}
