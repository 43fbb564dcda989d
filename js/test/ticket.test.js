import assert from "node:assert/strict";
import { appendFileSync, mkdtempSync, rmSync, truncateSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Chain, Client, parseId } from "tallyglass";
import { answerOf, Organiser } from "tallyglass/draw";
import * as tickets from "tallyglass/ticket";
import { codeText } from "../dist/registry/code.js";
import { Batch } from "../dist/ticket/batch.js";
import { BatchFile } from "../dist/ticket/file.js";
import { Folder } from "../dist/ticket/folder.js";
import { idOf, Parts } from "../dist/ticket/parts.js";
import { vectors } from "./vectors.js";

const all = vectors("tickets");
const chain = Chain.restore(all.info, all.chain);
const organiser = Organiser.load(all.organiser);
const named = (name) => all.answers.find((c) => c.name === name);
const stampOf = (c) => chain.verifyStamp(idOf(tickets.parseCode(c.code)), Buffer.from(c.stamp, "hex"));

for (const c of all.answers) {
  test(`the answer for ${c.name}`, () => {
    const query = { code: c.code, ticket: c.ticket, entrants: c.list };
    const ask = () => new Parts(chain, stampOf(c)).answer(query, c.round && chain.verifyRound(c.round));
    if (c.error) return assert.throws(ask, { code: c.error });
    const { closes, due, as_of, ...rest } = c.answer;
    const times = {
      closes: new Date(closes),
      ...(due && { due: new Date(due) }),
      ...(as_of && { asOf: new Date(as_of) }),
    };
    assert.deepEqual(ask(), { ...rest, ...times });
  });
}

test("a checker gives no result from a round that is not confirmed", async () => {
  const c = named("a last leaf, which closes later");
  const read = async () => chain.verifyRound(c.round);
  const client = { chain, stamp: async () => stampOf(c), get: read, wait: read };
  for (const call of ["find", "wait"]) {
    const ask = (confirm) => new tickets.Checker({ ...client, confirm })[call]({ code: c.code, ticket: c.ticket });
    assert.equal((await ask(async (round) => round)).status, "drawn");
    await assert.rejects(
      ask(() => Promise.reject(new Error("unconfirmed"))),
      /unconfirmed/,
    );
  }
});

test("a buyer refuses a closed or unsigned ticket", () => {
  for (const { name, ticket, now, error } of all.offers) {
    const offer = () => tickets.checkOffer(ticket, all.chain, Date.parse(now));
    if (error) assert.throws(offer, { code: error }, name);
    else assert.deepEqual(offer(), JSON.parse(ticket));
  }
});

test("a buyer with a slow clock refuses a closed ticket", async (t) => {
  const { ticket, now } = all.offers.find((c) => !c.error && !JSON.parse(c.ticket).series);
  t.mock.method(Date, "now", () => Date.parse(now));
  const left = tickets.parseCode(JSON.parse(ticket).ticket).closes - Date.now();
  const accept = (lag, latest = () => Promise.reject(new Error("halted"))) =>
    new tickets.Checker({ chain, latest, clockLag: async () => lag }).accept(ticket);
  assert.deepEqual(await accept(left - 1), JSON.parse(ticket));
  await assert.rejects(accept(left), { code: "too-late", message: /slow/ });
  const late = async () => ({ round: chain.roundAt(Date.now() + left) + 1 });
  await assert.rejects(accept(0, late), { code: "too-late" });
  const unconfirmed = ({ signal }) => sleep(60_000, undefined, { signal }).then(late);
  assert.deepEqual(await accept(0, unconfirmed), JSON.parse(ticket));
});

test("a code is read as it was typed, and is never an ID", () => {
  for (const { text, canonical } of all.codes) {
    if (!canonical) assert.throws(() => tickets.parseCode(text), { code: "malformed" }, text);
    else assert.equal(codeText(tickets.parseCode(text)), canonical);
    if (canonical) assert.throws(() => parseId(text), { code: "malformed" });
  }
});

