package draw

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func verdictOf(err error) string {
	switch {
	case err == nil:
		return "valid"
	case errors.As(err, new(*UnprovenError)):
		return "unproven"
	case errors.Is(err, beacon.ErrInvalid):
		return "invalid"
	case errors.Is(err, beacon.ErrMalformed):
		return "malformed"
	}
	return err.Error()
}

// The committees begin at rounds 1, 9, 13 and 21.
func TestStampedReceipts(t *testing.T) {
	const names, path = "ann\nbob\ncy\n", "../docs/vectors/receipt-stamp.json"
	net := chaintest.Changing(1, spec.Params{StartMS: 1_800_000_000_000, RoundsPerEpoch: 2, EpochsPerBlock: 2,
		LookaheadMS: 60000, TimeoutMS: 1500, BlocksPerTerm: 4})
	chain, list := net.Reader(), must(ReadList(strings.NewReader(names), Layout{Format: Text}))
	must(0, chain.VerifyLineage(net.LineageJSON(1, true)))
	organiser := must(ParseOrganiser((&Organiser{chaintest.Organiser(0)}).File()))
	plan := must(Commit(chain, 14, time.Unix(0, 0), Rules{Title: "a draw", Method: Shuffle}, list))
	r := must(plan.Run(chain, must(chain.VerifyRound(net.Open(14).JSON())), list, 0))
	unstamped := file(r)
	stamped := func(committee, round uint64, hash beacon.Hash) string {
		claim := spec.NewClaim(net.Hash(), organiser.key, "spring", round, spec.Hash(hash))
		r.Stamp = must(chain.VerifyStamp(net.StampJSON(net.Countersign(committee, claim)[0])))
		return file(r)
	}
	good, hash := stamped(2, 14, plan.Hash()), plan.Hash()
	draw := r.Stamp.Draw()
	if *must(organiser.Claim(plan, "spring")) != r.Stamp.Claim {
		t.Error("the organiser makes another claim")
	}
	vectors := []struct {
		Name     string      `json:"name"`
		Expect   string      `json:"expect"`
		PlanHash beacon.Hash `json:"plan_hash,omitzero"`
		Draw     string      `json:"draw,omitempty"`
		Receipt  string      `json:"receipt"`
	}{
		{"by its draw", "valid", beacon.Hash{}, draw, good},
		{"by its plan's hash", "valid", hash, "", good},
		{"by both, from an earlier committee", "valid", hash, draw, stamped(0, 14, hash)},
		{"by neither", "unproven", beacon.Hash{}, "", good},
		{"another name", "invalid", hash, strings.Replace(draw, "spring", "spring-2", 1), good},
		{"another day", "invalid", beacon.Hash{}, strings.Replace(draw, "/2027", "/2028", 1), good},
		{"another organiser", "invalid", beacon.Hash{}, hash.String() + draw[64:], good},
		{"another published hash", "invalid", beacon.Hash{1}, draw, good},
		{"a draw was published, and there is no stamp", "invalid", hash, draw, unstamped},
		{"the stamp of another plan", "invalid", beacon.Hash{}, draw, stamped(2, 14, beacon.Hash{1})},
		{"stamped afterwards, for a later round", "invalid", beacon.Hash{}, draw, stamped(2, 20, hash)},
		{"stamped afterwards, by a later committee", "invalid", beacon.Hash{}, draw, stamped(3, 21, hash)},
		{"a null stamp", "malformed", hash, "", strings.TrimSuffix(unstamped, "\n}\n") + `, "stamp": null}`},
	}
	for _, v := range vectors {
		trust, entrants := Trust{chain.Hash(), v.PlanHash, v.Draw}, func(Layout) (*List, error) { return list, nil }
		_, streamed := VerifyFile(strings.NewReader(v.Receipt), int64(len(v.Receipt)), trust, entrants)
		_, whole := Verify([]byte(v.Receipt), trust, entrants)
		if verdictOf(streamed) != v.Expect || verdictOf(whole) != v.Expect {
			t.Errorf("%s: got %v and %v, want %s", v.Name, streamed, whole, v.Expect)
		}
	}
	want := must(json.MarshalIndent(map[string]any{
		"chain": chain.Hash(), "list": names, "key_file": string(organiser.File()), "receipts": vectors,
		"claim_bytes": spec.Hex(spec.NewClaim(net.Hash(), organiser.key, "spring", 14, spec.Hash(hash)).Bytes()),
	}, "", " "))
	if *update {
		must(0, os.WriteFile(path, append(want, '\n'), 0o644))
	}
	if string(must(os.ReadFile(path))) != string(want)+"\n" {
		t.Error("the code no longer gives the published vectors; old receipts may have stopped verifying")
	}
}
