import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Client } from "tallyglass";
import * as draw from "tallyglass/draw";
import { lastMinute, startDevnet } from "./devnet.js";

test("a client follows real members through a renewal, an arrival and a departure", { timeout: 240_000 }, async (t) => {
  const quick = "--period 100ms --timeout 400ms --rounds-per-epoch 2 --epochs-per-block 4 --lookahead 2500ms".split(
    " ",
  );
  const net = await startDevnet("--members=4", ...quick, "--rehearse=renew,join,leave");
  t.after(() => net.stop());
  const [url, inDir] = [net.mirrors[0].url, (name) => join(net.dir, name)];
  const client = await Client.connect(net.chain, [url]);
  assert.ok(client.chain.committees.length < 3, "the handovers came too soon to be followed");

  let expected = 1;
  for await (const { round } of client.watch({ from: 1 })) {
    assert.equal(round, expected++);
    if (client.chain.committeeOf(round).number === 3) break;
  }
  const [, renewal, arrival, departure] = await client.committees();
  const counts = [renewal.changes.renewed, arrival.changes.joined, departure.changes.left].map(({ length }) => length);
  assert.deepEqual(counts, [1, 1, 1]);
  const newcomer = await Client.connect(net.chain, [url]);
  assert.equal((await newcomer.transcript(arrival.firstRound)).dealers.length, arrival.quorum);

  // Go and TypeScript make the same receipt, with the same handovers in it.
  const go = (...args) => net.tallyglass("draw", ...args, `--chain=${net.chain}`).trim();
  const closes = lastMinute().toJSON();
  const id = go("commit", `--url=${url}`, "--integers=3", "--max=9", `--closes=${closes}`);
  const [plan, stamp] = [draw.parsePlan(readFileSync(inDir("plan.json"))), await client.finalStamp(id)];
  const receipt = draw.run(client.chain, plan, await client.wait(stamp.round), undefined, { stamp });
  assert.equal(receipt.lineage.length, 3);
  writeFileSync(inDir("ours.json"), JSON.stringify(receipt));
  go("verify", `--draw=${id}`, "ours.json");
  go("run", `--url=${url}`, "plan.json");
  assert.deepEqual(draw.verifyReceipt(readFileSync(inDir("receipt.json")), { chain: net.chain, draw: id }), receipt);
});
