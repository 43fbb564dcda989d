package member

import (
	"context"
	"errors"
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/fetch"
	"tallyglass.example/tallyglass/internal/hearing"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/member/addresses"
	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
)

const confirmationLasts = 30 * time.Second

var errNoWord = errors.New("the call brought no word of a known committee")

// newHearings asks everybody in the list of peers. They are called, since thieves of their keys could take over links.
func (s *Services) newHearings() *fetch.Hearings {
	return fetch.NewHearings(fetch.Verifier{
		Chain: s.Chain, Keeper: s.store, Witnesses: s.witnesses, Log: s.Log, Now: func() time.Time { return s.Now() },
		Role:   hearing.Role{TakesSides: true, Weigh: s.weigh},
		Needed: s.needed(),
		Objected: func(_ string, _ error, m *hearing.Machine) error {
			// A later jury would rest on the very history that is in dispute.
			if s.juryOf(s.Chain.Committee(0)).isConvincedBy(m.Objectors(), m.Count) {
				return errors.Join(s.contradiction(), s.markContradicted())
			}
			return nil
		},
	})
}

// needed returns what gives K for what a committee has signed. Once the member's blocks have run out, the true
// committee may have grown, which only the list can tell. But a list may name any number who are dead.
// So it counts only if it has more names that the member has never heard of than that committee has seats.
func (s *Services) needed() func(signers *spec.Committee) int {
	seated, known := map[string]bool{}, 0 // the names in so many committees
	return func(signers *spec.Committee) int {
		for committees := s.Chain.Committees(); known < len(committees); known++ {
			for _, m := range committees[known].Members {
				seated[m.Name] = true
			}
		}
		size, certified := signers.Size(), s.store.Head().Certified
		// With f down and two links broken, a member of seven or fewer reaches too few. So there it relies on its clock.
		if s.oldLinks.noted.Load() && !s.keysMayHaveLeaked() {
			if inReach := max(1, signers.Quorum()-3); inReach <= signers.Faults() {
				return inReach
			}
		}
		unknown := slices.DeleteFunc(slices.Clone(s.contacts()), func(name string) bool { return seated[name] })
		if s.hasRunOut(certified) && len(unknown) > size {
			size += len(unknown)
		}
		return spec.Faults(size) + 1
	}
}

// witnesses include the servers that the member restores from. They may show a handover, but they confirm nothing.
func (s *Services) witnesses() (all []fetch.Witness) {
	for _, name := range s.contacts() {
		source := s.sourceOf(name)
		ask := func(ctx context.Context, heights []uint64, show func([]*spec.Handover) error) (fetch.Word, error) {
			return s.callForWord(ctx, name, source, heights, show)
		}
		all = append(all, fetch.Witness{Name: source, Ask: ask})
	}
	for _, server := range fetch.Witnesses(s.Chain, s.RestoreFrom) {
		server.Mute = true
		all = append(all, server)
	}
	return append(all, s.witnessesOnLinks()...)
}

// callForWord makes one small call, which no flood of strangers' large ones can crowd out.
// Only a peer that names an unknown committee is called for its handovers.
func (s *Services) callForWord(
	ctx context.Context, name, source string, heights []uint64, show func([]*spec.Handover) error,
) (word fetch.Word, err error) {
	want := wantWord(heights)
	answer, err := s.transport.Call(ctx, name, want)
	if err == nil {
		word, err = parseWord(want, answer)
	}
	if err != nil {
		return word, err
	}
	if s.sourceOf(name) != source { // another address may have been called
		return fetch.Word{}, errNoWord
	}
	s.hearings.View(func(m *hearing.Machine) { m.Locate(source, s.machineOf(name)) })
	return word, s.callForLineage(ctx, name, word.Committee, show)
}

// wantWord asks for the highest of some heights. The others are asked for once those are settled.
func wantWord(heights []uint64) *wire.WantWord {
	return &wire.WantWord{Heights: heights[max(0, len(heights)-wire.MostHeights):]}
}

func parseWord(want *wire.WantWord, answer wire.Message) (word fetch.Word, err error) {
	said, ok := answer.(*wire.Word)
	if !ok || len(said.Headers) > len(want.Heights) {
		return word, errNoWord
	}
	word.Committee = said.Committee
	for _, data := range said.Headers {
		if header, err := spec.ParseHeader(data); err == nil {
			word.Headers = append(word.Headers, spec.Epoch{Header: header, Certificate: data[spec.HeaderSize:]})
		}
	}
	return word, nil
}

