// When a watcher asks which server. The vectors have too few rounds for that, so the checks of rounds are stubbed here.
import assert from "node:assert/strict";
import { beforeEach, mock, test } from "node:test";
import { Client } from "tallyglass";
import { lineageOf } from "./lineage.js";
import { chainNamed, vectors } from "./vectors.js";

const chain = chainNamed("n4");
const seal = JSON.parse(vectors("seal").find((c) => c.expect === "valid" && c.chain === "n4").input);
const certificate = seal.epochs[0].slice(seal.pin.length, seal.pin.length + seal.evidence.length);
const sealOf = (epoch) => seal.epochs[0].slice(0, 64) + epoch.toString(16).padStart(16, "0") + seal.epochs[0].slice(80);
const parse = (body) => JSON.parse(Buffer.from(body));
mock.method(chain, "verifyRound", parse);
mock.method(chain, "verifySeal", parse);
mock.method(chain, "prepareRound", () => {});

mock.method(performance, "now", () => Date.now());
function restartClock() {
  mock.timers.reset();
  mock.timers.enable({ apis: ["setTimeout", "Date"], now: +chain.due(0) });
}
beforeEach(restartClock);

const until = (time, signal) =>
  new Promise((resolve, reject) => {
    signal.addEventListener("abort", () => reject(signal.reason));
    if (time < Infinity) setTimeout(resolve, Math.max(0, time - Date.now()));
  });

/**
 * Watches from round 1 through a round. A server has each round lag(server, round) ms after it is due, and holds
 * requests as a mirror does. It answers nothing once silent(server) is true, and takes slow ms over each round.
 */
async function watch(through, { servers = 4, lag = () => 20, silent = () => false, skew = 0, slow = 0 } = {}) {
  const [requests, lags] = [[], []];
  const fetch = async (address, { signal }) => {
    const { hostname, pathname, searchParams } = new URL(address);
    const [kind, number] = pathname.split("/").slice(4);
    if (kind === "lineage") return new Response(lineageOf([]));
    const [server, round, hold] = [Number(hostname.slice(1)), Number(number), searchParams.get("wait")];
    const request = { server, kind, round, held: hold !== null, at: Date.now() };
    requests.push(request);
    const ready = kind === "epochs" ? 0 : +chain.due(round) + lag(server, round);
    await until(Math.min(ready, Date.now() + 1000 * parseInt(hold ?? "0")), signal);
    if (slow && kind === "rounds") await until(Date.now() + slow, signal);
    if (silent(server)) await until(Infinity, signal);
    request.answered = Date.now();
    if (Date.now() < ready) return new Response("{}", { status: 404, headers: { "Retry-After": "1" } });
    return Response.json(kind === "epochs" ? { ...seal, epochs: [sealOf(round)] } : { round, proof: { certificate } });
  };
  const urls = Array.from({ length: servers }, (_, i) => `http://s${i}`);
  const client = new Client(chain, urls, { fetch, now: () => Date.now() + skew });
  const watching = async () => {
    for await (const { round } of client.watch({ from: 1 })) {
      lags[round] = Date.now() - chain.due(round);
      if (round === through) return;
    }
  };
  let ended = false;
  const outcome = watching().finally(() => (ended = true));
  for (let after = 0; after < 1500; after += ended ? 10 : 0) {
    for (let turn = 0; turn < 2; turn++) await new Promise(setImmediate);
    assert.ok(Date.now() < +chain.due(through + 100), "the watch never ended");
    mock.timers.tick(10);
  }
  await outcome;
  const asks = requests.filter(({ held }) => held);
  const checks = requests.filter(({ kind, held }) => kind === "rounds" && !held);
  return { lags, asks, checks, askedFor: (r) => asks.filter(({ round }) => round === r) };
}

test("a healthy watcher asks one server, in the middle of each period, and now and then checks one spare", async () => {
  const { asks, checks } = await watch(60);
  assert.ok(asks.length === 60 && asks.every(({ server }) => server === 0));
  for (const { round, at } of asks.slice(1)) {
    const phase = at - chain.due(round - 1);
    assert.ok(phase >= 500 && phase <= 1300, `round ${round} was asked for after ${phase} ms`);
  }
  assert.ok(checks.length >= 3 && checks.length <= 6, `${checks.length} checks`);
  assert.ok(checks.every(({ server, at }) => server === checks[0].server && server > 0 && at % 2000 >= 500));
});

