package api

import (
	"context"
	"slices"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/registry"
)

// A Past brings old records into the store of a server that keeps only the recent ones.
type Past interface {
	// Lacks reports whether any of some records is old and not in the store. It must be cheap.
	Lacks(history.Want) bool
	// Recall fetches, checks and stores them.
	Recall(context.Context, []history.Want) error
}

// recall has the records of a part fetched, from first through last, if this server keeps no past.
// A failure leaves a hole, which the handler then meets like any other.
func (s *server) recall(req *request, part history.Part, first, last uint64) {
	if want := (history.Want{Part: part, First: first, End: last + 1}); s.Past != nil && s.Past.Lacks(want) {
		s.recallAll(req, []history.Want{want})
	}
}

func (s *server) recallAll(req *request, wants []history.Want) (ok bool) {
	err := s.recalls.Run(req.conn, func(ctx context.Context) error { return s.Past.Recall(ctx, wants) })
	if err != nil {
		s.Log.Debug("old records could not be fetched", "error", err) // a reader could repeat this at will
	}
	return err == nil
}

// recallSeals is [server.recall] for the seals of any heights.
func (s *server) recallSeals(req *request, heights []uint64) {
	if s.Past == nil {
		return
	}
	var wants []history.Want
	for _, height := range heights {
		wants = append(wants, history.Want{Part: history.Seals, First: height, End: height + 1})
	}
	if slices.ContainsFunc(wants, s.Past.Lacks) {
		s.recallAll(req, wants)
	}
}

// recallDraw has the claims of an ID's window fetched as far as its stamp needs them, and then its round.
// Most claims come early in their window, so it asks for twice as many blocks each time.
func (s *server) recallDraw(req *request, id registry.ID) {
	if s.Past == nil {
		return
	}
	want := history.Want{Part: history.Claims, First: id.FirstHeight(s.Chain.Params)}
	for blocks := uint64(registry.Window / 16); blocks <= registry.Window; blocks *= 2 {
		want.End = want.First + blocks
		if s.Past.Lacks(want) && !s.recallAll(req, []history.Want{want}) {
			return
		}
		var stamp *registry.Stamp
		err := s.recalls.Run(req.conn, func(context.Context) (err error) {
			stamp, err = s.Pool.Stamp(id, min(s.Store.Head().Sealed, want.End-1))
			return err
		})
		if err == nil && stamp.Claim != nil {
			s.recall(req, history.Openings, stamp.Round, stamp.Round)
			return
		} else if err != nil || want.End > s.Store.Head().Sealed {
			return
		}
	}
}
