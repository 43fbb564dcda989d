package account

import "time"

// Parts of the network link's speed. What the seats get is divided by the
// number of members, so colluders together get less than a third of it.
const (
	// PacedPart is what large messages may take of each direction, so that a share never waits in a router.
	PacedPart   = 0.75
	atOncePart  = 1 - PacedPart
	catchUpPart = PacedPart / 8
	readPart    = 0.5  // of what comes in, on each lane
	callsPart   = 0.05 // of each direction, for all strangers

	// On a slow link a seat is still read at minReadRate bytes a second, for its shares and votes. But beyond
	// fullReadSeats all seats share as much as that many would get, or the colluders' part would fill the link.
	minReadRate, fullReadSeats = 32 << 10, 120
)

// Small TLS records cost work that their bytes do not pay for, mostly in waking up to read each.
const (
	smallPerSecond = 6000 // from all seats together, on each lane
	minSmallRate   = 50   // from one
	smallPerRound  = 4    // on top of that, for chains with a short period
	smallSaved     = 1000
)

// cores is the work that all the seats together may ask for in each part.
var cores = [Parts]float64{Shares: 1, Agreement: 0.5, Rest: 1}

// Work is timed by the clock on the wall, so a busy machine overstates it. These keep that from hurting an honest seat.
const (
	savedWork = time.Second
	maxWork   = savedWork / 4 // that one message is charged, even if the whole process was paused
	overdraft = savedWork / 2 // beyond which a seat's messages are dropped
)

const (
	historyQueues = 32 << 20 // bytes of answers that may wait to be sent, for all seats together
	catchUpQueue  = 64 << 10
	// unfinishedRoom is for the messages that are being read: once for a third of the seats, and again for all in common.
	unfinishedRoom = 64 << 20

	// The kernel would let each socket's two buffers grow to several megabytes. That is
	// harmless in a small committee, which needs it in order to fill a long and fast link.
	smallCommittee = 32
	socketBuffer   = 32 << 10
	newestBuffer   = 200 << 10 // Linux grants no more by default
)

// Sizes are what the limits follow from.
type Sizes struct {
	Members int
	Speed   float64 // of the network link, in bytes a second each way
	Period  time.Duration
	// Fast and Bulk bound the usual messages of each lane. A rare one on the bulk lane may take Headroom more.
	Fast, Bulk, Headroom int
}

// Limits are what one link may cost.
type Limits struct {
	Work [Parts]Rate // in seconds
	Held [Parts]int  // bytes of messages that may wait for that work

	ReadFast, ReadBulk Rate // bytes
	Small              Rate // records, on each lane
	// Unfinished bounds the large messages that are being read, on all of a seat's links together.
	Unfinished int
	// What one link holds of those beyond OwnUnfinished comes out of CommonUnfinished, which all links share.
	OwnUnfinished, CommonUnfinished int

	AtOnce, CatchUp, ThisHeight Rate // bytes sent, as [Account] explains
	// A question is answered only while fewer bytes than these wait to be sent in the answer's class.
	// The limit on history is for all of a seat's links together.
	QueuedCatchUp, QueuedBlocks, QueuedHistory int

	// FastSocket and BulkSocket are for each of a socket's two buffers. Zero leaves them to the kernel.
	FastSocket, BulkSocket int

	Handshakes, Knocks Rate
}

// OfLink returns the limits of one of a seat's links. A seat has several for a while after it has renewed its
// keys. Each earns an equal part, so renewing gains a colluder nothing, and a thief of old keys can spend only its own.
func (s Sizes) OfLink(links int, newest bool) Limits {
	members, part := float64(s.Members), 1/float64(links)
	share, fast, bulk := part*s.Speed/members, float64(s.Fast), float64(s.Bulk)
	read := max(part*minReadRate*min(1, fullReadSeats/members), readPart*share)
	history := min(historyQueues/s.Members, max(1<<20, int(s.Speed)))
	l := Limits{
		// Agreement hears only one link of each seat, so that link may as well have all the room.
		Held: [Parts]int{Shares: 4 * s.Fast / links, Agreement: 4 * s.Fast, Rest: 4 * s.Fast / links},

		ReadFast:   Rate{read, max(fast, part*4*fast)},
		ReadBulk:   Rate{read, 3*bulk + 4*fast},
		Small:      Rate{part*max(minSmallRate, smallPerSecond/members) + smallPerRound/s.Period.Seconds(), smallSaved},
		Unfinished: s.Bulk + max(s.Bulk, s.Headroom) + s.Fast,

		AtOnce:        Rate{atOncePart * share, fast / 2},
		CatchUp:       Rate{catchUpPart * share, 16 << 10},
		ThisHeight:    Rate{PacedPart * share, 2 * bulk},
		QueuedCatchUp: catchUpQueue / links, QueuedBlocks: max(history, s.Bulk), QueuedHistory: history,

		// An honest member shakes hands twice, and backs off if its links keep failing.
		Handshakes: Rate{part, 20}, Knocks: Rate{part, 4},
	}
	l.OwnUnfinished, l.CommonUnfinished = 3*unfinishedRoom/s.Members/links, max(unfinishedRoom, 8*l.Unfinished)
	for p := range Parts {
		l.Work[p] = Rate{part * cores[p] / members, savedWork.Seconds()}
	}
	if s.Members > smallCommittee {
		l.FastSocket, l.BulkSocket = socketBuffer, socketBuffer
		if newest {
			l.FastSocket, l.BulkSocket = 2*socketBuffer, newestBuffer
		}
	}
	return l
}

// StrangersLimits are what all strangers together may cost.
type StrangersLimits struct {
	// Connections are taken from the kernel at this rate, and most of them are then closed unread.
	Connections Rate
	// Handshakes may be open for as many as can be saved up. Half of those are
	// kept for networks that stay within OfNetwork, so that a few busy ones cannot shut out the rest.
	Handshakes, OfNetwork Rate
	Calls                 int  // open at once
	Work                  Rate // seconds, for answering calls
	Bytes                 Rate // of large calls, and again of their answers
}

// OfStrangers returns the limits of the strangers' account. It has room for all the members to link at once.
func (s Sizes) OfStrangers() StrangersLimits {
	return StrangersLimits{
		Connections: Rate{4000, 10_000},
		Handshakes:  Rate{250, float64(4*s.Members + 500)}, OfNetwork: Rate{2, 4},
		Calls: 32, Work: Rate{0.1, 0.1}, Bytes: Rate{callsPart * s.Speed, 16 << 10},
	}
}
