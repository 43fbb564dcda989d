package sim

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/member/signstate"
)

// losses is what has happened to the honest members' disks.
type losses struct {
	backsUp     bool       // some harm in this schedule needs old disks
	lostRecords bool       // only then can a resume be called for
	lostBlocks  []*machine // may have lost their copies of a block
	rolledBack  []rollback
}

// A rollback is an old record that has not yet been found out.
type rollback struct {
	m      *machine
	record signstate.Record
}

// A harm is what happens to the parts of a disk while its member is down.
type harm struct {
	name                  string
	data, pending, record fate
	losesLogs             bool // the engine's, which unlike blocks may be lost everywhere
}

func (h harm) needsBackups() bool { return h.data == old || h.record == old }

// sparingBlocks returns a like harm that loses no block.
func (h harm) sparingBlocks() harm {
	if h.record == kept {
		return harm{name: "lost engine logs", losesLogs: true}
	}
	return harm{name: "lost record", record: lost}
}

type fate int

const (
	kept fate = iota
	lost
	old
	damaged
)

var (
	lostDisk = harm{name: "lost disk", data: lost, pending: lost, record: lost}
	oldDisk  = harm{name: "old disk", data: old, pending: old, record: old}
)

var harms = []harm{
	{name: "crash"},
	{name: "lost store", data: lost},
	{name: "old store", data: old},
	{name: "damaged store", data: damaged},
	{name: "lost engine logs", losesLogs: true},
	{name: "lost pending", pending: lost},
	{name: "damaged pending", pending: damaged},
	{name: "lost store and pending", data: lost, pending: lost},
	{name: "lost record", record: lost},
	{name: "damaged record", record: damaged},
	{name: "old record", record: old},
	{name: "lost store and record", data: lost, record: lost},
	lostDisk,
	lostDisk, // twice, since it is the likeliest
	oldDisk,
}

// pickHarms chooses a few harms for a whole schedule. Faults that repeat reach further than a little of everything.
// Most often they are harms that suit the script.
func (s *simulation) pickHarms(suits func(harm) bool) []harm {
	choices := harms
	if s.chance(0.75) {
		choices = slices.DeleteFunc(slices.Clone(harms), func(h harm) bool { return !suits(h) })
	}
	picked := someOf(s.random, oneOf(s.random, 1, 2, 3, 6), choices)
	if s.keepsOldRecords {
		picked = append(picked, oldDisk)
	}
	s.backsUp = slices.ContainsFunc(picked, harm.needsBackups)
	return picked
}

func anyHarm(harm) bool { return true }

// strike crashes honest members, and harms their disks. They stay down.
func (s *simulation) strike(h harm, victims []*machine) {
	for _, m := range victims {
		s.harm(h, m)
	}
}

func (s *simulation) harm(h harm, m *machine) {
	if (h.pending != kept || h.data != kept && s.long) && !s.mayLoseBlocks(m) {
		h = h.sparingBlocks()
	}
	if m.left() {
		return
	}
	if s.changing && h.record == old {
		h.record = lost // a handover makes the others forget the votes that could prove it old
	}
	s.note(h.name, m)
	backup := s.oldDisk(m)
	s.crash(m, func(disk image) {
		s.apply(h.data, disk, dataFolder, backup)
		s.apply(h.pending, disk, pendingFolder, backup)
		for _, k := range m.keys {
			s.apply(h.record, disk, k.record(), backup)
			if h.record == lost || h.record == old {
				k.forgot = k.voted
			}
		}
		if h.losesLogs {
			maps.DeleteFunc(disk, func(path string, _ []byte) bool { return strings.HasSuffix(path, "/log") })
		}
		if h.record == kept {
			return
		}
		s.lostRecords = true
		s.rolledBack = slices.DeleteFunc(s.rolledBack, func(r rollback) bool { return r.m == m })
		if r, err := signstate.Parse(disk[m.keys[0].record()]); err == nil {
			s.rolledBack = append(s.rolledBack, rollback{m, r})
			s.copiedAt.add(r.Last.Height, m.member)
		}
	})
}

