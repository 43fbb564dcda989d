package calls

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyglass.example/tallyglass/draw"
)

func with(base, more object) object {
	all := maps.Clone(base)
	maps.Copy(all, more)
	return all
}

func (c caller) refuses(status int, why, path string, request object) {
	c.Helper()
	if detail := c.want(status, path, request)["detail"].(string); !strings.Contains(detail, why) {
		c.Errorf("%s says %q, and not %q", path, detail, why)
	}
}

func TestALottoIsRunFromItsIDToItsPrizes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, closes := start(t), time.Now().Add(time.Minute)
		game := object{"method": "drums", "drums": []object{{"count": 2, "min": 1, "max": 4, "distinct": true}}, "closes": closes,
			"lotto": object{"bonus": 1, "system": 4, "stakes": true, "lines": true, "prizes": []string{"2", "1+B"}}}
		given, unannounced := c.want(200, "/draw/id", game), c.want(200, "/draw/id", with(game, object{"announce": false}))
		id := given["draw"]
		known, bets := object{"draw": id}, object{"bets": []string{"A 1 2 3 4 x5", "B 1 2 3 4 x1", "a 4 3 2 1 x2"}}
		order := with(with(game, known), bets)
		order["keep"] = []int{3} // a line of the ticket A
		c.refuses(400, "sales are open", "/draw/plan", order)
		time.Sleep(time.Until(closes) + 5*time.Second)
		c.refuses(400, "too soon", "/draw/id", game)
		c.refuses(400, "has passed", "/draw/plan", with(game, object{"bets": []string{"A 1 2 x1"}}))
		c.refuses(400, "another ID", "/draw/plan", with(order, object{"closes": closes.Add(-time.Minute)}))
		c.refuses(400, "row 2", "/draw/plan", with(order, object{"bets": []string{"A 1 2 x1", "B 1 5 x1"}}))
		plan := object{"plan": c.want(200, "/draw/plan", order)["plan"]}
		rival := object{"plan": c.want(200, "/draw/plan", with(order, object{"bets": []string{"B 1 5 x1"}, "keep": []int{1}}))["plan"]}
		c.refuses(503, "not registered", "/draw/run", plan)
		if found := c.want(200, "/draw/find", known); found["status"] != "pending" {
			t.Error(found)
		}
		for range 2 {
			c.want(200, "/draw/register", plan)
		}
		c.refuses(422, "another plan", "/draw/register", rival)
		proofs := c.want(200, "/draw/prove", with(with(plan, bets), object{"ticket": "A"}))
		receipt := c.want(200, "/draw/run", plan)
		all := httptest.NewRecorder()
		c.ServeHTTP(all, post("/draw/prove", string(must(json.Marshal(with(with(plan, bets), object{"all": true}))))))

		player := caller{TB: t, Server: New(c.client, nil, nil)}
		if listed := player.want(200, "/draw/check", with(known, proofs))["listed"]; len(listed.([]any)) != 2 {
			t.Error(listed)
		}
		last := json.RawMessage(strings.Split(all.Body.String(), "\n")[2])
		twice := object{"proofs": append(proofs["proofs"].([]any), last)}
		found, result := player.want(200, "/draw/find", known), receipt["result"].(object)
		if outcome := found["outcome"].(object); fmt.Sprint(outcome["numbers"], outcome["bonus"]) != fmt.Sprint(result["drums"], result["bonus"]) {
			t.Errorf("the ID gives %v, and the receipt %v", found, result)
		}
		checked := with(known, object{"receipt": receipt})
		c.want(200, "/draw/register", object{"plan": c.want(200, "/draw/plan", with(order, unannounced))["plan"]})
		verdict, bare := player.want(200, "/draw/verify", checked), player.want(200, "/draw/find", unannounced)
		if at := given["announced"]; at == nil || found["announced"] != at || verdict["announced"] != at || found["late"] != nil || bare["late"] != true {
			t.Errorf("the ID was announced at %v, but gives %v and %v, and one that was not gives %v", at, found, verdict, bare)
		}
		forged := must(draw.Verify(must(json.Marshal(receipt)), must(published{Draw: id.(string)}.trust(c.client.Chain())),
			func(draw.Layout) (*draw.List, error) { return nil, nil }))
		forged.Announcement.Round-- // as a retired quorum's keys could sign
		if err := c.compareStamps(t.Context(), forged); !strings.Contains(fmt.Sprint(err), "announcement") {
			t.Errorf("an announcement that the mirrors do not have gives %v", err)
		}
		for want, more := range map[string]object{"3 8 6 16": bets, "2 7 4 14": twice} {
			prizes := player.want(200, "/draw/winners", with(checked, more))["prizes"].([]any)
			first, second := prizes[0].(object), prizes[1].(object)
			if got := fmt.Sprint(first["count"], first["stake"], second["count"], second["stake"]); got != want {
				t.Errorf("the prizes are %s, not %s", got, want)
			}
		}
		player.refuses(422, "list", "/draw/winners", with(checked, object{"bets": []string{"A 1 2 x1"}}))
		player.refuses(400, "either", "/draw/winners", checked)
		player.refuses(400, "no class", "/draw/winners", with(with(checked, bets), object{"classes": []string{"2+B"}}))
		player.refuses(400, "proves nothing", "/draw/verify", object{"receipt": receipt})
		result["bonus"] = []int{9}
		player.refuses(422, "bonus", "/draw/verify", checked)
	})
}

