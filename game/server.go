package game

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/secrecy"
)

// A Secret is what a server keeps from the players until a match is over.
type Secret = beacon.Hash

// A Server deals matches. It is safe for concurrent use.
type Server struct{ key ed25519.PrivateKey }

// NewServer returns the server whose Ed25519 key has a seed of 32 random bytes. Keep the seed
// secret and keep using it, since players know a server by its key.
func NewServer(seed [32]byte) *Server { return &Server{ed25519.NewKeyFromSeed(seed[:])} }

// Key returns the public key, which players must have beforehand.
func (s *Server) Key() beacon.Hash { return beacon.Hash(s.key.Public().(ed25519.PublicKey)) }

// Commit begins a match. It names the first round that leaves the commitment at least
// the time of delivery to reach the players. Store both results before you send it,
// since a lost secret looks just like a server that has walked away.
//
// Never use a name twice: two commitments with one name prove cheating. The terms say who plays
// in which seat, for what stakes, and by which rules, including each label that will be used.
func (s *Server) Commit(chain *beacon.Chain, name, terms string, delivery time.Duration) (*Commitment, Secret, error) {
	var secret Secret
	if err := checkTexts(name, terms); err != nil {
		return nil, secret, err
	}
	if delivery <= 0 {
		return nil, secret, fmt.Errorf("a commitment needs some time to reach the players, not %v", delivery)
	}
	rand.Read(secret[:])
	round := secrecy.FirstAfter(chain, time.Now().Add(delivery))
	return s.sign(commitmentJSON{Chain: chain.Hash(), Round: round, Name: name, Terms: terms}, secret), secret, nil
}

func (s *Server) sign(doc commitmentJSON, secret Secret) *Commitment {
	doc.Server, doc.SecretHash = s.Key(), hashOf(secret)
	c := &Commitment{doc}
	id := c.ID()
	c.doc.Signature = ed25519.Sign(s.key, id[:])
	return c
}

// Deal returns the source of a match's cards. It takes only this server's
// commitments, so that a player cannot use it in place of [Accept].
func (s *Server) Deal(c *Commitment, round *beacon.Round, secret Secret) (Source, error) {
	if c.doc.Server != s.Key() {
		return Source{}, errors.New("the commitment is another server's; a player must accept it, and then check the match")
	}
	return c.source(round, secret)
}
