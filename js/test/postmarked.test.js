import assert from "node:assert/strict";
import * as fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Chain, Client } from "tallyglass";
import { Organiser } from "tallyglass/draw";
import { Office } from "tallyglass/office";
import { Checker, checkOffer, parseCode, parseTicket, verifyBundle } from "tallyglass/ticket";
import { checkPostmark, slipBytes, slipHash } from "../dist/beacon/postmark.js";
import { SlipUsed } from "../dist/client/postmarks.js";
import { codeText } from "../dist/registry/code.js";
import { Sheet } from "../dist/ticket/sheet.js";
import { chainFor, vectors } from "./vectors.js";

const all = vectors("postmarked");
const genesis = () => Chain.restore(all.info, all.chain);
const chain = genesis();
chain.extend(all.lineage);
const organiser = Organiser.load(all.organiser);
const named = (name) => all.answers.find((c) => c.name === name);
const hex = (bytes) => Buffer.from(bytes).toString("hex");
const sheet = Sheet.read(chain, Buffer.from(all.sheet));

/** A client that has only a case's round, and learns the lineage from anything that it verifies. */
function clientFor({ round }, own = chain) {
  const learn = async () => own.extend(all.lineage);
  const get = async () => (await learn(), round && own.verifyRound(round));
  const latest = async () => (await learn(), { round: 1 });
  return { chain: own, get, wait: get, confirm: async (value) => value, latest, seal: learn, clockLag: async () => 0 };
}

for (const c of all.answers) {
  test(`the answer for ${c.name}`, async () => {
    for (const own of [chain, genesis()]) {
      const asked = new Checker(clientFor(c, own)).find({ code: c.code, ticket: c.ticket, entrants: c.list });
      if (c.error) await assert.rejects(asked, { code: c.error });
      else
        assert.deepEqual(await asked, { ...c.answer, closes: new Date(c.answer.closes), due: new Date(c.answer.due) });
    }
  });
}

test("postmarks are judged as in Go", () => {
  for (const c of vectors("postmark")) {
    const bytes = Buffer.from(c.input, "hex");
    if (bytes.length < 84) continue; // a ticket has a slip's fields, and not its bytes
    const [round, first] = [32, 40].map((at) => Number(bytes.readBigUInt64BE(at)));
    const [key, root] = [hex(bytes.subarray(0, 32)), hex(bytes.subarray(52, 84))];
    const [slip, own] = [{ organiser: key, round, first, count: bytes.readUInt32BE(48), root }, chainFor(c)];
    const judge = () => (checkPostmark(own.lineage, slip, bytes.subarray(84)), hex(slipHash(own.hash, slip)));
    if (c.expect === "valid") assert.equal(judge(), c.result, c.name);
    else assert.throws(judge, { code: c.expect }, c.name);
  }
});

test("a buyer refuses a closed or false ticket, and any without a current round", async (t) => {
  let now;
  t.mock.method(Date, "now", () => now);
  for (const c of all.offers) {
    now = Date.parse(c.now);
    const offer = new Checker(clientFor({}, genesis())).accept(c.ticket);
    if (c.error) await assert.rejects(offer, { code: c.error }, c.name);
    else assert.deepEqual(await offer, JSON.parse(c.ticket));
  }
  const good = all.offers.find(({ error }) => !error);
  now = Date.parse(good.now);
  const accept = (changes) => new Checker({ ...clientFor({}), ...changes }).accept(good.ticket);
  await assert.rejects(accept({ latest: () => Promise.reject(new Error("halted")) }), { code: "unavailable" });
  await assert.rejects(accept({ confirm: () => Promise.reject(new Error("one of three")) }), { code: "unavailable" });
  await assert.rejects(accept({ clockLag: async () => 1 }), { code: "too-late" });
  assert.throws(() => checkOffer(good.ticket, all.chain, now), /only a Checker/);
  await assert.rejects(new Checker(clientFor({})).find({ code: JSON.parse(good.ticket).ticket }), /from its file/);
});

test("no ticket is called postmarked beside a round that is not confirmed", async () => {
  const { ticket } = all.offers.find(({ error }) => !error);
  const query = { code: JSON.parse(ticket).ticket, ticket };
  const find = (changes) => new Checker({ ...clientFor({}), ...changes }).find(query);
  assert.equal((await find({})).status, "postmarked");
  for (const call of ["latest", "confirm"])
    await assert.rejects(find({ [call]: () => Promise.reject(new Error("one of three")) }), { code: "unavailable" });
});

