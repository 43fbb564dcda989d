package calls

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/game"
	"tallyglass.example/tallyglass/internal/secrecy"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
	"tallyglass.example/tallyglass/ticket"
)

func must[T any](v T, err error) T { return chaintest.Must(v, err) }

type object = map[string]any

type caller struct {
	testing.TB
	*Server
	network *chaintest.Network
	wires   *apitest.Wires
}

// start needs a synctest bubble.
func start(t *testing.T) caller { return startFar(t, 0) }

// startFar delays every request to the mirror.
func startFar(t *testing.T, delay time.Duration) caller {
	network, wires := newNetwork(), apitest.NewWires(t)
	link := client.WithHTTPClient(&http.Client{Transport: slowLink{wires, delay}})
	return caller{t, newServer(t, network, wires.Live(network, 1000), link), network, wires}
}

// newNetwork starts off the beat, since a fake clock would otherwise make each call just as a round is due.
func newNetwork() *chaintest.Network {
	return chaintest.New(1, 4, spec.Params{StartMS: time.Now().UnixMilli() - 2123, PeriodMS: 500,
		RoundsPerEpoch: 2, EpochsPerBlock: 1, LookaheadMS: 2000})
}

func newServer(t testing.TB, network *chaintest.Network, url string, options ...client.Option) *Server {
	c, organiser := must(client.New(network.Reader(), []string{url}, options...)), draw.NewOrganiser()
	office := must(ticket.Open(t.Context(), c, organiser, t.TempDir()))
	t.Cleanup(func() { office.Close() })
	return New(c, organiser, office)
}

// through returns a caller with no office, whose mirror is a handler.
func (c caller) through(mirror http.Handler) caller {
	via := client.WithHTTPClient(c.wires.Client())
	c.Server = New(must(client.New(c.network.Reader(), []string{c.wires.Serve(mirror)}, via)), nil, nil)
	return c
}

func (c caller) send(r *http.Request) (status int, answer object) {
	w := httptest.NewRecorder()
	c.ServeHTTP(w, r)
	must(0, json.Unmarshal(w.Body.Bytes(), &answer))
	return w.Code, answer
}

func post(path, body string) *http.Request {
	return httptest.NewRequest(http.MethodPost, "http://127.0.0.1:8081"+path, strings.NewReader(body))
}

// want passes every document through a map, as another language would, which changes the order of its keys.
func (c caller) want(status int, path string, request object) object {
	c.Helper()
	got, answer := c.send(post(path, string(must(json.Marshal(request)))))
	if got != status {
		c.Fatalf("%s: status %d, want %d: %v", path, got, status, answer)
	}
	return answer
}

func TestGamesGiveWhatTheLibraryDoes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := start(t)
		round := must(c.client.Wait(t.Context(), 2))
		s := game.From(round)
		for call, want := range map[[2]string][]int{
			{"dice", ``}:                               must(s.Dice("é", 1, 6)),
			{"dice", `,"count":30,"sides":20`}:         must(s.Dice("é", 30, 20)),
			{"dice", `,"Count":30`}:                    must(s.Dice("é", 30, 6)),
			{"shuffle", `,"of":52`}:                    must(s.Shuffle("é", 52)),
			{"sample", `,"of":1000,"count":9`}:         must(s.Sample("é", 9, 1000)),
			{"pick", `,"weights":[1e-05,2.5E-5,1E+1]`}: {must(s.Pick("é", []string{"0.00001", "0.000025", "10"}))},
			{"pick", `,"weights":[0.1,"79.4",1,0]`}:    {must(s.Pick("é", []string{"0.1", "79.4", "1", "0"}))},
		} {
			_, answer := c.send(post("/game/"+call[0], "\uFEFF"+`{"round":2,"label":"\u00e9"`+call[1]+"}"))
			if fmt.Sprint(answer["result"]) != fmt.Sprint(want) {
				t.Errorf("%v: got %v, want %v", call, answer, want)
			}
		}
		deck := strings.Split("aabcdefghi", "")
		answer := c.want(200, "/game/shuffle", object{"round": 2, "label": "deck", "cards": deck})
		if fmt.Sprint(answer["cards"]) != fmt.Sprint(must(game.Shuffled(s, "deck", deck))) {
			t.Error(answer)
		}
		if answer := c.want(200, "/round", object{"round": 2}); answer["randomness"] != round.Randomness.String() {
			t.Error(answer)
		}
		called := time.Now()
		next := uint64(c.want(200, "/next", object{"notice_ms": 60_000})["round"].(float64))
		if game.Deadline(c.client.Chain(), next).Sub(called) < time.Minute {
			t.Errorf("round %d may be known within the notice", next)
		}
	})
}

