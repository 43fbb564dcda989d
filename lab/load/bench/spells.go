package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tallyglass.example/tallyglass/internal/ops/devnet"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/lab/load/loss"
)

// The troubles that a spell may have.
const (
	healthy      = "healthy"
	dead         = "dead"   // f members, evenly over the sites
	freeze       = "freeze" // f members, first those that a mirror has chosen, anew for each measured round
	lossSingly   = "loss"
	lossInBurst  = "bursts"
	mirrorsDead  = "mirrors" // one of each site
	mirrorsCrash = "crash"   // all of them, in the spell's first round, for crashLength
)

var troubles = []string{healthy, dead, freeze, lossSingly, lossInBurst, mirrorsDead, mirrorsCrash}

// SpellForm says what [Config.Spells] may hold.
const SpellForm = "TROUBLE=ROUNDS, where a trouble is healthy, dead, freeze, loss, bursts, mirrors or crash, or several joined by +, " +
	"and ROUNDS is a count, or COUNTxN to measure every Nth"

const (
	lostShare   = 0.005
	burstLength = 20 * time.Millisecond
	// strikeEarly is before any share of the round has left, and too late for anybody to notice.
	strikeEarly  = 400 * time.Millisecond
	frozenRounds = 2
	// leadIn is for how many rounds dead members and lost packets are not yet measured. The first round is a freeze's.
	leadIn = 4
)

// A spell is a stretch of a run on several hosts, in which some troubles last. Each host plays its own part by the clock.
type spell struct {
	Name     string
	First    uint64 // it begins just before this round
	End      uint64 // and ends just before this one
	Measured []uint64
}

func (s spell) has(trouble string) bool { return slices.Contains(strings.Split(s.Name, "+"), trouble) }

func (s spell) covers(round uint64) bool { return s.First <= round && round < s.End }

func strikesMembers(text string) bool {
	s, _, _, _ := parseSpell(text) // planSpells refuses a bad one
	return s.has(dead) || s.has(freeze)
}

func parseSpell(text string) (s spell, count, every uint64, err error) {
	name, rounds, _ := strings.Cut(text, "=")
	counted, spaced, isSpaced := strings.Cut(rounds, "x")
	count, err = strconv.ParseUint(counted, 10, 20)
	if every = 1; err == nil && isSpaced {
		every, err = strconv.ParseUint(spaced, 10, 10)
	}
	s.Name = name
	unknown := func(trouble string) bool { return !slices.Contains(troubles, trouble) }
	switch {
	case err != nil || count == 0 || every == 0 || slices.ContainsFunc(strings.Split(name, "+"), unknown):
		return s, 0, 0, fmt.Errorf("%q is no spell; write %s", text, SpellForm)
	case s.has(freeze) && (s.has(dead) || every <= frozenRounds):
		return s, 0, 0, fmt.Errorf("in %q, a freeze needs every member alive, and rounds to thaw in, as in freeze=6x70", text)
	case s.has(lossSingly) && s.has(lossInBurst):
		return s, 0, 0, fmt.Errorf("in %q, choose between loss and bursts", text)
	}
	return s, count, every, nil
}

// planSpells lays the spells end to end, and leaves rounds for servers that start again to catch up in.
func planSpells(texts []string, first, recovery uint64) (spells []spell, last uint64, err error) {
	var before spell
	next := first
	for i, text := range append(slices.Clone(texts), "healthy=1") {
		s, count, every, err := parseSpell(text)
		if err != nil {
			return nil, 0, err
		}
		if (before.has(dead) && !s.has(dead)) || (before.has(mirrorsDead) && !s.has(mirrorsDead)) {
			if before.has(dead) && s.has(dead) { // only the mirrors return
				spells = append(spells, spell{Name: dead, First: next, End: next + recovery})
			}
			next += recovery
		}
		if i == len(texts) {
			break
		}
		s.First = next
		begins := func(trouble string) bool { return s.has(trouble) && !before.has(trouble) }
		if begins(dead) || begins(lossSingly) || begins(lossInBurst) {
			if s.has(mirrorsCrash) {
				return nil, 0, fmt.Errorf("the crash in %q would be over before its other troubles are measured; begin those a spell earlier", text)
			}
			next += leadIn
		}
		for range count {
			s.Measured, next = append(s.Measured, next), next+every
		}
		s.End = next
		spells, before = append(spells, s), s
	}
	return spells, next - 1, nil
}

// spellAt returns the spell that lasts through a round, which is the zero one if none does.
func (b *bench) spellAt(round uint64) spell {
	if i := slices.IndexFunc(b.spells, func(s spell) bool { return s.covers(round) }); i >= 0 {
		return b.spells[i]
	}
	return spell{}
}

