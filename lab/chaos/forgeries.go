package chaos

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/lab/chaos/byzantine"
)

// supplyForgeries gives the colluders all that their operators can sign, to take a seat
// or to spoil the renewal by which an honest member is to get some new keys.
func (r *Run) supplyForgeries(wanted folder) {
	forgeries := slices.Concat(r.forgedRenewals(wanted), r.forgedMotions())
	for _, i := range r.Victims {
		dir := byzantine.ForgeriesPath(r.Net.Members[i].Keys)
		r.must(os.Mkdir(dir+".new", 0o700))
		for k, changes := range forgeries {
			r.must(os.WriteFile(filepath.Join(dir+".new", fmt.Sprint(k)), changes.Bytes(), 0o600))
		}
		r.must(os.Rename(dir+".new", dir))
	}
	r.Logf("%v press %d forgeries on the others", r.Victims, len(forgeries))
}

func (r *Run) forgedRenewals(wanted folder) (forgeries []spec.Changes) {
	chain, honest := r.Net.Chain.Hash(), r.signRenewal(wanted).Member
	colluder := r.changes.seats[r.Victims[0]]
	operator := r.changes.operators[colluder]
	seat := func(name string) spec.Member {
		var seed keys.Seed
		rand.Read(seed[:])
		return keys.Derive(seed).Seat(chain, name, spec.KeyVersion{Level: spec.MaxLevel}, operator, rand.Reader)
	}
	add := func(m spec.Member, signer ed25519.PrivateKey) {
		renewal := spec.Renewal{Chain: chain, Member: m}
		renewal.Sign(signer)
		forgeries = append(forgeries, spec.Changes{Renewals: []spec.Renewal{renewal}})
	}
	claim := func(change func(*spec.Member)) {
		m := seat(colluder)
		change(&m)
		m.ProveOperatorKey(chain, operator)
		add(m, operator)
	}
	claim(func(m *spec.Member) { m.LinkKey, m.LinkProof = honest.LinkKey, honest.LinkProof })
	claim(func(m *spec.Member) {
		m.CertificateKey, m.CertificateProof = honest.CertificateKey, honest.CertificateProof
	})
	claim(func(m *spec.Member) {
		name, key := m.Name, m.OperatorKey
		*m = honest
		m.Name, m.OperatorKey = name, key
	})
	claim(func(m *spec.Member) { m.CertificateProof = honest.CertificateProof }) // the costliest to refuse
	add(seat(honest.Name), operator)
	add(seat(honest.Name), r.keysIn(folder{machine: wanted.machine}).Link) // node keys can change nothing
	add(seat(colluder+"-twin"), operator)
	return forgeries
}

func (r *Run) forgedMotions() (forgeries []spec.Changes) {
	stooges, genesis := r.changes.spare, r.committee()
	add := func(remove, join Members, pad func(*spec.Motion)) {
		motion := r.draft(spec.Motion{}, remove, join)
		r.approve(motion, r.Victims)
		pad(motion)
		forgeries = append(forgeries, spec.Changes{Motion: motion})
	}
	add(nil, stooges[:1], func(*spec.Motion) {})
	add(r.Others()[:1], nil, func(*spec.Motion) {})
	add(nil, stooges, func(*spec.Motion) {}) // with theirs, the approvals are as many as a quorum
	add(nil, stooges[:1], func(m *spec.Motion) { m.Approvals = slices.Repeat(m.Approvals, 3) })
	add(nil, stooges[:1], func(m *spec.Motion) {
		for _, i := range r.Others() {
			m.Approvals = append(m.Approvals, spec.Approval{OperatorKey: genesis.Members[i].OperatorKey, Signature: m.Approvals[0].Signature})
		}
		slices.SortFunc(m.Approvals, func(a, b spec.Approval) int { return slices.Compare(a.OperatorKey, b.OperatorKey) })
	})
	return forgeries
}
