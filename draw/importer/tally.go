package importer

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"tallyglass.example/tallyglass/draw"
)

// Unread is the class of the bets that do not fit their game, but were kept on the file.
const Unread = "unread"

// Wanted says which bets a [Tally] lists, by at most one of its fields. With none, it lists those that win one of
// the plan's prizes or, if it has none, that have half of their numbers right.
type Wanted struct {
	Classes []string `json:"classes"` // as if they were the prizes
	Least   int      `json:"least"`   // numbers right
	Ticket  string   `json:"ticket"`  // whatever its class
}

// A Tally is how the bets on a draw did.
type Tally struct {
	Classes []*Tier  `json:"classes"`          // each that has a bet, best first
	Prizes  []*Prize `json:"prizes,omitempty"` // each of the plan's, in its order
}

// A Sum counts combinations, of which a system bet has many, and adds up what was staked on them.
type Sum struct {
	Count uint64 `json:"count"`
	Stake uint64 `json:"stake,omitempty"` // 0 in a game with no stakes
}

func (s *Sum) add(more Sum) { s.Count, s.Stake = s.Count+more.Count, s.Stake+more.Stake }

// A Tier is the bets of one class.
type Tier struct {
	class Class
	Name  string `json:"class"`
	Prize string `json:"prize,omitempty"` // which of the plan's it wins
	Sum
	Listed []ListedBet `json:"bets"`
}

// A Prize is all that wins one of a plan's prizes.
type Prize struct {
	Name string `json:"prize"`
	Sum
}

// A ListedBet is a bet in one of its classes.
type ListedBet struct {
	Position int    `json:"position"` // from 0, as in its proof
	Ticket   string `json:"ticket"`
	Bet      string `json:"bet"`
	Count    uint64 `json:"count,omitempty"` // of its combinations in this class, if the game has system bets
	Stake    uint64 `json:"stake,omitempty"` // on all of those
}

// prizeOf returns the prize that a class wins, or "". One with no bonus ball is won with a bonus ball too.
func prizeOf(class string, prizes []string) string {
	for _, name := range []string{class, strings.TrimSuffix(class, "+B")} {
		if slices.Contains(prizes, name) {
			return name
		}
	}
	return ""
}

// Tally judges every bet of a list that the caller has checked against the plan, on every core.
func (l *Lotto) Tally(list *draw.List, result draw.Result, wanted Wanted) (*Tally, error) {
	return l.tally(list.Len(), func(i int) (int, string) { return i, list.Name(i) }, result, wanted)
}

// TallyProofs judges only the bets of some verified proofs, and lists them all.
func (l *Lotto) TallyProofs(proofs []*draw.Proof, result draw.Result) (*Tally, error) {
	betAt := func(i int) (int, string) { return int(proofs[i].Position), proofs[i].Name }
	return l.tally(len(proofs), betAt, result, Wanted{Least: everyClass})
}

const everyClass = -1

func (l *Lotto) tally(n int, betAt func(int) (int, string), result draw.Result, wanted Wanted) (*Tally, error) {
	for _, name := range wanted.Classes {
		if !l.HasClass(name) {
			return nil, fmt.Errorf("this game has no class %q; its best is %v", name, l.Best())
		}
	}
	drawn, err := l.drawnIn(result)
	if err != nil {
		return nil, err
	}
	parts := make([]counting, min(runtime.GOMAXPROCS(0), n/betsAtOnce+1))
	var all sync.WaitGroup
	for p := range parts {
		c := counting{l, drawn, wanted, TicketKey(wanted.Ticket), map[string]*Tier{}, map[string][]share{}}
		parts[p] = c
		all.Go(func() { c.count(p*n/len(parts), (p+1)*n/len(parts), betAt) })
	}
	all.Wait()
	t := l.join(parts)
	if wanted.Ticket != "" && !slices.ContainsFunc(t.Classes, func(c *Tier) bool { return len(c.Listed) > 0 }) {
		return nil, fmt.Errorf("the ticket %q is %w", wanted.Ticket, draw.ErrNotListed)
	}
	return t, nil
}

func (l *Lotto) join(parts []counting) *Tally {
	tiers := parts[0].tiers
	for _, part := range parts[1:] {
		for name, tier := range part.tiers {
			if sum := tiers[name]; sum != nil {
				sum.add(tier.Sum)
				sum.Listed = append(sum.Listed, tier.Listed...)
			} else {
				tiers[name] = tier
			}
		}
	}
	t := &Tally{Classes: slices.Collect(maps.Values(tiers))}
	slices.SortFunc(t.Classes, func(a, b *Tier) int { return bestFirst(a.class, b.class) })
	t.Prizes = each(l.game.Lotto.Prizes, func(name string) *Prize {
		prize := &Prize{Name: name}
		for _, tier := range filter(t.Classes, func(c *Tier) bool { return c.Prize == name }) {
			prize.add(tier.Sum)
		}
		return prize
	})
	return t
}

// A counting is one core's part of a tally. Bets with one score have the same classes, so those are worked out once.
type counting struct {
	*Lotto
	drawn  *balls
	wanted Wanted
	ticket string
	tiers  map[string]*Tier
	shares map[string][]share // by score
}

// A share is so many of a bet's combinations in one class.
type share struct {
	tier     *Tier
	count    uint64
	isListed bool
}

func (c counting) count(from, to int, betAt func(int) (int, string)) {
	var key []byte
	s, spare := score{right: make([]int, len(c.drums))}, make([]int64, 0, 32)
	for i := from; i < to; i++ {
		position, bet := betAt(i)
		marked, stake, fault := c.read(spare, bet)
		key = key[:0]
		if fault == nil {
			c.score(&s, marked, c.drawn)
			key = binary.AppendUvarint(append(key, byte(s.bonus)), uint64(s.marked))
			for _, right := range s.right {
				key = binary.AppendUvarint(key, uint64(right))
			}
		}
		shares := c.shares[string(key)]
		if shares == nil {
			shares = c.sharesOf(s, fault == nil)
			c.shares[string(key)] = shares
		}
		isAsked := c.wanted.Ticket != "" && hasTicket(bet, c.ticket)
		for _, share := range shares {
			share.tier.add(Sum{share.count, share.count * stake})
			if share.isListed || isAsked {
				listed := ListedBet{position, TicketOf(bet), bet, min(c.game.Lotto.System, 1) * share.count, share.count * stake}
				share.tier.Listed = append(share.tier.Listed, listed)
			}
		}
	}
}

func (c counting) sharesOf(s score, fits bool) []share {
	wins := []Win{{Count: 1}}
	if fits {
		wins = c.wins(s)
	}
	return each(wins, func(w Win) share {
		name := cmp.Or(w.Class.String(), Unread)
		if c.tiers[name] == nil {
			c.tiers[name] = &Tier{class: w.Class, Name: name, Prize: prizeOf(name, c.game.Lotto.Prizes), Listed: []ListedBet{}}
		}
		return share{c.tiers[name], w.Count, c.lists(c.tiers[name])}
	})
}

func (c counting) lists(t *Tier) bool {
	switch {
	case c.wanted.Ticket != "":
		return false
	case t.Name == Unread:
		return true
	case len(c.wanted.Classes) > 0:
		return prizeOf(t.Name, c.wanted.Classes) != ""
	case c.wanted.Least == 0 && len(c.game.Lotto.Prizes) > 0:
		return t.Prize != ""
	}
	return t.class.numbersRight() >= cmp.Or(c.wanted.Least, (cmp.Or(t.class.Marked, c.Best().numbersRight())+1)/2)
}
