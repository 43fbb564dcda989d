package ticket

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

// A town has a mirror with the default period, and a quorum that keeps the members' rules for slips.
type town struct {
	*apitest.Wires
	t         *testing.T
	net       *chaintest.Network
	url       string
	organiser *draw.Organiser
	dir       string

	mu      sync.Mutex
	signed  []spec.Slip
	refused int
	takes   func() time.Duration // to bring a postmark that it has signed
}

func inTown(t *testing.T, test func(*testing.T, *town)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.New(1, 4, spec.Params{StartMS: time.Now().Add(-4 * time.Second).UnixMilli(),
			RoundsPerEpoch: 2, EpochsPerBlock: 2, LookaheadMS: 16_000})
		network.Change(2, spec.Changes{Renewals: network.Renew(2, 0)})
		w := &town{Wires: apitest.NewWires(t), t: t, net: network, organiser: draw.NewOrganiser(), dir: t.TempDir()}
		w.url = w.LiveAhead(network, 1000)
		w.answerIn(300 * time.Millisecond)
		test(t, w)
	})
}

func (w *town) answerIn(times ...time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.takes = func() (next time.Duration) {
		next, times = times[0], times[min(1, len(times)-1):]
		return next
	}
}

func (w *town) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(r.URL.Path, "/v1/postmarks") {
		return w.Wires.RoundTrip(r)
	}
	slip, out := must(spec.ParseSignedSlip(must(hex.DecodeString(r.URL.Query().Get("slip"))))).Slip, httptest.NewRecorder()
	status, takes := w.sign(slip)
	out.WriteHeader(status)
	if !delay.Sleep(r.Context(), takes) {
		return nil, r.Context().Err()
	} else if status == http.StatusOK {
		out.Write(w.net.Postmark(slip).JSON())
	}
	return out.Result(), nil
}

func (w *town) sign(slip spec.Slip) (status int, takes time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if left := time.Until(w.net.Due(slip.Round)); left <= w.net.Period() || left > 12*time.Second {
		w.t.Errorf("a slip came %v before its round", left)
	}
	if n := len(w.signed); n > 0 && (slip.Round <= w.signed[n-1].Round || slip.First < w.signed[n-1].End()) {
		w.refused++
		return http.StatusConflict, 0
	}
	w.signed = append(w.signed, slip)
	return http.StatusOK, w.takes()
}

func (w *town) dial() *client.Client {
	genesis := must(beacon.ParseInfo(w.net.Info()))
	return must(client.New(genesis, []string{w.url}, client.WithHTTPClient(&http.Client{Transport: w})))
}

func (w *town) open(dir string) *Office {
	office := must(Open(w.t.Context(), w.dial(), w.organiser, dir))
	w.t.Cleanup(func() { office.Close() })
	return office
}

func (w *town) audit(dir string) *Numbers { return must(Audit(w.t.Context(), w.dial(), dir, 0)) }

func (w *town) copyOf(dir string) string {
	backup := filepath.Join(w.t.TempDir(), "backup")
	must(0, os.CopyFS(backup, os.DirFS(dir)))
	return backup
}

func quick(id string) Order { return Order{ID: id, Rules: dice, Postmarked: true} }

