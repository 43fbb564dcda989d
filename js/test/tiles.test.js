// Reads of many past rounds, with real proofs. The vectors have one whole tile of the chain n13: rounds 121 to 240.
import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { Client } from "tallyglass";
import { Source } from "tallyglass/game";
import { elapse, simulateTime } from "./clock.js";
import { lineageOf } from "./lineage.js";
import { inThisOrder } from "./order.js";
import { chainFor, vectors } from "./vectors.js";

const named = (file, wanted) => vectors(file).find(({ name }) => name === wanted);
const vector = named("tile", "the second tile");
const tile = Buffer.from(vector.input, "hex");
const { rounds, seals } = chainFor(vector).verifyTile(tile);
const some = rounds.slice(0, 10);

simulateTime(+chainFor(vector).due(300));

const refusal = (status) => new Response("{}", { status, headers: { "Retry-After": "1" } });

function honest(path) {
  const [kind, number] = path.split("/").slice(4);
  if (kind === "tiles") return number === "1" ? new Response(tile) : refusal(503);
  const document = kind === "rounds" ? rounds[number - 121] : seals[number / 2 - 20];
  return document ? Response.json(document) : refusal(503);
}

const forTiles = (answer) => (path) => (path.includes("/tiles/") ? answer() : honest(path));
const kinds = {
  honest,
  forger: forTiles(() => new Response(tile.map((byte, i) => (i === 3 * 48 ? byte ^ 0x20 : byte)))),
  swapper: () => new Response(tile),
  holed: forTiles(() => refusal(503)),
  denying: forTiles(() => refusal(404)),
  old: forTiles(() => new Response("{}", { status: 404 })),
  archive: (path) => (path.endsWith("/tiles/1") ? honest(path) : new Response("<html>", { status: 404 })),
  bucket: (path) => (path.endsWith("/tiles/1") ? honest(path) : new Response("<Error/>", { status: 403 })),
  strict: (path) => (path.endsWith("/tiles/1") ? honest(path) : new Response("", { status: 400 })),
  site: (path) => (path.endsWith("/tiles/1") ? honest(path) : new Response("<html>")),
  empty: () => new Response("<html>", { status: 404 }),
  mute: () => new Promise(() => {}),
  silent: () => new Promise(() => {}),
};

function network(...names) {
  const [requests, failures] = [[], []];
  const fetch = async (address, { signal }) => {
    const { hostname, pathname } = new URL(address);
    if (pathname.endsWith("lineage") && !hostname.startsWith("mute")) return new Response(lineageOf([]));
    requests.push({ path: pathname.split("/v1/")[1], signal });
    return kinds[hostname.split(".")[0]](pathname);
  };
  const urls = inThisOrder(names.map((name, i) => `http://${name}.n${i}.test`));
  const onFailure = ({ url, error }) => failures.push(`${url} ${error.code}`);
  return { client: new Client(chainFor(vector), urls, { fetch, onFailure }), requests, failures };
}

const getAll = (client, wanted, options) => Promise.all(wanted.map(({ round }) => client.get(round, options)));

async function watchAll(client, wanted) {
  const got = [];
  for await (const round of client.watch({ from: wanted[0].round })) if (got.push(round) === wanted.length) return got;
}

test("a burst of 1,000 reads takes one request for its tile, and no check of a single round", async (t) => {
  const { client, requests, failures } = network("honest", "honest");
  const single = t.mock.method(client.chain, "verifyRound").mock;
  const wanted = Array.from({ length: 1000 }, (_, i) => rounds[(7 * i) % 120]);
  const { value } = await elapse(getAll(client, wanted));
  assert.equal(JSON.stringify(value), JSON.stringify(wanted));
  assert.deepEqual([requests.map(({ path }) => path), single.callCount(), failures], [["tiles/1"], 0, []]);
  Source.from(value[0]); // which takes only a verified round
});

test("a watch reads the past from tiles, and a few calls of get do not", async () => {
  const { client, requests } = network("honest");
  assert.deepEqual((await elapse(watchAll(client, rounds.slice(100)))).value, rounds.slice(100));
  assert.deepEqual((await elapse(getAll(client, some.slice(3)))).value, some.slice(3));
  const count = (kind) => requests.filter(({ path }) => path.startsWith(kind)).length;
  assert.deepEqual([count("tiles"), count("rounds")], [1, 7]);
});

