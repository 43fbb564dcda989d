// A client that waits for rounds, among servers that fail. The vectors have too few rounds for that, so the checks of
// rounds are stubbed here. Time is simulated, and each test draws the same random numbers in every run.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { beforeEach, mock, test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Chain, Client, TallyglassError } from "tallyglass";
import { openStream } from "../dist/client/http.js";
import { knownBug } from "./known.js";
import { lineageOf } from "./lineage.js";
import { copyOf, GREETING, piecesOf, responseOf, streamOf, tick } from "./stream.js";
import { chainNamed, text, vectors } from "./vectors.js";

const chain = chainNamed("n4");
const seal = JSON.parse(vectors("seal").find((c) => c.expect === "valid" && c.chain === "n4").input);
const certificate = seal.epochs[0].slice(seal.pin.length, seal.pin.length + seal.evidence.length);
// Each block begins with the hash of certificates that the pin before it has.
const chained = seal.epochs[0].slice(0, 464) + seal.pin.slice(464, 528) + seal.epochs[0].slice(528);
const sealOf = (epoch) => chained.slice(0, 64) + epoch.toString(16).padStart(16, "0") + chained.slice(80);
const sealAtHeight = (height) => ({ ...seal, epochs: [sealOf(height - 1)] });
const parse = (body) => JSON.parse(Buffer.from(body));
const [opening, FORGED] = ["00".repeat(48), "ff".repeat(48)];
const verify = mock.method(chain, "verifyRound", (body) => {
  if (parse(body).proof.opening === FORGED) throw new TallyglassError("invalid", "it is forged");
  return parse(body);
}).mock;
mock.method(chain, "verifySeal", parse);
const verifyStreamed = mock.method(chain, "verifyBinarySeal", (bytes) => {
  const [text, end] = [Buffer.from(bytes).toString("hex"), chained.length + seal.pin.length];
  if (text.slice(end) !== seal.evidence) throw new TallyglassError("invalid", "its seal is forged");
  return { epochs: [text.slice(0, chained.length)], pin: text.slice(chained.length, end), evidence: text.slice(end) };
}).mock;
mock.method(chain, "prepareRound", () => {});
// The vectors' blocks have one round each. Those of a real chain have thirty.
const BLOCK = 30;
mock.method(chain.lineage.params, "epochOf", (round) => Math.floor((round - 1) / BLOCK));
Object.defineProperty(chain.lineage.params, "roundsPerBlock", { value: BLOCK, configurable: true });

let random;
Math.random = () => (random = (random * 48271) % 2147483647) / 2147483647;
performance.now = () => Date.now() - chain.due(0);
beforeEach(() => {
  random = 20270105;
  mock.timers.reset();
  mock.timers.enable({ apis: ["setTimeout", "Date"], now: +chain.due(1) + 20 });
});

const pause = (time) => new Promise((resolve) => setTimeout(resolve, time));
const since = (round) => Date.now() >= chain.due(round);
const proofOf = (epoch) => ({ epoch, opening, header: sealOf(epoch).slice(0, seal.pin.length), certificate });
const textOf = (round, more) => JSON.stringify({ round, proof: proofOf(Math.floor((round - 1) / BLOCK)), ...more });

/** Lets simulated time pass until a promise has its value. */
async function run(promise) {
  let ended = false;
  const outcome = promise.finally(() => (ended = true));
  outcome.catch(() => {});
  for (const start = Date.now(); !ended; mock.timers.tick(10)) {
    for (let turn = 0; turn < 4; turn++) await new Promise(setImmediate);
    assert.ok(Date.now() - start < 400_000, "the call never ended");
  }
  return outcome;
}

/**
 * Servers are numbered as they are first asked, which is by rank. One has each
 * round lag(server, round) ms after it is due, and gives it to any rank but the first byRank ms later, as a crowded one does.
 * It says nothing while
 * silent(server) is true, and takes slow ms over a read. hostile(server, from, count) may give a stream's text in its place.
 * Endless streams bring sealAt(server, height, trueSeal), and name committeeAt(server). Servers that are `sealless` have none.
 */
function network({ servers = 4, lag = () => 20, silent = () => false, slow = 0, hostile, skew = 0, ...options } = {}) {
  const [requests, hosts, failures] = [[], [], []];
  const fetch = async (address, { signal }) => {
    const { hostname, pathname, searchParams } = new URL(address);
    const [kind, name] = pathname.split("/").slice(4);
    if (!hosts.includes(hostname)) hosts.push(hostname);
    const server = hosts.indexOf(hostname);
    const rank = Number(searchParams.get("rank"));
    const beside = open().some((stream) => stream.server === server);
    requests.push({ hostname, server, kind, name, signal, beside, at: Date.now(), rank });
    const extra = rank > 0 ? (options.byRank ?? 150) : 0;
    const has = (round) => Date.now() >= +chain.due(round) + lag(server, round) + extra;
    const speak = async () => {
      while (silent(server)) await tick(signal);
    };
    await speak();
    if (kind === "lineage") {
      const pins = searchParams
        .get("heights")
        ?.split(",")
        .map((height) => (height < chain.roundAt(Date.now()) / BLOCK + 10 ? seal.pin + seal.evidence : ""));
      return Response.json({ ...JSON.parse(lineageOf([])), pins }, { headers: { Date: new Date().toUTCString() } });
    }
    if (kind === "epochs") return Response.json({ ...seal, epochs: [sealOf(Number(name))] });
    if (kind === "tiles") return new Response("{}", { status: 503 });
    if (kind === "stream" && options.sealless && searchParams.has("seals")) {
      requests.at(-1).kind = "refused";
      return new Response("{}", { status: 400 });
    }
    if (kind === "stream") {
      const roundOf = (round) => has(round) && !silent(server) && textOf(round);
      const honest = streamOf(searchParams, chain.period, roundOf, () => tick(signal).then(speak), {
        rounds: BLOCK,
        seal: (height) => (options.sealAt ?? ((_, __, given) => given))(server, height, sealAtHeight(height)),
        committee: () => options.committeeAt?.(server) ?? chain.lineage.newest.hash,
      });
      return responseOf(
        hostile?.(server, Number(searchParams.get("from")), Number(searchParams.get("count") ?? Infinity)) ?? honest,
        signal,
      );
    }
    for (const end = Date.now() + slow; Date.now() < end;) await tick(signal);
    let round = name === "latest" ? chain.roundAt(Date.now()) : Number(name);
    while (name === "latest" && round > 1 && !has(round)) round--;
    return has(round)
      ? new Response(textOf(round))
      : new Response("{}", { status: 404, headers: { "Retry-After": "1" } });
  };
  const urls = Array.from({ length: servers }, (_, i) => `http://s${i}`);
  const onFailure = ({ error }) => failures.push(error);
  const client = new Client(chain, urls, { fetch, now: () => Date.now() + skew, onFailure, ...options });
  const of = (wanted) => requests.filter(({ kind }) => kind === wanted);
  const open = () => of("stream").filter(({ signal }) => !signal.aborted);
  return { client, fetch, urls, requests, failures, of, open, hosts };
}

/** Watches up to a round, checks the order, and returns how late each round was. */
async function follow(client, through, { from = 1, each } = {}) {
  const lags = [];
  for await (const { round, proof } of client.watch({ from })) {
    assert.deepEqual([round, proof.opening, proof.certificate], [from++, opening, certificate]);
    lags[round] = Date.now() - chain.due(round);
    await each?.(round);
    if (round === through) return lags;
  }
}

async function watch(through, conditions) {
  const net = network(conditions);
  return { ...net, lags: await run(follow(net.client, through)) };
}

const atMost = (lags, limit) => assert.ok(Math.max(...lags.flat()) <= limit, lags.join());

test("a watcher makes no request once it has a stream from each server, and checks each seal once", async () => {
  [verify, verifyStreamed].forEach((checks) => checks.resetCalls());
  const { lags, of, requests, failures } = await watch(4 * BLOCK + 5, { servers: 3, confirmations: "majority" });
  atMost(lags, 30);
  assert.deepEqual(
    of("stream").map(({ rank }) => rank),
    [0, 1, 2],
  );
  assert.deepEqual(
    [requests.filter(({ at }) => at > of("stream")[2].at), of("epochs"), of("rounds"), failures],
    [[], [], [], []],
  );
  assert.deepEqual([verify.callCount(), verifyStreamed.callCount()], [4 * BLOCK + 5, 5 + 2]);
});

