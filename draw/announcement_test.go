package draw

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

type announcedVector struct {
	Name      string `json:"name"`
	ID        string `json:"id"`
	Verdict   string `json:"verdict"`
	Announced string `json:"announced,omitempty"`
	Receipt   string `json:"receipt"`
}

// announcedReceipts are of a chain like the fixture's, on which three lottos were registered after they had closed.
func announcedReceipts() (chain beacon.Hash, all []announcedVector) {
	f := *theRegistry()
	f.net = chaintest.New(9, 4, f.net.Params)
	f.chain = f.net.Reader()
	plan := func(name string, ahead uint64) *Plan {
		p := f.plan(name, bonusGame, 0, nil)
		p.Registration.Ahead = ahead
		return p
	}
	early, tardy, silent := plan("early", 1), plan("tardy", 1), plan("silent", 0)
	f.net.Register(8, f.sign(announcementOf(f.chain.Hash(), early.claim())))
	f.net.Register(9, f.sign(announcementOf(f.chain.Hash(), tardy.claim())))
	f.net.Register(dealt-1, f.sign(early.claim()), f.sign(tardy.claim()), f.sign(silent.claim()))
	stamp := func(id registry.ID, through uint64) *beacon.Stamp {
		return must(f.chain.VerifyStamp(beacon.DrawID(id), must(registry.Search(f.net.Params, id, through, &f)).Bytes()))
	}
	add := func(name, verdict, announced string, of, by *Plan, through uint64) {
		own := stamp(registry.ID(of.ID()), dealt-1)
		r := must(of.Run(f.chain, own, must(f.chain.VerifyRound(f.net.Open(own.Round).JSON())), nil, 0))
		if by != nil {
			r.Announcement = stamp(announcementOf(f.chain.Hash(), by.claim()).ID(f.net.Hash()), through)
		}
		all = append(all, announcedVector{name, of.ID().String(), verdict, announced, file(r)})
	}
	add("announced in the last block before it closes", "valid", "2027-01-15T08:00:58.000Z", early, early, 9)
	add("the same, without its announcement", "valid", "", early, nil, 0)
	add("announced in the next block", "invalid", "", tardy, tardy, 9)
	add("a stamp from before the announcement", "invalid", "", early, early, 7)
	add("another ID's announcement", "malformed", "", tardy, early, 9)
	add("an announcement for an ID that names none", "invalid", "", silent, early, 9)
	return f.chain.Hash(), all
}

func TestOnlyAnAnnouncementInTimeDatesALateID(t *testing.T) {
	const path = "../docs/vectors/announcements.json"
	chain, all := announcedReceipts()
	want := render(map[string]any{"chain": chain, "receipts": all})
	if *update {
		must(0, os.WriteFile(path, want, 0o644))
	}
	if !bytes.Equal(must(os.ReadFile(path)), want) {
		t.Error("the code no longer gives the published vectors")
	}
	for _, v := range all {
		r, err := verifyBothWays(t, v.Receipt, Trust{Chain: chain, Draw: must(beacon.ParseDrawID(v.ID))}, nil)
		age := map[string]any{"late": true}
		if v.Announced != "" {
			age = map[string]any{"announced": v.Announced}
		}
		if (v.Verdict != "valid" && class(err) != v.Verdict) || (v.Verdict == "valid" && (err != nil || !maps.Equal(r.Age().Values(), age))) {
			t.Errorf("%s: %v, %v", v.Name, err, r)
		}
	}
}

func TestAnAnnouncedIDNeedsNothingMoreToBeKept(t *testing.T) {
	f, bets := theRegistry(), textList(lottoBets)
	for _, before := range []time.Duration{3 * time.Minute, 30 * 24 * time.Hour} {
		terms := Terms{Rules: bonusGame, Closes: f.closes.Add(before)}
		a := must(f.organiser.Announce(f.chain, terms, f.closes))
		plan := must(ParsePlan(must(f.organiser.PlanFor(f.chain, a.Draw, terms, bets)).JSON()))
		if plan.ID() != a.Draw || *announcementOf(plan.Chain, plan.claim()) != *claimIn(a.Claim) {
			t.Errorf("%v ahead, the plan is %s", before, plan.JSON())
		}
		if _, err := f.organiser.PlanFor(f.chain, f.lotto.ID(), terms, bets); !errors.Is(err, ErrOtherID) {
			t.Error(err)
		}
	}
	for why, before := range map[string]time.Duration{"too soon": time.Minute, "four years": 5 * 365 * 24 * time.Hour} {
		_, err := f.organiser.Announce(f.chain, Terms{Rules: bonusGame, Closes: f.closes.Add(before)}, f.closes)
		if err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("%v ahead: %v", before, err)
		}
	}
}