// byLot returns the members in an order that every host agrees on, and that goes round the sites.
func (b *bench) byLot() []*devnet.Process {
	order, sites := slices.Clone(b.net.Members), max(1, b.Sites)
	random := rand.New(rand.NewPCG(1, 0))
	for i := range order {
		j := i + sites*random.IntN((len(order)-i+sites-1)/sites)
		order[i], order[j] = order[j], order[i]
	}
	return order
}

// killedIn returns the servers of all hosts that are dead throughout a spell.
func (b *bench) killedIn(s spell) (victims []*devnet.Process) {
	if s.has(dead) {
		victims = b.byLot()[:spec.Faults(b.Members)]
	}
	if s.has(mirrorsDead) {
		victims = append(victims, b.net.Mirrors[:max(1, b.Sites)]...)
	}
	return victims
}

// playSpells plays this host's part, and meters its members in each round. It waits for no other host.
func (b *bench) playSpells(ctx context.Context) (err error) {
	var killed, frozen []*devnet.Process
	var thawAt uint64
	stopLoss := func() {}
	defer func() { stopLoss() }()
	for round := b.first; round <= b.last+1 && b.spells != nil; round++ {
		due, s := b.chain.Due(round), b.spellAt(round)
		var freezing []*devnet.Process
		if s.has(freeze) && slices.Contains(s.Measured, round) && len(b.up) > 0 {
			// A mirror answers few hosts at once, so they ask at different moments, and have time to ask again.
			delay.Sleep(ctx, time.Until(due)-b.chain.Period()*3/4+rand.N(b.chain.Period()/10))
			freezing = b.local(b.chosenFirst(ctx, b.byLot(), b.chain.Period()/2)[:spec.Faults(b.Members)])
		}
		if !delay.Sleep(ctx, time.Until(due)-b.chain.Period()/2) {
			return nil
		}
		b.meterRound(round, slices.Concat(killed, frozen))
		if round == thawAt {
			err, frozen = signal(frozen, syscall.SIGCONT), nil
		}
		if freezing != nil {
			frozen, thawAt = freezing, round+frozenRounds
		}
		delay.Sleep(ctx, time.Until(due)-min(strikeEarly, b.chain.Period()/5))
		victims := b.local(b.killedIn(s))
		dying := without(victims, killed)
		members := without(dying, b.mirrors)
		err = errors.Join(err, signal(freezing, syscall.SIGSTOP), kill(members), b.start(without(killed, victims)))
		killed = victims
		for _, p := range slices.Concat(killed, frozen) {
			b.struck[round] = append(b.struck[round], p.Name)
		}
		if err == nil && s.Name != b.spellAt(round-1).Name {
			stopLoss()
			stopLoss, err = b.losePackets(s)
		}
		if err != nil {
			return err
		} else if round == s.First && time.Now().After(due) {
			return fmt.Errorf("the spell %s did not begin on time", s.Name)
		}
		var crashing []*devnet.Process
		if round == s.First && s.has(mirrorsCrash) {
			crashing = without(b.mirrors, killed)
		}
		if err := b.strikeMirrors(ctx, due, without(dying, members), crashing); err != nil {
			return err
		}
	}
	return nil
}

// strikeMirrors kills mirrors as the burst of a round is about to begin. Those that crash start again.
func (b *bench) strikeMirrors(ctx context.Context, due time.Time, dying, crashing []*devnet.Process) error {
	if len(dying)+len(crashing) == 0 || !delay.Sleep(ctx, time.Until(due)-worstMoment) {
		return nil
	}
	if err := b.stop(slices.Concat(dying, crashing), syscall.SIGKILL); err != nil || len(crashing) == 0 {
		return err
	}
	delay.Sleep(ctx, time.Until(due)-worstMoment+crashLength)
	return b.start(crashing)
}

func without(all, some []*devnet.Process) []*devnet.Process {
	return slices.DeleteFunc(slices.Clone(all), func(p *devnet.Process) bool { return slices.Contains(some, p) })
}

func (b *bench) losePackets(s spell) (stop func(), err error) {
	c := loss.Config{Device: b.device, Share: lostShare, FirstPort: b.BasePort, LastPort: b.BasePort + portsEach*len(b.net.All()) - 1}
	if s.has(lossInBurst) {
		c.Burst = burstLength
	} else if !s.has(lossSingly) {
		return func() {}, nil
	}
	if stop, err = loss.Start(c); err != nil {
		return func() {}, err
	}
	return stop, nil
}