func TestZeroMillisecondsAreNotTheDefault(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := start(t)
		for notice, request := range map[time.Duration]object{0: {"notice_ms": 0}, time.Second: {}} {
			got := uint64(c.want(200, "/next", request)["round"].(float64))
			if want := secrecy.FirstAfter(c.client.Chain(), time.Now().Add(notice)); got != want {
				t.Errorf("%v gives round %d, and not %d", request, got, want)
			}
		}
		c.want(400, "/match/commit", object{"key": strings.Repeat("7", 64), "name": "a", "terms": "b", "delivery_ms": 0})
		c.want(200, "/match/commit", object{"key": strings.Repeat("7", 64), "name": "a", "terms": "b"})
	})
}

func TestACopyOfAnOfficeRefusesToSellOrRegister(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, dir, copied := start(t), t.TempDir(), t.TempDir()
		plan := object{"method": "integers", "count": 1, "range": object{"min": 1, "max": 6}}
		timetable := object{"method": "integers", "count": 1, "range": plan["range"], "every_s": 60, "draws": 9}
		series := c.want(200, "/ticket/series", timetable)
		must(0, must(ticket.Open(t.Context(), c.client, c.organiser, dir)).Close())
		must(0, os.CopyFS(copied, os.DirFS(dir)))
		c.office = must(ticket.Open(t.Context(), c.client, c.organiser, copied))
		defer c.office.Close()
		for call, request := range map[string]object{"submit": plan, "series": timetable, "register": {"ticket": series}} {
			if answer := c.want(503, "/ticket/"+call, request); !strings.Contains(answer["detail"].(string), "take-over") {
				t.Errorf("%s: %v", call, answer)
			}
		}
	})
}

func TestBadRequestsAreToldWhy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := start(t)
		page, rebound := post("/next", "{}"), post("/next", "{}")
		page.Header.Set("Origin", "https://site.example")
		rebound.Host = "site.example:8081"
		for _, test := range []struct {
			request *http.Request
			status  int
			why     string
		}{
			{page, 403, "web pages"},
			{rebound, 403, "web pages"},
			{post("/dice", "{}"), 404, "/game/dice"},
			{httptest.NewRequest("GET", "http://localhost/next", nil), 405, "POST"},
			{post("/round", `{}`), 400, `give "round"`},
			{post("/round", `{"round":1}{"round":2}`), 400, "more than one"},
			{post("/round", `{"round":9007199254740991}`), 400, "no such round"},
			{post("/round", strings.Repeat(" ", maxRequest+1)), 413, "16 MiB"},
			{post("/game/dice", `{"round":1,"label":"a","side":20}`), 400, `"side"`},
			{post("/game/dice", `{"round":1,"label":"a","sides":0}`), 400, "0"},
			{post("/game/dice", `{"round":1}`), 400, "label"},
			{post("/game/dice", `{"round":1,"label":"Ann \ud83d"}`), 400, "surrogate"},
			{post("/game/dice", `{"round":1,"label":"a","label":"b"}`), 400, "duplicate"},
			{post("/game/dice", `{"round":1,"label":"a","Label":"b"}`), 400, "duplicate"},
			{post("/game/dice", `{"round":1,"label":"a"}}`), 400, "more than one"},
			{post("/game/dice", "{\"round\":1,\"label\":\"\xe9\"}"), 400, "UTF-8"},
			{post("/game/dice", `{"round":1,"label":"a","secret":"`+strings.Repeat("1", 64)+`"}`), 400, "alone"},
			{post("/game/shuffle", `{"round":1,"label":"a","of":2,"cards":["a"]}`), 400, "either"},
			{post("/game/shuffle", `{"round":1,"label":"a","cards":["a",null]}`), 400, "null"},
			{post("/lock", `{"round":900,"label":"a"}`), 400, `"contents"`},
			{post("/match/commit", `{"name":"a","terms":"b"}`), 400, "key"},
			{post("/ticket/submit", `{"method":"winners","count":1,"names":["a"],"weights":[1,2]}`), 400, "2 weights"},
		} {
			status, answer := c.send(test.request)
			if status != test.status || !strings.Contains(fmt.Sprint(answer["detail"]), test.why) {
				t.Errorf("%s: %d %v, want %d and %q", test.request.URL.Path, status, answer, test.status, test.why)
			}
		}
		caller{TB: t, Server: New(c.client, nil, nil)}.want(400, "/ticket/submit", object{})
		for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
			if l, err := Listen(address); err == nil {
				l.Close()
				t.Errorf("it listens at %s", address)
			}
		}
	})
}

