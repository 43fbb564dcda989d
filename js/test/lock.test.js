import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Chain, TallyglassError } from "tallyglass";
import { lock, unlock } from "tallyglass/lock";
import { hashLabel, wrap } from "../dist/lock/wrap.js";
import { vectors } from "./vectors.js";

const v = vectors("lock");
const chain = Chain.verify(JSON.stringify(v.info), v.info.chain);
const round = chain.verifyRound(JSON.stringify(v.round));

for (const { name, label, file, contents, refusal } of v.cases) {
  test(`a locked file: ${name}`, async () => {
    const opened = unlock(round, label, Buffer.from(file, "base64"));
    if (refusal) await assert.rejects(opened, { code: refusal });
    else assert.equal(Buffer.from(await opened).toString(), contents);
  });
}

test("a secret is wrapped as Go wraps it", () => {
  const target = { chain: chain.hash, round: round.round, v: round.proof.v, labelHash: hashLabel("ann") };
  assert.equal(Buffer.from(wrap(target, Buffer.from(v.wrap.secret, "hex"))).toString("hex"), v.wrap.body);
});

test("a lock waits for a seal within the lookahead that is in force", async (t) => {
  let reach = 2 * chain.info.genesis.lookahead_ms;
  const now = chain.due(9) - reach;
  t.mock.method(Date, "now", () => now);
  const failures = [new TallyglassError("not-yet", "no seal"), new Error("asked again")];
  const seal = () => Promise.reject(failures.shift());
  const client = { chain, latest: async () => ({ round: 1 }), clockLag: async () => 0, seal };
  client.lookahead = async () => reach;
  await assert.rejects(lock(client, 9, "ann", ""), /asked again/);
  failures.push(new TallyglassError("not-yet", "no seal"));
  reach--;
  await assert.rejects(lock(client, 9, "ann", ""), /reaches only/);
});

test("only a verified round opens a file", async () => {
  await assert.rejects(unlock(v.round, "ann", Buffer.from(v.cases[0].file, "base64")), TypeError);
});

test("no program loads age unless it imports tallyglass/lock", () => {
  const files = new Set(
    ["index", "node", "draw/index", "game/index"].map((name) => import.meta.resolve(`../dist/${name}.js`)),
  );
  for (const file of files) {
    for (const [, name] of readFileSync(new URL(file), "utf8").matchAll(/(?:from|import) "([^"]+)"/g)) {
      assert.notEqual(name, "age-encryption", file);
      if (name.startsWith(".")) files.add(new URL(name, file).href);
    }
  }
  assert.ok(files.size > 20);
});
