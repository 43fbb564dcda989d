// A client and receipts on the chain "changing" of the vectors. Its committees begin at rounds 1, 9, 13 and 21.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Chain, Client } from "tallyglass";
import * as draw from "tallyglass/draw";
import { afterListening } from "../dist/client/http.js";
import {
  documents,
  forged,
  fork,
  handovers,
  hash,
  info,
  input,
  knowing,
  network,
  rewritten,
  swapped,
} from "./changing.js";
import { knownBug } from "./known.js";
import { answerOfLineage, brief, lineageOf } from "./lineage.js";
import { copyOf, GREETING } from "./stream.js";
import { chainFor, vectors } from "./vectors.js";

describe("a client", () => {
  test("takes an export's lineage, which is the same for every query, and never takes it for complete", async () => {
    const answer = () => JSON.stringify({ handovers: handovers.map(brief), total: handovers.length, pins: [""] });
    const client = network({ lineage: handovers, answer }).client(2);
    assert.equal((await client.get(13)).round, 13);
    assert.equal(client.chain.committees.length, 4);
    const old = network({ lineage: [], answer: () => '{"handovers":[],"total":0,"pins":[""]}' });
    await assert.rejects(old.client(0).committees(), { code: "unavailable" });
  });

  test("reads an export's handovers singly if its lineage is too long", async () => {
    const own = { "/v1/export": JSON.stringify({ first_tile: 0, last_tile: 0, handovers: handovers.length }) };
    handovers.forEach((text, i) => (own[`/v1/handovers/${i + 1}`] = Buffer.from(text, "hex")));
    for (const known of [0, 2]) {
      const client = network({ own, answer: () => " ".repeat(3 << 20) }).client(known);
      assert.equal((await client.get(13)).round, 13);
      assert.equal(client.chain.committees.length, 4);
    }
  });

  test("catches up when it connects, from whichever server knows most", async () => {
    const { connect } = network({ lineage: [] }, { lineage: handovers });
    const { committees } = (await connect()).chain;
    assert.deepEqual(
      committees.map(({ firstRound, size, members }) => [firstRound, size, members?.length]),
      [
        [1, 7, 7],
        [9, 7, undefined],
        [13, 9, undefined],
        [21, 6, undefined],
      ],
    );
  });

  test("asks every server for its lineage once, whatever its first call is, and keeps two connections", async () => {
    for (const call of ["get", "wait"]) {
      const { connect, asked, clock } = network(...Array(5).fill({ lineage: handovers }));
      clock.now = +knowing(0).due(15); // later they hold no block of the present, and are asked again for being behind
      const client = await connect();
      const requests = [...new Map(asked.splice(0).map((request) => [request.server, request])).values()];
      const kept = requests.map(({ headers }) => headers?.Connection !== "close");
      assert.deepEqual(kept.sort(), [false, false, false, true, true]);
      // A retired committee has sealed that block, so each is asked once more, for its pin.
      await client[call](6);
      assert.deepEqual(
        asked.map(({ server, search }) => `${server} ${search.includes("heights=2,")}`).sort(),
        [0, 1, 2, 3, 4].map((server) => `s${server} true`),
      );
    }
  });

  test("follows handovers that come while it runs", async () => {
    const server = { lineage: [] };
    const client = await network(server).connect();
    server.lineage = handovers.slice(0, 2);
    assert.deepEqual(await client.wait(9), JSON.parse(documents["/v1/rounds/9"]));
    assert.equal((await client.get(6)).round, 6);
    assert.equal((await client.get(13)).round, 13);
  });

  test("lists the committees that have come since it connected, though its first server hides them", async () => {
    const honest = { lineage: [] };
    const client = await network({ lineage: [] }, honest).connect();
    honest.lineage = handovers;
    assert.equal((await client.committees()).length, 4);
  });

  test("leaves a server that lacks a handover, or forges one, for another", async () => {
    const rekeyed = JSON.parse(input("lineage", "a key swapped for the forger's")).handovers;
    for (const [lineage, code] of [
      [[], "unknown"],
      [rekeyed, "invalid"],
    ]) {
      await assert.rejects(network({ lineage }).client(0).get(13), { code });
      const [bad, good] = [{ lineage: [] }, { lineage: [] }];
      const client = await network(bad, good).connect();
      [bad.lineage, good.lineage] = [lineage, handovers];
      assert.equal((await client.get(13)).round, 13);
    }
  });

  test("asks again for a lineage with no total, since a balancer takes its mirrors in turn", async () => {
    const behind = (requests) => (query) =>
      query.has("heights") || requests-- > 0 ? '{"handovers":[]}' : answerOfLineage(handovers, query, 1);
    const balanced = (requests) => network({ answer: behind(requests) }).client(0);
    assert.equal((await balanced(2).get(13)).round, 13);
    await assert.rejects(balanced(Infinity).get(13), { code: "unknown" });
  });

  // Only a false certificate can show that none is checked. The client has no use for it.
  test("does not check a handover again for each server", async () => {
    const [falsified] = JSON.parse(input("lineage", "a known handover with a false certificate")).handovers.slice(-1);
    const { client } = network({ lineage: [falsified, ...handovers.slice(1)] });
    await assert.rejects(client(0).get(13), { code: "invalid" });
    assert.equal((await client(1).get(13)).round, 13);
  });

  test("fetches the changes only for names, transcripts and shares", async () => {
    const { client, asked } = network({ lineage: handovers });
    const round = await client(0).get(13);
    assert.ok(asked.every(({ search }) => !search.includes("changes")));
    assert.equal((await client(0).transcript(13)).dealers.length, 7);
    assert.equal((await client(2).shares(round)).epoch, 6);
    const [, renewing, joining, leaving] = await client(0).committees();
    assert.deepEqual(renewing.changes.renewed, ["member-001", "member-004"]);
    assert.deepEqual(joining.changes.joined, ["alice", "zoe"]);
    assert.deepEqual([leaving.changes.left, leaving.changes.renewed], [["member-000", "member-002", "zoe"], ["alice"]]);
  });

  test("is not fooled by a retired committee, if one server is honest", async () => {
    const liar = { lineage: [], own: forged };
    assert.deepEqual(await network(liar).client(0).get(9), JSON.parse(forged["/v1/rounds/9"]), "the forgery is good");
    const honest = { lineage: handovers, before: () => sleep(1) };
    assert.deepEqual(await network(liar, honest).client(0).get(9), JSON.parse(documents["/v1/rounds/9"]));
  });

  test("gives no round that a retired committee's keys have forged for its own time", async () => {
    const liar = { lineage: handovers, own: { ...rewritten, "/v1/rounds/latest": rewritten["/v1/rounds/1"] } };
    const { randomness } = await network(liar).client(0).get(1);
    assert.notEqual(randomness, JSON.parse(documents["/v1/rounds/1"]).randomness, "the forgery is good");
    const honest = { lineage: handovers, beforeSeal: () => sleep(1) };
    const calls = [(c) => c.get(1), (c) => c.wait(1), (c) => c.watch({ from: 1 }).next(), (c) => c.latest()];
    for (const call of calls) {
      const client = network(liar, honest).client(3);
      await assert.rejects(call(client), { code: "conflict" });
      await assert.rejects(client.get(13), { code: "conflict" });
    }
  });

  test("reports a conflict, and calls no true round invalid, once it holds a forged seal", async () => {
    const liar = { lineage: handovers, own: { "/v1/epochs/0/seal": rewritten["/v1/epochs/0/seal"] } };
    const client = network(liar, { lineage: handovers }).client(3);
    await assert.rejects(client.get(1), { code: "conflict" });
  });

  test("is not stopped by a server without keys that has kept the seal which a resume replaced", async () => {
    const kept = input("seal", "other pinned certificates of the same headers");
    const keeper = { lineage: handovers, own: { "/v1/epochs/0/seal": kept } };
    const client = network(keeper, { lineage: handovers }).client(3);
    assert.deepEqual(await client.get(1), JSON.parse(documents["/v1/rounds/1"]));
    assert.deepEqual(await client.get(13), JSON.parse(documents["/v1/rounds/13"]));
  });

  test("gives no stamp that a retired committee's keys have forged for its own time", async () => {
    const { text: id } = vectors("registry").ids[0];
    // The ID's window begins after the first block, so that block's seal has all that a stamp needs.
    const stamping = (own) => {
      const { epochs, pin, evidence } = JSON.parse(own["/v1/epochs/0/seal"]);
      const stamp = epochs.at(-1).slice(0, 2 * 296) + pin + (evidence.length / 2).toString(16) + evidence;
      return { lineage: handovers, own: { [`/v1/draws/${id}`]: JSON.stringify({ stamp }) } };
    };
    const lookUp = (own) => network(stamping(own), { lineage: handovers }).client(3).stamp(id);
    assert.equal((await lookUp(documents)).height, 1);
    await assert.rejects(lookUp(rewritten), { code: "conflict" });

    const waiting = network(stamping(rewritten), { lineage: handovers }).client(3);
    const onWait = ({ stamp }) => assert.equal(stamp, undefined, "onWait was given the forged stamp");
    await assert.rejects(waiting.finalStamp(id, { onWait }), { code: "conflict" });
  });

  test("gives no such round when its clock is so slow that the handover seems still to come", async () => {
    const liar = { lineage: handovers, own: { ...rewritten, "/v1/rounds/latest": rewritten["/v1/rounds/1"] } };
    const net = network(liar, { lineage: handovers, beforeSeal: () => sleep(1) });
    net.clock.now = +knowing(0).due(1) - 3_600_000;
    await assert.rejects(net.client(3).latest(), { code: "conflict" });
  });

  test("gives no such round when its clock stands just before the handover", async () => {
    const liar = { lineage: handovers, own: { ...rewritten, "/v1/rounds/latest": rewritten["/v1/rounds/1"] } };
    liar.own["/v1/stream"] = GREETING + copyOf(rewritten["/v1/rounds/1"]);
    for (const call of [(c) => c.latest(), (c) => c.watch().next()]) {
      const net = network(liar, { lineage: handovers, beforeSeal: () => sleep(20) });
      net.clock.now = +knowing(0).due(1);
      await assert.rejects(call(net.client(3)), { code: "conflict" });
    }
  });

  // No seal can be verified until the lineage has come, so one that came sooner would be wasted.
  test("gives no such round though it lacked the given committee when it began to wait", async () => {
    const stream = GREETING + copyOf(rewritten["/v1/rounds/1"]);
    const liar = { lineage: handovers, own: { ...rewritten, "/v1/stream": stream }, before: () => sleep(50) };
    const net = network(liar, { lineage: handovers, before: () => sleep(50) });
    net.clock.now = +knowing(0).due(1);
    const client = net.client(1, { committee: knowing(2).progress.committee });
    await assert.rejects(client.watch().next(), { code: "conflict" });
  });

  test("gives a round with the certificate that the next block names, though retired keys have swapped it", async () => {
    const own = swapped();
    own["/v1/rounds/latest"] = own["/v1/rounds/1"];
    own["/v1/stream"] = GREETING + copyOf(own["/v1/rounds/1"]);
    for (const call of [(c) => c.get(1), (c) => c.latest(), async (c) => (await c.watch().next()).value]) {
      const net = network({ lineage: handovers, own }, { lineage: handovers, beforeSeal: () => sleep(20) });
      net.clock.now = +knowing(0).due(1);
      assert.equal(JSON.stringify(await call(net.client(3))), documents["/v1/rounds/1"].trim());
    }
  });

  test("gives no round until the next block says which of two seals was kept", async () => {
    const lacking = { "/v1/epochs/2/seal": "{}" };
    const honest = { lineage: handovers, own: lacking };
    const client = network({ lineage: handovers, own: { ...swapped(), ...lacking } }, honest).client(3);
    await assert.rejects(client.get(1), { code: "unavailable" });
    honest.own = {};
    assert.deepEqual(await client.get(1), JSON.parse(documents["/v1/rounds/1"]));
  });

  test("gives no round by a seal that the next block refutes, though no server has shown another", async () => {
    const server = { lineage: handovers, own: swapped() };
    const client = network(server).client(3);
    await client.get(1);
    await client.get(6);
    delete server.own["/v1/epochs/0/seal"]; // a cache still has the round
    assert.deepEqual(await client.get(1), JSON.parse(documents["/v1/rounds/1"]));
  });

  test("streams a round with its mirror's certificate, though it holds the seal that a resume replaced", async () => {
    const stream = GREETING + copyOf(documents["/v1/rounds/1"]);
    const server = { lineage: handovers, own: swapped() };
    const net = network(server);
    const client = net.client(3);
    net.clock.now = +client.due(1);
    await client.get(1);
    server.own = { "/v1/stream": stream };
    let read = false;
    Object.defineProperty(server.own, "/v1/rounds/1", { get: () => ((read = true), undefined) });
    const watch = client.watch();
    assert.equal(JSON.stringify((await watch.next()).value), documents["/v1/rounds/1"].trim());
    await watch.return();
    assert.ok(read, "it did not ask the mirror, which is all that could help on a chain with no handover");
  });

  test("ends in a conflict if a true copy does not fit a forged seal that it holds", async () => {
    const server = { lineage: handovers, own: rewritten };
    const net = network(server);
    const client = net.client(3);
    net.clock.now = +client.due(1);
    await client.get(1);
    server.own = { "/v1/stream": GREETING + copyOf(documents["/v1/rounds/1"]) };
    server.beforeSeal = (path) => path === "/v1/epochs/2/seal" && Promise.reject(new TypeError("fetch failed"));
    await assert.rejects(client.watch({ signal: AbortSignal.timeout(30_000) }).next(), { code: "conflict" });
  });

  test("takes a stamp from a refusal", async () => {
    const { epochs, pin, evidence } = JSON.parse(documents["/v1/epochs/0/seal"]);
    const stamp = epochs.at(-1).slice(0, 2 * 296) + pin + (evidence.length / 2).toString(16) + evidence;
    const fetch = async () => new Response(JSON.stringify({ status: 503, stamp }), { status: 503 });
    const client = new Client(knowing(3), ["http://s0"], { fetch });
    assert.equal((await client.stamp(vectors("registry").ids[0].text)).height, 1);
  });

  test("passes no such round to onFailure", async () => {
    const liar = { lineage: handovers, own: { ...rewritten, "/v1/rounds/latest": rewritten["/v1/rounds/1"] } };
    const errors = [];
    const client = network(liar, { lineage: handovers }).client(3, { onFailure: ({ error }) => errors.push(error) });
    await assert.rejects(client.latest(), { code: "conflict" });
    const stale = errors.filter(({ code }) => code === "stale");
    assert.deepEqual(new Set(stale.map(({ round }) => round)), new Set([undefined]));
  });

  test("takes two seals of the same headers for no conflict, as after a resume", async () => {
    const own = { "/v1/epochs/0/seal": input("seal", "other pinned certificates of the same headers") };
    const client = network({ lineage: handovers }, { lineage: handovers, own }).client(3);
    assert.equal((await client.get(1)).randomness, JSON.parse(documents["/v1/rounds/1"]).randomness);
    assert.deepEqual(await client.get(13), JSON.parse(documents["/v1/rounds/13"]));
  });

  test("lets a seal in memory give way only to another of the same headers", async () => {
    const afterReading = async (own) => {
      const server = { lineage: handovers, own };
      const client = network(server).client(3);
      await client.get(1);
      server.own = {};
      return client.get(1);
    };
    assert.deepEqual(await afterReading(swapped()), JSON.parse(documents["/v1/rounds/1"]));
    await assert.rejects(afterReading(rewritten), { code: "conflict" });
  });

  test("compares a retired committee's block once, and is not stopped by a server without keys", async () => {
    const seal = JSON.parse(documents["/v1/epochs/0/seal"]);
    const altered = JSON.stringify({ ...JSON.parse(rewritten["/v1/epochs/0/seal"]), evidence: seal.evidence });
    const giving = (body) => ({ lineage: handovers, own: { "/v1/epochs/0/seal": body } });
    let asked = 0;
    const silent = { lineage: handovers, beforeSeal: (path) => new Promise(() => (asked += path ? 0 : 1)) };
    const others = [giving(altered), giving(documents["/v1/epochs/2/seal"]), giving("{}"), silent];
    const client = network({ lineage: handovers }, ...others).client(3);
    for (let reads = 0; reads < 3; reads++) {
      assert.deepEqual(await client.get(1), JSON.parse(documents["/v1/rounds/1"]));
    }
    assert.equal(asked, 1);
  });

  test("is not fooled by two forgers in a first wait, though the honest server is slower", async () => {
    const liar = { lineage: [], own: forged };
    const net = network(liar, liar, { lineage: handovers, before: () => sleep(250) });
    for (const client of [() => net.client(0), net.connect]) {
      assert.deepEqual(await (await client()).wait(9), JSON.parse(documents["/v1/rounds/9"]));
    }
  });

  test("does not count the time for which its caller keeps the thread as an honest server's silence", async () => {
    const net = network({ lineage: [], own: forged }, { lineage: handovers, before: () => sleep(100) });
    const reading = net.client(0).get(9);
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1000);
    assert.deepEqual(await reading, JSON.parse(documents["/v1/rounds/9"]));
  });

  test("compares the lineages before it answers, when it is used again after a day", async () => {
    const honest = { lineage: [] };
    const net = network({ lineage: [], own: forged }, honest);
    const client = net.client(0);
    await assert.rejects(client.wait(6, { signal: AbortSignal.timeout(50) }), { name: "TimeoutError" });
    Object.assign(honest, { lineage: handovers, before: () => sleep(50) });
    net.clock.now += 86_400_000;
    assert.deepEqual(await client.get(9), JSON.parse(documents["/v1/rounds/9"]));
  });

  test("asks again within 90 s if the honest server gave no lineage at first", async () => {
    const honest = { lineage: handovers, answer: () => "busy" };
    const failures = [];
    const onFailure = ({ error }) => failures.push(error.code);
    const net = network({ lineage: [], own: forged }, honest);
    const client = net.client(0, { onFailure });
    await client.get(9);
    delete honest.answer;
    net.clock.now += 90_000;
    for (let calls = 0; calls < 100 && !failures.includes("conflict"); calls++) {
      await client.get(9).catch(() => {});
      await sleep(1);
    }
    await assert.rejects(client.get(9), { code: "conflict" });
  });

  const isNotFooled = async (client) => {
    const round = await client.get(9).catch((error) => assert.equal(error.code, "conflict"));
    assert.notDeepEqual(round, JSON.parse(forged["/v1/rounds/9"]), "it gave the forged round");
  };

  // This is counted as the client counts, so a busy machine cannot change the order.
  const taking = (time) => () => new Promise((resolve) => afterListening(time, resolve));

  test("is not fooled by a retired committee, though the honest server takes two seconds", async () => {
    const honest = { lineage: handovers, answer: (query) => answerOfLineage(handovers, query), before: taking(2000) };
    const ofThePast = network({ lineage: handovers, own: rewritten }, { lineage: handovers, before: taking(2000) });
    await Promise.all([
      isNotFooled(network({ lineage: [], own: forged }, honest).client(0)),
      assert.rejects(ofThePast.client(3).get(1), { code: "conflict" }),
    ]);
  });

  test("is not fooled if the honest servers fail at first", async () => {
    for (const [thief, round] of [
      [{ lineage: [], own: forged }, 9],
      [{ lineage: handovers, own: rewritten }, 1],
    ]) {
      const failing = (times) => ({
        lineage: handovers,
        before: () => times-- > 0 && Promise.reject(new Error("down")),
      });
      for (const servers of [
        [thief, failing(2), failing(2)],
        [thief, thief, failing(1)],
      ]) {
        const given = await network(...servers)
          .client(0)
          .get(round)
          .catch((error) => assert.equal(error.code, "conflict"));
        assert.notDeepEqual(given, JSON.parse(thief.own[`/v1/rounds/${round}`]), "it gave the forged round");
      }
    }
  });

  const besideATooSlowOne = () => network({ lineage: [], own: forged }, { lineage: handovers, before: taking(3000) });

  test("is not fooled by a slower honest server, if it waits for confirmations", () =>
    isNotFooled(besideATooSlowOne().client(0, { confirmations: 2 })));

  // No client can tell an honest mirror beside dead ones from a thief beside silenced ones.
  test(
    "is not fooled if the honest server is down for a whole hearing",
    knownBug("G3", /it gave the forged round/, () => {
      const down = { lineage: handovers, before: () => Promise.reject(new Error("down")) };
      return isNotFooled(network({ lineage: [], own: forged }, down).client(0));
    }),
  );

  test("does not count an honest server that is behind as confirming a thief", async () => {
    const [behind, honest] = [{ lineage: [] }, { lineage: handovers, before: taking(1500) }];
    await isNotFooled(network({ lineage: [], own: forged }, behind, honest).client(0));
  });

  test("takes handovers from a mirror that refuses questions about heights", async () => {
    const older = async (address) => {
      const { pathname, searchParams } = new URL(address);
      if (searchParams.has("heights")) return new Response("{}", { status: 400 });
      const path = pathname.replace(`/chains/${hash}`, "");
      return new Response(documents[path] ?? answerOfLineage(handovers, searchParams));
    };
    const client = await Client.connect(hash, ["http://s0", "http://s1"], { fetch: older });
    assert.equal(client.chain.committees.length, 4);
  });

  test("is not made if it could never have its confirmations", () => {
    for (const confirmations of [0, 3, 1.5, "2", "all"]) {
      assert.throws(() => network({}, {}).client(0, { confirmations }), TypeError);
    }
  });

  test("is not fooled by a committee that has retired since the last comparison", async () => {
    const honest = { lineage: [] };
    const net = network({ lineage: [], own: forged }, honest);
    const client = await net.connect();
    honest.lineage = handovers;
    net.clock.now += 3_600_000;
    await isNotFooled(client);
  });

  test("is not fooled by a committee that has retired one block after the last comparison", async () => {
    const honest = { lineage: [] };
    const net = network({ lineage: [], own: forged }, honest);
    const client = await net.connect();
    honest.lineage = handovers;
    net.clock.now += client.due(5) - client.due(1);
    await isNotFooled(client);
  });

  test("holds its answer for a server that gave no lineage, when it is used again", async () => {
    const honest = { lineage: handovers, answer: () => "busy" };
    const net = network({ lineage: [], own: forged }, honest);
    const client = await net.connect();
    Object.assign(honest, { answer: undefined, before: () => sleep(100) });
    net.clock.now += 3_600_000;
    await isNotFooled(client);
  });

  test("lists the committees of a server that takes over a second", async () => {
    const honest = { lineage: [] };
    const client = await network({ lineage: [] }, honest).connect();
    Object.assign(honest, { lineage: handovers.slice(0, 1), before: taking(1200) });
    assert.equal((await client.committees()).length, 2);
  });

  // The longer lineage plays the forged one. The other server answers each request in time, but not two in a row.
  test("needs no second request of a server, after it has taken a lineage that the server lacks", async () => {
    const [forger, honest] = [{ lineage: [] }, { lineage: [] }];
    const net = network(forger, honest);
    const client = await net.connect();
    forger.lineage = handovers;
    await client.get(13);
    Object.assign(honest, { lineage: fork, before: taking(600) });
    net.clock.now += 8000;
    await assert.rejects(client.get(13), { code: "conflict" });
  });

  test("lists no committees on the word of a server that is catching up", async () => {
    const behind = { answer: () => '{"handovers":[]}' };
    await assert.rejects(network(behind).client(0).committees(), { code: "unavailable" });
    assert.equal((await network(behind, { lineage: handovers }).client(0).committees()).length, 4);
  });

  test("learns the lookahead while every server is restarting, and so names no total", async () => {
    const answer = (query) => answerOfLineage(handovers, query, 1).replace(/,"total":\d+/, "");
    const client = await network({ answer }, { answer }).connect();
    assert.equal(await client.lookahead(), client.chain.info.genesis.lookahead_ms);
    assert.ok(client.chain.committees.every(({ members }) => members));
  });

  // The first server's lineage never reaches the given committee, so the client keeps none of it.
  test("waits for a server that goes on teaching, though a lineage that it has refused was longer", async () => {
    const net = network({ lineage: handovers.slice(0, 2) }, { lineage: handovers, before: taking(600) });
    const client = net.client(0, { committee: knowing(3).progress.committee });
    await client.get(13).catch(assert.ifError);
    const firstPages = net.asked.filter(({ search }) => /^\?from=1(&heights|$)/.test(search));
    const ofTheTeacher = firstPages.filter(({ server }) => server === "s1");
    assert.equal(ofTheTeacher.length, 1, "it gave up on the comparison, and began again");
  });

  test("asks again within 90 s if the honest server named no total at first", async () => {
    const honest = { lineage: handovers, answer: () => '{"handovers":[]}' };
    const net = network({ lineage: [], own: forged }, honest);
    const client = net.client(0);
    await client.get(9);
    delete honest.answer;
    await sleep(0); // so that the first requests have ended
    net.asked.length = 0;
    net.clock.now += 90_000;
    await client.get(9).catch(() => {});
    assert.deepEqual([...new Set(net.asked.map(({ server }) => server))], ["s0", "s1"]);
    const stopped = () => client.get(9).then(() => false, Boolean);
    while (!(await stopped())) await sleep(1);
    await assert.rejects(client.get(9), { code: "conflict" });
  });

  test("does not connect if no server gives the committee that it was given", async () => {
    const required = { committee: knowing(1).progress.committee };
    await assert.rejects(network({ lineage: [], own: forged }).connect(required), { code: "unknown" });
    assert.equal((await network({ lineage: handovers }).connect(required)).chain.committees.length, 4);
  });

  test("has a chain that verifies nothing, and offers no progress, before it holds the given committee", async () => {
    const client = network({ lineage: handovers }).client(0, { committee: knowing(1).progress.committee });
    const round = JSON.parse(forged["/v1/rounds/9"]);
    const choice = { method: "integers", count: 3, range: { min: 1, max: 9 }, round: 9 };
    const receipt = draw.run(knowing(0), draw.commit(knowing(0), choice, { now: +client.due(0) }), round);
    const checks = [
      () => client.chain.verifyRound(forged["/v1/rounds/9"]),
      () => draw.verifyReceipt(JSON.stringify(receipt), { chain: client.chain, plan: receipt.plan_hash }),
    ];
    for (const check of [...checks, () => client.chain.progress]) assert.throws(check, { code: "unknown" });
    await client.get(6);
    for (const check of checks) assert.throws(check, { code: "invalid" });
  });

  test("is not fooled by a retired committee, if it was given a later one's hash", async () => {
    const required = { committee: knowing(1).progress.committee };
    await assert.rejects(network({ lineage: [], own: forged }).client(0, required).get(9), { code: "unknown" });
    assert.equal((await network({ lineage: handovers }).client(0, required).get(9)).round, 9);
  });

  test("that was given a committee's hash is neither stopped nor held up by a fork before it", async () => {
    const required = { committee: knowing(2).progress.committee };
    for (const known of [0, 2]) {
      const { client } = network({ lineage: fork }, { lineage: handovers, before: () => sleep(20) });
      assert.equal((await client(known, required).get(13)).round, 13);
    }
  });

  // The given committee may have retired since, and the first server may hold its keys.
  test("that was given a committee's hash takes the later handovers from a server that is not the first to reach it", async () => {
    for (const delay of [0, 20]) {
      const hiding = { lineage: handovers.slice(0, 1) };
      const net = network(hiding, { lineage: handovers, before: () => sleep(delay) });
      const client = await net.connect({ committee: knowing(1).progress.committee });
      assert.equal(client.chain.committees.length, 4);
    }
  });

  test("stops for good if it learns too late that it was fooled", async () => {
    let answer;
    const late = new Promise((resolve) => (answer = resolve));
    let stopped;
    const failure = new Promise((resolve) => (stopped = resolve));
    const { client } = network({ lineage: [], own: forged }, { lineage: handovers, before: () => late });
    const fooled = client(0, { onFailure: stopped });
    await fooled.get(9);
    answer();
    assert.equal((await failure).error.code, "conflict");
    await assert.rejects(fooled.get(9), { code: "conflict" });
  });

  test("does not connect if two servers' lineages conflict", async () => {
    await assert.rejects(network({ lineage: handovers }, { lineage: fork }).connect(), { code: "conflict" });
  });

  const forks = {
    "is as long as its own": [1, fork],
    "is shorter than its own": [3, fork],
    "left its own earlier": [2, [...fork, brief(handovers[2])]],
  };
  for (const [kind, [known, lineage]] of Object.entries(forks)) {
    test(`asks every server again after a block, and stops at a lineage that ${kind}`, async () => {
      // It shows the block's pin, since a server that has not been heard is asked again sooner.
      const other = { lineage: [], own: { "/v1/epochs/2/seal": documents["/v1/epochs/2/seal"] } };
      const net = network({ lineage: handovers.slice(0, known) }, other);
      let stopped;
      const failure = new Promise((resolve) => (stopped = resolve));
      const client = net.client(known, { onFailure: stopped });
      await client.get(6);
      // The second handover of the last fork is from a committee that the client has never heard of.
      other.lineage = lineage.map((h, i) => (i === 1 ? h.slice(0, 80) + "ff".repeat(32) + h.slice(144) : h));
      net.asked.length = 0;
      await client.get(6);
      assert.deepEqual(net.asked, []);

      net.clock.now += 8000;
      await assert.rejects(client.get(6), { code: "conflict" });
      assert.equal((await failure).error.code, "conflict");
      for (const call of [client.get(6), client.latest(), client.wait(6), client.watch().next()]) {
        await assert.rejects(call, { code: "conflict" });
      }
    });
  }

  test("reads to its end the lineage of a server that names no total", async () => {
    const answer = (query) => answerOfLineage(handovers, query, 1).replace(/,"total":\d+/, "");
    assert.equal((await network({ answer }).connect()).chain.committees.length, 4);
  });

  test("stops at a shorter lineage that conflicts with its own, though that server names no total", async () => {
    const answer = (query) => answerOfLineage(fork, query, 1).replace(/,"total":\d+/, "");
    await assert.rejects(network({ lineage: handovers }, { answer }).client(3).get(6), { code: "conflict" });
  });

  test("cannot be kept asking by a server that promises more", async () => {
    const answers = [lineageOf([], 9), lineageOf([], 1), lineageOf([handovers[0]], 9), lineageOf([handovers[2]], 9)];
    for (const answer of answers) {
      const { client, asked } = network({ answer: () => answer });
      await client(3).get(6);
      assert.ok(asked.length <= 3, `${asked.length} requests`);
    }
  });
});