test("a count beyond four bytes gives a slip no more tickets", () => {
  const ticket = JSON.parse(named("a ticket").ticket);
  const wider = { ...ticket, slip: { ...ticket.slip, count: ticket.slip.count + 2 ** 32 } };
  assert.throws(() => parseTicket(JSON.stringify(wider)), { code: "invalid" });
});

test("codes, a sheet and a bundle are read as in Go", () => {
  for (const { text, canonical } of all.codes) {
    if (canonical) assert.equal(codeText(parseCode(text)), canonical);
    else assert.throws(() => parseCode(text), { code: "malformed" }, text);
  }
  const c = named("a ticket");
  assert.deepEqual(sheet.ticket(0), JSON.parse(c.ticket));
  assert.equal(hex(slipBytes(sheet.slip)) + hex(organiser.signHash(slipHash(all.chain, sheet.slip))), all.signed);
  assert.deepEqual(Sheet.read(chain, sheet.file()).ticket(2), sheet.ticket(2));
  assert.throws(() => Sheet.read(chain, Buffer.from(all.sheet.replace('"count":8', '"count":9'))), { code: "invalid" });
  assert.deepEqual(verifyBundle(all.bundle, all.chain, c.code)(c).result, c.answer.result);
  const stamped = JSON.stringify({ ...JSON.parse(all.bundle), stamp: "" });
  assert.throws(() => verifyBundle(stamped, all.chain, c.code), { code: "malformed" });
});

test("a client goes past servers that are silent, refuse or lie about a postmark", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const answers = {
    silent: () => new Promise(() => {}),
    used: async () => Response.json({}, { status: 409 }),
    liar: async () =>
      Response.json({ postmark: JSON.parse(named("another slip's postmark").ticket).slip.postmark + "00" }),
    good: async () => Response.json({ postmark: sheet.postmark }),
  };
  const ask = async (...kinds) => {
    const fetch = (url) => answers[new URL(url).host.split(".")[0]]();
    const client = new Client(
      chain,
      kinds.map((kind, i) => `http://${kind}.${i}.test`),
      { fetch },
    );
    const end = new AbortController();
    const asked = client.postmark(sheet.slip, new Uint8Array(64), end.signal).catch((error) => error);
    for (let time = 0; time < 2000; time += 10) (t.mock.timers.tick(10), await setImmediate());
    end.abort();
    return asked;
  };
  assert.equal(await ask("silent", "used", "liar", "good"), sheet.postmark);
  assert.ok((await ask("used", "silent", "used")) instanceof SlipUsed);
  const refusal = await ask("used", "liar");
  assert.ok(refusal.code === "unavailable" && !(refusal instanceof SlipUsed));
});

const dice = { method: "integers", count: 9, range: { min: 1, max: 6 } };
const quick = (order) => ({ ...dice, order, postmarked: true });

/** Offices in simulated time, whose quorum keeps the rule of numbers. Its postmarks are not true ones. */
function town(t) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: +chain.due(1000) });
  t.mock.method(console, "warn", () => {});
  const [root, offices] = [fs.mkdtempSync(join(tmpdir(), "tallyglass-")), []];
  t.after(() => Promise.all(offices.map((office) => office.close())).then(() => fs.rmSync(root, { recursive: true })));
  const w = {
    signed: [],
    /** How long each of the next postmarks takes. */
    takes: [],
    path: (name) => join(root, name),
    open: async (name = "office") => offices[offices.push(await Office.open(client, organiser, w.path(name))) - 1],
    /** The clock stands still while a file is being written. */
    async until(promise) {
      let isOver = false;
      promise.finally(() => (isOver = true)).catch(() => {});
      while (!isOver) {
        do await setImmediate();
        while (process.getActiveResourcesInfo().some((kind) => /FSReq|CloseReq/.test(kind)));
        t.mock.timers.tick(20);
      }
      return promise;
    },
  };
  const client = {
    chain,
    lookahead: async () => {},
    latest: async () => ({ round: chain.roundAt(Date.now()) }),
    register: () => new Promise(() => {}),
    stamp: () => new Promise(() => {}),
    async postmark(slip, _, signal) {
      const last = w.signed.at(-1);
      assert.ok(+chain.due(slip.round) - Date.now() > chain.period);
      if (last && (slip.round <= last.round || slip.first < last.first + last.count))
        throw new SlipUsed("unavailable", "used");
      w.signed.push(slip);
      return new Promise((resolve, reject) => {
        setTimeout(resolve, w.takes.shift() ?? 300, "00".repeat(81));
        signal.addEventListener("abort", () => reject(new Error("no answer in time")));
      });
    },
  };
  return w;
}