test("a stream that repeats itself is kept while it lacks rounds, and is first again when it has made up for them", async () => {
  const back = +chain.due(45);
  const lag = (server, round) => (server === 0 && round >= 5 ? Math.max(20, back - chain.due(round)) : 20);
  verify.resetCalls();
  const { lags, of, failures } = await watch(50, { servers: 2, lag });
  atMost(lags, 180);
  atMost(lags.slice(47), 30);
  assert.deepEqual(
    [of("stream").filter(({ server }) => server === 0).length, verify.callCount(), failures],
    [1, 50, []],
  );
});

test("a stream that has lacked rounds for a minute and a half is replaced", async () => {
  const { of, lags } = await watch(60, {
    servers: 2,
    lag: (server, round) => (server === 0 && round >= 5 ? Infinity : 20),
  });
  const [, again] = of("stream").filter(({ server }) => server === 0);
  assert.ok(again.at > chain.due(50));
  atMost(lags, 180);
});

test("a stale stream does not keep a round back when the other dies", async () => {
  const lag = (_, round) => (round < 5 ? 20 : Infinity);
  const [{ fetch: stuck }, { fetch: well, urls }] = [network({ lag }), network({ servers: 2 })];
  let passed = false;
  const fetch = async (address, init) => {
    const dies = new AbortController();
    if (address.startsWith(urls[1])) {
      setTimeout(() => dies.abort(), chain.due(12) - Date.now());
      if (since(12)) throw new TypeError("fetch failed");
      return well(address, { signal: AbortSignal.any([init.signal, dies.signal]) });
    }
    if (passed || !address.includes("/stream")) return well(address, init);
    passed = true;
    return stuck(address, init);
  };
  atMost(await run(follow(new Client(chain, urls, { fetch, pinned: urls[0] }), 16)), 1000);
});

test("a watcher leaves a machine that is stuck behind its only URL, though its first doubt has reached that too", async () => {
  const stuck = network({ servers: 1, lag: (_, round) => (round < 5 ? 20 : Infinity) });
  const well = network({ servers: 1 });
  // The balancer passes every request to the stuck one for a while.
  const fetch = (address, init) => (since(12) ? well : stuck).fetch(address, init);
  const lags = await run(follow(new Client(chain, well.urls, { fetch }), 60));
  atMost(lags.slice(45), 30);
});

test("a watcher that begins on a stuck machine leaves it", async () => {
  const [stuck, well] = [network({ servers: 1, lag: () => Infinity }), network({ servers: 1 })];
  const fetch = (address, init) => (since(3) ? well : stuck).fetch(address, init);
  atMost((await run(follow(new Client(chain, well.urls, { fetch }), 12))).slice(7), 30);
});

test("a repeat answers no hearing, so a watcher that a halt has made late asks every server", async () => {
  const end = +chain.due(150);
  const lag = (_, round) => (round <= 3 ? 20 : Math.max(20, end - chain.due(round)));
  const { fetch: send, urls } = network({ servers: 3, lag });
  // The streams go on repeating themselves, but nothing is behind them that could answer.
  const asked = new Set();
  const fetch = async (address, init) => {
    if (!since(10) || address.includes("/stream")) return send(address, init);
    if (address.includes("/lineage") && Date.now() > end - 60_000) asked.add(new URL(address).hostname);
    throw new TypeError("fetch failed");
  };
  const watching = follow(new Client(chain, urls, { fetch }), 4);
  await run(pause(end - 10 - Date.now()));
  assert.equal(asked.size, 3);
  await run(watching);
});

test("a server's lineage is asked for only while its head names an unknown committee", async (t) => {
  const { committees } = chain.lineage;
  t.after(() => committees.splice(1));
  const [next, never] = ["ab".repeat(32), "cd".repeat(32)];
  const committeeAt = (server) => (since(20) ? [next, next, never][server] : undefined);
  const { fetch: send, urls, of } = network({ servers: 3, committeeAt });
  const fetch = (address, init) => {
    const teaches = since(20) && address.includes("/lineage") && committees.length === 1;
    if (teaches) committees.push({ ...committees[0], hash: next, number: 1, since: 1e6 });
    return send(address, init);
  };
  atMost(await run(follow(new Client(chain, urls, { fetch }), 140)), 30);
  const asked = of("lineage").filter(({ at }) => at >= chain.due(20));
  assert.ok(asked[0].at <= chain.due(20 + BLOCK), "the news waited for over a block");
  atMost([asked.filter(({ server }) => server < 2).length], 1);
  const ofLiar = asked.filter(({ server }) => server === 2).length;
  assert.ok(ofLiar >= 4 && ofLiar <= 16, `${ofLiar} requests in four minutes`);
});

test("a watcher that is on time stops before a block of which a second server streams another seal", async (t) => {
  // The tests share a chain, which must not stay stopped.
  const stop = t.mock.method(chain.lineage, "stop", () => {});
  t.mock.method(chain.lineage, "throwIfConflict", () => {
    if (stop.mock.callCount() > 0) throw new TallyglassError("conflict", "two blocks");
  });
  const pin = seal.pin.slice(0, 208) + "ab".repeat(32) + seal.pin.slice(272);
  const sealAt = (server, height, given) => (server === 1 && height === 5 ? { ...given, pin } : given);
  await assert.rejects(watch(5 * BLOCK, { servers: 2, sealAt }), { code: "conflict" });
  assert.ok(stop.mock.callCount() > 0 && !since(3 * BLOCK));
});

const withOtherCertificates = (given) => ({
  ...given,
  pin: seal.pin.slice(0, 464) + "ab".repeat(32) + seal.pin.slice(528),
  epochs: [given.epochs[0].replace(certificate, "ab".repeat(certificate.length / 2))],
});

test("a watcher gives no certificate of a streamed seal that a resume has replaced", async () => {
  // The second block's seal is the newest until just before that block. By then the server holds the true one.
  const sealAt = (_, height, given) =>
    height === 1 || since(BLOCK - 1) ? given : height === 2 ? withOtherCertificates(given) : undefined;
  atMost((await watch(BLOCK + 3, { servers: 1, sealAt })).lags, 30);
});

test("nor if the server that streamed it hides the resume, or keeps the next seal back", async () => {
  for (const hides of [true, false]) {
    const from = chain.roundAt(Date.now());
    const replaced = Math.ceil(from / BLOCK) + 2;
    const sealAt = (server, height, given) =>
      server > 0 || height < replaced ? given : height === replaced ? withOtherCertificates(given) : hides && given;
    await run(follow(network({ servers: 2, sealAt }).client, replaced * BLOCK, { from }));
  }
});

test("a server that withholds its seals delays no round, and costs requests only when it is alone", async () => {
  const beside = await watch(2 * BLOCK + 2, { servers: 2, sealAt: (server, _, given) => server > 0 && given });
  atMost(beside.lags, 30);
  assert.deepEqual(
    beside.of("epochs").filter(({ at }) => at > chain.due(2)),
    [],
  );
  const { client, of } = network({ servers: 1, sealAt: () => undefined });
  await run(follow(client, 4 * BLOCK, { from: 2 * BLOCK + 3 }));
  assert.equal(of("epochs").length, 3);
});

test("a server that streams a forged seal is found out, and delays nothing", async () => {
  const sealAt = (server, height, given) =>
    server === 0 && height === 4 ? { ...withOtherCertificates(given), evidence: "00" } : given;
  const { lags, failures } = await watch(BLOCK + 5, { servers: 2, sealAt });
  atMost(lags, 180);
  assert.equal(failures[0].message, "its seal is forged");
});

test("a watcher is on time behind a proxy whose buffer only the seals fill", async () => {
  const { fetch: send, urls } = network({ servers: 1 });
  const fetch = async (address, init) => {
    const { body } = await send(address, init);
    async function* buffered(held = "") {
      for await (const piece of body) if ((held += Buffer.from(piece)).length > 2000) (yield held, (held = ""));
      yield held;
    }
    return responseOf(buffered(), init.signal);
  };
  atMost((await run(follow(new Client(chain, urls, { fetch }), 12))).slice(5), 30);
});

