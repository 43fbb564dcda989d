package wire

import (
	"bytes"

	"tallyglass.example/tallyglass/internal/history"
)

// This file gives the order and the width of each message's fields.

func (m *RevealedShares) code(c *codec) { number(c, &m.First, 8); c.bytes(&m.Points) }
func (m *WantShares) code(c *codec)     { number(c, &m.First, 8) }
func (m *WantRounds) code(c *codec)     { number(c, &m.First, 8) }
func (m *Openings) code(c *codec)       { number(c, &m.First, 8); c.bytes(&m.Points) }
func (m *Newest) code(c *codec)         { c.bytes(&m.Round) }
func (m *WantDealings) code(c *codec)   { number(c, &m.Height, 8) }
func (m *Dealings) code(c *codec)       { number(c, &m.Height, 8); c.bytes(&m.Dealings) }
func (m *Signatures) code(c *codec)     { number(c, &m.Height, 8); c.bytes(&m.Signatures) }
func (m *WantBlock) code(c *codec)      { number(c, &m.Height, 8); c.fixed(m.Header[:]) }
func (m *Block) code(c *codec)          { number(c, &m.Height, 8); c.bytes(&m.Block) }
func (m *Poll) code(c *codec) {
	c.fixed(m.Nonce[:])
	c.mark(&m.Mark)
}

func (m *Candidate) code(c *codec) { number(c, &m.Height, 8); c.bytes(&m.Block) }
func (m *Value) code(c *codec)     { number(c, &m.Height, 8); c.bytes(&m.Value) }

func (m *MakersPiece) code(c *codec)  { number(c, &m.Height, 8); c.piece(&m.Piece) }
func (m *WantPieces) code(c *codec)   { number(c, &m.Height, 8) }
func (m *RelayedPiece) code(c *codec) { (*MakersPiece)(m).code(c) }

func (m *Offer) code(c *codec) {
	number(c, &m.Height, 8)
	c.bytes(&m.Claims)
	if c.added(m.Assent != Assent{}) {
		number(c, &m.Assent.Protocol, 1)
		c.fixed(m.Assent.Signature[:])
	}
}

func (m *WantLineage) code(c *codec) { number(c, &m.After, 8) }
func (m *Request) code(c *codec)     { c.bytes(&m.Changes) }

func (m *WantChallenge) code(c *codec) { c.fixed(m.Key[:]) }

func (m *Challenge) code(c *codec) {
	c.fixed(m.Key[:])
	number(c, &m.At, 8)
	c.fixed(m.Nonce[:])
}

func (m *Presence) code(c *codec) {
	m.Challenge.code(c)
	c.fixed(m.Signature[:])
}

func (m *WantAddress) code(c *codec) { c.bytes(&m.Name); c.fixed(m.Nonce[:]) }

func (m *Address) code(c *codec) {
	c.bytes(&m.Name)
	c.bytes(&m.Address)
	c.fixed(m.Key[:])
	number(c, &m.Serial, 8)
	c.fixed(m.Nonce[:])
	c.fixed(m.Signature[:])
}

func (m *Lineage) code(c *codec) {
	number(c, &m.After, 8)
	list(c, &m.Handovers, func(h *[]byte, c *codec) { c.bytes(h) })
}

func (m *WantWord) code(c *codec) {
	number(c, &m.Number, 8)
	list(c, &m.Heights, func(height *uint64, c *codec) { number(c, height, 8) })
}

func (m *Word) code(c *codec) {
	number(c, &m.Number, 8)
	c.fixed(m.Committee[:])
	list(c, &m.Headers, func(h *[]byte, c *codec) { c.bytes(h) })
}

func (m *Opened) code(c *codec) {
	number(c, &m.Round, 8)
	c.fixed(m.Opening[:])
	c.bytes(&m.Heard)
}

func (m *EarlyShare) code(c *codec) {
	number(c, &m.Round, 8)
	c.fixed(m.Key[:])
	c.fixed(m.Point[:])
}

func (m *HeldParts) code(c *codec) {
	number(c, &m.Committee, 8)
	c.flag(&m.Asks)
	number(c, &m.At, 1)
	c.bytes(&m.Summary)
}

func (m *WantSignatures) code(c *codec) { c.flag(&m.Listed); c.bytes(&m.Slips) }

func (m *SlipSignatures) code(c *codec) {
	list(c, &m.Signatures, func(s *SlipSignature, c *codec) { c.fixed(s.Slip[:]); c.fixed(s.Signature[:]) })
}

func (m *MaskPart) code(c *codec) {
	number(c, &m.Committee, 8)
	number(c, &m.Dealer, 2)
	c.bytes(&m.Part)
	c.bytes(&m.Proof)
}

func (m *HeightClaim) code(c *codec) {
	number(c, &m.Certified, 8)
	number(c, &m.Committee, 8)
	c.flag(&m.Asks)
}

func (m *WantHistory) code(c *codec) {
	number(c, &m.Part, 1)
	number(c, &m.First, 8)
	number(c, &m.End, 8)
	c.failed = c.failed || m.Part >= history.Parts
}

func (m *History) code(c *codec) {
	(*WantHistory)(&m.Want).code(c)
	number(c, &m.First, 8)
	c.bytes(&m.Records)
}

func (m *Checked) code(c *codec) {
	number(c, &m.Height, 8)
	c.fixed(m.Header[:])
	c.fixed(m.Token[:])
}

