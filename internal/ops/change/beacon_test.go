package change_test

import (
	"crypto/ed25519"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/change"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/status"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// The chain is half way through term 1.
func TestAServersWordDoesNotSetTheTermOfARenewal(t *testing.T) {
	const term = 1000
	p := spec.Params{PeriodMS: 2000, RoundsPerEpoch: 2, EpochsPerBlock: 1, BlocksPerTerm: term}
	p.StartMS = time.Now().Add(-term * 6 * time.Second).UnixMilli()
	net := chaintest.New(1, 4, p)
	for _, said := range []uint64{1, term * 3 / 2, term * 5 / 2, 1 << 60} {
		b := change.Beacon{Committee: net.Newest(), Keys: t.TempDir()}
		b.View.Agreement.Height = said
		d, _, err := b.DraftRenewal(change.RenewalPlan{Name: net.Members[0].Name}, filepath.Join(b.Keys, "renewal.json"))
		if err != nil {
			t.Errorf("with a status that says height %d: %v", said, err)
		} else if version := d.Renewals[0].Member.Version; version.Term != 1 {
			t.Errorf("with a status that says height %d, the renewal is to version %v", said, version)
		}
	}
}

func TestApprovalsThatDoNotCountNeverMakeAMotionTooLong(t *testing.T) {
	net := chaintest.New(1, 5, spec.Params{StartMS: time.Now().UnixMilli()})
	c, motion := net.Newest(), net.Move([]string{"member-004"}, nil)
	padded, id := *motion, motion.ID()
	padded.Approvals = nil
	for range spec.MaxChangesSize/(ed25519.PublicKeySize+ed25519.SignatureSize) + 1 {
		public, private, _ := ed25519.GenerateKey(nil)
		padded.Approvals = append(padded.Approvals, spec.Approval{OperatorKey: spec.Hex(public), Signature: ed25519.Sign(private, id[:])})
	}
	chaintest.Must(0, padded.Merge(motion))
	slices.SortFunc(padded.Approvals, func(a, b spec.Approval) int { return slices.Compare(a.OperatorKey, b.OperatorKey) })
	request := spec.Changes{Motion: &padded}
	if err := change.CheckDraft(c, request); err != nil {
		t.Errorf("collecting it: %v", err)
	}
	b := change.Beacon{Committee: c, Keys: t.TempDir(), Force: true}
	chaintest.Must(keyfolder.Keygen(b.Keys, "ann", "ann.example:7400"))
	for _, m := range c.Members {
		b.View.Members = append(b.View.Members, status.Member{Name: m.Name, State: status.OK})
	}
	path, err := b.Submit(request)
	if err != nil {
		t.Fatalf("submitting it: %v", err)
	}
	if saved := chaintest.Must(keyfolder.LoadRequest(path)); len(saved.Motion.Approvals) != len(motion.Approvals) {
		t.Errorf("the member is given %d approvals, of which %d count", len(saved.Motion.Approvals), len(motion.Approvals))
	}
}

func TestAMotionTakesAtMostTwoBlocksOffTheLookahead(t *testing.T) {
	const lookahead, block = 4 * time.Minute, 20 * time.Second
	p := spec.Params{PeriodMS: 2000, RoundsPerEpoch: 1, EpochsPerBlock: 10, TimeoutMS: 2000, StartMS: time.Now().UnixMilli()}
	p.LookaheadMS = lookahead.Milliseconds()
	b := change.Beacon{Committee: chaintest.New(1, 4, p).Newest()}
	for _, m := range b.Committee.Members {
		b.View.Members = append(b.View.Members, status.Member{Name: m.Name, State: status.OK})
	}
	for cut, refused := range map[time.Duration]bool{2 * block: false, 2*block + 2*time.Second: true, 9 * block: true} {
		_, err := b.DraftMotion(change.MotionPlan{Lookahead: lookahead - cut, Valid: time.Hour})
		if (err != nil) != refused || (refused && !strings.Contains(err.Error(), "first to --lookahead 3m20s")) {
			t.Errorf("taking off %v: %v", cut, err)
		}
	}
}

// Three of four founders are a quorum, and three of ten members may collude.
func TestNoMotionHandsAnOldQuorumToThoseThatMayCollude(t *testing.T) {
	net := chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli(), RoundsPerEpoch: 2, EpochsPerBlock: 1})
	for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
		request := spec.Changes{Motion: net.Move(nil, []string{name})}
		for _, force := range []bool{false, true} {
			b := change.Beacon{Committee: net.Newest(), Force: force} // with no view, as from a server that says nothing
			objects := slices.ContainsFunc(b.Review(request), func(r change.Result) bool {
				return r.Check == "growth" && r.Warning == force && (r.Err == nil) == force
			})
			if objects != (name == "f") {
				t.Errorf("growing to %d members, with force %v: %+v", 5+i, force, b.Review(request))
			}
		}
		net.Change(uint64(2+2*i), request)
	}
}