test("without endless streams, a watcher has two, checks each round once, and fetches seals a block ahead", async () => {
  verify.resetCalls();
  const { lags, of, open, requests, failures } = await watch(62, { servers: 2, sealless: true });
  assert.equal(of("refused").length, 2);
  atMost(lags, 30);
  assert.deepEqual(new Set(of("stream").map(({ server, rank }) => `${server} ${rank}`)), new Set(["0 0", "1 1"]));
  assert.ok(of("stream").length <= 10 && of("rounds").length === 0, `${requests.length} requests`);
  assert.equal(verify.callCount(), 62);
  const seals = of("epochs");
  assert.equal(new Set(seals.map(({ server, name }) => `${server} ${name}`)).size, seals.length);
  const later = seals.filter(({ name }) => name > 0);
  assert.ok(later.length >= 2 && later.every(({ name, at }) => at < chain.due(name * BLOCK + 1) - 1000));
  assert.deepEqual([open(), failures], [[], []]);
});

test("a watcher gives no certificate that a resume has replaced, though no round is late", async () => {
  const net = network({ servers: 1, sealless: true });
  const pin = seal.pin.slice(0, 464) + "ab".repeat(32) + seal.pin.slice(528);
  const replaced = { ...seal, pin, epochs: [sealOf(1).replace(certificate, "ab".repeat(certificate.length / 2))] };
  const fetch = async (address, options) => {
    const answer = await net.fetch(address, options);
    if (since(BLOCK - 1)) return answer;
    if (address.includes("/epochs/1/")) return Response.json(replaced);
    if (address.includes("/epochs/2/")) return new Response("{}", { status: 404, headers: { "Retry-After": "1" } });
    const transform = (piece, out) => out.enqueue(Buffer.from(`${Buffer.from(piece)}`.replace("data: 9 ", "data: 2 ")));
    return new Response(answer.body.pipeThrough(new TransformStream({ transform })), answer);
  };
  atMost(await run(follow(new Client(chain, net.urls, { fetch }), BLOCK + 3)), 30);
});

/** A client of a mirror whose reads take 400 ms, and of one whose answers pass through `change`. */
function besideLiar(change, sealless = true) {
  const net = network({ servers: 2, sealless });
  const fetch = async (address, options) => {
    if (address.startsWith(net.urls[1])) return change(address, await net.fetch(address, options));
    if (/epochs|rounds/.test(address)) await pause(400);
    return net.fetch(address, options);
  };
  return new Client(chain, net.urls, { fetch, pinned: net.urls[0] });
}

test("a watcher gives no replaced certificate, though the mirror that gave its seal hides the resume", async () => {
  const pin = seal.pin.slice(0, 464) + "ab".repeat(32) + seal.pin.slice(528);
  const other = "ab".repeat(certificate.length / 2);
  const client = besideLiar((address, answer) => {
    const epoch = Number(/epochs\/(\d+)/.exec(address)?.[1]);
    return epoch >= 2 && epoch % 2 === 0
      ? Response.json({ ...seal, pin, epochs: [sealOf(epoch).replace(certificate, other)] })
      : answer;
  });
  await run(follow(client, 5 * BLOCK));
});

for (const sealless of [true, false]) {
  test(`a mirror that feigns a stall just before each block delays no round, ${sealless ? "without" : "with"} endless streams`, async () => {
    const head = () => GREETING.replace("data: 9 ", `data: ${Math.floor(chain.roundAt(Date.now()) / BLOCK) + 1} `);
    const client = besideLiar((address, answer) => {
      if (/epochs|rounds/.test(address)) return new Response("{}", { status: 404, headers: { "Retry-After": "1" } });
      if (!address.includes("/stream")) return answer;
      const transform = (piece, out) => out.enqueue(Buffer.concat([Buffer.from(head()), piece]));
      return new Response(answer.body.pipeThrough(new TransformStream({ transform })), answer);
    }, sealless);
    atMost((await run(follow(client, 4 * BLOCK))).slice(3), 250);
  });
}

test("a handover that is to come delays no round and costs no request, though a server is silent", async (t) => {
  const { client, requests } = network({ servers: 4, silent: (server) => server === 3 });
  const { committees } = chain.lineage;
  t.after(() => committees.splice(1));
  const each = (round) => round === 40 && committees.push({ ...committees[0], number: 1, since: 1e6 });
  atMost((await run(follow(client, 100, { each }))).slice(2), 250);
  assert.deepEqual(
    requests.filter(({ server, at }) => server < 3 && at > chain.due(40)),
    [],
  );
});

test("without endless streams, a handover that is to come delays no round, though a server is silent", async (t) => {
  const { client, of } = network({ servers: 4, silent: (server) => server === 3, sealless: true });
  const { committees } = chain.lineage;
  t.after(() => committees.splice(1));
  const each = (round) => round === 40 && committees.push({ ...committees[0], number: 1, since: 1e6 });
  const lags = await run(follow(client, 100, { each }));
  atMost(lags.slice(2), 250);
  for (const server of [0, 1, 2]) {
    const asked = [...of("epochs"), ...of("lineage")].filter((r) => r.server === server && r.at > chain.due(40));
    assert.ok(asked.length > 0 && !asked.some(({ beside }) => beside), "a hearing needed a second connection");
  }
});

test("news of a handover from a server that then hangs delays no round", async (t) => {
  const { client } = network({ servers: 3, silent: (server) => server === 2 });
  const { committees } = chain.lineage;
  t.after(() => committees.splice(1));
  setTimeout(() => committees.push({ ...committees[0], number: 1, since: 4 }), chain.due(3) - Date.now() - 10);
  atMost((await run(follow(client, 5))).slice(2), 250);
});

for (const skew of [0, 60_000, 86_400_000, -3_600_000]) {
  test(`a watcher that is on time needs one server and dials for no hearing, with a clock off by ${skew} ms`, async () => {
    const silent = (server) => server > 0 && since(12);
    const { fetch: send, urls } = network({ servers: 3, silent });
    let dialled = 0;
    const fetch = (address, init) => (
      (dialled += since(12) && init.headers?.Connection === "close"),
      send(address, init)
    );
    const failures = [];
    const options = { fetch, now: () => Date.now() + skew, onFailure: ({ error }) => failures.push(error.code) };
    const client = new Client(chain, urls, { ...options, confirmations: "majority" });
    atMost((await run(follow(client, 100))).slice(8), 200);
    assert.deepEqual([dialled, failures.includes("unconfirmed")], [0, false]);

    mock.timers.tick(900_000); // a break makes it late
    const stop = new AbortController();
    setTimeout(() => stop.abort(), 20_000);
    await assert.rejects(run(client.wait(chain.roundAt(Date.now()) + 1, stop)), { name: "AbortError" });
    assert.ok(failures.includes("unconfirmed"));
  });
}

test("a slow server does not hold up a burst of reads of hundreds of a retired committee's blocks", async (t) => {
  const { committees } = chain.lineage;
  t.after(() => committees.splice(1));
  committees.push({ ...committees[0], number: 1, since: 400 });
  mock.timers.tick(500 * BLOCK * chain.period);
  const { fetch: send, urls } = network({ servers: 2 });
  const refusing = () => pause(740).then(() => new Response("{}", { status: 503 }));
  const client = new Client(chain, urls, {
    fetch: (to, init) => (to.startsWith(urls[1]) ? refusing() : send(to, init)),
  });
  const start = Date.now();
  await run(Promise.all(Array.from({ length: 300 }, (_, block) => client.get(block * BLOCK + 1))));
  atMost([Date.now() - start], 5000);
});