func (m *Roll) code(c *codec) {
	number(c, &m.Height, 8)
	c.fixed(m.Header[:])
	c.bytes(&m.Tokens)
}

func (m *LongRoll) code(c *codec) { (*Roll)(m).code(c) }

func (m *Vouch) code(c *codec) {
	number(c, &m.Height, 8)
	c.fixed(m.Roll[:])
	c.fixed(m.Signature[:])
}

func (b *Ballot) code(c *codec) {
	number(c, &b.Height, 8)
	number(c, &b.Turn, 4)
	number(c, &b.Step, 1)
	c.fixed(b.Block.Hash[:])
	c.fixed(b.Block.Name[:])
}

func (m *Vote) code(c *codec) {
	m.Ballot.code(c)
	number(c, &m.Member, 2)
	c.fixed(m.Signature[:])
}

// A quorum spells a ballot out only where it differs from the one before, which halves its size.
func (m *Quorum) code(c *codec) {
	var previous Ballot
	list(c, &m.Votes, func(v *Vote, c *codec) {
		repeats := v.Ballot == previous
		c.flag(&repeats)
		if !repeats {
			v.Ballot.code(c)
			c.failed = c.failed || v.Ballot == previous // that would be a second encoding
		} else if c.reading {
			v.Ballot = previous
		}
		previous = v.Ballot
		number(c, &v.Member, 2)
		c.fixed(v.Signature[:])
	})
	c.bytes(&m.Value)
}

func (m *QuorumPiece) code(c *codec) {
	number(c, &m.Height, 8)
	number(c, &m.Turn, 4)
	number(c, &m.Step, 1)
	c.piece(&m.Piece)
}

func (m *HasBundle) code(c *codec) {
	number(c, &m.Height, 8)
	number(c, &m.Turn, 4)
	number(c, &m.Step, 1)
}

func (m *Proposal) code(c *codec) {
	m.Head.code(c)
	c.bytes(&m.Value)
}

func (m *Progress) code(c *codec) {
	number(c, &m.Height, 8)
	c.flag(&m.HasValue)
	number(c, &m.Turn, 4)
	c.flag(&m.HasProposal)
	number(c, &m.AfterPolka, 4)
	c.bytes(&m.Prevotes)
	c.bytes(&m.Precommits)
}

func (m *Intent) code(c *codec) {
	number(c, &m.Height, 8)
	c.fixed(m.Signature[:])
	c.bytes(&m.Value)
	c.mark(&m.Mark)
}

func (m *Witnessed) code(c *codec) {
	number(c, &m.Height, 8)
	c.mark(&m.Mark)
}

func (m *Errand) code(c *codec) {
	number(c, &m.Height, 8)
	c.fixed(m.Signature[:])
	c.bytes(&m.To)
	c.mark(&m.Mark)
}
func (m *CarriedIntent) code(c *codec) {
	number(c, &m.Height, 8)
	number(c, &m.Owner, 2)
	c.fixed(m.Signature[:])
	c.mark(&m.Mark)
}
func (m *Testimony) code(c *codec) {
	number(c, &m.Height, 8)
	number(c, &m.Owner, 2)
	number(c, &m.Witness, 2)
	c.fixed(m.Signature[:])
	c.mark(&m.Mark)
}

func (m *Parcel) code(c *codec) { (*Letters)(m).code(c) }

// A letter spells its message out only where that differs from the one before.
func (m *Letters) code(c *codec) {
	number(c, &m.Height, 8)
	c.bytes(&m.Value)
	var previous []byte
	list(c, &m.Letters, func(l *Letter, c *codec) {
		number(c, &l.From, 2)
		number(c, &l.To, 2)
		repeats := bytes.Equal(l.Message, previous)
		c.flag(&repeats)
		if !repeats {
			c.bytes(&l.Message)
			c.failed = c.failed || bytes.Equal(l.Message, previous) // that would be a second encoding
		} else if c.reading {
			l.Message = previous
		}
		previous = l.Message
		c.fixed(l.Tag[:])
	})
}

func (m *PollReply) code(c *codec) {
	c.fixed(m.Nonce[:])
	list(c, &m.Yours, (*Vote).code)
	c.flag(&m.HasRecord)
	number(c, &m.Noted, 8)
	number(c, &m.Began, 8)
	number(c, &m.Forgot, 8)
	c.flag(&m.Proved)
	c.fixed(m.Signature[:])
	c.fixed(m.Intent[:])
	c.mark(&m.Mark)
	if c.added(m.Leave != 0) {
		number(c, &m.Leave, 8)
	}
}

func (m *Heartbeat) code(c *codec) {
	number(c, &m.Sent, 8)
	number(c, &m.EchoSent, 8)
	number(c, &m.EchoReceived, 8)
	c.flag(&m.Asks)
	number(c, &m.Condition.Certified, 8)
	number(c, &m.Condition.MissingRounds, 8)
	c.flag(&m.Condition.Ready)
	c.flag(&m.Condition.HasRecord)
	c.flag(&m.Condition.Votes)
	c.flag(&m.Condition.Resumed)
	c.bytes(&m.Version)
	number(c, &m.Condition.Oldest, 1)
	number(c, &m.Condition.Newest, 1)
	number(c, &m.Condition.Limit, 1)
	number(c, &m.Condition.Protocol, 1)
	number(c, &m.Condition.From, 8)
	if c.added(m.Condition.SyncMS != 0) {
		number(c, &m.Condition.SyncMS, 4)
	}
}