// mayLoseBlocks keeps one honest signer of every voucher and certificate from losing the
// block. A block that is lost everywhere ends the chain, unless a mirror has it, and there
// are none here. Covered schedules need no limit, since members fill their holes between waves.
func (s *simulation) mayLoseBlocks(m *machine) bool {
	if s.script == covered || s.script == forgedPast || slices.Contains(s.lostBlocks, m) {
		return true
	}
	if len(s.lostBlocks)+1 >= s.honestSigners() {
		return false
	}
	s.lostBlocks = append(s.lostBlocks, m)
	return true
}

// honestSigners is how many honest members can be counted on to keep a block. In a long schedule, leavers go for good.
func (s *simulation) honestSigners() int {
	signers := s.Quorum() - s.colluders
	for _, c := range s.lineage.Committees() {
		signers = min(signers, c.Quorum()-s.colludersIn(c))
	}
	if s.long {
		signers -= s.leavers
	}
	return signers
}

func (s *simulation) apply(f fate, disk image, part string, backup image) {
	switch f {
	case lost:
		disk.replace(part, nil)
	case old:
		disk.replace(part, backup)
	case damaged:
		s.damage(disk, part)
	}
}

// damage flips a bit in a few files, or cuts them short.
func (s *simulation) damage(disk image, part string) {
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(disk)), func(path string) bool {
		// A data folder whose stamp is unreadable is refused, with advice to the operator.
		isStamp := strings.Count(path, "/") == 1 && strings.HasPrefix(path, dataFolder)
		return !strings.HasPrefix(path, part) || len(disk[path]) == 0 || isStamp
	})
	// The files' names and bytes can differ between runs of a seed, so this draws from a source of its own.
	r := s.subRandom()
	for _, path := range someOf(r, oneOf(r, 1, 3, 10), paths) {
		data := slices.Clone(disk[path])
		at := r.IntN(len(data))
		// Most of a slot is padding, so aim at what comes before it.
		at = max(0, len(bytes.TrimRight(data[:at+1], "\x00"))-1)
		data[at] ^= 1 << r.IntN(8)
		if r.IntN(4) == 0 {
			data = data[:at]
		}
		disk[path] = data
		s.tell("  damaged %s at %d", path, at)
	}
}

// dropUnprovableRecords turns an old record into a lost one as soon as its member might not learn that it is
// old, unless the schedule keeps such records and the committee allows for one more.
// The member hears q − 1 others, so f + 1 honest ones must remember a vote that the record lacks.
func (s *simulation) dropUnprovableRecords() {
	settled := func(r rollback) bool { return !r.pending() || s.witnesses(r) <= s.faults() }
	for {
		i := slices.IndexFunc(s.rolledBack, settled)
		if i < 0 {
			return
		}
		r := s.rolledBack[i]
		s.rolledBack = slices.Delete(s.rolledBack, i, i+1)
		if !r.pending() || s.keepOldRecord(r.m) {
			continue
		}
		s.note("old record dropped", r.m)
		wasUp := r.m.process != nil
		s.crash(r.m, func(disk image) { disk.replace(r.m.keys[0].record(), nil) })
		if wasUp {
			s.start(r.m)
		}
	}
}

// pending reports whether the old record is still in place. Its member may have noted heights in it.
func (r rollback) pending() bool {
	now, err := signstate.Load(r.m.path(r.m.keys[0].record()))
	return err == nil && now.Last == r.record.Last && now.Abstain == r.record.Abstain && now.Resumed == r.record.Resumed
}

func (s *simulation) witnesses(r rollback) (count int) {
	for _, other := range s.honest {
		if p := other.process; p != nil && !r.record.Covers(p.heard[r.m.member]) {
			count++
		}
	}
	return count
}