test("watchers with one list pick different spares", async () => {
  const spares = new Set();
  for (let i = 0; i < 8; i++) {
    restartClock();
    spares.add((await watch(7, { servers: 30 })).checks[0].server);
  }
  assert.ok(spares.size > 1);
});

for (const skew of [0, -700]) {
  test(`a primary that falls silent costs 50 ms, once, with a clock ${-skew} ms slow`, async () => {
    const silent = (server) => server === 0 && Date.now() >= chain.due(12);
    const { lags, askedFor, checks } = await watch(25, { silent, skew });
    assert.ok(lags[12] <= 90, `${lags[12]} ms`);
    assert.deepEqual(
      askedFor(12).map(({ server }) => server),
      [0, checks[0].server],
    );
    assert.ok(lags.slice(13).every((lag) => lag <= 30));
    assert.ok(![0, checks[0].server].includes(checks.at(-1).server), "a new spare is kept warm");
  });
}

test("a silent spare is replaced before it is needed", async () => {
  let spare;
  const silent = (server) => {
    if (server > 0) spare ??= server;
    return server === spare || (server === 0 && Date.now() >= chain.due(20));
  };
  const { lags } = await watch(20, { silent });
  assert.ok(lags[20] <= 90, `${lags[20]} ms`);
});

test("a late round brings in the spare alone, and the request that lost keeps its connection", async () => {
  const { askedFor } = await watch(13, { lag: (server, round) => (round === 12 ? 300 + 100 * Math.sign(server) : 20) });
  assert.deepEqual(
    askedFor(12).map(({ answered }) => answered !== undefined),
    [true, true],
  );
  assert.equal(askedFor(13).length, 1);
});

test("a round that is 1.5 s late brings in one or two servers after the spare, and not all", async () => {
  const { askedFor } = await watch(12, { servers: 10, lag: (_, round) => (round === 12 ? 1500 : 20) });
  assert.ok([3, 4].includes(askedFor(12).length), `${askedFor(12).length} were asked`);
});

test("a watcher still finds the one server that has not fallen silent", async () => {
  const silent = (server) => server < 5 && Date.now() >= chain.due(12);
  const { lags } = await watch(12, { servers: 6, silent });
  assert.ok(lags[12] < 900 + 3 * 3000 + 100, `${lags[12]} ms`);
});

test("a server cannot teach a watcher to wait longer than 250 ms", async () => {
  const { lags } = await watch(30, { lag: (server, round) => (server === 0 ? 20 * round : 20) });
  assert.ok(Math.max(...lags.slice(1)) <= 270 && lags[30] <= 30, lags.join());
});

test("in a halt, the servers after the spare share about one held request", async () => {
  const lag = (_, round) => (round === 8 ? 120_000 : 20);
  const { lags, askedFor } = await watch(8, { servers: 12, lag });
  assert.ok(lags[8] <= 120_030);
  const late = askedFor(8).filter(({ at }) => at > +chain.due(8) + 10_000);
  const held = late.reduce((sum, { at, answered = at }) => sum + answered - at, 0) / 110_000;
  assert.ok(held > 2 && held < 4, `${held} requests were held on average`);
});

test("a watcher that is behind asks no second server while all are slow", async () => {
  const { askedFor } = await watch(8, { slow: 3000 });
  assert.ok(askedFor(2).length > 1);
  assert.ok([6, 7, 8].every((round) => askedFor(round).length === 1));
});

test("a connection that the server has closed fails no read", async () => {
  const closed = new TypeError("fetch failed", { cause: { code: "ECONNRESET" } });
  let sent = 0;
  const fetch = async (address) => {
    if (address.includes("lineage")) return new Response(lineageOf([]));
    if (sent++ === 0) throw closed;
    return Response.json(address.endsWith("seal") ? seal : { round: 1, proof: { certificate } });
  };
  assert.equal((await new Client(chain, ["http://s0"], { fetch }).get(1)).round, 1);
  const refusing = new Client(chain, ["http://s0"], { fetch: () => Promise.reject(closed) });
  await assert.rejects(refusing.get(1), { code: "unavailable" });
});
