package spec_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"testing"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func TestSelectTakesWhatFitsAndLeavesTheRest(t *testing.T) {
	n := chaintest.New(1, 10, spec.Params{})
	stale, motion := n.Move(nil, []string{"zoe"}), n.Move([]string{"member-009"}, []string{"alice"})
	stale.Number++
	motion.Approve(n.NewOperator()) // such as a key that its seat has since replaced
	requests := append(n.Renew(1, 9), n.Renew(1, 5, 5, 6)...)
	requests = append(requests, n.Renew(1, 1, 2)...)
	requests[3].Signature = flip(requests[3].Signature, 0)

	changes := n.Newest().Select(1, []*spec.Motion{stale, motion}, requests)
	next, err := n.Newest().Next(1, changes)
	if err != nil || changes.Motion.ID() != motion.ID() || len(changes.Renewals) != 2 {
		t.Fatalf("%d renewals (error: %v)", len(changes.Renewals), err)
	}
	for name, since := range map[string]uint64{"alice": next.Since, "member-001": next.Since, "member-005": next.Since, "member-002": 0} {
		if member, ok := next.Find(name); !ok || next.KeysSince(member) != since {
			t.Errorf("%s has not had its keys since epoch %d", name, since)
		}
	}
}

func TestApprovalsAreCollectedAsFiles(t *testing.T) {
	n := chaintest.New(1, 4, spec.Params{})
	motion := n.Move(nil, []string{"alice"})
	motion.Approvals = nil
	draft := motion.JSON()
	if err := n.Newest().CheckDraft(1, motion); err != nil {
		t.Fatal(err)
	}
	for _, member := range append(motion.Add, n.Members[1:]...) {
		if n.Newest().CheckMotion(1, motion) == nil {
			t.Fatalf("it passed without %s", member.Name)
		}
		own := chaintest.Must(spec.ParseMotion(draft))
		own.Approve(n.OperatorOf(member))
		chaintest.Must(0, motion.Merge(chaintest.Must(spec.ParseMotion(own.JSON()))))
	}
	if missing := motion.Missing(n.Newest().Members); n.Newest().CheckMotion(1, motion) != nil || len(missing) != 1 {
		t.Errorf("it did not pass, with %v missing", missing)
	}
	if motion.Merge(n.Move(nil, []string{"bob"})) == nil {
		t.Error("another motion's approvals were merged")
	}
}

func TestAMotionCannotMakeBlocksTooLarge(t *testing.T) {
	n := chaintest.New(1, 24, spec.Params{RoundsPerEpoch: 2, EpochsPerBlock: 1024})
	if err := n.Newest().CheckMotion(1, n.Move(nil, []string{"a", "b"})); !errors.Is(err, spec.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}

func TestALongLineageComesInPages(t *testing.T) {
	n := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 1, EpochsPerBlock: 1, BlocksPerTerm: 1})
	for height := uint64(2); height <= 220; height++ {
		n.Change(height, spec.Changes{Renewals: n.Renew(height, int(height%4))})
	}
	reader, pages := n.AtGenesis(), 0
	err := spec.ReadLineage(1, func(from uint64) ([]byte, error) { pages++; return n.LineageJSON(from, true), nil }, reader.ExtendBy)
	if err != nil || pages != 2 || reader.Newest().ID() != n.Newest().ID() {
		t.Errorf("%d committees in %d pages (error: %v)", len(reader.Committees()), pages, err)
	}
	endless := func(uint64) ([]byte, error) { return n.LineageJSON(1, true), nil }
	if err := spec.ReadLineage(1, endless, reader.ExtendBy); !errors.Is(err, spec.ErrInvalid) {
		t.Errorf("a server that repeats itself gave %v", err)
	}
}

func TestALineageWithoutATotalIsReadToItsEnd(t *testing.T) {
	var asked []uint64
	oneByOne := func(from uint64) ([]byte, error) {
		asked = append(asked, from)
		page := changing().LineagePage(from, true)
		page.Handovers, page.Total = page.Handovers[:min(1, len(page.Handovers))], spec.UnknownTotal
		return page.JSON(), nil
	}
	reader := changing().AtGenesis()
	if err := spec.ReadLineage(1, oneByOne, reader.ExtendBy); err != nil || reader.Newest().ID() != changing().Newest().ID() {
		t.Errorf("%d committees after asking from %v (error: %v)", len(reader.Committees()), asked, err)
	}
	asked = nil
	if err := spec.ReadLineage(9, oneByOne, reader.ExtendBy); err != nil || len(asked) < 2 || asked[1] != 1 {
		t.Errorf("a server with fewer handovers than the reader was asked from %v (error: %v)", asked, err)
	}
}

func FuzzVerifyLineage(f *testing.F) {
	for _, v := range readVectors("lineage") {
		if v.Expect == valid {
			f.Add([]byte(v.Input))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c := changing().AtGenesis()
		_, _ = c.VerifyLineage(data)
		if c.Newest().ID() != changing().Committee(c.Newest().Number).ID() {
			t.Error("a false committee was accepted")
		}
	})
}

func FuzzParseHandover(f *testing.F) {
	for _, h := range changing().Handovers(1) {
		f.Add(h.Bytes())
		f.Add(h.Brief().Bytes())
	}
	first := changing().Handovers(1)[0]
	f.Fuzz(func(t *testing.T, data []byte) {
		h, err := spec.ParseHandover(data)
		if err != nil {
			return
		}
		_, err = changing().Committee(0).Follow(h)
		if !bytes.Equal(h.Bytes(), data) || (err == nil && !bytes.HasPrefix(first.Bytes(), data)) {
			t.Error("a handover has a second encoding")
		}
	})
}

func FuzzParseChanges(f *testing.F) {
	for _, v := range readVectors("changes") {
		f.Add(chaintest.Must(hex.DecodeString(v.Input)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		changes, err := spec.ParseChanges(data)
		if err == nil && !bytes.Equal(changes.Bytes(), data) {
			t.Error("changes have a second encoding")
		}
		_, _ = changing().Newest().Next(6, changes)
	})
}

func FuzzParseRequestFiles(f *testing.F) {
	last := changing().Newest()
	f.Add(last.Changes().Motion.JSON())
	f.Add(changing().Committee(2).Changes().Motion.JSON())
	f.Add(last.Changes().Renewals[0].JSON())
	f.Fuzz(func(t *testing.T, data []byte) {
		var changes spec.Changes
		changes.Motion, _ = spec.ParseMotion(data)
		if r, err := spec.ParseRenewal(data); err == nil {
			changes.Renewals = append(changes.Renewals, *r)
		}
		if _, err := last.Previous().Next(5, changes); err != nil {
			return
		}
		if again, err := spec.ParseChanges(changes.Bytes()); err != nil || !bytes.Equal(again.Bytes(), changes.Bytes()) {
			t.Error("a valid request does not survive its encoding")
		}
	})
}