func TestPostmarkedTicketsAreDrawnInNineSecondsAcrossAHandover(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		office, player, results := w.open(w.dir), NewChecker(w.dial()), new(sync.Map)
		const count = 150
		var wg sync.WaitGroup
		for i := range count {
			time.Sleep(200 * time.Millisecond)
			wg.Go(func() {
				began, buyer := time.Now(), player
				ticket := must(draw.ParseTicket(must(office.Sell(t.Context(), quick(""))).JSON()))
				if i%10 == 0 {
					buyer = NewChecker(w.dial()) // which knows no handover
				}
				must(0, buyer.Accept(t.Context(), ticket))
				q := draw.Query{Code: ticket.Code, Ticket: ticket}
				early, a := must(buyer.Find(t.Context(), q)), must(buyer.Wait(t.Context(), q))
				_, seen := results.Swap(fmt.Sprint(a.Result), true)
				if seen || early.Status != draw.Postmarked || a.Status != draw.Drawn || time.Since(began) > 9*time.Second {
					t.Errorf("%s and then %+v, after %v", early.Status, a, time.Since(began))
				} else if receipt := must(office.Result(t.Context(), ticket.Code, nil)); !reflect.DeepEqual(receipt.Result, a.Result) {
					t.Error("the office has another result")
				} else if err := buyer.Accept(t.Context(), ticket); !errors.Is(err, draw.ErrClosed) {
					t.Errorf("a drawn ticket is offered: %v", err)
				} else if _, err := buyer.Find(t.Context(), draw.Query{Code: ticket.Code}); err != draw.ErrNeedTicket {
					t.Errorf("a code alone: %v", err)
				}
			})
		}
		wg.Wait()
		first, last := w.net.CommitteeOfRound(w.signed[0].Round), w.net.CommitteeOfRound(w.signed[len(w.signed)-1].Round)
		n := w.audit(w.dir)
		if first == last || n.Sold != count || n.Next != count || len(n.Gaps)+len(n.Unsold)+len(n.Faults) > 0 || n.Slips > 17 {
			t.Errorf("committees %d to %d, %+v", first.Number, last.Number, n)
		} else if r := must(Check(t.Context(), w.dial(), w.organiser, w.dir)); r.Tickets != count {
			t.Errorf("%+v", r)
		}
	})
}

func TestABuyerRefusesARetiredCommitteesPostmark(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		time.Sleep(time.Minute)
		c, retired := w.dial(), w.net.Committee(0)
		sheet, _ := w.organiser.NewSheet(c.Chain(), c.RoundAt(time.Now())+4, 0, []*draw.Entry{must(draw.NewEntry("", dice, nil))})
		message := retired.PostmarkMessage(must(spec.ParseSlip(sheet.Slip().Bytes())))
		postmark := retired.NewPostmark(w.net.SignAs(retired, spec.PostmarkTag, message, w.net.QuorumFrom(0)))
		forged := sheet.With(postmark).Ticket(0)
		cutOff := must(client.New(c.Chain(), []string{w.Serve(http.NotFoundHandler())}, client.WithHTTPClient(w.Client())))
		if err := NewChecker(cutOff).Accept(t.Context(), forged); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("with no mirror: %v", err)
		}
		q := draw.Query{Code: forged.Code, Ticket: forged}
		if a, err := NewChecker(w.dial()).Find(t.Context(), q); !errors.Is(err, beacon.ErrInvalid) {
			t.Errorf("before its round: %+v, %v", a, err)
		} else if err := NewChecker(c).Accept(t.Context(), forged); !errors.Is(err, beacon.ErrInvalid) {
			t.Errorf("offered: %v", err)
		} else if a, err := NewChecker(w.dial()).Wait(t.Context(), q); !errors.Is(err, beacon.ErrInvalid) {
			t.Errorf("after its round: %+v, %v", a, err)
		}
	})
}

func TestPlansMoveOnFromASlipWithNoPostmark(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		office := w.open(w.dir)
		w.answerIn(2100*time.Millisecond, 1900*time.Millisecond, time.Hour)
		ticket := must(office.Sell(t.Context(), quick("a")))
		if left := time.Until(ticket.Code.Closes()); ticket.Code.Number() != 1 || left < buyerTime ||
			ticket.Slip.Round != w.signed[0].Round+1 {
			t.Errorf("%v closes in %v", ticket.Code, left)
		}
		began := time.Now()
		if _, err := office.Sell(t.Context(), quick("b")); !errors.Is(err, ErrBusy) || time.Since(began) > 20*time.Second {
			t.Errorf("with no postmarks: %v after %v", err, time.Since(began))
		}
		w.answerIn(0)
		last := must(office.Sell(t.Context(), quick("b"))).Code.Number()
		if n := w.audit(w.dir); n.Sold != 2 || len(n.Gaps) > 0 || !slices.Equal(n.Unsold, []Span{{0, 0}, {2, last - 1}}) {
			t.Errorf("%+v", n)
		} else if s := office.Stats(); s.Postmarked != 2 || s.Refused != 1 || s.Missed != last-1 || s.Slips != last+1 {
			t.Errorf("%+v", s)
		}
	})
}