const numberOf = ({ ticket }) => parseCode(ticket).part;

test("plans move on from a slip with no postmark, and are refused in the end", async (t) => {
  const w = town(t);
  const office = await w.open();
  w.takes = [2100, 1800];
  const ticket = parseTicket(JSON.stringify(await w.until(office.submit(quick("a")))));
  assert.deepEqual([numberOf(ticket), ticket.slip.round], [1, w.signed[0].round + 1]);
  assert.ok(parseCode(ticket.ticket).closes - Date.now() >= 1000);
  w.takes = Array(20).fill(9000);
  await assert.rejects(w.until(office.submit(quick("b"))), { code: "unavailable", message: /no postmark/ });
  const { postmarked, refused, slips, missed } = office.stats;
  assert.deepEqual([postmarked, refused, slips - missed], [1, 1, 1]);
});

test("an order has one ticket, wherever its office is stopped", async (t) => {
  const [w, tickets, runs] = [town(t), new Map(), 8];
  w.takes = Array(99).fill(1000);
  for (let run = 0; run <= runs; run++) {
    const office = await w.open();
    const sell = async (_, i) => {
      const order = `"order\\${i >> 1}`;
      const ticket = await office.submit({ ...dice, order, postmarked: i % 4 < 2 });
      assert.deepEqual(ticket, tickets.get(order) ?? tickets.set(order, ticket).get(order));
    };
    const selling = Promise.allSettled(Array.from({ length: 8 * Math.min(runs, run + 1) }, sell));
    if (run < runs) await w.until(new Promise((stop) => setTimeout(stop, 350 * run)).then(() => office.close()));
    for (const { reason } of await w.until(selling))
      if (reason) assert.match(reason.message, run < runs ? /is closed/ : /^$/);
    if (run < runs) continue;
    const listed = [];
    for await (const { order, ticket } of office.sold()) listed.push([order, ticket]);
    assert.deepEqual([listed.length, new Map(listed)], [4 * runs, tickets]);
    assert.ok(w.signed.length > new Set(listed.map(([, { slip }]) => slip?.root)).size - 1, "no slip was cut short");
    await assert.rejects(office.submit({ ...quick('"order\\0'), count: 8 }), { code: "taken" });
    await assert.rejects(office.submit(quick('"order\\1')), { code: "taken" });
    for (const bad of [quick("a b"), quick(7), { ...quick("c"), closes: new Date() }])
      await assert.rejects(office.submit(bad), TypeError);
  }
});

test("an office goes on with the sheets of Go, sells nothing in a copy, and skips numbers that it has lost", async (t) => {
  const w = town(t);
  const hour = w.path(`office/slips/${named("a ticket").code.slice(0, 11)}`);
  fs.mkdirSync(hour, { recursive: true });
  fs.writeFileSync(`${hour}/${named("a ticket").code.slice(0, 15)}-0000000000000040-3.jsonl`, all.sheet);
  const office = await w.open();
  assert.deepEqual(await office.prove(sheet.ticket(2).ticket), sheet.ticket(2));
  assert.deepEqual(
    await office.submit({ ...sheet.entries[1].plan, order: "order-1", postmarked: true }),
    sheet.ticket(1),
  );
  assert.equal(numberOf(await w.until(office.submit(quick()))), 43);
  fs.cpSync(w.path("office"), w.path("copy"), { recursive: true });
  await assert.rejects((await w.open("copy")).submit(quick("order-1")), /is a copy/);
  assert.ok(numberOf(await w.until((await w.open("empty")).submit(quick()))) > 1000);
});

test("no postmarked ticket leaves unsaved", async (t) => {
  const w = town(t);
  const [office, slips] = [await w.open(), w.path("office/slips")];
  w.takes.shift = () => (fs.renameSync(slips, `${slips}-away`), fs.writeFileSync(slips, ""), 0);
  await assert.rejects(w.until(office.submit(quick())), { code: "ENOTDIR" });
  await assert.rejects(w.until(office.submit(quick())), { code: "ENOTDIR" });
  assert.equal(w.signed.length, 1);
});