// The other tests have no sockets. This chain halted long ago, so it cannot be late.
func TestACallGoesOverSocketsAtBothEnds(t *testing.T) {
	network := chaintest.New(1, 4, spec.Params{RoundsPerEpoch: 2})
	url, stop := apitest.Live(network, 3)
	t.Cleanup(stop)
	l, server := must(Listen("127.0.0.1:0")), New(must(client.New(network.Reader(), []string{url})), nil, nil)
	apitest.Background(t, func(ctx context.Context) error { return server.Serve(ctx, l) })
	response := must(http.Post("http://"+l.Addr().String()+"/round", "application/json", strings.NewReader(`{"round":2}`)))
	defer response.Body.Close()
	var answer object
	must(0, json.NewDecoder(response.Body).Decode(&answer))
	if answer["randomness"] != network.Open(2).Randomness.String() {
		t.Errorf("%d %v", response.StatusCode, answer)
	}
}

type slowLink struct {
	http.RoundTripper
	delay time.Duration
}

func (l slowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(l.delay)
	return l.RoundTripper.RoundTrip(r)
}

func TestTheNoticeCountsFromTheMirrorsAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startFar(t, 700*time.Millisecond)
		called := time.Now()
		next := uint64(c.want(200, "/next", object{"notice_ms": 1000})["round"].(float64))
		if left := game.Deadline(c.client.Chain(), next).Sub(called); left < 1700*time.Millisecond {
			t.Errorf("round %d is secret for only %v from the call", next, left)
		}
	})
}

func TestAMirrorsLieIsNoVerdictOnTheCall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		forger := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("{}")) })
		start(t).through(forger).want(503, "/next", object{})
	})
}

func TestAMatchIsDealtAndChecked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, key := start(t), strings.Repeat("7", 64)
		terms := object{"key": key, "name": "hand <1>", "terms": "five cards"}
		made, other := c.want(200, "/match/commit", terms), c.want(200, "/match/commit", terms)
		offer := object{"server": made["server"], "name": "hand <1>", "terms": "five cards", "commitment": made["commitment"]}
		accepted := c.want(200, "/match/accept", offer)
		c.want(200, "/match/compare", object{"accepted": accepted, "commitment": made["commitment"]})
		c.want(422, "/match/compare", object{"accepted": accepted, "commitment": other["commitment"]})

		dealt := c.want(200, "/game/shuffle",
			object{"commitment": made["commitment"], "key": key, "secret": made["secret"], "label": "deck", "of": 52})
		checked := c.want(200, "/game/shuffle", object{"accepted": accepted, "secret": made["secret"], "label": "deck", "of": 52})
		public := c.want(200, "/game/shuffle", object{"round": dealt["round"], "label": "deck", "of": 52})
		if fmt.Sprint(dealt) != fmt.Sprint(checked) || fmt.Sprint(dealt["result"]) == fmt.Sprint(public["result"]) {
			t.Errorf("dealt %v, checked %v, public %v", dealt, checked, public)
		}
		c.want(422, "/game/shuffle", object{"accepted": accepted, "secret": other["secret"], "label": "deck", "of": 52})
		c.want(422, "/match/accept", offer) // its round is out by now
	})
}