// Each run is stopped at any moment, and all of its orders are then repeated.
func TestAnOrderHasOneTicketThroughCrashes(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		random, tickets := rand.New(rand.NewPCG(7, 1)), new(sync.Map)
		sell := func(office *Office, i int) error {
			order := Order{ID: fmt.Sprintf(`"order\%d`, i), Rules: dice, Postmarked: i%2 == 0}
			ticket, err := office.Sell(t.Context(), order)
			if err == nil {
				if had, _ := tickets.LoadOrStore(order.ID, string(ticket.JSON())); had != string(ticket.JSON()) {
					t.Errorf("%s got %s and %s", order.ID, had, ticket.JSON())
				}
			}
			return err
		}
		const runs, each = 12, 6
		w.answerIn(time.Second)
		for run := range runs + 1 {
			office := w.open(w.dir)
			var wg sync.WaitGroup
			for i := range 2 * each * min(runs, run+1) {
				wg.Go(func() {
					if err := sell(office, i/2); err != nil && (run == runs || err != ErrClosed) {
						t.Error(err)
					}
				})
			}
			if run < runs {
				time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
				must(0, office.Close())
			}
			wg.Wait()
		}
		count := 0
		for sale, err := range Sold(w.dial().Chain(), w.organiser, w.dir, time.Time{}, nil) {
			if had, _ := tickets.LoadAndDelete(must(sale, err).Order); had != string(sale.Ticket.JSON()) {
				t.Errorf("%s is listed with %s", sale.Order, sale.Ticket.JSON())
			}
			count++
		}
		if n := w.audit(w.dir); count != runs*each || len(n.Unsold) == 0 || len(n.Gaps)+len(n.Twice)+len(n.Faults)+w.refused > 0 {
			t.Errorf("%d sales, %d slips refused, %+v", count, w.refused, n)
		}
	})
}

func TestAnOrderIsRefusedIfItDiffersOrIsBad(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		office, other, later := w.open(w.dir), dice, time.Now().Add(time.Hour)
		other.Title = "Bob's"
		must(office.Sell(t.Context(), quick("a")))
		must(office.Sell(t.Context(), Order{ID: "b", Rules: dice}))
		for _, order := range []Order{{ID: "a", Rules: other, Postmarked: true}, {ID: "a", Rules: dice}, quick("b"),
			{ID: "b", Rules: other}, {ID: "b", Rules: dice, Closes: later}} {
			if _, err := office.Sell(t.Context(), order); !errors.Is(err, ErrOtherOrder) {
				t.Errorf("%+v: %v", order, err)
			}
		}
		for _, order := range []Order{quick("a b"), quick("é"), quick(strings.Repeat("a", 129)), {Postmarked: true},
			{Rules: dice, Postmarked: true, Closes: later}} {
			if _, err := office.Sell(t.Context(), order); err == nil || errors.Is(err, ErrBusy) {
				t.Errorf("%+v: %v", order, err)
			}
		}
		gone, leave := context.WithTimeout(t.Context(), time.Millisecond)
		defer leave()
		if _, err := office.Sell(gone, quick("")); err != context.DeadlineExceeded {
			t.Error(err)
		} else if next := must(office.Sell(t.Context(), quick(""))); next.Code.Number() != 1 {
			t.Errorf("a plan that nobody waited for has used a number before %v", next.Code)
		}
	})
}

