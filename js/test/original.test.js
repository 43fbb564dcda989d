import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import * as fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Chain } from "tallyglass";
import { Organiser } from "tallyglass/draw";
import { Office } from "tallyglass/office";
import { blockTime, lookahead } from "../dist/ticket/claims.js";
import { turnOf } from "../dist/ticket/original.js";
import { vectors } from "./vectors.js";

const all = vectors("tickets");
const chain = Chain.restore(all.info, all.chain);
const organiser = Organiser.load(all.organiser);
const dice = { method: "integers", count: 1, range: { min: 1, max: 6 } };
const HEAD_START = Math.max(4 * blockTime(chain), 15_000);

const AS_IF_KILLED = "for twin in live/waiting/*.last; do mv $twin ${twin%.last}; done";
const REBOOT = `for mark in live/original*; do echo '{"mount":"another 7"}' >$mark; done`;

/** The office in "live" was killed with an open batch, and a shell's line has run before its last sale. */
async function stall(t, copying = "cp -a live copy") {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: +chain.due(1000) });
  t.mock.method(console, "warn", () => {});
  const [root, sent, offices] = [fs.mkdtempSync(join(tmpdir(), "tallyglass-")), [], []];
  t.after(() => Promise.all(offices.map((office) => office.close())).then(() => fs.rmSync(root, { recursive: true })));
  const client = {
    chain,
    lookahead: async () => {},
    latest: async () => ({ round: chain.roundAt(Date.now()) }),
    register: (claim) => new Promise(() => sent.push(claim)),
    stamp: () => new Promise(() => {}),
  };
  const s = {
    client,
    sent,
    path: (name) => join(root, name),
    shell: (line) => execSync(`set -e; ${line}`, { cwd: root, encoding: "utf8" }),
    open: async (name) => offices[offices.push(await Office.open(client, organiser, s.path(name))) - 1],
    /** Lets time pass, and gives the count of draws in each claim that has been sent. */
    async pass(time) {
      t.mock.timers.tick(time);
      await setImmediate();
      return sent.map((claim) => parseInt(claim.slice(360, 368), 16));
    },
  };
  await (await s.open("used")).close();
  const office = await s.open("live");
  s.code = (await office.submit(dice)).ticket;
  s.shell(copying);
  await office.submit(dice);
  await office.close();
  s.shell(AS_IF_KILLED);
  return s;
}

for (const [name, copying] of Object.entries({
  "by cp": "cp -a live copy",
  "by tar": "mkdir copy; tar -cf - -C live . | tar -xf - -C copy",
  "with only the spares": "cp -r live copy; rm -r copy/waiting",
  "with a mark that is emptied": "cp -r live copy; for mark in copy/original*; do : >$mark; done",
  "into a folder that was used": "mv used copy; cp -Ru live/. copy",
  "where a used one was removed": "rm -r used; cp -a live copy",
})) {
  test(`a copy ${name} registers and sells nothing`, async (t) => {
    const s = await stall(t, copying);
    const standby = await s.open("copy");
    assert.deepEqual(await s.pass(2 * HEAD_START), []);
    await assert.rejects(standby.submit(dice), { code: "unavailable", message: /is a copy.*take-over/ });
    assert.equal(standby.isCopy, true);
  });
}

test("files that reach a running office are not registered", async (t) => {
  const s = await stall(t);
  const standby = await s.open("used");
  s.shell("cp -R copy/. used");
  await assert.rejects(standby.prove(s.code, { signal: AbortSignal.abort() }), { name: "AbortError" });
  assert.deepEqual(await s.pass(2 * HEAD_START), []);
});

for (const [name, [change, waits]] of Object.entries({
  "after a restart": ["true"],
  "after a move": ["mkdir far; mv live far/away; ln -s far/away live"],
  "with new modes and times": ["chmod -R g+r live; touch live live/*"],
  "after a restore over it": ["tar -cf - -C copy . | tar -xf - -C live"],
  "after a reboot or remount": [REBOOT, true],
  "with a damaged mark": ["for mark in live/original*; do : >$mark; done", true],
  "from an earlier release": ["rm live/original*", true],
  "where no birth was told": ["mark=$(echo live/original*); mv $mark ${mark%-*}-0"],
})) {
  test(`the original goes on by itself ${name}`, async (t) => {
    const s = await stall(t);
    s.shell(change);
    const office = await s.open("live");
    assert.deepEqual(await s.pass(0), waits || process.platform !== "linux" ? [] : [2]);
    assert.deepEqual(await s.pass(HEAD_START), [2]);
    await office.submit(dice);
  });
}

