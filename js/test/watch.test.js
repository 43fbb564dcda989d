import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { Client } from "tallyglass";
import { Source } from "tallyglass/game";
import { connect } from "tallyglass/watch";
import { documents, forged, fork, handovers, hash, info, knowing, network } from "./changing.js";
import { text } from "./vectors.js";

/** SPEC.md, section 3, with none of the client's code. A member's fields are in the order of its binary form. */
function briefOf(whole) {
  const { members, ...settings } = JSON.parse(whole).genesis;
  const seats = createHash("sha256").update("tallyglass/v1/members\0").update(Buffer.of(0, members.length));
  for (const { name, ...keys } of members) {
    seats.update(Buffer.of(name.length)).update(name).update(Buffer.alloc(9));
    seats.update(Object.values(keys).join(""), "hex");
  }
  const certificate_keys = members.map((member) => member.certificate_key);
  return { chain: JSON.parse(whole).chain, settings, certificate_keys, members: seats.digest("hex") };
}

const brief = briefOf(info);
const giving = (genesis, own, lineage = handovers) => ({
  lineage,
  own: { "/v1/info": JSON.stringify(genesis), ...own },
});

function watcherOf(servers, more) {
  const { urls, options } = network(...servers);
  return connect(hash, urls, { ...options, ...more });
}

test("a watcher gives a client's rounds across handovers, from a brief genesis or a whole one", async () => {
  for (const genesis of [brief, JSON.parse(info)]) {
    const watcher = await watcherOf([giving(genesis)]);
    for (const round of [1, 9, 13]) {
      assert.deepEqual(await watcher.get(round), JSON.parse(documents[`/v1/rounds/${round}`]));
    }
    assert.equal(watcher.chain.progress.committee, knowing(handovers.length).progress.committee);
    const die = (round) => Source.from(round).die("a label", 1000);
    assert.equal(die(await watcher.get(9)), die(knowing(1).verifyRound(documents["/v1/rounds/9"])));
  }
});

test("the hash binds every part of a brief genesis", async () => {
  const keys = brief.certificate_keys;
  const other = briefOf(text("chains/n7"));
  const changed = [
    ...Object.entries(brief.settings).map(([name, value]) => ({
      settings: { ...brief.settings, [name]: { mixed: "raw", raw: "mixed" }[value] ?? (value > 1 ? value - 1 : 2) },
    })),
    ...keys.map((_, i) => ({ certificate_keys: keys.with(i, other.certificate_keys.at(-1)) })),
    ...[keys.toReversed(), keys.slice(1), [], [...keys, other.certificate_keys.at(-1)]].map((list) => ({
      certificate_keys: list,
    })),
    { members: other.members },
    { chain: other.chain },
  ];
  const refusal = (code) => (error) => error.failures[0].error.code === code;
  for (const change of changed) await assert.rejects(watcherOf([giving({ ...brief, ...change })]), refusal("invalid"));
  await assert.rejects(watcherOf([giving({ ...brief, genesis: {} })]), refusal("malformed"));
  await assert.rejects(watcherOf([giving(other)]), refusal("wrong-chain"));
  assert.equal((await watcherOf([giving(other), giving(brief)])).chain.hash, hash);
});

test("retired keys fool a watcher no more than a client", async () => {
  const thief = giving(brief, forged, []);
  assert.deepEqual(await (await watcherOf([thief, giving(brief)])).get(9), JSON.parse(documents["/v1/rounds/9"]));
  await assert.rejects((await watcherOf([thief], { committee: knowing(1).progress.committee })).get(9));
  await assert.rejects((await watcherOf([giving(brief, {}, fork), giving(brief)])).get(9), { code: "conflict" });
});

test("a watcher has no call, and no chain, that could put a genesis without members into a receipt", async () => {
  const watcher = await watcherOf([giving(brief)]);
  assert.throws(() => new Client(watcher.chain, ["http://s0"]), TypeError);
  assert.deepEqual([watcher.chain.info, watcher.register, watcher.stamp], [undefined, undefined, undefined]);
});
