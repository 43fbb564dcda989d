package lease

import "tallyglass.example/tallyglass/internal/spec"

const (
	// CopySize is the length of a copy.
	CopySize = 1 + 8 + 8 + openingSize
	// StatusSize is the length of a status, which is the only answer to an ask without a good cookie.
	StatusSize = CopySize + 4 + 8 + 1 + 8 + len(spec.Hash{}) + 8
	// PieceSize is how many bytes of a seal each piece but the last holds.
	PieceSize = MaxSize - pieceStart

	openingSize   = len(spec.Opening{})
	openingsStart = 1 + 8 + 4 + 8
	pieceStart    = openingsStart + 4 + 4
)

// An Outcome is what a status says became of an ask.
type Outcome uint8

const (
	// Granted means that the lease is as the ask wanted it.
	Granted Outcome = iota
	// Stale means that the cookie was not good, so nothing was done. The status has a good one.
	Stale
	// Refused means that the mirror is full, is catching up, lacks what was fetched, or has spent this network's
	// budget. It never means that a round or seal does not exist.
	Refused
)

// An Answer is a datagram from a mirror. The fields that its kind does not use are zero.
type Answer struct {
	Kind   Kind
	Token  Token
	Serial uint32 // of the ask; a copy has none

	// Copy is the mirror's newest round, in a copy or a status. In a status it is zero if the mirror gives none.
	Copy spec.Copy

	// The rest of a status.
	Cookie    Cookie
	Outcome   Outcome
	Sealed    uint64    // the newest sealed height
	Committee spec.Hash // of the newest committee
	UnixMilli int64     // the mirror's clock

	// What was fetched.
	Number   uint64 // the first round, or the seal's height
	SealSize uint32 // the length of the whole seal
	Piece    uint32
	Data     []byte // one opening after another, or the piece
}

// Farewell returns the status with which a mirror that stops ends a lease. No ask has its serial.
func Farewell(to Token) *Answer { return &Answer{Kind: KindStatus, Token: to, Outcome: Refused} }

// IsFarewell reports whether an answer is the [Farewell] for a token.
func (a *Answer) IsFarewell(to Token) bool {
	return a.Kind == KindStatus && a.Token == to && a.Outcome == Refused && a.Serial == 0
}

// Copies returns the rounds that an answer of any kind brings.
func (a *Answer) Copies() (copies []spec.Copy) {
	if a.Copy.Number > 0 {
		return []spec.Copy{a.Copy}
	}
	for at := 0; a.Kind == KindOpenings && at < len(a.Data); at += openingSize {
		copies = append(copies, spec.Copy{Number: a.Number + uint64(len(copies)), Opening: spec.Opening(a.Data[at:])})
	}
	return copies
}

// Append appends the answer's encoding.
func (a *Answer) Append(b []byte) []byte {
	b = order.AppendUint64(append(b, byte(a.Kind)), uint64(a.Token))
	if a.Kind == KindCopy || a.Kind == KindStatus {
		b = append(order.AppendUint64(b, a.Copy.Number), a.Copy.Opening[:]...)
	}
	if a.Kind == KindCopy {
		return b
	}
	b = order.AppendUint32(b, a.Serial)
	if a.Kind == KindStatus {
		b = append(order.AppendUint64(b, uint64(a.Cookie)), byte(a.Outcome))
		b = append(order.AppendUint64(b, a.Sealed), a.Committee[:]...)
		return order.AppendUint64(b, uint64(a.UnixMilli))
	}
	b = order.AppendUint64(b, a.Number)
	if a.Kind == KindPiece {
		b = order.AppendUint32(order.AppendUint32(b, a.SealSize), a.Piece)
	}
	return append(b, a.Data...)
}

// Readdress changes the token of an encoded answer, so that one copy can go to many clients.
func Readdress(answer []byte, to Token) { order.PutUint64(answer[1:], uint64(to)) }

// ParseAnswer decodes an answer, whose Data goes on referring to b.
func ParseAnswer(b []byte) (Answer, error) {
	if len(b) <= pieceStart || len(b) > MaxSize {
		return Answer{}, ErrMalformed
	}
	a := Answer{Kind: Kind(b[0]), Token: Token(order.Uint64(b[1:]))}
	valid := false
	switch a.Kind {
	case KindCopy:
		valid = len(b) == CopySize && a.readCopy(b) && a.Copy.Number > 0
	case KindStatus:
		valid = len(b) == StatusSize && a.readCopy(b) && a.readStatus(b[CopySize:])
	case KindOpenings:
		a.Data = b[openingsStart:]
		valid = a.readFetched(b) && len(a.Data)%openingSize == 0
	case KindPiece:
		a.SealSize, a.Piece, a.Data = order.Uint32(b[openingsStart:]), order.Uint32(b[openingsStart+4:]), b[pieceStart:]
		valid = a.readFetched(b) && int64(len(a.Data)) == min(int64(a.SealSize)-int64(a.Piece)*PieceSize, PieceSize)
	}
	if !valid {
		return Answer{}, ErrMalformed
	}
	return a, nil
}

func (a *Answer) readCopy(b []byte) (valid bool) {
	a.Copy = spec.Copy{Number: order.Uint64(b[9:]), Opening: spec.Opening(b[17:])}
	return a.Copy == spec.Copy{} || (a.Copy.Number > 0 && a.Copy.Number <= maxNumber)
}

func (a *Answer) readStatus(b []byte) (valid bool) {
	a.Serial, a.Cookie, a.Outcome = order.Uint32(b), Cookie(order.Uint64(b[4:])), Outcome(b[12])
	a.Sealed, a.Committee, a.UnixMilli = order.Uint64(b[13:]), spec.Hash(b[21:]), int64(order.Uint64(b[53:]))
	return a.Outcome <= Refused && a.Sealed <= maxNumber && uint64(a.UnixMilli) <= maxNumber
}

func (a *Answer) readFetched(b []byte) (valid bool) {
	a.Serial, a.Number = order.Uint32(b[9:]), order.Uint64(b[13:])
	return a.Number > 0 && a.Number <= maxNumber
}