/** Leaves one more open batch in "live", and runs a shell's line once its office is closed. */
async function sellAndReboot(s, line) {
  s.shell(REBOOT);
  const office = await s.open("live");
  await office.submit(dice);
  await office.close();
  s.shell(`${line}; ${REBOOT}`);
}

test("a batch that its seller ended waits for nobody", async (t) => {
  const s = await stall(t);
  await sellAndReboot(s, "true");
  await s.open("live");
  assert.deepEqual(await s.pass(0), [1]);
});

test("an ended batch that is copied in part waits", async (t) => {
  const s = await stall(t);
  s.shell("for twin in copy/waiting/*.1; do cp $twin ${twin%.1}.2.last; done");
  await Office.takeOver(s.path("copy"));
  await s.open("copy");
  assert.deepEqual(await s.pass(0), []);
});

test("claims that await their turn hold no later sale back", { timeout: 60_000 }, async (t) => {
  const s = await stall(t);
  await sellAndReboot(s, AS_IF_KILLED);
  const office = await s.open("live");
  const { ticket } = await office.submit(dice);
  await s.pass(blockTime(chain) + 1);
  await office.prove(ticket);
  assert.deepEqual(await s.pass(0), [1]);
});

test("a turn comes well within the window, however short the blocks", () => {
  const quick = { info: chain.info, committees: chain.committees, lineage: chain.lineage, period: 10 };
  assert.ok(turnOf(quick, Infinity, "00000000") <= 5020 + 192 * blockTime(quick) - lookahead(chain));
});

test("a new folder with the original's inode is a copy", { skip: process.platform !== "linux" }, async (t) => {
  const s = await stall(t);
  const { ino, birthtimeNs } = fs.statSync(s.path("copy"), { bigint: true });
  if (birthtimeNs === 0n) return t.skip("this file system tells no birth");
  s.shell(`mv copy/original* copy/original-${ino}-${birthtimeNs - 1n}`);
  assert.equal((await s.open("copy")).isCopy, true);
});

test("a copy that takes over lets the seller go first", async (t) => {
  const s = await stall(t);
  await assert.rejects(Office.takeOver(s.path(".")), /no office's folder/);
  await Office.takeOver(s.path("copy"));
  await (await s.open("copy")).close(); // a restart does not end the wait
  const office = await s.open("copy");
  assert.deepEqual(await s.pass(HEAD_START - 1), []);
  assert.deepEqual(await s.pass(1), [1]);
  await office.submit(dice);
  s.shell("cp -Ru copy/. live");
  assert.equal((await s.open("live")).isCopy, true);
});

test("an old batch does not wait after a take-over", async (t) => {
  const s = await stall(t);
  await s.pass(60_000 + HEAD_START);
  await Office.takeOver(s.path("copy"));
  await s.open("copy");
  assert.deepEqual(await s.pass(0), [1]);
});

test("a check sends and writes nothing", async (t) => {
  const s = await stall(t, "cp -a live copy; rm copy/lock copy/waiting/*.1");
  const check = (name, key = organiser) => Office.check(s.client, key, s.path(name));
  const before = s.shell("ls -lR");
  const { stamp } = s.client;
  s.client.stamp = async () => ({ final: false });
  assert.deepEqual(await check("copy"), { whole: 0, tickets: 0, waiting: 1, faults: [] });
  assert.deepEqual([await s.pass(2 * HEAD_START), s.shell("ls -lR")], [[], before]);
  s.shell("cp -R copy emptied; for file in emptied/*/*; do : >$file; done");
  assert.deepEqual(await check("emptied"), { whole: 0, tickets: 0, waiting: 0, faults: [] });
  s.client.stamp = async () => ({ final: true });
  assert.match((await check("copy")).faults[0], /not registered in time/);
  s.client.stamp = stamp;
  await s.open("live");
  const [count] = await s.pass(HEAD_START);
  s.client.stamp = async () => ({ final: true, claim: { count, root: s.sent[0].slice(232, 296) } });
  assert.deepEqual(await check("live"), { whole: 1, tickets: 2, waiting: 0, faults: [] });
  assert.match((await check("copy")).faults[0], /lacks draws/);
  assert.match((await check("emptied")).faults[0], /holds no draw/);
  s.shell("mkdir spares retired; cp -R live/spare spares; cp -R live/spare retired/done");
  s.shell("for file in retired/done/*; do mv $file ${file%.spare}; done");
  for (const name of ["retired", "spares"]) assert.equal((await check(name)).tickets, 2);
  await assert.rejects(check("live", Organiser.generate()), { code: "invalid" });
  await assert.rejects(check("."), /no office's folder/);
});