func TestAListOfSalesGoesOnFromACodeOrATime(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		office := w.open(w.dir)
		var codes [2][]draw.Code
		for i := range 8 {
			codes[i%2] = append(codes[i%2], must(office.Sell(t.Context(), Order{Rules: dice, Postmarked: i%2 == 1})).Code)
		}
		list := func(since time.Time, after *draw.Code) (got []draw.Code) {
			for sale, err := range office.Sold(since, after) {
				got = append(got, must(sale, err).Ticket.Code)
			}
			return got
		}
		all := list(time.Time{}, nil)
		for i := range all {
			if rest := list(time.Time{}, &all[i]); len(all) != 8 || !slices.Equal(rest, all[i+1:]) {
				t.Errorf("after %d of %d: %v", i, len(all), rest)
			}
		}
		if late := list(codes[1][2].Closes(), nil); !slices.Equal(late[len(late)-2:], codes[1][2:]) ||
			slices.Contains(late, codes[1][1]) || !slices.Contains(late, codes[0][3]) {
			t.Errorf("since a time: %v", late)
		}
	})
}

func TestACopySellsNothingAndAnOldOneGoesOnWithAGap(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		office := w.open(w.dir)
		first := must(office.Sell(t.Context(), quick("a")))
		backup := w.copyOf(w.dir)
		must(office.Sell(t.Context(), quick("b")))
		must(office.Sell(t.Context(), quick("c")))
		standby := w.open(backup)
		for _, id := range []string{"", "a", "b"} {
			if _, err := standby.Sell(t.Context(), quick(id)); !errors.Is(err, ErrCopy) {
				t.Errorf("a copy: %v", err)
			}
		}
		must(standby.Result(t.Context(), first.Code, nil))
		must(0, errors.Join(office.Close(), standby.Close(), TakeOver(t.Context(), backup)))
		heir := w.open(backup)
		next := must(heir.Sell(t.Context(), quick("d")))
		if again := must(heir.Sell(t.Context(), quick("a"))); again.Code != first.Code {
			t.Errorf("%v became %v", first.Code, again.Code)
		} else if n := w.audit(backup); next.Code.Number() < 3 || n.Sold != 2 || len(n.Twice) > 0 {
			t.Errorf("%v, %+v", next.Code, n)
		}
	})
}

func TestAnOfficeWithALostFolderSkipsTheNumbersThatItUsed(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		w.signed = []spec.Slip{{Round: 1, First: 1000, Count: 10}}
		ticket := must(w.open(w.dir).Sell(t.Context(), quick("")))
		if n := w.audit(w.dir); !slices.Equal(n.Gaps, []Span{{2, ticket.Code.Number() - 1}}) {
			t.Errorf("%+v", n)
		}
	})
}

func TestNoPostmarkedTicketLeavesUnsaved(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		office, slips := w.open(w.dir), filepath.Join(w.dir, slipsDir)
		must(0, os.WriteFile(slips, nil, 0o600))
		if _, err := office.Sell(t.Context(), quick("")); !errors.As(err, new(*fs.PathError)) || len(w.signed) > 0 {
			t.Errorf("%v, and %d slips have left", err, len(w.signed))
		}
		must(0, os.Remove(slips))
		w.takes = func() time.Duration { // the disk fails while the postmark is on its way
			must(0, errors.Join(os.Rename(slips, slips+"-away"), os.WriteFile(slips, nil, 0o600)))
			return 0
		}
		if _, err := office.Sell(t.Context(), quick("a")); !errors.As(err, new(*fs.PathError)) {
			t.Errorf("a postmark that was not saved: %v", err)
		}
		must(0, errors.Join(os.Remove(slips), os.Rename(slips+"-away", slips)))
		w.answerIn(0)
		if ticket := must(office.Sell(t.Context(), quick("a"))); ticket.Code.Number() != 1 {
			t.Errorf("%v", ticket.Code)
		}
	})
}

