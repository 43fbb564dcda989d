// Long lineages: batches of handovers, and what a client keeps. renewing.json is chaintest.Renewing(1, 20) of the Go tests.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { describe, test } from "node:test";
import { Chain } from "tallyglass";
import { allSigned } from "../dist/beacon/certificates.js";
import { g1, onCurve } from "../dist/beacon/curve.js";
import { readHandover } from "../dist/beacon/handover.js";
import { Handovers } from "../dist/client/handovers.js";
import { allSignedInThreads } from "../dist/node/threads.js";
import { documents, forged, fork, handovers, hash, info, knowing, network } from "./changing.js";
import { lineageOf } from "./lineage.js";
import { chainFor } from "./vectors.js";

const renewing = JSON.parse(readFileSync(new URL("renewing.json", import.meta.url), "utf8"));
const atGenesis = () => Chain.restore(JSON.stringify(renewing.info), renewing.info.chain);

const SIGNATURE = 2 * (296 + 2 + 1);
function shifted(text, by) {
  const point = onCurve("G1", Buffer.from(text.slice(SIGNATURE, SIGNATURE + 96), "hex"), "").add(by);
  return text.slice(0, SIGNATURE) + Buffer.from(point.encode()).toString("hex") + text.slice(SIGNATURE + 96);
}

/** A point of the curve times the group's order, by additions alone. */
function smallOrder() {
  const point = onCurve("G1", Buffer.from("80".padEnd(94, "0") + "04", "hex"), "");
  const bits = 0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001n.toString(2).slice(1);
  return [...bits].reduce((sum, bit) => (bit === "1" ? sum.add(sum).add(point) : sum.add(sum)), point);
}

describe("a batch of handovers", () => {
  const signedOf = (texts) => atGenesis().lineage.foresee(texts.map(readHandover)).signed;
  const all = renewing.lineage.handovers;

  test("passes if all are true, also when committees change their size", () => {
    assert.equal(signedOf(all).length, 20);
    assert.ok(allSigned(signedOf(all)));
    assert.ok(allSigned(knowing(0).lineage.foresee(handovers.map(readHandover)).signed));
  });

  test("gives the same verdicts in threads, which it uses again", { timeout: 60_000 }, async () => {
    const [good, bad] = [signedOf(all), signedOf(all.with(19, shifted(all[19], g1())))];
    assert.equal(await allSignedInThreads([...good, ...good, ...good, ...good], 2), true);
    assert.equal(await allSignedInThreads([...good, ...good, ...good, ...bad], 2), false);
  });

  const lies = {
    "a wrong signature": (at) => all.with(at, shifted(all[at], g1())),
    "a part of small order": (at) => all.with(at, shifted(all[at], smallOrder())),
    "errors that cancel": (at) => all.toSpliced(at, 2, shifted(all[at], g1()), shifted(all[at + 1], g1().negate())),
    "a handover that is cut short": (at) => all.with(at, all[at].slice(0, 700)),
  };
  for (const [name, plant] of Object.entries(lies)) {
    test(`stops at ${name}`, async () => {
      for (const at of [1, 7, 10, 18]) {
        const [lineage, chain] = [plant(at), atGenesis()];
        const get = async () => Buffer.from(lineageOf(lineage));
        await assert.rejects(new Handovers(chain).fetch(get, {}), { code: /invalid|malformed/ });
        assert.equal(chain.committees.length, at + 1);
      }
    });
  }
});

describe("a client that keeps what it has checked", () => {
  const key = `tallyglass-${hash}`;
  function place(text) {
    const items = new Map([[key, text]]);
    return { items, getItem: async (key) => items.get(key), setItem: (key, text) => items.set(key, text) };
  }
  async function run(keep, lineage, more) {
    const { connect, asked } = network({ lineage });
    const { chain } = await connect({ keep, ...more });
    assert.equal(chain.progress.committee, knowing(lineage.length).progress.committee);
    return new URLSearchParams(asked[0].search).get("from");
  }

  test("checks only what has come since", async () => {
    const keep = place();
    assert.equal(await run(keep, handovers.slice(0, 2)), "1");
    assert.equal(await run(keep, handovers), "2");
    assert.equal(await run(keep, handovers), "3");
  });

  test("passes over text that is damaged or foreign, and replaces it", async () => {
    const good = knowing(3).save();
    const certificate = good.lastIndexOf("\n") + 1 + SIGNATURE + 20; // which no committee's hash covers
    const other = Chain.restore(JSON.stringify(renewing.info), renewing.info.chain).save();
    const changed = good.slice(0, certificate) + "0".repeat(16) + good.slice(certificate + 16);
    for (const text of ["", "\n", {}, good.slice(0, good.lastIndexOf("\n")), changed, other, info]) {
      const keep = place(text);
      assert.equal(Chain.load(text, hash), undefined);
      assert.equal(await run(keep, handovers), "1");
      assert.equal(keep.items.get(key), good);
    }
  });

  test("goes on without a place that fails", async () => {
    const fail = () => assert.fail("full");
    assert.equal(await run({ getItem: fail, setItem: fail }, handovers), "1");
  });

  test("can be cancelled while its place or its servers are silent", async () => {
    const never = () => new Promise(() => {});
    for (const getItem of [never, () => knowing(1).save()]) {
      const { connect } = network({ lineage: handovers, before: never });
      const cancel = new AbortController();
      const connected = connect({ keep: { getItem, setItem() {} }, signal: cancel.signal }).catch((error) => error);
      await new Promise(setImmediate);
      cancel.abort("cancelled");
      assert.equal(await Promise.race([connected, new Promise(setImmediate)]), "cancelled");
    }
  });

  test("is not led by an old text to take a round from keys that have retired since", async () => {
    const { connect } = network({ lineage: [], own: forged }, { lineage: handovers });
    const client = await connect({ keep: place(knowing(0).save()) });
    assert.deepEqual(await client.get(9), JSON.parse(documents["/v1/rounds/9"]));
  });

  function fooled() {
    const forged = chainFor({ chain: "changing", known: 0 });
    forged.extend(JSON.stringify({ handovers: fork }));
    return place(forged.save());
  }

  test("drops a forgery that it has kept, once no server shows that", async () => {
    for (const more of [{}, { committee: knowing(2).progress.committee }]) {
      const keep = fooled();
      await run(keep, handovers, more);
      assert.equal(keep.items.get(key), knowing(3).save());
    }
  });

  test("asks from the start a server that does not show what is kept", async () => {
    const { connect, asked } = network({ lineage: handovers }, { lineage: handovers.slice(0, 2) });
    await (await connect({ keep: place(knowing(3).save()) })).get(1);
    const firstOf = (name) => asked.find(({ server, search }) => server === name && search.includes("heights")).search;
    assert.match(firstOf("s0"), /from=3&/);
    assert.match(firstOf("s1"), /from=1&/);
  });
});