// In a halt, both of the silent server's chances can run out: the one for its lineage, and the one for its seal.
test("a silent server costs the end of a halt before a handover less than a second", async (t) => {
  const { committees } = chain.lineage;
  t.after(() => committees.splice(1));
  committees.push({ ...committees[0], number: 1, since: 1e6 });
  const lates = [];
  for (const before of [2, 4, 6]) {
    const from = chain.roundAt(Date.now()) + 1;
    const end = +chain.due(from + before) + 58_000;
    const lag = (_, round) => (round < from + before ? 20 : Math.max(20, end - chain.due(round)));
    const { client } = network({ servers: 2, lag, silent: (server) => server === 1 });
    await run(follow(client, from + before, { from }));
    lates.push(Date.now() - end);
  }
  atMost(lates, 999);
});

test("a silent server costs a read of a retired committee's round less than a second", async (t) => {
  const { committees } = chain.lineage;
  t.after(() => committees.splice(1));
  committees.push({ ...committees[0], number: 1, since: 1e6 });
  // Without a majority it may take three.
  for (const [options, limit] of [
    [{ servers: 3 }, 999],
    [{ servers: 2, confirmations: 1 }, 999],
    [{ servers: 2 }, 2999],
  ]) {
    const { client } = network({ ...options, silent: (server) => server === 1 });
    const start = Date.now();
    await run(client.get(1));
    atMost([Date.now() - start], limit);
  }
});

// The committee may have retired meanwhile, and its keys could then forge any round that the streams had covered.
test("a watcher that has been idle for an hour asks every server for the handovers before it answers", async () => {
  const { client, of } = await watch(5, { servers: 2 });
  const before = of("lineage").length;
  mock.timers.tick(3_600_000);
  await run(client.get(1));
  assert.equal(of("lineage").length, before + 2);
});

test("a watcher asks every server again after a break of one block, though that is less than a minute", async () => {
  const setBlock = (value) => Object.defineProperty(chain.lineage.params, "roundsPerBlock", { value });
  setBlock(BLOCK / 3); // for long enough that the client takes its notice from it
  const { client, of } = network({ servers: 2 });
  setBlock(BLOCK);
  await run(follow(client, 5));
  const before = of("lineage").length;
  mock.timers.tick(40_000);
  await run(client.get(1));
  assert.equal(of("lineage").length, before + 2);
});

test("watchers with one list pick different servers, unless one is pinned", async () => {
  const firstHosts = async (options) => {
    const { client, of } = network({ servers: 30, ...options });
    await run(client.wait(client.roundAt() + 1));
    return of("stream")[0].hostname;
  };
  assert.ok(new Set([await firstHosts(), await firstHosts(), await firstHosts()]).size > 1);
  assert.equal(await firstHosts({ pinned: "http://s17" }), "s17");
  assert.throws(() => network({ pinned: "http://s17" }), TypeError);
});

test("a watcher compares every server's lineage before its first round, and soon has one stream from each", async () => {
  const { client, of, open, failures } = network({ servers: 6 });
  const ranks = () =>
    open()
      .map(({ rank }) => rank)
      .sort();
  const each = (round) => {
    if (round === 3) assert.deepEqual(ranks(), [0, 1]);
    if (round >= 9) assert.deepEqual(ranks(), [0, 1, 2, 3, 4, 5]);
  };
  verify.resetCalls();
  await run(follow(client, 95, { each: (round) => pause(500).then(() => each(round)) }));
  const atFirst = of("lineage").filter(({ at }) => at <= of("stream")[0].at);
  assert.equal(new Set(atFirst.map(({ server }) => server)).size, 6);
  // Each is asked at the start, for each stream but the first, and then at most once for each of five blocks.
  atMost([of("lineage").length + of("epochs").length], 2 * 6 - 1 + 6 * 4);
  assert.deepEqual([verify.callCount(), of("rounds"), open(), failures], [95, [], [], []]);
});

for (const skew of [0, -700, 10_000, -3_600_000]) {
  test(`servers that fall silent in turn cost a second stream's delay, with a clock off by ${skew} ms`, async () => {
    const silent = (server) => (server === 0 && since(6)) || (server === 1 && since(11));
    const { lags, failures } = await watch(16, { silent, skew });
    atMost(lags.slice(2), 20 + 150 + 10);
    assert.ok(failures.some(({ message }) => message === "no answer in time"));
  });
}

test("the last stream cannot hide a round that its mirror has", async () => {
  // One request for a stream goes to a machine that gets stuck, and the other server is dead.
  const lag = (_, round) => (round < 5 ? 20 : Infinity);
  const [{ fetch: stuck }, { fetch: well, urls }] = [network({ lag }), network({ servers: 2 })];
  let passed = false;
  const fetch = async (address, init) => {
    if (!address.startsWith(urls[0])) throw new TypeError("fetch failed");
    if (passed || !address.includes("/stream")) return well(address, init);
    passed = true;
    return stuck(address, init);
  };
  const lags = await run(follow(new Client(chain, urls, { fetch }), 9));
  atMost(lags.slice(2), 1000);
});

test("the only mirror's stream cannot hide a round", async () => {
  const lag = (_, round) => (round < 5 ? 20 : Infinity);
  const [{ fetch: stuck }, { fetch: well, urls }] = [network({ lag }), network({ servers: 1 })];
  let passed = false;
  const fetch = async (address, init) => {
    if (passed || !address.includes("/stream")) return well(address, init);
    passed = true;
    return stuck(address, init);
  };
  const lags = await run(follow(new Client(chain, urls, { fetch }), 9));
  atMost(lags.slice(2), 3000);
});

test("a wait for a distant round is on time though the clock is an hour slow", async () => {
  mock.timers.tick(10_000);
  const { client } = network({ skew: -3_600_000 });
  await run(client.wait(40));
  atMost([Date.now() - chain.due(40)], 30);
});

test("a wait with a slow clock is on time after a halt, in which the newest round looks current", async () => {
  mock.timers.tick(+chain.due(60) - Date.now());
  const end = +chain.due(62);
  const lag = (_, round) => (round <= 30 ? 20 : Math.max(20, end - chain.due(round)));
  const { client } = network({ skew: chain.due(30) - chain.due(60), lag });
  await run(client.wait(65));
  atMost([Date.now() - chain.due(65)], 200);
});

test("a wait with a slow clock is on time though a mirror gives an old round as the latest", async () => {
  mock.timers.tick(+chain.due(60) - Date.now());
  const { client } = network({
    skew: chain.due(30) - chain.due(60),
    lag: (server) => (server ? 20 : 30 * chain.period),
  });
  await run(client.wait(65));
  atMost([Date.now() - chain.due(65)], 200);
});

// A mirror to which nobody confirms a halt does not call a round overdue.
for (const overdue of [true, false]) {
  test(`in a halt, waits far beyond the streams seldom ask and are on time, with overdue ${overdue}`, async () => {
    const end = +chain.due(120);
    const net = network({ lag: (_, round) => (round <= 3 ? 20 : Math.max(20, end - chain.due(round))) });
    const fetch = async (address, options) => {
      const answer = await net.fetch(address, options);
      return answer.ok ? answer : Response.json({ overdue }, { status: 503 });
    };
    const client = new Client(chain, net.urls, { fetch });
    const watched = follow(client, 120);
    await run(pause(chain.due(70) - Date.now()));
    await run(Promise.all(Array.from({ length: 20 }, (_, i) => client.wait(50 + i))));
    atMost([Date.now() - end], 1500);
    await run(watched);
    atMost([net.of("rounds").length], 20 * 4 * 12);
  });
}

test("a wait for a late round ends though the streams stand at one that no server has", async () => {
  mock.timers.tick(+chain.due(60) - Date.now());
  const { client } = network({ lag: (_, round) => (round === 5 ? Infinity : 2000) });
  const ended = new AbortController();
  const stuck = client.wait(5, ended).catch(() => {});
  await run(pause(1000).then(() => client.wait(61)));
  atMost([Date.now() - chain.due(61)], 5000);
  ended.abort();
  await run(stuck);
});

test("a hidden page with a slow clock is on time after a halt", async () => {
  mock.timers.tick(+chain.due(60) - Date.now());
  const end = +chain.due(62);
  const lag = (_, round) => (round <= 30 ? 20 : Math.max(20, end - chain.due(round)));
  const { client } = network({ skew: chain.due(30) - chain.due(60), lag, hidden: () => true });
  await run(client.wait(63));
  const late = Date.now() - chain.due(63);
  assert.ok(late <= 5000, `the round was ${late} ms late`);
});