test("a chain's progress is restored only as far as its hash proves", () => {
  const { progress } = chainFor({ chain: "changing", known: 3 });
  const chain = Chain.restore(info, hash, progress);
  assert.equal(chain.verifyTranscript(documents["/v1/rounds/13/transcript"]).round, 13);
  for (const other of [fork, handovers.slice(0, 2)]) {
    assert.throws(() => Chain.restore(info, hash, { ...progress, handovers: other }), { code: "invalid" });
  }
});

describe("a receipt", () => {
  for (const c of vectors("receipt-lineage")) {
    test(`of the vectors: ${c.name}`, () => {
      const check = () => draw.verifyReceipt(c.receipt, { chain: c.chain, plan: c.plan_hash }, c.list);
      if (c.expect !== "valid") return assert.throws(check, { code: c.expect });
      const { info, lineage = [], plan, round } = check();
      const chain = Chain.restore(JSON.stringify(info), c.chain);
      chain.extend(lineageOf(lineage));
      assert.deepEqual(draw.run(chain, plan, round, c.list), JSON.parse(c.receipt));
    });
  }

  function receiptOf(chain, document) {
    const round = JSON.parse(document);
    const choice = { method: "integers", count: 3, range: { min: 1, max: 9 }, round: round.round };
    const plan = draw.commit(chain, choice, { now: +chain.due(0) });
    return draw.run(chain, plan, round);
  }
  const verify = (receipt, chain = hash) =>
    draw.verifyReceipt(JSON.stringify(receipt), { chain, plan: receipt.plan_hash });
  const [first, second, third] = handovers.map(brief);

  test("holds the handovers that its round needs, and verifies with the chain's hash alone", () => {
    const chain = chainFor({ chain: "changing", known: 3 });
    for (const [document, lineage] of [
      [documents["/v1/rounds/6"], undefined],
      [input("round", "the header of a handover"), [first]],
      [documents["/v1/rounds/13"], [first, second]],
    ]) {
      const receipt = receiptOf(chain, document);
      assert.deepEqual(receipt.lineage, lineage);
      for (const trusted of [hash, knowing(0), chain]) assert.deepEqual(verify(receipt, trusted), receipt);
    }
  });

  test("is refused with any other lineage, whatever the checker knows", () => {
    const receipt = receiptOf(knowing(3), documents["/v1/rounds/13"]);
    const others = [undefined, [first], [second], [second, first], [first, first], [first, second, third]];
    for (const trusted of [hash, knowing(3)]) {
      for (const lineage of [...others, [first, handovers[1]]]) {
        assert.throws(() => verify({ ...receipt, lineage }, trusted), { code: "invalid" });
      }
      assert.throws(() => verify({ ...receipt, lineage: [] }, trusted), { code: "malformed" });
    }
  });

  test("from a retired committee is refused by a checker that knows better, and cannot stop that checker", () => {
    const [receipt, chain] = [receiptOf(knowing(0), forged["/v1/rounds/9"]), knowing(1)];
    verify(receipt);
    assert.throws(() => verify(receipt, chain), { code: "invalid" });
    assert.throws(() => verify({ ...receipt, lineage: fork.map(brief) }, chain), { code: "conflict" });
    chain.verifyRound(documents["/v1/rounds/9"]);
  });
});
