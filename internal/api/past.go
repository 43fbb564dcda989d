package api

import (
	"context"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// A Past brings old records into the store of a server that keeps only the recent ones.
type Past interface {
	// Lacks reports whether any of some records is old and not in the store. It must be cheap.
	Lacks(history.Want) bool
	// Recall fetches, checks and stores them.
	Recall(context.Context, []history.Want) error

	// The rest is for single old rounds and seals, which pass the store by. What they give is final.
	// The first two give nil for what has not been recalled lately, and must be cheap.
	KeptRound(number uint64) func() *spec.Round
	KeptSeal(height uint64) *spec.Seal
	RecallRound(ctx context.Context, number uint64) (func() *spec.Round, error)
	RecallSeal(ctx context.Context, height uint64) (*spec.Seal, error)
}

// isPast reports whether a record is old, and this server does not store it.
func (s *server) isPast(part history.Part, number uint64) bool {
	return s.Past != nil && s.Past.Lacks(history.Want{Part: part, First: number, End: number + 1})
}

// recallSingly runs the fetch of a round, or of some seals.
func (s *server) recallSingly(req *request, fetch func(context.Context) error) error {
	if err := s.singles.Run(req.conn, fetch); err != nil {
		s.Log.Debug("an old block could not be fetched", "error", err) // a reader could repeat this at will
		return errMissing
	}
	return nil
}

// pastRound is [server.round] for one that [server.isPast].
func (s *server) pastRound(req *request, number uint64) (*rendered, error) {
	round := s.Past.KeptRound(number)
	if round == nil {
		err := s.recallSingly(req, func(ctx context.Context) (err error) {
			round, err = s.Past.RecallRound(ctx, number)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return s.fillBy(s.old.slot(number), number, func(uint64) (*spec.Round, error) { return round(), nil })
}

// pastSeal returns a seal that [server.isPast].
func (s *server) pastSeal(req *request, height uint64) (seal *spec.Seal, err error) {
	seal = s.Past.KeptSeal(height)
	if seal == nil {
		err = s.recallSingly(req, func(ctx context.Context) (err error) {
			seal, err = s.Past.RecallSeal(ctx, height)
			return err
		})
	}
	return seal, err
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

// fewSeals is how many one request may recall singly. More are likely to be neighbours, and come by the tile.
const fewSeals = fewPins

// recallSeals has the seals of any heights fetched, for [server.storedOrRecalledSeal].
func (s *server) recallSeals(req *request, heights []uint64) {
	var wants []history.Want
	for _, height := range heights {
		if s.isPast(history.Seals, height) && s.Past.KeptSeal(height) == nil {
			wants = append(wants, history.Want{Part: history.Seals, First: height, End: height + 1})
		}
	}
	if len(wants) > fewSeals {
		s.recallAll(req, wants)
	} else if len(wants) > 0 {
		_ = s.recallSingly(req, func(ctx context.Context) error { // a failure leaves a pin empty
			var all errgroup.Group
			for _, want := range wants {
				all.Go(func() error {
					_, err := s.Past.RecallSeal(ctx, want.First)
					return err
				})
			}
			return all.Wait()
		})
	}
}

// storedOrRecalledSeal returns a seal from the store, or one that was recalled singly.
func (s *server) storedOrRecalledSeal(height uint64) (*spec.Seal, error) {
	if s.Past != nil {
		if seal := s.Past.KeptSeal(height); seal != nil {
			return seal, nil
		}
	}
	return s.Store.Seal(height)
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
