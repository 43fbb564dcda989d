package sim

import (
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/member"
	"tallyglass.example/tallyglass/internal/member/heightdir"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/sys/durable"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// ReadErrors is added to a seed to give a schedule in which members start on disks that fail to read some files.
const ReadErrors = 16 << 32

const readErrors script = "read errors" // many members restart at once, and the same files fail on all of them

func newReadErrorsPlan(seed uint64, r *rand.Rand) plan {
	p := plan{seed: seed, script: readErrors, changing: seed%2 == 0}
	p.cast(r, oneOf(r, 4, 4, 4, 5), oneOf(r, usualShapes...))
	return p
}

// readErrorFaults uses only harms that need no operator, however many members they strike. Nor may the errors.
func (s *simulation) readErrorFaults() {
	s.backsUp = true
	s.runFor(s.upTo(3 * s.span()))
	for range 3 + s.random.IntN(3) {
		s.awaitMoment()
		victims := oneOf(s.random, s.running(), s.running(), s.crowd())
		before := map[*machine]wire.Condition{}
		for _, m := range where(victims, func(m *machine) bool { return m.process != nil }) {
			before[m] = m.process.services.Condition()
		}
		s.strike(oneOf(s.random, harm{name: "crash"}, harm{name: "old store", data: old}), victims)
		failing := s.pickFiles(victims[0])
		for _, m := range victims {
			m.unreadable = failing
			s.start(m)
			if m.process == nil {
				continue
			}
			was, is := before[m], m.process.services.Condition()
			if is.Certified < was.Certified || (is.Certified == was.Certified && was.Votes && was.HasRecord && !is.HasRecord) {
				s.fail(unreadable, "%v had %+v, and went on with %+v", m, was, is)
			}
		}
		s.runFor(s.span() + s.someTime())
	}
}

// pickFiles returns some of the files and folders on a disk, without the endings that tell copies apart.
func (s *simulation) pickFiles(m *machine) []string {
	found := map[string]bool{}
	for path := range m.read() {
		for ; strings.Contains(path, "/"); path = filepath.Dir(path) {
			found[strings.TrimSuffix(path, filepath.Ext(path))] = true
		}
	}
	r := s.subRandom() // the names can differ between runs of a seed
	return someOf(r, oneOf(r, 1, 3, 10, 20), slices.Sorted(maps.Keys(found)))
}

// failing returns the paths that are to be unreadable, each folder before its files.
func (m *machine) failing() (paths []string) {
	for _, name := range m.unreadable {
		paths = append(append(paths, m.path(name)), chaintest.Must(filepath.Glob(m.path(name)+".*"))...)
	}
	slices.Sort(paths)
	return paths
}

// open opens a member's files while some cannot be read. The errors then pass, and a member that waited tries again.
func (s *simulation) open(p *process, cfg member.Config) (err error) {
	try := func() { p.services, err = member.OpenServices(cfg, transport{s, p}) }
	heals := map[string]func(){}
	for _, path := range p.failing() {
		if _, err := os.Stat(path); err == nil { // or it is absent, or in a folder that fails already
			s.note("unreadable", p, strings.TrimPrefix(path, p.dir))
			heals[path] = chaintest.MakeUnopenable(path)
		}
	}
	p.unreadable = nil
	s.unlocked(try)
	for path, heal := range heals {
		if _, gone := os.Readlink(path); gone != nil && filepath.Base(path) != heightdir.LogName {
			s.fail(unreadable, "%v replaced %s, which it could not read", p, path)
		}
		heal()
	}
	if len(heals) > 0 && durable.IsUnreadable(err) {
		s.note("waited for a file", p)
		s.unlocked(try)
	}
	return err
}