test("the ID of a series or a batch is not called void", () => {
  for (const name of ["a series", "its receipt"]) {
    assert.throws(() => answerOf(chain, stampOf(named(name))), /look up a ticket's code/);
  }
});

test("a series is made as in Go", () => {
  const first = JSON.parse(named("a series").ticket);
  const { title, method, drums } = first;
  const timetable = { name: "keno", first: tickets.parseCode(first.ticket).closes, step: 7, parts: 100_000 };
  const made = tickets.makeSeries(organiser, chain, { title, method, drums, ...timetable }, Date.parse(all.now));
  assert.deepEqual(made, first);
  assert.equal(tickets.signSeries(organiser, made), all.claims.series);
  assert.deepEqual(tickets.nextTicket(made, timetable.first - 1), first);
  assert.deepEqual(tickets.nextTicket(made, timetable.first), JSON.parse(named("its next draw").ticket));
  assert.throws(() => tickets.ticketAt(made, 100_000), /0 to 99999/);
});

test("a batch's file gives the same claim and tickets as in Go, and shows damage", async () => {
  const batch = Batch.read(organiser, all.chain, Buffer.from(all.batch + '{"closes":18'));
  assert.equal(Batch.read(organiser, all.chain, Buffer.from(batch.lines(0))).cut(), all.claims.batch);
  assert.equal(batch.cut(), all.claims.batch);
  assert.deepEqual(batch.proved(4), JSON.parse(named("a last leaf, which closes later").ticket));
  assert.deepEqual(
    await batch.signed(1, await organiser.platformKey()),
    JSON.parse(named("a path that is held back").ticket),
  );
  const damaged = Batch.read(organiser, all.chain, Buffer.from(all.batch.replace('"count":8', '"count":9')));
  assert.match(damaged.damage, /line 2/);
  const has = (part) => damaged.has(tickets.parseCode(batch.proved(part).ticket));
  assert.deepEqual([0, 1, 2, 3, 4].map(has), [false, true, true, true, true]);
});

test("a batch's file may be longer than any string", async (t) => {
  const folder = new Folder(mkdtempSync(join(tmpdir(), "tallyglass-")), organiser, all.chain);
  t.after(() => rmSync(folder.dir, { recursive: true }));
  await folder.make();
  const { claim } = Batch.read(organiser, all.chain, Buffer.from(all.batch));
  const path = folder.path("done", claim);
  writeFileSync(path, all.batch);
  for (let lines = 1; lines <= 9; lines++) {
    truncateSync(path, lines << 26); // lines of zeros take no room on the disk
    appendFileSync(path, "\n");
  }
  t.mock.method(console, "warn", () => {});
  assert.equal((await folder.read(claim))[0].batch.cut(), all.claims.batch);
});

test("a file that was shortened is written again, and two copies are joined", async (t) => {
  const folder = new Folder(mkdtempSync(join(tmpdir(), "tallyglass-")), organiser, all.chain);
  t.after(() => rmSync(folder.dir, { recursive: true }));
  t.mock.method(console, "warn", () => {});
  await folder.make();
  const batch = Batch.read(organiser, all.chain, Buffer.from(all.batch));
  const file = new BatchFile(batch, folder);
  const claim = async () => (await folder.read(batch.claim))[0].batch.cut();
  await file.save();
  truncateSync(file.path, 600);
  await file.end(60_000);
  assert.equal(await claim(), all.claims.batch);
  truncateSync(file.path, 600);
  writeFileSync(folder.path("done", batch.claim), all.batch.replace('"count":8', '"count":9'));
  assert.equal(await claim(), all.claims.batch);
});

test("a bundle checks receipts with no mirror", () => {
  const receipt = named("its receipt");
  const answer = tickets.verifyBundle(all.bundle, all.chain, receipt.code);
  assert.deepEqual(answer(receipt).result, receipt.answer.result);
  assert.throws(() => answer(named("a last leaf, which closes later")), /lacks round 71/);
  assert.throws(() => answer(named("a series")), { code: "invalid" });
});

test("an ID is void only if every chain says so", async (t) => {
  const entry = (hash) => ({ chain: hash, urls: ["https://mirror.example"] });
  const file = JSON.stringify({ beacon: entry("00".repeat(32)), draws: entry(all.chain) });
  const [none, pending] = ["a batch that was never sent", "before its block"].map((name) => stampOf(named(name)));
  const find = async (...stamps) => {
    const stamp = (hash) => stamps[+(hash === all.chain)] ?? Promise.reject(new Error("silent"));
    t.mock.method(Client, "connect", async (hash) => ({ chain, stamp: () => stamp(hash) }), { times: 2 });
    return (await new tickets.Chains(file).find(none.id)).status;
  };
  assert.equal(await find(none, none), "void");
  assert.equal(await find(none, pending), "pending");
  assert.equal(await find(pending, none), "pending");
  await assert.rejects(find(undefined, none), /silent/);
});