// callForLineage reads a peer's handovers until they have led to a committee. It first asks
// for what follows those that others have shown, and goes back only if the peer's do not fit there.
func (s *Services) callForLineage(
	ctx context.Context, name string, to spec.Hash, show func([]*spec.Handover) error,
) error {
	for after, skips := uint64(0), true; ; {
		known, furthest := s.hearings.Knows(to)
		if known {
			return nil
		}
		from := after
		if skips {
			from = max(after, furthest.Number)
		}
		page, err := s.callForHandovers(ctx, name, from)
		if err == nil && len(page) > 0 {
			err = show(page)
		}
		if skips && from > after && (errors.Is(err, spec.ErrUnknownCommittee) || (err == nil && len(page) == 0)) {
			skips = false
			continue
		}
		after = from + uint64(len(page))
		// The second test keeps a liar from going on for ever with handovers that are known.
		if _, furthest := s.hearings.Knows(to); err != nil || len(page) == 0 || after > furthest.Number {
			return errors.Join(errNoWord, err)
		}
	}
}

// callForHandovers returns a page of a member's handovers after a committee, unchecked.
func (s *Services) callForHandovers(ctx context.Context, name string, after uint64) (page []*spec.Handover, err error) {
	answer, err := s.transport.Call(ctx, name, &wire.WantLineage{After: after})
	lineage, ok := answer.(*wire.Lineage)
	if !ok {
		return nil, errors.Join(errNoWord, err)
	}
	for _, data := range lineage.Handovers {
		h, err := spec.ParseHandover(data)
		if err != nil || h.Changes == nil { // a brief one would leave this member without its peers' keys
			return nil, errNoWord
		}
		page = append(page, h)
	}
	return page, nil
}

// machineOf returns what answered the last call to a name. A list of peers may still
// name a leaver whose server another member has taken over, and that one must not have two says.
func (s *Services) machineOf(name string) string {
	if machine, known := s.machines.Load(name); known {
		return machine.(string)
	}
	return name
}

// giveWord answers another member's hearing.
func (s *Services) giveWord(want *wire.WantWord) *wire.Word {
	word := &wire.Word{Number: want.Number, Committee: s.Chain.Newest().ID()}
	for _, height := range want.Heights[:min(len(want.Heights), wire.MostHeights)] {
		first, held := history.FirstHeader(s.Chain, s.store, height)
		// If a resume has replaced a handover's block, the new one has a rival, and all wait for others to hold it.
		if agreed := s.agreed.Load(); !held && agreed != nil && s.Chain.HeightOf(agreed.Header.Epoch) == height {
			first, held = *agreed, true
		}
		if held {
			word.Headers = append(word.Headers, slices.Concat(first.Header.Bytes(), first.Certificate))
		}
	}
	return word
}

// admit is for handovers that come over a link, or in a call outside a hearing.
func (s *Services) admit(ctx context.Context, handovers []*spec.Handover) error {
	if err := s.hearings.Admit(ctx, "", handovers); ctx.Err() == nil && !errors.Is(err, fetch.ErrUnconfirmed) {
		return err
	}
	return nil
}

// hasRunOut reports whether a round is due that the blocks through a height do not hold.
func (s *Services) hasRunOut(certified uint64) bool {
	return s.Chain.RoundAt(s.Now()) > s.Chain.RoundsThrough(certified)
}

// keysMayHaveLeaked reports whether, by the clock, thieves may hold the keys of the newest committee that is known.
func (s *Services) keysMayHaveLeaked() bool {
	last := s.Chain.RoundsThrough(s.store.Head().Certified)
	return !s.Now().Before(s.Chain.Due(last).Add(fetch.NoLeakFor))
}

// mayBeLeftBehind reports whether the member's blocks may have run out because the chain has handed over without it.
// In a halt that is so for all, and a hearing by each costs n² handshakes. So a confirmation lasts for a while,
// and a quorum on old links makes it needless, since some honest members among those would sign any handover.
func (s *Services) mayBeLeftBehind(confirmedAt time.Time) bool {
	return s.hasRunOut(s.store.Head().Certified) && time.Since(confirmedAt) >= confirmationLasts && !s.hasOldQuorum()
}

// holdHearings holds those that no new block calls for. A healthy member needs none.
func (s *Services) holdHearings(ctx context.Context) error {
	var confirmedAt time.Time
	atStart, inHealth := s.Chain.Newest(), addresses.NewHearingBudget()
	wouldHelpLater := func() bool { return s.hasUnlistedNewLink() || s.hasShrunk() }
	wanted := func() bool {
		if s.Chain.Newest() != atStart { // a member that has just been fooled must hear of it soon
			confirmedAt = time.Time{}
		}
		return s.mayBeLeftBehind(confirmedAt) || s.mayHaveMark(unconfirmed) ||
			slices.ContainsFunc(s.roster.Sets(), s.awaitsWitnesses) ||
			(inHealth.Tokens() >= 1 && wouldHelpLater())
	}
	return s.hearings.Run(ctx, wanted, func(ctx context.Context) {
		began := time.Now()
		if wouldHelpLater() {
			inHealth.Allow()
		}
		if firm, _ := s.hearings.Hear(ctx, nil); firm { // Run returns a failure
			s.noteOldLinks(began)
			confirmedAt = time.Now()
		}
		s.noteWitnesses()
	})
}