func TestABidOpensOnlyWithItsLabel(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := start(t)
		// The live server seals nothing ahead, so the bidder has a mirror that does.
		ahead, n := http.NewServeMux(), c.network
		ahead.HandleFunc("/chains/{chain}/v1/epochs/{epoch}/seal", func(w http.ResponseWriter, r *http.Request) {
			w.Write(n.Seal(n.HeightOf(must(strconv.ParseUint(r.PathValue("epoch"), 10, 64)))).JSON())
		})
		ahead.HandleFunc("/chains/{chain}/v1/rounds/latest", func(w http.ResponseWriter, _ *http.Request) {
			w.Write(n.Open(n.RoundAt(time.Now())).JSON())
		})
		ahead.HandleFunc("/chains/{chain}/v1/lineage", func(w http.ResponseWriter, _ *http.Request) { w.Write(n.Reader().Lineage()) })
		bidder := c.through(ahead)
		round := c.want(200, "/next", object{"notice_ms": 8000})["round"]
		locked := bidder.want(200, "/lock", object{"round": round, "label": "ann", "contents": "MjUw"})["locked"]
		if answer := c.want(200, "/unlock", object{"round": round, "label": "ann", "locked": locked}); answer["contents"] != "MjUw" {
			t.Error(answer)
		}
		c.want(422, "/unlock", object{"round": round, "label": "bob", "locked": locked})
		c.want(422, "/lock", object{"round": round, "label": "ann", "contents": "MjUw"})
	})
}

func TestATicketIsSoldDrawnAndChecked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, names := start(t), []string{"gold", "tin"}
		sold := c.want(200, "/ticket/submit", object{"title": "chest", "method": "winners", "count": 1, "names": names})
		c.want(200, "/ticket/accept", object{"ticket": sold, "names": names})
		c.want(422, "/ticket/accept", object{"ticket": sold, "names": []string{"gold", "silver"}})
		code := sold["ticket"]
		c.want(200, "/ticket/prove", object{"code": code})
		receipt := c.want(200, "/ticket/result", object{"code": code, "names": names})
		found := c.want(200, "/ticket/find", object{"code": code, "receipt": receipt, "names": names})
		if found["status"] != "drawn" || fmt.Sprint(found["result"]) != fmt.Sprint(receipt["result"]) {
			t.Errorf("found %v, with the receipt %v", found, receipt)
		}
		receipt["result"] = object{"winners": []string{"lead"}}
		c.want(422, "/ticket/find", object{"code": code, "receipt": receipt, "names": names})
		c.want(422, "/ticket/accept", object{"ticket": sold}) // it has closed by now
	})
}

