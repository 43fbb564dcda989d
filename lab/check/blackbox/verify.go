package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyglass.example/tallyglass/beacon"
)

// A document is a body, decoded and verified.
type document struct {
	number uint64 // as the body says: a round, an epoch of shares, or a seal's first epoch
	// claims are what the body says of things that must never differ, such as "round 7".
	claims map[string]digest
	err    error

	header    *header // of a round
	handovers []handover
	stamp     *stamp
	due       time.Time // of a draw, as the server says
}

type digest = [sha256.Size]byte

// A source is a body in a record, and the form in which it is to be read.
type source struct {
	form string
	body int
	id   drawID // that a look-up asked for
}

// sources returns a read's documents. The last line of a range is only its bracket.
func sources(rd read) (list []source) {
	form, bodies := rd.Ask, rd.Bodies
	switch {
	case rd.Status != http.StatusOK || form == askHealth || form == askStatus || form == askRegister:
		return nil
	case form == askLatest || form == askPoll:
		form = askRound
	case form == askRange:
		bodies = bodies[:max(len(bodies)-1, 0)]
	}
	for _, body := range bodies {
		list = append(list, source{form, body, rd.ID})
	}
	return list
}

// A verifier verifies each different body once. It serves one chain.
type verifier struct {
	chain  *chain
	known  sync.Map // of a form and a body's hash, to its *document
	rounds sync.Map // of an epoch, to one of its verified rounds
}

func newVerifier() *verifier { return new(verifier) }

func (v *verifier) verifyAll(rec *record) map[source]*document {
	documents := map[source]*document{}
	for _, rd := range rec.Reads {
		for _, s := range sources(rd) {
			if documents[s] == nil {
				documents[s] = new(document)
			}
		}
	}
	// Rounds are checked against the lineage, so it goes first.
	for s, d := range documents {
		if s.form == askLineage {
			d.handovers, d.err = v.chain.readLineage(rec.Bodies[s.body])
		}
	}
	// Shares are checked against rounds, so they go last.
	for _, shares := range []bool{false, true} {
		var workers errgroup.Group
		workers.SetLimit(runtime.GOMAXPROCS(0))
		for s, d := range documents {
			if s.form != askLineage && shares == (s.form == askShares) {
				workers.Go(func() error {
					*d = *v.verifyOnce(s, rec.Bodies[s.body])
					return nil
				})
			}
		}
		workers.Wait()
	}
	return documents
}

func (v *verifier) verifyOnce(s source, body []byte) *document {
	key := fmt.Sprint(s.form, s.id, sha256.Sum256(body))
	if d, ok := v.known.Load(key); ok {
		return d.(*document)
	}
	d := &document{claims: map[string]digest{}}
	switch s.form {
	case askDraw:
		d.err = v.verifyDraw(d, s.id, body)
	case askRound, askStream:
		d.err = v.verifyRound(d, body)
	case askRange:
		d.err = v.verifyRound(d, body[min(1, len(body)):])
	case askBinary:
		d.err = v.verifyBinary(d, body)
	case askTranscript:
		d.err = v.verifyTranscript(d, body)
	case askSeal:
		d.err = v.verifySeal(d, body)
	case askShares:
		d.err = v.verifyShares(d, body)
	}
	v.known.Store(key, d)
	return d
}

func (d *document) claim(what string, number uint64, data []byte) {
	d.claims[fmt.Sprint(what, " ", number)] = sha256.Sum256(data)
}

// numbersIn reads a body's numbers without verifying it, so that a wrong body is still compared with others.
func numbersIn(body []byte) (n struct{ Round, Epoch uint64 }) {
	json.Unmarshal(body, &n) // verifying refuses what is not JSON
	return n
}

func headerBytes(body []byte) []byte {
	var round struct{ Proof struct{ Header string } }
	json.Unmarshal(body, &round) // verifying refuses what is not JSON
	data, _ := hex.DecodeString(round.Proof.Header)
	return data
}

// headerIn reads a round's header without verifying it.
func headerIn(body []byte) *header {
	data := headerBytes(body)
	if len(data) != headerSize {
		return new(header)
	}
	return new(parseHeader(data))
}

func (v *verifier) verifyRound(d *document, body []byte) error {
	// A line of a stream or of a range has lost its line break.
	body = append(bytes.Clone(bytes.TrimSuffix(body, []byte("\n"))), '\n')
	d.number = numbersIn(body).Round
	d.claim("round", d.number, body)
	d.header = headerIn(body)
	round, err := v.chain.VerifyRound(body)
	if err != nil {
		return err
	}
	epoch := v.chain.EpochOf(round.Number)
	v.rounds.Store(epoch, round)
	d.claim("the certificate of epoch", epoch, round.Certificate())
	d.claim("the header of epoch", epoch, headerBytes(body))
	return nil
}

func (v *verifier) verifyBinary(d *document, body []byte) error {
	round, err := v.chain.VerifyRoundBytes(body)
	if err != nil {
		return err
	}
	d.claim("binary round", round.Number, body)
	return v.verifyRound(d, round.JSON())
}

func (v *verifier) verifyTranscript(d *document, body []byte) error {
	d.number = numbersIn(body).Round
	d.claim("transcript", d.number, body)
	transcript, err := v.chain.VerifyTranscript(body)
	if err != nil {
		return err
	}
	return v.verifyRound(d, transcript.Round.JSON())
}

func (v *verifier) verifySeal(d *document, body []byte) error {
	seal, err := v.chain.VerifySeal(body)
	if err != nil {
		return err
	}
	d.number = seal.FirstEpoch
	// Only the evidence may differ between servers, and it comes last.
	fixed, _, _ := bytes.Cut(body, []byte(`"evidence"`))
	d.claim("the seal of epoch", d.number, fixed)
	for i, certificate := range seal.Certificates {
		d.claim("the certificate of epoch", d.number+uint64(i), certificate)
	}
	return nil
}

func (v *verifier) verifyShares(d *document, body []byte) error {
	d.number = numbersIn(body).Epoch
	d.claim("the shares of epoch", d.number, body)
	round, served := v.rounds.Load(d.number)
	if !served {
		return fmt.Errorf("no server gave a round of epoch %d", d.number)
	}
	_, err := v.chain.VerifyShares(round.(*beacon.Round), body)
	return err
}