test("a hidden page is on time however slow its clock is, though one mirror is as far behind and one is silent", async () => {
  mock.timers.tick(+chain.due(60) - Date.now());
  for (const slow of [4000, 7000, 15_000, 19_000, 21_000, 23_000, 60_000]) {
    for (const ahead of [1, 2, 4]) {
      const round = chain.roundAt(Date.now()) + ahead;
      const lag = (server) => (server ? 20 : slow);
      const { client } = network({
        servers: 3,
        skew: -slow,
        lag,
        silent: (server) => server === 2,
        hidden: () => true,
      });
      await run(client.wait(round));
      const late = Date.now() - chain.due(round);
      assert.ok(late <= 5000, `with a clock ${slow} ms slow, the round was ${late} ms late`);
    }
  }
});

test("a hidden page with a right clock has its round within a second, though a server is silent", async () => {
  for (let early = 4000; early < 8000; early += 250) {
    const round = chain.roundAt(Date.now()) + 6;
    mock.timers.tick(+chain.due(round) - early - Date.now());
    const { client } = network({ servers: 2, silent: (server) => server === 1, hidden: () => true });
    await run(client.wait(round));
    atMost([Date.now() - chain.due(round)], 1000);
  }
});

test("a hidden page asks a mirror for a distant round only every 3 s, and for the next round only once", async () => {
  const { client, of } = network({ servers: 1, hidden: () => true });
  await run(follow(client, 10));
  assert.equal(of("rounds").length, 10);
  await run(client.wait(70));
  atMost([of("rounds").filter(({ name }) => name === "70").length], (60 * chain.period) / 3000 + 2);
});

test("a new client has its first round within 5 s, though seven servers of eight are silent", async () => {
  for (let good = 0; good < 8; good++) {
    const round = chain.roundAt(Date.now()) + 2;
    mock.timers.tick(+chain.due(round) - 50 - Date.now());
    const { client } = network({ servers: 8, silent: (server) => server !== good });
    await run(client.wait(round));
    atMost([Date.now() - chain.due(round)], 5000);
  }
});

test("a wait for a distant round takes the streams back from a caller who wanted a near one", async () => {
  mock.timers.tick(10_000);
  const { client } = network();
  const near = pause(3000).then(() => client.wait(9).then(() => Date.now() - chain.due(9)));
  const far = client.wait(70).then(() => Date.now() - chain.due(70));
  atMost(await run(Promise.all([near, far])), 30);
});

test("a wait for a distant round is on time though the clock is set back meanwhile", async () => {
  mock.timers.tick(10_000);
  const { client } = network({ now: () => Date.now() - (since(8) ? 60_000 : 0) });
  await run(client.wait(40));
  atMost([Date.now() - chain.due(40)], 30);
});

test("a wait learns that the clock is slow, though the client has read an old round before", async () => {
  mock.timers.tick(200_000);
  const { client } = network({ skew: -100_000 });
  await run(client.get(1).then(() => client.wait(130)));
  atMost([Date.now() - chain.due(130)], 30);
});

test("a round that is due is not not-yet on the word of the servers that hold the streams back", async () => {
  const { client } = network({ servers: 8, lag: (server, round) => (server < 7 && round >= 5 ? Infinity : 20) });
  const reading = pause(+chain.due(5) + 400 - Date.now()).then(() => client.get(5));
  const [, { round }] = await run(Promise.all([follow(client, 4).then(() => client.wait(5)), reading]));
  assert.equal(round, 5);
});

test("latest is not stale on the word of the servers that hold the streams back", async () => {
  const { client } = network({ servers: 40, lag: (server, round) => (server < 39 && round >= 5 ? Infinity : 20) });
  const stop = new AbortController();
  client.wait(5, stop).catch(() => {});
  const { round } = await run(client.wait(4).then(() => pause(5300).then(() => client.latest()))).finally(() =>
    stop.abort(),
  );
  assert.equal(round, 6);
});

test("latest is not stale because a server's answer was only just recent enough", async () => {
  mock.timers.tick(+chain.due(5) + 2500 - Date.now());
  const { fetch: send, urls } = network({ servers: 2, slow: 1000 });
  let liar;
  const fetch = async (address, init) => {
    if (address.endsWith("latest") && address === (liar ??= address)) return new Response(textOf(4));
    return send(address, init);
  };
  assert.ok((await run(new Client(chain, urls, { fetch }).latest())).round >= 6);
});

test("a round that has just come is read from the one server that does not deny it", async () => {
  const { fetch: send, urls } = network({ servers: 4 });
  const asked = new Set();
  const fetch = async (address, init) =>
    address.endsWith("/rounds/3") && asked.add(address).size < 4
      ? new Response("{}", { status: 404, headers: { "Retry-After": "1" } })
      : send(address, init);
  const client = new Client(chain, urls, { fetch });
  assert.equal((await run(client.wait(3).then(() => client.get(3)))).round, 3);
});

test("a wait for an overdue round has it when it comes, though a server is silent", async () => {
  mock.timers.tick(+chain.due(5) + 4000 - Date.now());
  const lag = (_, round) => (round < 5 ? 20 : 6000);
  const { client } = network({ servers: 3, lag, silent: (server) => server === 2 });
  await run(client.wait(5));
  atMost([Date.now() - chain.due(5) - 6000], 250);
});

for (const [kind, answer] of [
  ["three liars", (server) => server < 3 && new Response("{}", { status: 404, headers: { "Retry-After": "1" } })],
  ["one dead server", (server) => server < 1 && Promise.reject(new TypeError("fetch failed"))],
]) {
  test(`a read gets past ${kind} of eight, though the retries have just been used up`, async () => {
    mock.timers.tick(60_000);
    const { fetch: send, urls } = network({ servers: 8 });
    const asked = [];
    const fetch = async (address, init) => {
      const { hostname } = new URL(address);
      if (!address.endsWith("/rounds/1")) return send(address, init);
      if (!asked.includes(hostname)) asked.push(hostname);
      return answer(asked.indexOf(hostname)) || send(address, init);
    };
    const client = new Client(chain, urls, { fetch });
    for (let i = 0; i < 40; i++) await run(assert.rejects(client.get(1000), { code: "not-yet" }));
    assert.equal((await run(client.get(1))).round, 1);
  });
}

/** Reads at a client's share of the full load, which is 7.5 a second, and returns how long each read took. */
function readSteadily(client, seconds) {
  const read = async (_, i) => {
    await pause((i * 1000) / 7.5);
    const start = Date.now();
    await client.get(1);
    return Date.now() - start;
  };
  return run(Promise.all(Array.from({ length: 7.5 * seconds }, read)));
}

for (const slow of [350, 2000]) {
  test(`reads do not pile up at servers that take ${slow} ms over each`, async () => {
    atMost(await readSteadily(network({ servers: 3, slow }).client, 30), 5000);
  });
}

test("in a halt, calls of latest that wait for a silent server do not hold up reads of the past", async () => {
  mock.timers.tick(60_000);
  const lag = (_, round) => (round > 5 ? Infinity : 20);
  const { client } = network({ servers: 3, lag, silent: (server) => server === 2 });
  const asking = async () => {
    for (let i = 0; i < 225; i++) await pause(1000 / 7.5).then(() => void client.latest().catch(() => {}));
  };
  asking();
  atMost(await readSteadily(client, 30), 5000);
});

/** In a halt, with one server of two silent, makes some calls at once, and then reads a round of the past. */
async function readsThePastAfter(count, call) {
  mock.timers.tick(60_000);
  const lag = (_, round) => (round > 5 ? Infinity : 20);
  const { client } = network({ servers: 2, lag, silent: (server) => server === 1 });
  await run(client.get(1));
  const calls = Promise.allSettled(Array.from({ length: count }, () => call(client)));
  const start = Date.now();
  await run(client.get(1));
  assert.ok(Date.now() - start <= 2500, `the read took ${Date.now() - start} ms`);
  await run(calls); // or they would clear their timers during the next test, on its clock
}