for (const read of [getAll, watchAll]) {
  test(`${read.name}: one forged opening names its liar`, async () => {
    const { client, failures } = network("forger", "honest");
    assert.deepEqual((await elapse(read(client, some))).value, some);
    assert.deepEqual(failures, ["http://forger.n0.test invalid"]);
  });

  test(`${read.name}: a good server that lacks the tile gives the rounds in time, beside silent ones`, async () => {
    for (const good of ["holed", "denying", "old"]) {
      const { client, failures } = network("silent", "silent", "silent", good);
      const { value, took } = await elapse(read(client, some));
      assert.deepEqual([value, failures], [some, []]);
      assert.ok(took < 2000, `${good}: ${took} ms`);
    }
  });
}

test("a forged opening costs the other reads of its batch no round", async () => {
  const { client, failures } = network("forger", "honest");
  // Only the first burst has the forged round. The others are then sent to the forger too, which is still in front.
  const bursts = [0, 10, 20].map(async (at, i) => {
    for (let turn = 0; turn < 10 * i; turn++) await undefined;
    return getAll(client, rounds.slice(at, at + 10));
  });
  assert.deepEqual((await elapse(Promise.all(bursts))).value.flat(), rounds.slice(0, 30));
  assert.deepEqual(new Set(failures), new Set(["http://forger.n0.test invalid"]));
});

test("a refusal does not cost a burst the tile that is still being checked", async () => {
  const { client, requests } = network("holed", "honest", "honest", "mute");
  // The hearing takes 750 ms, and every task of the check then takes 200 ms more.
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = ({ data }) => data > 0 && (mock.timers.tick(200), port2.postMessage(data - 1));
  setTimeout(() => port2.postMessage(2), 740);
  assert.deepEqual((await elapse(getAll(client, rounds)).finally(() => port1.close())).value, rounds);
  assert.ok(!requests.some(({ path }) => path.startsWith("rounds")));
});

test("another tile than the one asked for gives no round", async () => {
  const { client, failures } = network("swapper");
  const earlier = some.map(({ round }) => ({ round: round - 120 }));
  assert.ok((await elapse(Promise.allSettled([getAll(client, earlier)]))).value[0].reason);
  assert.equal(failures[0], "http://swapper.n0.test invalid");
});

test("a tile's request lasts as long as any of its callers", async () => {
  const { client, requests } = network("silent");
  const stops = [new AbortController(), new AbortController()];
  const reads = stops.map((stop) => getAll(client, some, stop));
  for (const [i, stop] of stops.entries()) {
    setTimeout(() => stop.abort(), 100);
    assert.equal((await elapse(reads[i])).error.name, "AbortError");
    assert.deepEqual([requests.length, requests[0].signal.aborted], [1, i === 1]);
  }
});

test("a tile's rounds have their hearing", async () => {
  const { input, ...known } = named("tile", "three handovers");
  const { pin, evidence } = JSON.parse(named("seal", "other values by a retired committee, for its own time").input);
  const fetch = async (address) => {
    if (/^http:..a.*tiles.0/.test(address)) return new Response(Buffer.from(input, "hex"));
    if (!address.includes("lineage")) return refusal(503);
    const heights = new URL(address).searchParams.get("heights")?.split(",");
    const pins = heights?.map((height) => (address.includes("//b") && height === "1" ? pin + evidence : ""));
    await new Promise((resolve) => setTimeout(resolve, address.includes("//b") ? 1500 : 0));
    return Response.json({ handovers: [], total: 3, pins });
  };
  for (const read of [getAll, watchAll]) {
    const client = new Client(chainFor(known), ["http://a", "http://b"], { fetch });
    const wanted = some.map((_, i) => ({ round: i + 1 }));
    assert.equal((await elapse(read(client, wanted))).error?.code, "conflict");
  }
});

test("single rounds are read from an export's files, at whichever server has their tile", async () => {
  for (const names of [["archive"], ["bucket"], ["strict"], ["site"], ["empty", "empty", "empty", "archive"]]) {
    assert.deepEqual((await elapse(network(...names).client.get(125))).value, rounds[4]);
    assert.deepEqual((await elapse(network(...names).client.wait(126))).value, rounds[5]);
    const { error } = await elapse(network(...names).client.get(5));
    assert.equal(error.code, names[0] === "site" ? "malformed" : "unavailable");
  }
});

test("a wait for a coming round ends once an export has its tile", async () => {
  const chain = chainFor(vector);
  const behind = Date.now() - chain.due(238);
  const fetch = async (address) => {
    const { pathname } = new URL(address);
    return pathname.endsWith("lineage") ? new Response(lineageOf([])) : kinds.archive(pathname);
  };
  const [client, stop] = [
    new Client(chain, ["http://archive"], { fetch, now: () => Date.now() - behind }),
    new AbortController(),
  ];
  setTimeout(() => stop.abort(new Error("it hangs")), 60_000);
  const { value, error } = await elapse(client.wait(240, { signal: stop.signal }));
  assert.ifError(error);
  assert.deepEqual(value, rounds.at(-1));
});