func TestAPostmarkedOrderHasOneTicketAndIsListed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := start(t)
		order := object{"order": "ann-17", "postmarked": true, "method": "integers", "count": 9, "range": object{"min": 1, "max": 6}}
		sold := c.want(200, "/ticket/submit", order)
		accepted, code := c.want(200, "/ticket/accept", object{"ticket": sold}), sold["ticket"]
		early := c.want(200, "/ticket/find", object{"code": code, "receipt": accepted})
		found := c.want(200, "/ticket/find", object{"code": code, "receipt": accepted, "wait": true})
		receipt := c.want(200, "/ticket/result", object{"code": code})
		if early["status"] != "postmarked" || found["status"] != "drawn" || !reflect.DeepEqual(found["result"], receipt["result"]) {
			t.Errorf("%v, then %v, with the receipt %v", early, found, receipt)
		} else if again := c.want(200, "/ticket/submit", order); !reflect.DeepEqual(again, sold) {
			t.Errorf("the order's second ticket is %v", again)
		}
		c.want(422, "/ticket/accept", object{"ticket": sold})
		c.want(400, "/ticket/find", object{"code": code})
		order["count"] = 8
		c.want(409, "/ticket/submit", order)
		order["order"], order["postmarked"] = "ann-18", false
		other := c.want(200, "/ticket/submit", order)
		want := []any{object{"order": "ann-18", "ticket": other}, object{"order": "ann-17", "ticket": sold}}
		if all := c.want(200, "/ticket/sold", object{}); !reflect.DeepEqual(all["sales"], want) || all["more"] != false {
			t.Errorf("%v", all)
		} else if rest := c.want(200, "/ticket/sold", object{"after": other["ticket"]}); !reflect.DeepEqual(rest["sales"], want[1:]) {
			t.Errorf("%v", rest)
		}

		registry, served := prometheus.NewRegistry(), map[string]float64{}
		registry.MustRegister(OfficeMetrics(c.office)...)
		for _, family := range must(registry.Gather()) {
			for _, metric := range family.Metric {
				served[family.GetName()] += metric.GetCounter().GetValue()
			}
		}
		for _, name := range regexp.MustCompile(`tallyglass_\w+`).FindAllString(string(must(os.ReadFile("../../deploy/prometheus/office.yml"))), -1) {
			if _, ok := served[name]; !ok || served["tallyglass_office_sold_total"] != 2 || served["tallyglass_office_repeated_total"] != 2 {
				t.Errorf("an alert reads %s, and the metrics are %v", name, served)
			}
		}
	})
}

func TestASeriesIsRegisteredAndLookedUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := start(t)
		first := c.want(200, "/ticket/series", object{"title": "Keno", "method": "drums", "every_s": 1, "draws": 1000,
			"drums": []object{{"count": 20, "min": 1, "max": 80, "distinct": true}}})
		for range 2 {
			c.want(200, "/ticket/register", object{"ticket": first})
		}
		next := c.want(200, "/ticket/next", object{"ticket": first})
		found := c.want(200, "/ticket/find", object{"code": next["ticket"], "wait": true})
		if found["status"] != "drawn" || len(found["result"].(object)["drums"].([]any)[0].([]any)) != 20 {
			t.Error(found)
		}
	})
}

func TestTheGuideListsEveryCall(t *testing.T) {
	guide := string(must(os.ReadFile("../../docs/guides/other-languages.md")))
	for path := range calls {
		if !strings.Contains(guide, "| `"+path+"` |") {
			t.Error(path)
		}
	}
}

func FuzzCalls(f *testing.F) {
	network := newNetwork()
	url, stop := apitest.Live(network, 1000)
	f.Cleanup(stop)
	c := caller{TB: f, Server: newServer(f, network, url)}
	for path := range calls {
		f.Add(path, `{"round":1,"label":"a"}`)
		f.Add(path, `{"ticket":{}}`)
	}
	f.Fuzz(func(t *testing.T, path, body string) {
		if calls[path] == nil {
			return
		}
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		if status, answer := c.send(post(path, body).WithContext(ended)); status != 200 && answer["detail"] == "" {
			t.Errorf("status %d, and no reason", status)
		}
	})
}

func TestADocumentThatIsNullIsLeftOut(t *testing.T) {
	var find findRequest
	if err := Decode([]byte(`{"receipt":null,"wait":true}`), &find); err != nil || find.Receipt != nil || !find.Wait {
		t.Errorf("%+v, %v", find, err)
	}
	var p play
	err := Decode([]byte(`{"commitment":null,"accepted":{"a":null}}`), &p)
	if err != nil || p.Commitment != nil || string(p.Accepted) != `{"a":null}` {
		t.Errorf("%+v, %v", p, err)
	}
}
