package model

import "bytes"

const (
	maxHonest  = 7
	maxHeights = 4
)

// A height is a block's number. The first is 1, and 0 means none.
type height = uint8

// noAnswer is above every height, so it never counts towards a return.
const noAnswer height = 0xff

// highAnswer is an answer that counts only towards confirming a record.
const highAnswer = noAnswer - 1

type recordStatus uint8

const (
	held       recordStatus = iota
	lost                    // there is none, or it was set aside
	rolledBack              // an old copy, and the proof of that is among the answers that the member must wait for
)

// A doubt says what a member knows of a record that was restored or resumed. The product doubts every record
// at every start. To take a sound one as proved at once only makes its answers count sooner.
type doubt uint8

const (
	sound      doubt = iota
	unproved         // it says so in its answers
	provedHere       // by too few answers for that to outlast the committee
)

// A record is the signing record. It survives a restart.
type record struct {
	status recordStatus
	noted  height // the highest height at which the member may have helped to make a voucher
	from   height // the member votes at no lower height
	voted  bool   // it has voted at from, and the record holds its lock there
	// provisional means that it holds only in the committee where it was rebuilt.
	provisional bool
	doubt       doubt
}

// newRecord belongs to a key that has signed nothing.
var newRecord = record{from: 1}

// A tokenStatus says how far the member's present token has come, at the newest height.
type tokenStatus uint8

const (
	noToken tokenStatus = iota
	sent
	inRoll
)

// answers holds the lowest height that each honest member has answered to a poll.
type answers [maxHonest]height

var noAnswers = answers(bytes.Repeat([]byte{noAnswer}, maxHonest))

// A process is what a member knows only in memory.
type process struct {
	noted height
	token tokenStatus
	// answers came from proved records, and doubtful from unproved ones.
	answers, doubtful answers
	// fresh follows the first certified block that could hold a dealing of this process, or is 0.
	fresh height
}

// newProcess has just started.
var newProcess = process{answers: noAnswers, doubtful: noAnswers}

// newPoll drops all that a process has learned of its own past.
func (p *process) newPoll() { p.answers, p.doubtful, p.fresh = noAnswers, noAnswers, 0 }

// A member is an honest one's set of node keys, so a renewal makes a new member.
// Colluders need no state, since they sign and say whatever does most harm.
type member struct {
	keys
	in      era // the committee whose agreement it runs
	record  record
	process process

	// The rest is what has happened. No rule reads it.
	signed   bool                  // the maker has its signature on the roll
	resumed  bool                  // its operator has ever used resume
	restored bool                  // it has ever come back with an old record that nobody could prove old
	votes    [maxHeights + 1]uint8 // under how many records it has voted at each height, counted up to 2
}

func (m *member) polls() bool {
	return m.record.status != held || m.record.provisional || m.record.doubt != sound
}

// awaitsProof reports whether a member has use for answers that rule a height out.
func (m *member) awaitsProof() bool { return m.record.status == lost || m.record.doubt == unproved }

// A state is the whole committee at one instant.
type state struct {
	members  [maxHonest]member
	newest   height // every lower height is certified, and so has a voucher
	voucher  bool   // the newest height has a voucher
	underWay bool   // an honest member has noted the newest height, voted there or been resumed there
	leaked   era    // the retired keys of all committees before this one have leaked
}

func bit(b bool) uint8 {
	if b {
		return 1
	}
	return 0
}
