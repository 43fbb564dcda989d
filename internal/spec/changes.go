package spec

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/crypto/curve"
)

// Next checks the changes in this committee's block at a height, by every rule, and returns the
// committee that follows the block. With no changes, that is this one. The chain is not extended.
func (c *Committee) Next(height uint64, ch Changes) (*Committee, error) {
	if ch.Empty() {
		return c, nil
	}
	if err := c.check(height, ch); err != nil {
		return nil, err
	}
	return c.apply(height, ch)
}

// CheckOrdered fails unless operators have signed the changes that made this committee, for that place in this chain.
// Retired node keys can certify any change, but cannot order one. It applies none of the rules of [Committee.Next]
// about the committee that results, so that a release which makes those stricter still takes all true history.
func (c *Committee) CheckOrdered() error {
	if !c.Detailed() {
		return malformed("handover", "a server needs its changes too")
	}
	height := c.HeightOf(c.Since) - 1
	for _, r := range c.changes.Renewals {
		if err := c.previous.checkRenewalTerms(height, r); err != nil {
			return err
		}
	}
	if m := c.changes.Motion; m != nil {
		return cmp.Or(c.previous.checkMotionPlace(height, m), c.previous.checkApprovals(m))
	}
	return nil
}

// CheckRenewal fails unless this committee's block at a height could hold the renewal.
func (c *Committee) CheckRenewal(height uint64, r Renewal) error {
	return c.check(height, Changes{Renewals: []Renewal{r}})
}

// CheckMotion fails unless this committee's block at a height could hold the motion, once it is
// rid of the approvals that do not count.
func (c *Committee) CheckMotion(height uint64, m *Motion) error {
	return c.check(height, Changes{Motion: c.Trim(m)})
}

// CheckDraft is [Committee.CheckMotion] for a motion that has yet to be approved.
func (c *Committee) CheckDraft(height uint64, m *Motion) error {
	if err := c.checkMotionTerms(height, m); err != nil {
		return err
	}
	if err := c.checkTogether(Changes{Motion: c.Trim(m)}); err != nil {
		return err
	}
	return c.chain.checkProofs(m.Add)
}

// Select returns what a maker puts in the block at a height: the first valid motion, and then
// as many valid renewals as fit, taken in the order given. The rest must wait, or be dropped.
func (c *Committee) Select(height uint64, motions []*Motion, renewals []Renewal) (ch Changes) {
	for _, m := range motions {
		if c.CheckMotion(height, m) == nil {
			ch.Motion = c.Trim(m)
			break
		}
	}
	for _, r := range renewals {
		more := Changes{ch.Motion, append(slices.Clone(ch.Renewals), r)}
		slices.SortFunc(more.Renewals, func(a, b Renewal) int { return strings.Compare(a.Member.Name, b.Member.Name) })
		if c.checkTogether(more) == nil && c.CheckRenewal(height, r) == nil {
			ch = more
		}
	}
	return ch
}

// Trim drops the approvals of keys that have no say. Otherwise one who had
// approved could spoil the motion by renewing its operator key, or by adding approvals until it is too long.
func (c *Committee) Trim(m *Motion) *Motion {
	trimmed, voters := *m, c.voters(m)
	trimmed.Approvals = slices.DeleteFunc(slices.Clone(m.Approvals), func(a Approval) bool {
		return voters[string(a.OperatorKey)] == ""
	})
	return &trimmed
}

// voters returns the names of those who have a say in a motion, by operator key.
func (c *Committee) voters(m *Motion) map[string]string {
	names := map[string]string{}
	for _, member := range slices.Concat(c.Members, m.Newcomers()) {
		names[string(member.OperatorKey)] = member.Name
	}
	return names
}

// check applies every rule, the cheap ones first. A stranger's request costs one signature.
func (c *Committee) check(height uint64, ch Changes) error {
	if !c.Detailed() {
		return fmt.Errorf("%w: changes are checked against the lineage with its changes", ErrUnknownCommittee)
	}
	if ch.Motion != nil {
		if err := c.checkMotionTerms(height, ch.Motion); err != nil {
			return err
		}
		if err := c.checkApprovals(ch.Motion); err != nil {
			return err
		}
	}
	for _, r := range ch.Renewals {
		if err := c.checkRenewalTerms(height, r); err != nil {
			return err
		}
	}
	if err := c.checkTogether(ch); err != nil {
		return err
	}
	return c.chain.checkProofs(ch.seats())
}

// checkProofs remembers the keys that pass. A member meets them as a request, again at each
// height that they wait for, and in every block that holds them, and their proofs never change.
func (c *Chain) checkProofs(members []Member) error {
	digest := func(m Member) Hash { return curve.Hash("proved", encodeMember(m)) }
	c.mu.Lock()
	unknown := slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return c.proved[digest(m)] })
	c.mu.Unlock()
	if _, _, err := verifyMembers(c.hash, unknown); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.proved == nil || len(c.proved) > maxProved {
		c.proved = map[Hash]bool{}
	}
	for _, m := range unknown {
		c.proved[digest(m)] = true
	}
	return nil
}

