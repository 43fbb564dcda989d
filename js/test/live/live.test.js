import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { after, before, describe, test } from "node:test";
import { Client } from "tallyglass";
import * as draw from "tallyglass/draw";
import { inThisOrder } from "../order.js";
import { lastMinute, startDevnet } from "./devnet.js";

const QUICK = ["--epochs-per-block=1", "--lookahead=9s", "--timeout=1s"];

describe("against a devnet", { timeout: 240_000 }, () => {
  let net, client, urls;
  const inDir = (name) => join(net.dir, name);

  before(async () => {
    net = await startDevnet("--members=7", "--mirrors=2", "--rounds-per-epoch=3", "--period=1s", ...QUICK);
    urls = net.mirrors.map(({ url }) => url);
    client = await Client.connect(net.chain, urls);
  });
  after(() => net?.stop());

  test("a round is the bytes that a member serves, down to its shares and seal", async () => {
    const latest = await client.latest();
    const served = (path) => fetch(net.nodes[0].url + path).then((response) => response.text());
    assert.equal(JSON.stringify(latest) + "\n", await served(`/v1/rounds/${latest.round}`));
    assert.deepEqual(await client.get(latest.round), latest);
    await assert.rejects(client.get(latest.round + 1000), { code: "not-yet" });

    const members = new Client(client.chain, [...urls, net.nodes[0].url]);
    const { dealers } = await members.transcript(latest.round);
    assert.deepEqual(
      (await members.shares(latest)).commitments,
      dealers.map(({ commitment }) => commitment),
    );
    client.chain.verifySeal(await served(`/v1/epochs/${latest.proof.epoch}/seal`));
  });

  test("Go and TypeScript accept each other's keys, stamps, receipts and proofs", async () => {
    const file =
      "name,weight,seat\n" + Array.from({ length: 500 }, (_, i) => `"Zoë, ${i}",${1 + (i % 7)},${i}\n`).join("");
    writeFileSync(inDir("list.csv"), file);
    const go = (...args) => net.tallyglass("draw", ...args, "--entrants=list.csv");
    const from = [`--chain=${net.chain}`, `--url=${urls[0]}`];
    const closes = lastMinute();
    const id = go(
      "commit",
      ...from,
      "--weight-column=weight",
      "--winners=20",
      "--alternates=5",
      `--closes=${closes.toJSON()}`,
      "--name=raffle",
    ).trim();

    const organiser = draw.Organiser.load(readFileSync(inDir("organiser.key")));
    const terms = { method: "winners", count: 20, alternates: 5, name: "raffle", closes };
    const entrants = new draw.List(file, "csv");
    const plan = organiser.plan(client.chain, { ...terms, entrants });
    assert.deepEqual(plan, draw.parsePlan(readFileSync(inDir("plan.json"))));
    // Mirrors may hold different certificates for one stamp, so this asks the one that Go asks.
    const stamp = await new Client(client.chain, [urls[0]]).register(organiser.sign(plan));
    const second = organiser.plan(client.chain, { ...terms, entrants: new draw.List(file + "Friend,900,0\n", "csv") });
    await assert.rejects(client.register(organiser.sign(second)), { code: "taken" });

    const receipt = draw.run(client.chain, plan, await client.wait(stamp.round), entrants, { stamp });
    writeFileSync(inDir("ours.json"), JSON.stringify(receipt));
    go("verify", from[0], `--draw=${id}`, "ours.json");
    go("run", ...from, "plan.json");
    const answer = await draw.find(client, id);
    assert.deepEqual([answer.status, answer.outcome], ["drawn", {}]);
    const slow = new Client(client.chain, urls, { now: () => Date.now() - 3_600_000 });
    assert.equal((await draw.find(slow, id)).status, "drawn", "a slow clock hides the result");
    const trust = { chain: net.chain, draw: id, plan: answer.plan };
    assert.deepEqual(draw.verifyReceipt(readFileSync(inDir("receipt.json")), trust, file), receipt);
    const proof = draw.verifyEntry(go("prove", "--name=Zoë, 499", "plan.json"), trust);
    assert.deepEqual(proof, draw.proveEntry(plan, entrants, "Zoë, 499"));
  });

  test("the packed package runs the README's example", () => {
    const here = fileURLToPath(new URL("../..", import.meta.url));
    const run = (program, args, cwd, env) => execFileSync(program, args, { cwd, env, encoding: "utf8" }).trim();
    const packed = run("npm", ["pack", "--silent", "--ignore-scripts", "--pack-destination", net.dir], here);
    mkdirSync(inDir("node_modules/tallyglass"), { recursive: true });
    run("tar", ["xzf", packed, "--strip-components=1", "-C", "node_modules/tallyglass"], net.dir);
    for (const name of ["@noble", "fflate", "undici"]) {
      symlinkSync(join(here, "node_modules", name), inDir(`node_modules/${name}`));
    }

    const readme = readFileSync(inDir("node_modules/tallyglass/README.md"), "utf8");
    const example = [...readme.matchAll(/```js\n(.*?)```/gs)].map(([, code]) => code).join("\n");
    writeFileSync(inDir("example.mjs"), example.replace("count: 1,", `count: 1, closes: new Date(${+lastMinute()}),`));
    const printed = run(process.execPath, ["example.mjs"], net.dir, { CHAIN: net.chain, MIRROR: urls[0] });
    assert.match(printed, /^winner: (Ann|Bo|Cy)$/m);
  });

  test("a watch has no gap when its mirror is killed", async () => {
    // The first mirror has the first stream. The next test needs the other, which can confirm a halt of members 0 to 2.
    const watcher = new Client(client.chain, inThisOrder(urls));
    const killAt = watcher.roundAt() + 1;
    let expected = 1;
    for await (const { round } of watcher.watch({ from: 1 })) {
      assert.equal(round, expected++);
      if (round === killAt) process.kill(net.mirrors[0].pid, "SIGKILL");
      if (round === killAt + 3) break;
    }
  });

  test("during a halt latest is stale, and wait outlasts it", async () => {
    const signalThree = (signal) => net.nodes.slice(0, 3).forEach(({ pid }) => process.kill(pid, signal));
    signalThree("SIGSTOP");
    let missing;
    try {
      missing = client.roundAt() + 2;
      await assert.rejects(client.wait(missing, { signal: AbortSignal.timeout(6000) }), { name: "TimeoutError" });
      await assert.rejects(client.latest(), { name: "StaleError" });
    } finally {
      signalThree("SIGCONT");
    }
    assert.equal((await client.wait(missing)).round, missing);
  });
});
