package ticket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/sys/strictjson"
)

// Chains is the one setting that names the chains of a set of operators. Either may be nil, but not both.
// Take it from a source that you trust, since its hashes are all the trust there is.
type Chains struct {
	Beacon *Mirrors `json:"beacon,omitempty"`
	Draws  *Mirrors `json:"draws,omitempty"` // the chain whose results come in seconds
}

// Mirrors says where one chain is served.
type Mirrors struct {
	Chain beacon.Hash `json:"chain"`
	URLs  []string    `json:"urls"`
}

// Dial is [client.Dial] for these mirrors.
func (m *Mirrors) Dial(ctx context.Context, options ...client.Option) (*client.Client, error) {
	return client.Dial(ctx, m.Chain, m.URLs, options...)
}

// ParseChains reads the setting's file.
func ParseChains(data []byte) (*Chains, error) {
	c := new(Chains)
	err := strictjson.Unmarshal(data, c)
	if err == nil && len(c.All()) == 0 {
		err = errors.New(`it has neither "beacon" nor "draws"`)
	}
	if err != nil {
		return nil, fmt.Errorf("%w file of chains: %v", beacon.ErrMalformed, err)
	}
	return c, nil
}

// All returns the chains that there are.
func (c *Chains) All() (all []*Mirrors) {
	for _, m := range []*Mirrors{c.Beacon, c.Draws} {
		if m != nil {
			all = append(all, m)
		}
	}
	return all
}

// ForPostmarks returns the chain on which to sell postmarked tickets. One for draws seals its rounds too late.
func (c *Chains) ForPostmarks() *Mirrors { return cmp.Or(c.Beacon, c.Draws) }

// ForDraws returns the chain on which to register new draws.
func (c *Chains) ForDraws() *Mirrors { return cmp.Or(c.Draws, c.Beacon) }

// ForTicket returns the chain that a code names, or wraps [beacon.ErrWrongChain].
func (c *Chains) ForTicket(code draw.Code) (*Mirrors, error) {
	for _, m := range c.All() {
		if code.CheckChain(m.Chain) == nil {
			return m, nil
		}
	}
	return nil, code.CheckChain(c.ForDraws().Chain)
}

// ForID looks a draw's ID up on every chain, since an ID names none, and is provably void on all but its own.
// It returns a client of the chain that has its claim, or else of one where it is pending. So that client
// calls the ID void only if every chain does, and ForID fails if a chain that may have the claim is silent.
func (c *Chains) ForID(ctx context.Context, id beacon.DrawID, options ...client.Option) (*client.Client, error) {
	type reply struct {
		client *client.Client
		stamp  *beacon.Stamp
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply, len(c.All()))
	for _, m := range c.All() {
		go func() {
			var r reply
			r.client, r.err = m.Dial(ctx, options...)
			if r.err == nil {
				r.stamp, r.err = r.client.Stamp(ctx, id)
			}
			replies <- r
		}()
	}
	var void, pending *client.Client
	var asOf time.Time
	var failure error
	for range c.All() {
		r := <-replies
		switch {
		case r.err != nil:
			failure = r.err
		case r.stamp.Claim != nil:
			return r.client, nil
		case r.stamp.Final:
			void = r.client
		case pending == nil || r.client.Due(r.stamp.Through).Before(asOf): // the answer is as old as its oldest part
			pending, asOf = r.client, r.client.Due(r.stamp.Through)
		}
	}
	if failure != nil {
		return nil, failure
	}
	return cmp.Or(pending, void), nil
}