func (c *Committee) checkRenewalTerms(height uint64, r Renewal) error {
	m := &r.Member
	if err := CheckName(m.Name); err != nil {
		return invalid("renewal", err)
	}
	refuse := func(format string, args ...any) error {
		return invalid("renewal of "+m.Name, fmt.Sprintf(format, args...))
	}
	number, seated := c.Find(m.Name)
	switch term := c.TermOf(height); {
	case r.misshapen():
		return malformed("renewal", wrongLength)
	case r.Chain != c.chain.hash:
		return refuse("it is for another chain")
	case !seated:
		return refuse("no member has that name")
	case m.Version.Level > MaxLevel:
		return refuse("its level is above %d; a seat changes at most %d times a term", MaxLevel, MaxLevel+1)
	case m.Version.Term < term:
		return refuse("it expired with term %d, and this is term %d", m.Version.Term, term)
	case m.Version.Term > term:
		return refuse("it is for term %d, and this is only term %d", m.Version.Term, term)
	}
	switch seat := c.Members[number]; {
	case !m.Version.Above(seat.Version):
		return refuse("its version %v is not above the seat's, %v", m.Version, seat.Version)
	case m.SameNodeKeys(seat) && bytes.Equal(m.OperatorKey, seat.OperatorKey):
		return refuse("it changes no key")
	case !ed25519.Verify(ed25519.PublicKey(seat.OperatorKey), r.signed(c.followedBy(&r)), r.Signature):
		return refuse("it is not signed by the seat's operator key, or the seat has changed since it was planned")
	}
	return nil
}

func (m *Motion) refuse(format string, args ...any) error {
	return invalid(fmt.Sprintf("motion %d", m.Number), fmt.Sprintf(format, args...))
}

func (c *Committee) checkMotionPlace(height uint64, m *Motion) error {
	switch {
	case m.misshapen():
		return malformed("motion", wrongLength)
	case m.Chain != c.chain.hash:
		return m.refuse("it is for another chain")
	case m.Number != c.Motions+1:
		return m.refuse("the next motion is number %d", c.Motions+1)
	case m.LastRound <= c.RoundsThrough(height-1):
		return m.refuse("it expired with round %d", m.LastRound)
	}
	return nil
}

func (c *Committee) checkMotionTerms(height uint64, m *Motion) error {
	if err := c.checkMotionPlace(height, m); err != nil {
		return err
	}
	switch {
	case len(m.Remove) == 0 && len(m.Add) == 0 && m.LookaheadMS == 0 && m.TimeoutMS == 0:
		return m.refuse("it changes nothing")
	case m.LookaheadMS != 0 && m.LookaheadMS <= c.blockMS():
		return m.refuse("the lookahead must be longer than a block, which covers %d ms", c.blockMS())
	}
	if err := c.CheckLookahead(m.LookaheadMS); err != nil {
		return m.refuse("%v", err)
	}
	for _, added := range m.Add {
		if err := CheckName(added.Name); err != nil {
			return m.refuse("%v", err)
		}
		if added.Version.Level > MaxLevel || added.Version.Term > c.TermOf(height) {
			return m.refuse("the keys of %s have version %v, and this is term %d", added.Name, added.Version, c.TermOf(height))
		}
	}
	return nil
}

func (c *Committee) checkApprovals(m *Motion) error {
	id, voters := m.ID(), c.voters(m)
	for i, a := range m.Approvals {
		if i > 0 && bytes.Compare(m.Approvals[i-1].OperatorKey, a.OperatorKey) >= 0 {
			return m.refuse("an approval is repeated or out of order")
		}
		if voters[string(a.OperatorKey)] == "" {
			return m.refuse("it is approved by a key that is neither a member's nor a newcomer's")
		}
	}
	if approvals := c.Size() - len(m.Missing(c.Members)); approvals < c.Quorum() {
		return m.refuse("%d members have approved it, and %d must", approvals, c.Quorum())
	}
	if missing := m.Missing(m.Newcomers()); len(missing) > 0 {
		return m.refuse("the newcomer %s has not approved it", missing[0])
	}
	for _, a := range m.Approvals {
		if !a.signs(id) {
			return m.refuse("the signature of %s is wrong", voters[string(a.OperatorKey)])
		}
	}
	return nil
}