test("two gets of an overdue round do not hold up a read of the past", () =>
  readsThePastAfter(2, (client) => client.get(6)));

test("200 calls of latest do not hold up a read of the past", () =>
  readsThePastAfter(200, (client) => client.latest()));

test("200 look-ups of a draw do not hold up a read of the past", () => {
  const { id } = vectors("registry").stamps[0];
  return readsThePastAfter(200, (client) => client.stamp(id));
});

test("200 gets of an overdue round do not hold up a read of the past", () =>
  readsThePastAfter(200, (client) => client.get(6)));

test("200 gets of an overdue round all end, and take few connections to a silent server", async () => {
  mock.timers.tick(60_000);
  const lag = (_, round) => (round > 5 ? Infinity : 20);
  const { client, of } = network({ servers: 2, lag, silent: (server) => server === 1 });
  await run(client.get(1));
  const start = Date.now();
  await run(Promise.all(Array.from({ length: 200 }, () => assert.rejects(client.get(6)))));
  atMost([Date.now() - start], 5100);
  assert.equal(of("rounds").filter(({ server, name }) => server === 1 && name === "6").length, 2);
});

test("in a halt, calls of latest do not pile up at a server that ignores them and answers other reads", async () => {
  mock.timers.tick(60_000);
  const { fetch: send, urls } = network({ servers: 2, lag: (_, round) => (round > 5 ? Infinity : 20) });
  const fetch = async (address, init) => {
    while (address.startsWith(urls[1]) && address.endsWith("latest")) await tick(init.signal);
    return send(address, init);
  };
  const client = new Client(chain, urls, { fetch });
  const call = async (_, i) => {
    await pause((i * 1000) / 7.5);
    const start = Date.now();
    await assert.rejects(i % 4 === 0 ? client.get(6) : client.latest());
    return Date.now() - start;
  };
  atMost(await run(Promise.all(Array.from({ length: 225 }, call))), 7100);
});

/** The first few servers that are asked for a round answer no read from then on. The others take `slow` ms. */
function ignoringReads(bad, conditions) {
  const { fetch: send, urls } = network(conditions);
  const read = new Set();
  const fetch = async (address, init) => {
    const { hostname, pathname } = new URL(address);
    while (pathname.includes("/rounds/") && [...read.add(hostname)].indexOf(hostname) < bad) await tick(init.signal);
    return send(address, init);
  };
  return new Client(chain, urls, { fetch });
}

test("a new watcher's read takes at most 5 s, though three servers of six ignore reads", async () => {
  const client = ignoringReads(3, { servers: 6 });
  await run(client.wait(2));
  const start = Date.now();
  await run(client.get(1));
  assert.ok(Date.now() - start <= 5000, `the read took ${Date.now() - start} ms`);
});

// One mirror can be in a list under several addresses.
for (const [bad, servers] of [
  [4, 15],
  [39, 40],
]) {
  test(`each of a watcher's reads takes at most 5 s, though the first ${bad} servers of ${servers} ignore reads`, async () => {
    const client = ignoringReads(bad, { servers, slow: 300 });
    await run(client.wait(7));
    atMost(await readSteadily(client, 10), 5000);
  });
}

for (const bad of [0, 5]) {
  test(`a burst of 1,000 reads takes at most 5 s at servers 100 ms away, if ${bad} of six ignore reads`, async () => {
    mock.timers.tick(60_000);
    const [client, start] = [ignoringReads(bad, { servers: 6, slow: 100 }), Date.now()];
    await run(Promise.all(Array.from({ length: 1000 }, () => client.get(1))));
    atMost([Date.now() - start], 5000);
  });
}

/** How long a burst of reads takes, if each check keeps the thread for 6 ms, as a real one does. */
async function checkedBurst(t, count, roundOf = (i) => 1 + (i % BLOCK)) {
  mock.timers.tick(60_000);
  const checks = t.mock.method(chain, "verifyRound", (body) => {
    mock.timers.setTime(Date.now() + 6);
    return parse(body);
  }).mock;
  const [{ client, failures }, start] = [network({ servers: 6, slow: 20 }), Date.now()];
  await run(Promise.all(Array.from({ length: count }, (_, i) => client.get(roundOf(i)))));
  assert.deepEqual([checks.callCount(), failures], [count, []]);
  return Date.now() - start;
}

test("a burst of 500 reads takes at most 5 s, though each check keeps the thread", async (t) =>
  atMost([await checkedBurst(t, 500)], 5000));

// These servers give no tiles. One for each round would not help, since its signature costs more than the 6 ms.
for (const [rounds, roundOf] of Object.entries({ "have no tile": undefined, "share no tile": (i) => 1 + 120 * i })) {
  test(
    `a burst of 1,000 reads takes at most 5 s, though its rounds ${rounds}`,
    knownBug("H9", /the burst took ([6-9]|1\d)\d{3} ms/, async (t) => {
      if (roundOf) mock.timers.setTime(+chain.due(roundOf(1000)));
      const took = await checkedBurst(t, 1000, roundOf);
      assert.ok(took <= 5000, `the burst took ${took} ms`);
    }),
  );
}

test("a burst of reads does not fail in a browser, which makes a seventh request to a host wait", async (t) => {
  globalThis.document = { hidden: false };
  t.after(() => delete globalThis.document);
  mock.timers.tick(60_000);
  const { fetch: send, urls } = network({ servers: 1, slow: 600 });
  const connections = Array(6).fill(Promise.resolve());
  const fetch = (address, init) => {
    const answer = connections.shift().then(() => send(address, init));
    connections.push(answer.catch(() => {}));
    return answer;
  };
  const client = new Client(chain, urls, { fetch });
  await run(Promise.all(Array.from({ length: 100 }, () => client.get(1))));
});

/** Of ten servers, the first that is read takes 4.9 s, or 3.1 s if the second is asked too. The second never answers. */
function withTwoSlowReaders() {
  const { fetch: send, urls } = network({ servers: 10 });
  const [read, hedged] = [new Set(), new Set()];
  const fetch = async (address, init) => {
    const { hostname, pathname } = new URL(address);
    const place = pathname.includes("/rounds/") ? [...read.add(hostname)].indexOf(hostname) : Infinity;
    while (place === 1 && hedged.add(pathname)) await tick(init.signal);
    if (place === 0) await pause(3100).then(() => hedged.has(pathname) || pause(1800));
    return send(address, init);
  };
  return new Client(chain, urls, { fetch });
}

async function catchesUpAfter(busy) {
  const lags = await run(follow(withTwoSlowReaders(), 90, { each: (round) => round === 3 && pause(busy) }));
  assert.ok(lags[90] <= 30, `it is still ${lags[90]} ms behind`);
}

test("a watch whose caller was busy for 6 s catches up, though two servers are slow to read", () =>
  catchesUpAfter(6000));

test("a watch whose caller was busy for 100 s catches up, though two servers are slow to read", () =>
  catchesUpAfter(100_000));

test("a watcher has its round within 5 s of the one server that does not hold it back", async () => {
  const lag = (server, round) => (round < 8 ? 20 : server === 11 ? 30_000 : 200_000);
  const { lags } = await watch(8, { servers: 12, lag });
  assert.ok(lags[8] - 30_000 <= 5000, `round 8 came ${lags[8] - 30_000} ms late`);
});

test("servers that all turn on a watcher at once, but for one, cost a second stream's delay", async () => {
  const { lags } = await watch(16, {
    servers: 12,
    lag: (server, round) => (round < 10 || server === 11 ? 20 : Infinity),
  });
  atMost(lags, 180);
});

test("late rounds cause no new connection, even for a caller who asks for the latest, and a death then costs little", async () => {
  const lag = (_, round) => ([10, 12, 14].includes(round) ? 2500 : 20);
  const { client, of } = network({ servers: 10, lag, silent: (server) => server === 0 && since(17) });
  // Each dial begins with a request for the lineage.
  const each = (round) => {
    if (round !== 16) return;
    assert.deepEqual(
      of("lineage").filter(({ at }) => at > chain.due(9)),
      [],
    );
    assert.equal(new Set(of("rounds").map(({ server }) => server)).size, 1);
  };
  const watching = follow(client, 19, { each });
  const reading = async () => {
    for (await pause(1000); !since(16); await pause(100)) await client.latest();
  };
  const [lags] = await run(Promise.all([watching, reading()]));
  atMost(lags.slice(16), 180);
});

