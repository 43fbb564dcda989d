package draw

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"tallyglass.example/tallyglass/beacon"
)

func TestCommitNeedsNotice(t *testing.T) {
	chain := testChain()
	last := chain.Due(10).Add(-9 * time.Second)
	if _, err := Commit(chain, 10, last, Rules{Method: Shuffle}, numbered(2)); err != nil {
		t.Error(err)
	}
	if _, err := Commit(chain, 10, last.Add(time.Millisecond), Rules{Method: Shuffle}, numbered(2)); !errors.Is(err, ErrTooSoon) {
		t.Errorf("got %v", err)
	}
}

func TestMisuseSaysWhatIsWrong(t *testing.T) {
	chain, round, l := testChain(), verifiedRound(testRound), numbered(3)
	shuffle := must(commit(Rules{Method: Shuffle}, l))
	dice := must(commit(Rules{Method: Integers, Count: 1, Range: &Range{Max: 5}}, nil))
	failure := func(_ any, err error) string { return fmt.Sprint(err) }
	for want, got := range map[string]string{
		"the chain's last round is":                failure(Commit(chain, chain.LastRound()+1, time.Time{}, Rules{Method: Shuffle}, l)),
		"needs its list":                           failure(shuffle.Run(chain, nil, round, nil, 0)),
		"it has 2 entrants, and the plan's has 3":  failure(shuffle.Run(chain, nil, round, numbered(2), 0)),
		"the plan has no entrants":                 failure(dice.Run(chain, nil, round, l, 0)),
		"this plan binds no list":                  failure(dice.Prove(nil, "Ann")),
		`number 2 of the order is "Bo", not "Eve"`: failure(nil, Result{Order: []string{"Ann", "Eve"}}.compare(Result{Order: []string{"Ann", "Bo"}})),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// An organiser could otherwise bind no bets, and publish some once the numbers are known.
func TestAListIsRefusedIfThePlanBindsNone(t *testing.T) {
	dice := must(commit(Rules{Method: Integers, Count: 1, Range: &Range{Max: 5}}, nil))
	receipt := file(must(dice.Run(testChain(), nil, verifiedRound(testRound), nil, 0)))
	trust := Trust{Chain: dice.Chain, Plan: dice.Hash()}
	if _, err := verifyBothWays(t, receipt, trust, func(Layout) (*List, error) { return nil, nil }); err != nil {
		t.Errorf("with no list: %v", err)
	}
	bets := func(l Layout) (*List, error) { return ReadList(strings.NewReader("FRIEND 3\n"), l) }
	if _, err := verifyBothWays(t, receipt, trust, bets); !errors.Is(err, beacon.ErrInvalid) {
		t.Errorf("with a list: %v", err)
	}
}

func TestRunDoesNotTrustItsRound(t *testing.T) {
	l, round := numbered(2), verifiedRound(testRound)
	round.Randomness[0]++
	if _, err := must(commit(Rules{Method: Shuffle}, l)).Run(testChain(), nil, round, l, 0); !errors.Is(err, beacon.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}

// The verifier knows nothing of pages, so this also shows that they do not change the root.
func TestProofsOfEntry(t *testing.T) {
	for _, n := range []int{1, 2, 3, 5, 7, 12, pageSize, pageSize + 1, 3*pageSize + 6} {
		l := numbered(n)
		p := must(commit(Rules{Method: Shuffle}, l))
		for i := range n {
			if i > 12 && i < n-3 && (i+1)%pageSize > 1 {
				continue
			}
			proof := must(p.Prove(l, fmt.Sprint(i)))
			if _, err := VerifyProof(proof.JSON(), Trust{Chain: p.Chain, Plan: p.Hash()}); err != nil {
				t.Fatalf("%d of %d: %v", i, n, err)
			}
		}
	}
}

func TestAProofDoesNotConfirmAGuessAtTheNeighbour(t *testing.T) {
	neighbour := func(last string) (proof *Proof) {
		l := must(ReadList(strings.NewReader("Ann\nBo\n"+last), Layout{Format: Text}))
		return must(must(commit(Rules{Method: Shuffle}, l)).Prove(l, "Ann"))
	}
	a, b := neighbour("Cy"), neighbour("Di")
	if a.Path[0] == b.Path[0] || a.Path[0] == leaf(hideName(a.Salt, "Bo"), 1) {
		t.Error("Bo's leaf can be computed without the rest of the list")
	}
}

func TestLongLists(t *testing.T) {
	var many strings.Builder
	for i := range hashedAhead + pageSize {
		fmt.Fprintln(&many, i)
	}
	longest := strings.Repeat(" ", maxLine-2) + "a"
	for file, want := range map[string]string{
		many.String() + "5000": `line 69633: "5000" is already on line 5001`,
		"b\n" + longest + "\n": "<nil>",
		"b\n " + longest:       "line 2: it is longer than 65535 bytes",
		longest + "\r\nb":      "line 1: it is longer than 65535 bytes",
	} {
		if _, err := ReadList(strings.NewReader(file), Layout{Format: Text}); fmt.Sprint(err) != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAFailedReadIsNotAShortList(t *testing.T) {
	for _, start := range []string{"", "A", "Ann\nBo\n"} {
		in := io.MultiReader(strings.NewReader(start), iotest.ErrReader(io.ErrClosedPipe))
		if _, err := ReadList(in, Layout{Format: Text}); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("after %q: got %v", start, err)
		}
	}
	// This one fails once, while the list is searched for a byte order mark, and then ends.
	if _, err := ReadList(iotest.TimeoutReader(strings.NewReader("A")), Layout{Format: Text}); !errors.Is(err, iotest.ErrTimeout) {
		t.Errorf("got %v", err)
	}
}

type countingFile struct {
	*strings.Reader
	total int
}

func (r *countingFile) ReadAt(b []byte, at int64) (int, error) {
	n, err := r.Reader.ReadAt(b, at)
	r.total += n
	return n, err
}

func TestVerifyFileStreams(t *testing.T) {
	l, lists := numbered(20_000), 0
	p := must(commit(Rules{Method: Shuffle}, l))
	good := file(run(p, l, 0))
	verify := func(text string) (passes int, err error) {
		in := &countingFile{Reader: strings.NewReader(text)}
		_, err = VerifyFile(in, in.Size(), Trust{Chain: p.Chain, Plan: p.Hash()}, func(Layout) (*List, error) { lists++; return l, nil })
		return in.total / len(text), err
	}
	// One pass finds the tail of so small a file, and one compares. A third would be to decode it.
	if passes, err := verify(good); err != nil || passes != 2 {
		t.Errorf("%d passes, and %v", passes, err)
	}
	for _, bad := range []string{good + good, good[:len(good)-2], strings.Replace(good, `"19999"`, `"19998"`, 1)} {
		if _, err := verify(bad); class(err) == "neither" {
			t.Errorf("got %v", err)
		}
	}
	if lists > 4 {
		t.Errorf("four checks read the list %d times", lists)
	}
}

// A blankDisk is zeros without end. It fails a test that reads far into them.
type blankDisk struct {
	t    *testing.T
	read int
}

func (d *blankDisk) ReadAt(b []byte, _ int64) (int, error) {
	if d.read += len(b); d.read > 2*maxTail {
		d.t.Fatal("a huge file is being read whole")
	}
	clear(b)
	return len(b), nil
}

func TestVerifyFileDoesNotLoadAHugeFile(t *testing.T) {
	if _, err := VerifyFile(&blankDisk{t: t}, 100<<30, Trust{Chain: testChain().Hash()}, nil); err == nil || class(err) != "neither" {
		t.Errorf("got %v, want no verdict", err)
	}
}

// FuzzList wants every name that is accepted to survive the trip through a receipt.
func FuzzList(f *testing.F) {
	for _, l := range loadVectors(f).Lists {
		if l.File != nil {
			f.Add(*l.File, l.Format == CSV)
		}
	}
	f.Fuzz(func(t *testing.T, text string, csv bool) {
		l, err := ReadList(strings.NewReader(text), Layout{Format: map[bool]Format{false: Text, true: CSV}[csv]})
		if err != nil {
			if !errors.As(err, new(*LineError)) {
				t.Fatalf("%v names no line", err)
			}
			return
		}
		for i := range l.Len() {
			var name string
			if err := parse("name", appendName(nil, l.Name(i)), &name); err != nil || name != l.Name(i) {
				t.Fatalf("%q came back as %q, %v", l.Name(i), name, err)
			}
		}
	})
}

// FuzzPlan wants every plan that is accepted to run, and to have one meaning.
func FuzzPlan(f *testing.F) {
	for _, p := range loadVectors(f).BadPlans {
		f.Add([]byte(p.Plan))
	}
	f.Add(must(commit(Rules{Method: Bracket, Seeds: 1}, numbered(5))).JSON())
	f.Add(must(commit(Rules{Method: Integers, Count: 2, Range: &Range{-1, 1, true}}, nil)).JSON())
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := ParsePlan(data)
		if err != nil {
			return
		}
		if again, err := ParsePlan(p.JSON()); err != nil || again.Hash() != p.Hash() {
			t.Fatalf("written and read again: %v", err)
		}
		if p.Entrants == nil {
			p.result(newChooser(p.Hash()), nil, 0)
		} else if p.Entrants.Count < 100 && len(p.Strata) == 0 {
			p.result(newChooser(p.Hash()), numbered(int(p.Entrants.Count)), 0)
		} else if p.Entrants.Count < 100 {
			drawFromStrata(t, p)
		}
	})
}

// drawFromStrata gives each stratum some entrants. Like Plan.CheckList, it lets no list through that does not fit.
func drawFromStrata(t *testing.T, p *Plan) {
	var names Names
	for _, s := range p.Strata {
		for i := range p.Entrants.Count {
			names.Names = append(names.Names, strings.TrimLeft(fmt.Sprint(s.Name, " ", i), " "))
		}
	}
	list, err := names.List()
	if err != nil || list == nil {
		return
	} else if _, err := p.Populations(list); err != nil {
		return
	}
	if sample := p.result(newChooser(p.Hash()), list, 0).Sample; uint64(len(sample)) != p.Size() {
		t.Fatalf("drew %d of %d", len(sample), p.Size())
	}
}

// BenchmarkTenMillion reads a list, commits, draws and writes the receipt.
func BenchmarkTenMillion(b *testing.B) {
	csv := append(make([]byte, 0, 300<<20), "name,weight\n"...)
	header := len(csv)
	for i := range 10_000_000 {
		csv = fmt.Appendf(csv, "user%08d@example.org,%d\n", i, 1+i%9)
	}
	for _, test := range []struct {
		format Format
		rules  Rules
	}{
		{CSV, Rules{Method: Winners, Count: 1000}}, {Text, Rules{Method: Sample, Count: 1000}},
		{Text, Rules{Method: Shuffle}}, {Text, Rules{Method: Bracket}},
	} {
		b.Run(string(test.rules.Method), func(b *testing.B) {
			for b.Loop() {
				l := must(ReadList(bytes.NewReader(map[Format][]byte{CSV: csv, Text: csv[header:]}[test.format]), Layout{Format: test.format}))
				must(run(must(commit(test.rules, l)), l, 0).WriteTo(io.Discard))
			}
		})
	}
}