func TestAnAuditShowsAHiddenOrChangedSlip(t *testing.T) {
	inTown(t, func(t *testing.T, w *town) {
		office := w.open(w.dir)
		for i := range 6 {
			must(office.Sell(t.Context(), quick(fmt.Sprint(i))))
		}
		must(0, office.Close())
		files := must(filepath.Glob(filepath.Join(w.dir, slipsDir, "*", "*")))
		must(0, os.Remove(files[1]))
		must(0, os.WriteFile(files[3], []byte(strings.Replace(string(must(os.ReadFile(files[3]))), `"max":6`, `"max":7`, 1)), 0))
		text := must(os.ReadFile(files[4]))
		end := slices.Index(text, '\n') - len(`0"}}`)
		text[end] = map[bool]byte{true: '1', false: '0'}[text[end] == '0']
		must(0, os.WriteFile(files[4], text, 0))
		if n := w.audit(w.dir); !slices.Equal(n.Gaps, []Span{{1, 1}, {3, 4}}) || len(n.Faults) != 2 || n.Sold != 3 {
			t.Errorf("%+v", n)
		} else if n := must(Audit(t.Context(), w.dial(), w.dir, 5)); len(n.Gaps) > 0 || n.Sold != 1 || n.Next != 6 {
			t.Errorf("from 5: %+v", n)
		} else if ticket, err := w.open(w.dir).Sell(t.Context(), quick("3")); !errors.Is(err, beacon.ErrInvalid) {
			t.Errorf("an order whose file is damaged got %v, %v", ticket, err)
		}
	})
}

func TestEachNumberIsCountedAsWhatItIs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var slips []slipName
		var sold, unsold [40]int
		for range random.IntN(8) {
			first := random.Uint64N(30)
			s := slipName{first: first, end: first + 1 + random.Uint64N(9), isSold: random.IntN(2) == 0}
			slips = append(slips, s)
			for i := s.first; i < s.end; i++ {
				map[bool]*[40]int{true: &sold, false: &unsold}[s.isSold][i]++
			}
		}
		var got, want Numbers
		got.count(slips)
		for i := range got.Next {
			if sold[i] > 1 {
				want.Twice = extended(want.Twice, i, i+1)
			} else if sold[i]+unsold[i] == 0 {
				want.Gaps = extended(want.Gaps, i, i+1)
			} else if sold[i] == 0 {
				want.Unsold = extended(want.Unsold, i, i+1)
			}
		}
		if !slices.Equal(got.Gaps, want.Gaps) || !slices.Equal(got.Unsold, want.Unsold) || !slices.Equal(got.Twice, want.Twice) {
			t.Fatalf("%+v gives %+v, want %+v", slips, got, want)
		}
	}
}

// BenchmarkRecallOrders times the wait of the first order after a restart, in a folder that has a million.
func BenchmarkRecallOrders(b *testing.B) {
	chain, organiser := chaintest.New(1, 4, spec.Params{}).Reader(), draw.NewOrganiser()
	f, entries := must(openFolder(b.Context(), b.TempDir(), organiser, chain.Hash())), make([]*draw.Entry, 2000)
	for first := 0; first < mostOrders; first += len(entries) {
		for i := range entries {
			entries[i] = must(draw.NewEntry(fmt.Sprintf("order-%030d", first+i), dice, nil))
		}
		sheet, _ := organiser.NewSheet(chain, uint64(10+first/len(entries)), uint64(first), entries)
		must(0, f.saveSheet(stemOf(chain, sheet.Slip())+soldSuffix, sheet))
	}
	c := must(client.New(chain, []string{"http://mirror.test"}))
	for b.Loop() {
		o := &Office{client: c, folder: f}
		if err := o.recallOrders(); err != nil || len(o.orders.where) != mostOrders {
			b.Fatal(len(o.orders.where), err)
		}
	}
}