// checkTogether applies the rules about the committee that would result. It checks no signature.
func (c *Committee) checkTogether(ch Changes) error {
	members, p, err := c.seatsAfter(ch)
	if err != nil {
		return err
	}
	n := len(members)
	if err := p.Check(n); err != nil {
		return invalid("changes", err)
	}
	if n > c.Size() && p.EpochsPerBlock > max(1, MaxSetsSize/p.SetSize(n)) {
		return invalid("changes", fmt.Sprintf("a block of %d epochs would be too large with %d members", p.EpochsPerBlock, n))
	}
	if len(ch.Bytes()) > MaxChangesSize {
		return invalid("changes", "they are too long for one block")
	}
	unchanged := 0
	for _, m := range members {
		if _, same := c.withNodeKeys(m); same {
			unchanged++
		}
	}
	if unchanged < Quorum(n) { // or one bad batch of keys could halt the chain
		return invalid("changes", fmt.Sprintf("only %d of %d members would keep their node keys, and %d must; "+
			"change fewer at a time", unchanged, n, Quorum(n)))
	}
	return c.checkKeysAreNew(ch)
}

// withNodeKeys returns the number of the member that has m's name and node keys.
func (c *Committee) withNodeKeys(m *Member) (member int, ok bool) {
	member, ok = c.Find(m.Name)
	return member, ok && m.SameNodeKeys(c.Members[member])
}

// checkKeysAreNew lets a seat keep all its node keys, and a renewed seat its operator key. No other
// key may ever have been seen, since an old one may be stolen, and its signing record is gone.
func (c *Committee) checkKeysAreNew(ch Changes) error {
	owners, seats := map[string]string{}, ch.seats()
	for i, m := range seats {
		var fresh [][]byte
		member, same := c.withNodeKeys(&m)
		if !same {
			fresh = m.nodeKeys()
		}
		renewed := i >= len(seats)-len(ch.Renewals)
		if !renewed || !bytes.Equal(m.OperatorKey, c.Members[member].OperatorKey) {
			fresh = append(fresh, m.OperatorKey)
		}
		for _, key := range fresh {
			if owner := cmp.Or(c.ownerOf(key), owners[string(key)]); owner != "" {
				return m.refuse("one of its new keys is or was a key of " + owner)
			}
			owners[string(key)] = m.Name
		}
	}
	return nil
}

// seatsAfter returns the members and the settings that changes lead to.
func (c *Committee) seatsAfter(ch Changes) ([]*Member, Params, error) {
	members, p := slices.Clone(c.Members), c.Params
	m := cmp.Or(ch.Motion, new(Motion))
	for i, r := range ch.Renewals {
		name := r.Member.Name
		member, seated := c.Find(name)
		if !seated || slices.Contains(m.Remove, name) {
			return nil, p, invalid("changes", fmt.Sprintf("%q is renewed, and has no seat or is losing it", name))
		}
		if i > 0 && name <= ch.Renewals[i-1].Member.Name {
			return nil, p, invalid("changes", "a renewal is repeated or out of order")
		}
		members[member] = &ch.Renewals[i].Member
	}
	for i, name := range m.Remove {
		if i > 0 && name <= m.Remove[i-1] {
			return nil, p, m.refuse("a name to remove is repeated or out of order")
		}
		member, seated := findMember(members, name)
		if !seated {
			return nil, p, m.refuse("it removes %q, who is not a member", name)
		}
		members = slices.Delete(members, member, member+1)
	}
	for i, added := range m.Add {
		if i > 0 && added.Name <= m.Add[i-1].Name {
			return nil, p, m.refuse("a member to add is repeated or out of order")
		}
		member, seated := findMember(members, added.Name)
		if seated {
			return nil, p, m.refuse("it adds %q, who is a member already", added.Name)
		}
		members = slices.Insert(members, member, &m.Add[i])
	}
	p.LookaheadMS, p.TimeoutMS = cmp.Or(m.LookaheadMS, p.LookaheadMS), cmp.Or(m.TimeoutMS, p.TimeoutMS)
	return members, p, nil
}

// apply returns the committee that changes lead to. They have been checked, here or by a quorum.
func (c *Committee) apply(height uint64, ch Changes) (*Committee, error) {
	members, p, err := c.seatsAfter(ch)
	if err != nil {
		return nil, err
	}
	if err := p.Check(len(members)); err != nil {
		return nil, invalid("changes", err)
	}
	keys := make([]*keySet, len(members))
	for i, m := range members {
		if member, same := c.withNodeKeys(m); same {
			keys[i] = c.keys[member]
		} else {
			keys[i] = newKeySet(m, c.FirstEpoch(height+1))
		}
	}
	next := c.successor(height, keys, HashChanges(ch.Bytes()))
	next.Params, next.Members, next.changes, next.Motions = p, members, ch, c.Motions
	if ch.Motion != nil {
		next.Motions++
	}
	return next, nil
}

// successor begins the committee that follows the block at a height.
func (c *Committee) successor(height uint64, keys []*keySet, changes Hash) *Committee {
	next := &Committee{Params: c.Params, Number: c.Number + 1, Since: c.FirstEpoch(height + 1), previous: c, keys: keys}
	next.id, next.chain = hashCommittee(c.id, next.Since, next.certificateKeys(), changes), c.chain
	return next
}
