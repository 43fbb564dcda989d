package game

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/secrecy"
)

var (
	// ErrTooLate reports a commitment that came when its server may have known the round's value.
	ErrTooLate = secrecy.ErrTooLate
	// ErrTwoCommitments reports that a server has signed two commitments for one match. The pair proves it to anybody.
	ErrTwoCommitments = errors.New("the server has signed two commitments for one match")
)

// Deadline returns the time from which somebody may know a round's value: a period and 2 s before it is due.
func Deadline(chain *beacon.Chain, round uint64) time.Time { return secrecy.Until(chain, round) }

// A Beacon is what a player needs of a client from package client. Give that mirrors which the server has not chosen.
type Beacon interface {
	Chain() *beacon.Chain
	Latest(context.Context) (*beacon.Round, error)
}

// Agreed is what a player has agreed to play. Never copy it from the commitment.
type Agreed struct {
	Server      beacon.Hash // its public key
	Name, Terms string
}

// A Match is a commitment that this player has accepted in time.
type Match struct{ commitment Commitment }

// Accept checks a commitment that has just arrived. Stake nothing until it has succeeded. It fails with
// [ErrTooLate] from the round's [Deadline] on, by this machine's clock, and also if the beacon shows that clock to
// be slow. While the beacon gives no current round, it accepts nothing.
func Accept(ctx context.Context, b Beacon, commitment []byte, agreed Agreed) (*Match, error) {
	c, err := ParseCommitment(commitment)
	if err != nil {
		return nil, err
	}
	switch d := &c.doc; {
	case d.Chain != b.Chain().Hash():
		return nil, fmt.Errorf("%w: the commitment is for chain %v", beacon.ErrWrongChain, d.Chain)
	case d.Server != agreed.Server:
		return nil, fmt.Errorf("%w commitment: it is by another server, %v", beacon.ErrInvalid, d.Server)
	case d.Name != agreed.Name:
		return nil, fmt.Errorf("%w commitment: it is for another match, %q", beacon.ErrInvalid, d.Name)
	case d.Terms != agreed.Terms:
		return nil, fmt.Errorf("%w commitment: it has other terms, %q", beacon.ErrInvalid, d.Terms)
	case d.Round > b.Chain().LastRound():
		return nil, fmt.Errorf("%w commitment: there is no round %d", beacon.ErrInvalid, d.Round)
	}
	if err := secrecy.Check(ctx, b, c.Round()); err != nil {
		return nil, fmt.Errorf("the commitment is refused: %w", err)
	}
	return &Match{*c}, nil
}

// Commitment returns what was accepted.
func (m *Match) Commitment() *Commitment { return new(m.commitment) }

// Compare checks that another player holds the same commitment. Get that by a way that the server does not
// control, since a server that gave each player a match of their own could keep whichever it liked.
// It takes the commitment as the server sent it, or as that player saved it.
func (m *Match) Compare(theirs []byte) error {
	other, err := ParseCommitment(theirs)
	if saved, notSaved := Restore(theirs); notSaved == nil {
		other = saved.Commitment()
	} else if err != nil {
		return err
	}
	a, b := &m.commitment.doc, &other.doc
	switch {
	case other.ID() == m.commitment.ID():
		return nil
	case a.Chain == b.Chain && a.Server == b.Server && a.Name == b.Name:
		return fmt.Errorf("%w commitment: %w", beacon.ErrInvalid, ErrTwoCommitments)
	}
	return fmt.Errorf("%w commitment: the other player is in another match, %q of server %v",
		beacon.ErrInvalid, b.Name, b.Server)
}

// Check takes the match's round and the secret that the server has revealed, and returns the
// source that the server had to deal from. Deal again, and compare that with every card that you saw.
func (m *Match) Check(round *beacon.Round, secret Secret) (Source, error) {
	return m.commitment.source(round, secret)
}

type savedJSON struct {
	Accepted commitmentJSON `json:"accepted"`
}

// Save returns the match for [Restore].
func (m *Match) Save() []byte { return render(savedJSON{m.commitment.doc}) }

// Restore reads what [Match.Save] wrote. That is only this player's own note that the
// commitment came in time, so never restore what a server sends.
func Restore(saved []byte) (*Match, error) {
	var doc savedJSON
	if err := parse("accepted match", saved, &doc); err != nil {
		return nil, err
	}
	m := &Match{Commitment{doc.Accepted}}
	if err := m.commitment.check(); err != nil {
		return nil, err
	}
	return m, nil
}
