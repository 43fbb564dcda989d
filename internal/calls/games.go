package calls

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/game"
)

// A play says where a result comes from: a round, a match that the caller deals, or a match that it has accepted.
type play struct {
	Label      string          `json:"label"`
	Round      uint64          `json:"round"`
	Commitment json.RawMessage `json:"commitment"`
	Key        *beacon.Hash    `json:"key"`
	Accepted   json.RawMessage `json:"accepted"`
	Secret     *game.Secret    `json:"secret"`
}

var errSource = errors.New(`give "round" alone, or as a match's server "commitment", "key" and "secret", ` +
	`or as its player "accepted" and "secret"`)

// A GameResult is also what "tallyglass game --json" prints.
type GameResult struct {
	Chain  beacon.Hash  `json:"chain"`
	Round  uint64       `json:"round"`
	Match  *beacon.Hash `json:"match,omitempty"`
	Method string       `json:"method"`
	Label  string       `json:"label"`
	Result []int        `json:"result"`
	Cards  []string     `json:"cards,omitempty"`
}

// Name fills in the cards at the result's positions, if the deck's cards have names.
func (r *GameResult) Name(deck []string) {
	if len(deck) == 0 {
		return
	}
	for _, position := range r.Result {
		r.Cards = append(r.Cards, deck[position])
	}
}

// match returns no commitment if the result comes from a round alone.
func (p play) match() (_ *game.Commitment, open func(*beacon.Round) (game.Source, error), _ error) {
	deals, checks := p.Commitment != nil, p.Accepted != nil
	switch {
	case deals != (p.Key != nil) || (deals && checks) || (deals || checks) != (p.Secret != nil):
		return nil, nil, errSource
	case p.Secret == nil:
		return nil, func(r *beacon.Round) (game.Source, error) { return game.From(r), nil }, nil
	case p.Round != 0:
		return nil, nil, errSource
	case deals:
		c, err := game.ParseCommitment(p.Commitment)
		return c, func(r *beacon.Round) (game.Source, error) { return game.NewServer(*p.Key).Deal(c, r, *p.Secret) }, err
	}
	m, err := game.Restore(p.Accepted)
	if err != nil {
		return nil, nil, err
	}
	return m.Commitment(), func(r *beacon.Round) (game.Source, error) { return m.Check(r, *p.Secret) }, nil
}

func (s *Server) play(
	ctx context.Context, p play, method string, deck []string, draw func(game.Source) ([]int, error),
) (any, error) {
	r := GameResult{Chain: s.client.Chain().Hash(), Round: p.Round, Method: method, Label: p.Label}
	commitment, open, err := p.match()
	if err != nil {
		return nil, err
	} else if commitment != nil {
		r.Round, r.Match = commitment.Round(), new(commitment.ID())
	}
	round, err := s.wait(ctx, r.Round)
	if err != nil {
		return nil, err
	}
	source, err := open(round)
	if err != nil {
		return nil, err
	}
	r.Result, err = draw(source)
	r.Name(deck)
	return r, err
}

type diceRequest struct {
	play
	Count *int `json:"count"`
	Sides *int `json:"sides"`
}

func (s *Server) dice(ctx context.Context, r diceRequest) (any, error) {
	return s.play(ctx, r.play, "dice", nil, func(source game.Source) ([]int, error) {
		return source.Dice(r.Label, *cmp.Or(r.Count, new(1)), *cmp.Or(r.Sides, new(6)))
	})
}

type deckRequest struct {
	play
	Of    int      `json:"of"`
	Cards []string `json:"cards"`
}

var errDeck = errors.New(`either name the "cards", or give their number in "of"`)

func (r deckRequest) hasOneDeck() bool { return (r.Of == 0) != (len(r.Cards) == 0) }
func (r deckRequest) size() int        { return r.Of + len(r.Cards) }

func (s *Server) shuffle(ctx context.Context, r deckRequest) (any, error) {
	if !r.hasOneDeck() {
		return nil, errDeck
	}
	return s.play(ctx, r.play, "shuffle", r.Cards, func(source game.Source) ([]int, error) {
		return source.Shuffle(r.Label, r.size())
	})
}

type sampleRequest struct {
	deckRequest
	Count int `json:"count"`
}

func (s *Server) sample(ctx context.Context, r sampleRequest) (any, error) {
	if !r.hasOneDeck() {
		return nil, errDeck
	}
	return s.play(ctx, r.play, "sample", r.Cards, func(source game.Source) ([]int, error) {
		return source.Sample(r.Label, r.Count, r.size())
	})
}

type pickRequest struct {
	play
	Weights []weight `json:"weights"`
}

func (s *Server) pick(ctx context.Context, r pickRequest) (any, error) {
	weights := make([]string, len(r.Weights))
	for i, weight := range r.Weights {
		weights[i] = string(weight)
	}
	return s.play(ctx, r.play, "pick", nil, func(source game.Source) ([]int, error) {
		position, err := source.Pick(r.Label, weights)
		return []int{position}, err
	})
}

type commitRequest struct {
	Key      beacon.Hash   `json:"key"` // the secret one, which the caller keeps
	Name     string        `json:"name"`
	Terms    string        `json:"terms"`
	Delivery *milliseconds `json:"delivery_ms"`
}

func (s *Server) commit(_ context.Context, r commitRequest) (any, error) {
	if r.Key == (beacon.Hash{}) {
		return nil, errors.New(`give the server's secret "key", which is 64 random hexadecimal digits`)
	}
	server := game.NewServer(r.Key)
	commitment, secret, err := server.Commit(s.client.Chain(), r.Name, r.Terms, r.Delivery.or(3*time.Second))
	if err != nil {
		return nil, err
	}
	return map[string]any{"server": server.Key(), "commitment": json.RawMessage(commitment.JSON()), "secret": secret}, nil
}

type acceptRequest struct {
	Server     beacon.Hash     `json:"server"`
	Name       string          `json:"name"`
	Terms      string          `json:"terms"`
	Commitment json.RawMessage `json:"commitment"`
}

func (s *Server) acceptMatch(ctx context.Context, r acceptRequest) (any, error) {
	match, err := game.Accept(ctx, s.client, r.Commitment, game.Agreed{Server: r.Server, Name: r.Name, Terms: r.Terms})
	if err != nil {
		return nil, err
	}
	return json.RawMessage(match.Save()), nil
}

type compareRequest struct {
	Accepted   json.RawMessage `json:"accepted"`
	Commitment json.RawMessage `json:"commitment"`
}

func (s *Server) compare(_ context.Context, r compareRequest) (any, error) {
	match, err := game.Restore(r.Accepted)
	if err != nil {
		return nil, err
	}
	return map[string]any{"match": match.Commitment().ID()}, match.Compare(r.Commitment)
}
