package api

import (
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/httpd"
	"tallyglass.example/tallyglass/internal/spec"
)

// getTile looks at no parameter and no header, so that a folder of files can stand in for it.
func (s *server) getTile(req *request) error {
	number, err := parseNumber("a tile", req.name, 0, s.Chain.TileOf(s.Chain.LastRound()))
	if err != nil {
		return err
	}
	blocks := uint64(s.Chain.BlocksPerTile())
	first, last := number*blocks+1, (number+1)*blocks
	if err := s.roundNotYet(s.Chain.RoundsThrough(last)); err != nil {
		return err
	}
	if err := s.awaitBlock(req, sealed, last+1, 0); err != nil {
		return err
	}
	s.recall(req, history.Openings, s.Chain.RoundsThrough(last), s.Chain.RoundsThrough(last))
	s.recall(req, history.Seals, last+1, last+2)
	render := func() (*httpd.Document, error) { return s.renderTile(first, last) }
	shared := httpd.SharedBody{Kind: "tile", Number: number, Keep: true, Render: render}
	// It ends with a certificate of the next block, which the block after that one picks.
	return s.sendOfBlocks(req, shared, s.settled(last+2))
}

// renderTile renders the blocks from one height through another. A stored seal's evidence differs between
// servers, so it takes the certificate that was decided instead, and all servers give the same bytes.
func (s *server) renderTile(first, last uint64) (*httpd.Document, error) {
	openings, err := s.Store.Openings(s.Chain.RoundsThrough(first-1)+1, s.Chain.RoundsThrough(last))
	if err != nil {
		return nil, err
	}
	next, err := s.Store.Epoch(s.Chain.FirstEpoch(last + 1))
	if err != nil {
		return nil, err
	}
	tile := spec.Tile{Openings: openings, Blocks: spec.Seal{NextHeader: next.Header, NextCertificate: next.Certificate}}
	for height := first; height <= last; height++ {
		seal, err := s.Store.Seal(height)
		if err != nil {
			return nil, err
		}
		tile.Blocks.Epochs = append(tile.Blocks.Epochs, seal.Epochs...)
	}
	return httpd.NewDocument(tile.Bytes(), Binary), nil
}
