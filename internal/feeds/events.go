package feeds

// An Event is something that the driver tells a [Machine].
type Event struct {
	Kind   EventKind `json:"kind"`
	Mirror int       `json:"mirror,omitempty"`
	Round  uint64    `json:"round,omitempty"`

	Endless bool `json:"endless,omitempty"` // the stream that spoke has no end

	Leases bool `json:"leases,omitempty"` // the head named a port for leases, and the driver can send datagrams
	Late   bool `json:"late,omitempty"`   // a copy came while the client's hearings need its streams
}

// An EventKind says what happened.
type EventKind string

const (
	// Want says that the caller waits for Round and those after it, or for none if that is 0.
	// Unless that is the round which the feeds were to give next, they are all closed.
	Want EventKind = "want"
	// Tick says only that time has passed.
	Tick EventKind = "tick"
	// Spare says that the driver holds a free connection to a mirror, as it does after a hearing. A [Dial] then costs
	// no handshake, so it need not wait for its turn. It counts only after a [Want].
	Spare EventKind = "spare"
	// Connected says that a [Dial] is done, and that the driver has what it needs to ask for a stream at once.
	Connected EventKind = "connected"
	// Spoke says that a stream's head has come. It may be sent again until the first event, as a sign of progress.
	Spoke EventKind = "spoke"
	// Round says that a stream gave the next of its rounds, which verified or equals a copy that did.
	Round EventKind = "round"
	// Repeat says that a stream has no new round: it sent an earlier one, or a comment in its place.
	Repeat EventKind = "repeat"
	// Failed says that a connection broke or was refused, that a stream ended before its count, or that it
	// gave anything else than the events above, such as a false round or one too far ahead.
	Failed EventKind = "failed"
	// Fetched says that, thanks to a mirror's answer or datagram, the caller now has every round up to Round.
	// A [Fetch] that fails is not reported.
	Fetched EventKind = "fetched"

	// Copy says that a lease has brought a Round, in any order. The driver drops a datagram whose round is false.
	// If the round is new and cannot be verified yet, it reports round 0, and the copy again once it has verified.
	Copy EventKind = "copy"
	// Granted says that a mirror has answered a [Lease] by giving one. Round is its newest, as in a [Copy].
	// The driver itself asks again for a fresh cookie. Any other answer is at most a [Fetched].
	Granted EventKind = "granted"
	// Ended says that a mirror has ended its lease unasked, as it does when it stops.
	Ended EventKind = "ended"
)

// An Action is something that a [Machine] has its driver do.
type Action struct {
	Kind   ActionKind `json:"kind"`
	Mirror int        `json:"mirror"`
	From   uint64     `json:"from,omitempty"`
	Count  int        `json:"count,omitempty"`
	Rank   int        `json:"rank,omitempty"`
	Failed bool       `json:"failed,omitempty"`
	Leased bool       `json:"leased,omitempty"`

	Surplus bool `json:"surplus,omitempty"`
}

// An ActionKind says what to do. A machine has at most one stream from each mirror.
type ActionKind string

const (
	// Dial opens a connection for a stream, or takes a free one.
	Dial ActionKind = "dial"
	// Ask requests a stream on that connection: Count events, starting at round From, at a Rank.
	// The stream before it has had its last event. The driver may split it into several requests.
	// If Count is over 1, it may open an endless stream instead, after which it is asked for no other.
	Ask ActionKind = "ask"
	// Close closes the connection, or abandons its handshake. Failed says that the mirror is to blame. The driver may
	// finish a handshake for the next stream. If Surplus is set, it hangs up unless a read or a hearing waits for that.
	// The driver keeps the mirror's address for datagrams.
	Close ActionKind = "close"
	// Fetch reads up to Count rounds, starting at From, from this mirror alone and beside its stream.
	// If Leased is set, a datagram should do it. It replaces any earlier fetch from that mirror.
	Fetch ActionKind = "fetch"

	// Lease asks by datagram for a lease at a Rank.
	Lease ActionKind = "lease"
)