func TestDrawsOfEntrantsGiveWhatTheLibraryDoes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, names := start(t), strings.Fields("Ann Bo Cy Di Ed Zoë")
		for _, test := range []struct {
			rules   object
			weights []uint64
			extra   int
		}{
			{object{"method": "winners", "count": 2, "alternates": 1}, []uint64{1, 2, 3, 4, 5, 6}, 0},
			{object{"method": "sample", "count": 2, "extensions": []int{3}, "round": 200}, nil, 3},
			{object{"method": "sample", "strata": []object{{"name": "", "count": 9}}}, []uint64{9e6, 2, 3, 4, 5, 6}, 0},
			{object{"method": "bracket", "seeds": 2, "round": 600}, nil, 0},
		} {
			list := object{"names": names, "weights": test.weights}
			made := c.want(200, "/draw/plan", with(test.rules, list))
			plan, known := object{"plan": made["plan"]}, object{"plan_hash": made["plan_hash"]}
			if made["draw"] != nil {
				known = object{"draw": c.want(200, "/draw/register", plan)["draw"]}
			}
			c.refuses(400, "needs its list", "/draw/run", plan)
			receipt := c.want(200, "/draw/run", with(with(plan, list), object{"extra": test.extra}))
			trust := draw.Trust{Chain: c.client.Chain().Hash()}
			trust.Plan = must(draw.ParsePlan(must(json.Marshal(made["plan"])))).Hash()
			must(draw.Verify(must(json.Marshal(receipt)), trust, func(draw.Layout) (*draw.List, error) {
				return draw.Names{Names: names, Weights: test.weights}.List()
			}))
			c.want(200, "/draw/check", with(known, c.want(200, "/draw/prove", with(with(plan, list), object{"entrant": "Zoë"}))))
			if test.weights == nil {
				list = object{"file": strings.Join(names, "\r\n")}
			}
			verdict := c.want(200, "/draw/verify", with(with(known, list), object{"receipt": receipt}))
			if fmt.Sprint(verdict["result"]) != fmt.Sprint(receipt["result"]) || verdict["late"] != nil {
				t.Error(verdict)
			}
		}
		shuffle := object{"method": "shuffle", "names": names}
		c.refuses(400, "not far enough", "/draw/plan", with(shuffle, object{"round": 3}))
		c.refuses(400, "already on line 1", "/draw/plan", with(shuffle, object{"names": []string{"Ann", "Ann"}}))
		c.refuses(400, "has bets", "/draw/plan", object{"method": "shuffle", "bets": names})
		caller{TB: t, Server: New(c.client, nil, nil)}.refuses(400, "--office", "/draw/plan", shuffle)
	})
}
