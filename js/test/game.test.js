import assert from "node:assert/strict";
import { test } from "node:test";
import { Chain } from "tallyglass";
import { commitmentId, deadline, Match, parseCommitment, Server, Source } from "tallyglass/game";
import { Stream } from "../dist/draw/stream.js";
import { vectors } from "./vectors.js";

const v = vectors("games");
const chain = Chain.verify(JSON.stringify(v.info), v.info.chain);
const round = chain.verifyRound(JSON.stringify(v.round));
const source = Source.from(round);

function call({ method, label, count = 0, bound = 0, weights = [] }) {
  if (method === "pick") return [source.pick(label, weights)];
  return method === "shuffle" ? source.shuffle(label, bound) : source[method](label, count, bound);
}

test("every call of the vectors gives Go's result, or is refused", () => {
  for (const c of v.calls) {
    if (c.result) assert.deepEqual(call(c), c.result, JSON.stringify(c));
    else assert.throws(() => call(c), TypeError, JSON.stringify(c));
  }
});

/** Runs a call on every sequence of choices. Their bounds never depend on the choices, so all are equally likely. */
function everyResult(t, play) {
  const [counts, choices] = [new Map(), []];
  let bounds;
  const below = Stream.prototype.below;
  t.after(() => (Stream.prototype.below = below));
  Stream.prototype.below = (bound) => (choices[bounds.push(bound) - 1] ??= 0);
  for (let first; ; choices[choices.length - 1]++) {
    bounds = [];
    const result = String(play());
    assert.deepEqual(bounds, (first ??= bounds));
    counts.set(result, (counts.get(result) ?? 0) + 1);
    while (choices.length > 0 && choices.at(-1) === bounds[choices.length - 1] - 1) choices.pop();
    if (choices.length === 0) return [...counts.values()];
  }
}

for (const [what, play, counts] of [
  ["dice", () => source.dice("a", 3, 6), Array(216).fill(1)],
  ["a shuffle", () => source.shuffle("a", 6), Array(720).fill(1)],
  ["equal cards", () => source.shuffled("a", [..."aaabbc"]), Array(60).fill(12)],
  ["a sample", () => source.sample("a", 3, 9), Array(504).fill(1)],
  ["a small sample", () => source.sample("a", 2, 40), Array(1560).fill(1)],
  ["weights that print with an exponent", () => source.pick("a", [1e-7, 2.5e-7, "0.000001"]), [2, 5, 20]],
  ["decimal weights", () => source.pick("a", [79.4, 15, 0, "5.10", 0.5]), [794, 150, 51, 5]],
]) {
  test(`the chances of ${what} are exact`, (t) => assert.deepEqual(everyResult(t, play), counts));
}

test("misuse is refused", () => {
  for (const misuse of [
    () => Source.from(v.round),
    () => Source.from({ ...round, randomness: v.info.chain }),
    () => Source.from({ ...round, round: 4 }),
    () => Source.from(undefined),
    () => source.die(7, 6),
    () => source.die("\ud83c", 6),
    () => source.die("a", "6"),
    () => source.die("a", 2.5),
    () => source.shuffled("a", "abc"),
    () => source.pick("a", ["1e-7", 1]),
    () => source.pick("a", [-1e-7, 1]),
    () => source.pick("a", [1e-300, 1]),
    () => source.pick("a", Array(3).fill(1, 1)),
    () => new Match(parseCommitment(v.commitments[0].text)),
  ]) {
    assert.throws(misuse, TypeError, String(misuse));
  }
});

test("every commitment of the vectors gets Go's verdict", () => {
  for (const { name, text, refusal } of v.commitments) {
    if (refusal) assert.throws(() => parseCommitment(text), { code: refusal }, name);
    else assert.equal(commitmentId(parseCommitment(text)), v.match.id, name);
  }
});

const { text } = v.commitments[0];
const agreed = JSON.parse(text);
const server = new Server(v.match.server_seed);
const beacon = (latest) => ({ chain, latest: async () => ({ round: latest }), clockLag: async () => 0 });
const setClock = (t, now) => t.mock.method(Date, "now", () => now);

test("a player and the server deal the vectors' deck", async (t) => {
  setClock(t, +chain.due(3) - 4001);
  const match = Match.restore((await Match.accept(beacon(0), text, agreed)).save());
  assert.deepEqual(match.check(round, v.match.secret).shuffle("deck", 52), v.match.deck);
  assert.deepEqual(server.deal(agreed, round, v.match.secret).shuffle("deck", 52), v.match.deck);
  assert.throws(() => match.check(round, v.match.id), { code: "invalid" });
  assert.throws(() => new Server(v.match.id).deal(agreed, round, v.match.secret), /another server's/);
  assert.throws(() => Match.restore(text), { code: "malformed" });
  for (const key of ["server", "name", "terms"]) {
    await assert.rejects(Match.accept(beacon(0), text, { ...agreed, [key]: "other" }), { code: "invalid" });
  }

  match.compare(text);
  match.compare(match.save());
  const second = (name) => server.commit(chain, name, agreed.terms, 1000).commitment;
  assert.throws(() => match.compare(JSON.stringify(second(agreed.name))), { code: "two-commitments" });
  assert.throws(() => match.compare(JSON.stringify(second("table 8"))), { code: "invalid" });
  assert.equal(deadline(chain, second("a").round) - Date.now(), 2001);
});

for (const [what, early, client, code] of [
  ["at the deadline", 4000, beacon(0), "too-late"],
  ["for an overdue round in a halt", -60_000, beacon(0), "too-late"],
  ["that a slow clock lets through", 60_000, beacon(3), "too-late"],
  ["that only another server shows to be late", 60_000, { ...beacon(0), clockLag: async () => 56_000 }, "too-late"],
  ["while no round is current", 60_000, { chain, latest: () => Promise.reject({ code: "stale" }) }, "stale"],
]) {
  test(`a commitment ${what} is refused`, async (t) => {
    setClock(t, +chain.due(3) - early);
    await assert.rejects(Match.accept(client, text, agreed), { code });
  });
}
