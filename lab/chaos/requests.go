package chaos

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// This file plays the operators who draft, sign and hand in renewals and motions.

// A request is a signed file, and the test of whether it is in force.
type request struct {
	name    string
	file    []byte
	inForce func(*spec.Committee) bool
}

// newKeys makes a machine's next node keys, beside its present ones.
func (r *Run) newKeys(i int) folder { return r.newKeysAt(i, r.seatOf(i).Version.Level+1) }

func (r *Run) newKeysAt(i int, level uint8) folder {
	f := folder{i, filepath.Join(keyfolder.RenewedPath(""), fmt.Sprint(level))}
	_, err := keyfolder.Keygen(r.pathOf(f), r.changes.seats[i], r.Net.Members[i].PeerAddress())
	r.must(errors.Join(err, os.Remove(keyfolder.OperatorPath(r.pathOf(f)))))
	r.noteKeys(f)
	return f
}

// signRenewal returns the renewal that would give a machine's seat the keys in a folder.
func (r *Run) signRenewal(f folder) spec.Renewal {
	return r.signRenewalAt(f, r.seatOf(f.machine).Version.Level+1)
}

func (r *Run) signRenewalAt(f folder, level uint8) spec.Renewal {
	seat, chain := r.seatOf(f.machine), r.Net.Chain.Hash()
	operator := r.changes.operators[seat.Name]
	version := spec.KeyVersion{Level: level}
	renewal := spec.Renewal{Chain: chain, Member: r.keysIn(f).Seat(chain, seat.Name, version, operator, rand.Reader)}
	renewal.Sign(operator)
	return renewal
}

func (r *Run) renewal(f folder) request {
	renewal := r.signRenewal(f)
	name := fmt.Sprintf("renewal-%s-%d", renewal.Member.Name, renewal.Member.Version.Level)
	return request{name, renewal.JSON(), func(c *spec.Committee) bool {
		_, seated := r.keysSeat(c, renewal.Member)
		return seated
	}}
}

func (r *Run) keysSeat(c *spec.Committee, m spec.Member) (number int, ok bool) {
	number, ok = c.Find(m.Name)
	return number, ok && m.SameNodeKeys(c.Members[number])
}

// Renew makes new keys on the machines, and hands each its renewal.
func (r *Run) Renew(m Members) (requests []request) {
	for _, i := range m {
		requests = append(requests, r.handIn(i, r.renewal(r.newKeys(i))))
	}
	r.Logf("%v renew their keys", m)
	return requests
}

// draft fills in the next motion, which only its newcomers have approved.
func (r *Run) draft(motion spec.Motion, remove, add Members) *spec.Motion {
	c := r.committee()
	motion.Chain, motion.Number, motion.LastRound = r.Net.Chain.Hash(), c.Motions+1, c.LastRound()
	for _, i := range remove {
		motion.Remove = append(motion.Remove, r.changes.seats[i])
	}
	for _, i := range add {
		name := r.changes.seats[i]
		seat := r.keysIn(folder{machine: i}).Seat(motion.Chain, name, spec.KeyVersion{}, r.changes.operators[name], rand.Reader)
		motion.Add = append(motion.Add, seat)
	}
	slices.Sort(motion.Remove)
	slices.SortFunc(motion.Add, func(a, b spec.Member) int { return strings.Compare(a.Name, b.Name) })
	r.approve(&motion, add)
	return &motion
}

func (r *Run) approve(motion *spec.Motion, m Members) {
	for _, i := range m {
		motion.Approve(r.changes.operators[r.changes.seats[i]])
	}
}

// Move has the honest operators approve a motion, and hands it to one of them that stays.
func (r *Run) Move(settings spec.Motion, remove, add Members) request {
	motion := r.draft(settings, remove, add)
	r.approve(motion, r.seated().Without(r.whereEver(func(s state) bool { return s.dishonest })))
	r.Logf("motion %d removes %v and adds %v", motion.Number, remove, add)
	return r.handIn(r.Pick(1, r.near(r.sound().Without(remove)))[0], request{
		fmt.Sprint("motion-", motion.Number), motion.JSON(), func(c *spec.Committee) bool { return c.Motions >= motion.Number },
	})
}

func (r *Run) handIn(i int, q request) request {
	r.noteSealed()
	dir := keyfolder.RequestsPath(r.Net.Members[i].Keys)
	r.must(durable.MkdirAll(dir))
	r.must(durable.Replace(filepath.Join(dir, q.name+".json"), q.file, 0o600))
	return q
}