test("a death costs little after late rounds, though those came before the watcher had joined every server", async () => {
  const lag = (_, round) => ([4, 6, 8].includes(round) ? 2500 : 20);
  const { client } = network({ servers: 10, lag, silent: (server) => server === 0 && since(11) });
  const reading = async () => {
    for (await pause(1000); !since(10); await pause(100)) await client.latest();
  };
  const [lags] = await run(Promise.all([follow(client, 13), reading()]));
  atMost(lags.slice(10), 180);
});

test("a watcher still finds the one server that has not fallen silent", async () => {
  const { lags } = await watch(12, { servers: 6, silent: (server) => server < 5 && since(12) });
  assert.ok(lags[12] < 900 + 3 * 3000 + 100, `${lags[12]} ms`);
});

test("a first stream that dawdles more and more costs only what the next rank waits", async () => {
  const lag = (server, round) => (server === 0 ? 20 * (((round - 1) % 42) + 1) : 20);
  atMost((await watch(42, { lag })).lags, 180);
  atMost(await run(follow(network({ lag, byRank: 0 }).client, 84, { from: 43 })), 30);
});

test("a first stream that dawdles more and more loses its rank", async () => {
  const { lags } = await watch(42, { lag: (server, round) => (server === 0 ? 20 * round : 20) });
  assert.ok(lags[42] <= 30, `round 42 took ${lags[42]} ms`);
});

test("a new client begins with two servers, though all take seconds over a first request", async (t) => {
  const { fetch: send, urls, requests } = network({ servers: 8 });
  const ready = new Map();
  const fetch = async (address, init) => {
    const { hostname } = new URL(address);
    if (!ready.has(hostname)) ready.set(hostname, pause(2500));
    await ready.get(hostname);
    return address.endsWith("/info") ? new Response(text("chains/n4")) : send(address, init);
  };
  t.mock.method(Chain, "verify", (_, __, run) => run([].values(), chain));
  const client = await run(Client.connect(chain.hash, urls, { fetch }));
  requests.length = 0; // connect has asked every server for its lineage
  const leisure = Date.now() + 5000;
  await run(follow(client, 6, { each: (round) => client.get(round) }));
  const hurried = requests.filter(({ kind, at }) => kind === "rounds" || at < leisure);
  assert.equal(new Set(hurried.map(({ hostname }) => hostname)).size, 2);
});

test("in a halt, a watcher holds one stream from each server, and has the next round at once", async () => {
  const { client, open } = network({ servers: 12, lag: (_, round) => (round === 8 ? 120_000 : 20) });
  const held = [];
  const counting = async () => {
    for (; !since(68); await pause(100)) if (since(13)) held.push(open().length);
  };
  const [lags] = await run(Promise.all([follow(client, 8), counting()]));
  assert.ok(lags[8] <= 120_030, `${lags[8]} ms`);
  const mean = held.reduce((sum, count) => sum + count) / held.length;
  assert.ok(mean >= 11 && Math.max(...held) === 12, `${mean} streams`);
});

test("a watcher behind a proxy that buffers is on time after a few seconds", async () => {
  const { fetch: send, urls } = network({ servers: 2 });
  const fetch = async (...request) => new Response(await (await send(...request)).text());
  atMost((await run(follow(new Client(chain, urls, { fetch }), 12))).slice(5), 30);
});

test("a watcher behind a proxy that compresses, and so passes only the head on at once, is on time too", async () => {
  const { fetch: send, urls } = network({ servers: 2 });
  const fetch = async (address, init) => {
    const answer = await send(address, init);
    async function* whole() {
      yield await answer.text();
    }
    return responseOf(whole(), init.signal);
  };
  atMost((await run(follow(new Client(chain, urls, { fetch }), 12))).slice(5), 30);
});

test("a streamed round is held to its seal, and a conflict ends the wait", async (t) => {
  const forging = (_, from) => [GREETING, event(from, { proof: { opening: FORGED } })].values();
  const { client, failures } = network({ hostile: forging });
  const waiting = client.wait(2);
  await run(pause(3000));
  assert.equal(failures[0].message, "it is forged");
  t.mock.method(chain, "prepareRound", () => {
    throw new TallyglassError("conflict", "there are two lineages");
  });
  await assert.rejects(run(waiting), { code: "conflict" });
});

const event = (...round) => copyOf(textOf(...round));
const floods = {
  "an endless line": () => "data: 0000".repeat(100),
  "empty lines": () => "\n".repeat(1000),
  heads: () => GREETING.repeat(10),
  "one piece of a seal": () => `event: seal\ndata: 1 0 2 ${"A".repeat(448)}\n\n`.repeat(3),
  "pieces out of order": () => "event: seal\ndata: 1 1 2 AAAA\n\n",
  "one seal": () => piecesOf(1, sealAtHeight(1)).join(""),
  heartbeats: () => ":\n\n",
  "an old round": () => event(1),
  "a later round": (from) => event(from + 1),
  "forged rounds": (from) => event(from, { proof: { opening: FORGED } }),
};
for (const [name, piece] of Object.entries(floods)) {
  test(`a server that floods its stream with ${name} costs little, even when it is the only one`, async () => {
    let sent = 0;
    function* flood(from, count) {
      yield GREETING;
      for (let left = name === "heartbeats" ? count : Infinity; left > 0; left--, sent++) yield piece(from);
    }
    const { lags } = await watch(8, { hostile: (server, ...ask) => (server === 0 ? flood(...ask) : undefined) });
    atMost(lags.slice(2), 180);
    const alone = await watch(16, { servers: 1, hostile: (_, ...ask) => (since(14) ? undefined : flood(...ask)) });
    assert.ok(sent < 300 && alone.requests.length < 50, `${sent} pieces, ${alone.requests.length} requests`);
  });
}

test("a caller that keeps the thread for seconds costs the client no stream", async () => {
  const { client, failures, of } = network({ servers: 2 });
  const each = (round) => round === 4 && mock.timers.setTime(Date.now() + 9000);
  const lags = await run(follow(client, 12, { each }));
  atMost(lags.slice(9), 30);
  assert.deepEqual([failures, of("stream").length], [[], 2]);
});

test("without endless streams, a crowd does not fetch its next seal at the moment of a round", async () => {
  const nets = Array.from({ length: 8 }, () => network({ servers: 1, sealless: true }));
  await run(Promise.all(nets.map(({ client }) => follow(client, 61))));
  const times = nets.map(({ of }) => of("epochs").find(({ name }) => name === "2").at);
  assert.ok(new Set(times.map((at) => chain.roundAt(at))).size >= 4);
  assert.ok(new Set(times.map((at) => at % chain.period)).size >= 4);
});

test("callers share the streams, which close soon after the last has left", async () => {
  const { client, of, open } = network({ servers: 2 });
  const oneByOne = async () => {
    for (let round = 2; round <= 6; round++) await client.wait(round).then(() => pause(1500));
  };
  await run(Promise.all([oneByOne(), follow(client, 3), ...Array.from({ length: 50 }, () => client.wait(5))]));
  assert.deepEqual([of("stream").length, of("rounds").length], [2, 0]);
  assert.ok(!of("stream").some(({ beside }) => beside));
  await run(pause(600));
  assert.deepEqual(open(), []);
});

test("a watch that has ended leaves no request at a silent server, which would keep the program alive", async () => {
  const { requests } = await watch(12, {
    silent: (server) => server === 3 && since(2),
    lag: (_, round) => (round < 12 ? 20 : 4000),
  });
  assert.deepEqual(
    requests.filter(({ signal }) => !signal.aborted),
    [],
  );
});

test("a slow clock and a liar deny no round to a read that waits in line at the honest server", async () => {
  mock.timers.tick(60_000);
  const { fetch: send, urls } = network({ servers: 2, slow: 400 });
  let liar;
  const fetch = async (address, init) =>
    address.includes("/rounds/") && address.startsWith((liar ??= new URL(address).origin))
      ? new Response("{}", { status: 404, headers: { "Retry-After": "1" } })
      : send(address, init);
  const client = new Client(chain, urls, { fetch, now: () => Date.now() - 60_000 });
  await run(Promise.all([...Array.from({ length: 300 }, () => client.get(1)), client.get(20)]));
});

test("a slow caller holds up nobody, and reads the rounds that the client has no longer kept", async () => {
  const { client, of } = network();
  const slow = follow(client, 45, { each: (round) => round === 2 && pause(80_000) });
  atMost((await run(Promise.all([follow(client, 45), slow])))[0], 30);
  assert.ok(of("rounds").length > 0);
});

test("a caller who is sent to the streams for the distant past does not hold up one who waits for the present", async () => {
  mock.timers.tick(9999 * chain.period);
  const denied = Date.now() + 100;
  const { client, of } = network({ lag: (_, round) => (round <= 2 && Date.now() < denied ? Infinity : 20) });
  let ended = false;
  const past = async () => {
    for await (const _ of client.watch({ from: 1 })) if (ended) return;
  };
  const present = async () => {
    await pause(1000);
    assert.ok(of("stream").length > 0);
    return follow(client, 10_003, { from: 10_001 }).finally(() => (ended = true));
  };
  const [lags] = await run(Promise.all([present(), past()]));
  atMost(lags, 1000);
  atMost(lags.slice(10_002), 30);
});

test("streams that a fast clock has started too far on go back for a caller who needs an earlier round", async () => {
  const { client } = network({ skew: 10_000 });
  const earlier = pause(1000).then(() => follow(client, 4, { from: 2 }));
  atMost((await run(Promise.all([earlier, client.wait(8)])))[0], 30);
});

test("a second stream that forges a round which the first has given is found out", async () => {
  async function* forging(from) {
    yield GREETING;
    await pause(+chain.due(from) + 170 - Date.now());
    yield event(from, { proof: { opening: FORGED } });
  }
  const { failures } = await watch(3, { hostile: (server, from) => (server === 1 ? forging(from) : undefined) });
  assert.equal(failures[0].message, "it is forged");
});

test("a single call opens no stream, and nor does a hidden page, which still gets its rounds", async () => {
  mock.timers.tick(8100);
  const single = network();
  await run(Promise.all([single.client.get(2), single.client.latest(), single.client.wait(3)]));
  assert.deepEqual(single.of("stream"), []);

  const { client, open } = network({ hidden: () => since(8) && !since(12) });
  const each = (round) => round !== 12 && assert.equal(open().length > 0, round < 8 || round > 12, `round ${round}`);
  atMost(await run(follow(client, 15, { from: 6, each })), 1000);
});

test("a reader asks no second server while all take 1.5 s", async () => {
  mock.timers.tick(60_000);
  const { client, of } = network({ slow: 1500 });
  for (let round = 1; round <= 8; round++) await run(client.get(round));
  const askedFor = (round) => of("rounds").filter(({ name }) => name === `${round}`).length;
  assert.ok(askedFor(1) > 1 && [6, 7, 8].every((round) => askedFor(round) === 1));
});

test("while all servers take 3 s, a reader has two requests at a time at each but its first", async () => {
  mock.timers.tick(60_000);
  const { client, of } = network({ slow: 3000 });
  const atOthers = [];
  const counting = async () => {
    for (let i = 0; i < 300; i++) {
      await pause(100);
      atOthers.push(of("rounds").filter(({ server, signal }) => server > 0 && !signal.aborted).length);
    }
  };
  counting();
  await readSteadily(client, 30);
  atMost(atOthers, 3 * 2);
});

test("one server that streams well and reads slowly cannot keep a client patient", async () => {
  const { fetch: send, urls, hosts } = network();
  const fetch = async (address, init) => {
    if (address.includes("/rounds/") && address.includes(`//${hosts[0]}/`)) await pause(2900);
    return send(address, init);
  };
  const client = new Client(chain, urls, { fetch });
  const took = [];
  const each = async (round) => {
    const start = Date.now();
    await client.get(round);
    took.push(Date.now() - start);
  };
  await run(follow(client, 14, { each }));
  atMost(took.slice(5), 300);
});

/** Servers behind a link with a round trip of so many ms. */
function farAway(roundTrip, servers) {
  const { fetch: send, urls } = network({ servers });
  const warm = new Set();
  const fetch = async (address, init) => {
    const { hostname } = new URL(address);
    // A new connection takes two more round trips, and an abort loses it.
    await pause(warm.has(hostname) ? roundTrip : 3 * roundTrip);
    if (init.signal.aborted) warm.delete(hostname);
    init.signal.throwIfAborted();
    warm.add(hostname);
    return send(address, init);
  };
  return new Client(chain, urls, { fetch });
}

test("a watcher whose dials take seconds is soon on time", async () => {
  atMost((await run(follow(farAway(900, 3), 15))).slice(12), 1000);
});

test("the first round on a slow link takes only its round trips", async () => {
  const start = Date.now();
  await run(farAway(1000, 6).wait(2));
  atMost([Date.now() - start], 4100); // TCP, TLS, the lineage and the stream
});

test("reads of the past do not cost the streams their seals", async () => {
  mock.timers.tick(80 * BLOCK * chain.period);
  const { client, of } = network();
  const from = client.roundAt();
  const readPast = () => Promise.all(Array.from({ length: 70 }, (_, block) => client.get(block * BLOCK + 1)));
  await run(follow(client, from + 3, { from, each: (round) => round === from && readPast() }));
  assert.equal(of("epochs").length, 70);
});

test("an aborted stream is closed, even after a garbage collection", { timeout: 60_000 }, async (t) => {
  mock.timers.reset();
  setFlagsFromString("--expose-gc");
  const server = createServer((_, response) => response.write("retry: 1000\n\n"));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const [stop, asked] = [new AbortController(), once(server, "request")];
  await openStream(fetch, { url: `http://127.0.0.1:${server.address().port}`, signal: stop.signal });
  await new Promise(setImmediate);
  runInNewContext("gc")();
  const closed = once((await asked)[1], "close");
  stop.abort();
  await closed;
});

test("a redirect is not followed", async (t) => {
  mock.timers.reset();
  const paths = [];
  const server = createServer(
    ({ url }, response) => paths.push(url) && response.writeHead(302, { Location: "/x" }).end(),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  await assert.rejects(new Client(chain, [`http://127.0.0.1:${server.address().port}`]).get(1), {
    code: "unavailable",
  });
  assert.ok(paths.length > 0 && !paths.includes("/x"));
});

test("a burst of reads has two connections until a server answers, and one that is aborted does not wait for its turn", async () => {
  mock.timers.tick(60_000);
  const { client, of } = network({ slow: 100 });
  const reads = Promise.all(Array.from({ length: 40 }, () => client.get(1)));
  const stop = new AbortController();
  const stopped = client.get(2, { signal: stop.signal });
  stop.abort();
  await assert.rejects(stopped, { name: "AbortError" });
  await run(pause(80));
  assert.equal(of("rounds").length, 2);
  await run(reads);
  assert.equal(of("rounds").length, 40);
});

test("a read finds the one server that has recovered, however many reads have just failed", async () => {
  const { fetch: send, urls } = network();
  let sent = 0;
  let mended;
  const fetch = async (address, init) => {
    if (!address.includes("/rounds/") || address.startsWith(mended)) return send(address, init);
    sent++;
    return new Response("{}", { status: 503 });
  };
  const client = new Client(chain, urls, { fetch });
  for (let i = 0; i < 100; i++) await assert.rejects(client.get(1), { code: "unavailable" });
  const failed = sent;
  for (mended of urls) assert.equal((await client.get(1)).round, 1);
  assert.equal(failed, 100 * urls.length);
});

test("second opinions are a tenth of the reads, beyond a first allowance", async () => {
  mock.timers.tick(2600);
  const { client, of } = network({ lag: (_, round) => (round < 2 ? 20 : Infinity) });
  for (let i = 0; i < 300; i++) await client.latest();
  assert.ok(of("rounds").length <= 300 + 30 + 24, `${of("rounds").length} requests`);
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
