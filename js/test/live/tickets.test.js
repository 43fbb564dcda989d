// An office in TypeScript gives tickets out on a real network, and the Go command checks them.
import assert from "node:assert/strict";
import { readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { List, Organiser } from "tallyglass/draw";
import { Office } from "tallyglass/office";
import { Chains, Checker, makeSeries, signSeries, ticketAt } from "tallyglass/ticket";
import { startDevnet } from "./devnet.js";

test("tickets outlast a restart of their office, and get one result", async (t) => {
  const net = await startDevnet("--members", "4", "--period", "1s", "--preset", "draws");
  t.after(() => net.stop());
  const file = JSON.stringify({ draws: { chain: net.chain, urls: [net.mirrors[0].url] } });
  const client = await new Chains(file).forDraws();
  const [organiser, player, dir] = [Organiser.generate(), new Checker(client), join(net.dir, "batches")];
  const dice = { method: "integers", count: 20, range: { min: 1, max: 6 } };
  const entrants = new List("ann\nbob\ncy\n", { format: "text" });

  let office = await Office.open(client, organiser, dir);
  t.after(() => office.close());
  const tickets = await Promise.all(Array.from({ length: 200 }, () => office.submit(dice)));
  const raffle = await player.accept(await office.submit({ method: "winners", count: 1, entrants }));
  const interrupted = assert.rejects(office.result(raffle.ticket, { entrants }), /the office is closed/);
  await office.close();
  await interrupted;
  office = await Office.open(client, organiser, dir);

  const keno = makeSeries(organiser, client.chain, { ...dice, step: 60, parts: 99 });
  await assert.rejects(player.accept(ticketAt(keno, 98)), /not registered/);
  await client.register(signSeries(organiser, keno));
  await player.accept(ticketAt(keno, 98));

  const receipts = await Promise.all(tickets.map(({ ticket }) => office.result(ticket)));
  assert.equal(new Set(receipts.map(({ result }) => String(result.integers))).size, tickets.length);
  const receipt = await office.result(raffle.ticket, { entrants });
  const withheld = await player.find({ code: raffle.ticket, ticket: raffle, entrants });
  assert.deepEqual([withheld.status, withheld.signed, withheld.owed], ["withheld", true, receipt.result]);
  assert.ok(readdirSync(join(dir, "done")).length <= 3);
  await office.close();
  office = await Office.open(client, organiser, dir);
  assert.deepEqual(await office.result(tickets[7].ticket), receipts[7]);

  writeFileSync(join(net.dir, "chains.json"), file);
  writeFileSync(join(net.dir, "receipt.json"), JSON.stringify(receipts[7], null, 2));
  const words = "ticket find --chains chains.json --json --receipt receipt.json".split(" ");
  assert.deepEqual(JSON.parse(net.tallyglass(...words, tickets[7].ticket)).result, receipts[7].result);
});

test("Node and Go sell postmarked tickets from one folder, and check each other's", async (t) => {
  const net = await startDevnet("--members", "4");
  t.after(() => net.stop());
  const file = JSON.stringify({ beacon: { chain: net.chain, urls: [net.mirrors[0].url] } });
  const [client, organiser] = [await new Chains(file).forDraws(), Organiser.generate()];
  const [player, dir] = [new Checker(await new Chains(file).forDraws()), join(net.dir, "office/batches")];
  const dice = { title: "<dice>", method: "integers", count: 20, range: { min: 1, max: 6 } };
  const run = (words, ...rest) => net.tallyglass("ticket", ...words.split(" "), "--chains", "chains.json", ...rest);
  await client.wait(1);

  let office = await Office.open(client, organiser, dir);
  t.after(() => office.close());
  const sell = async (order) => player.accept(await office.submit({ ...dice, order, postmarked: true }));
  const tickets = await Promise.all(Array.from({ length: 200 }, (_, i) => sell(`<${i}>`)));
  const answers = await Promise.all(tickets.map((ticket) => player.wait({ code: ticket.ticket, ticket })));
  assert.equal(new Set(answers.map(({ result }) => String(result.integers))).size, tickets.length);
  await office.close();

  writeFileSync(join(net.dir, "chains.json"), file);
  writeFileSync(join(net.dir, "office/organiser.key"), organiser.keyFile());
  writeFileSync(join(net.dir, "ticket.json"), JSON.stringify(tickets[7]));
  assert.deepEqual(JSON.parse(run("find --json --receipt ticket.json", tickets[7].ticket)).result, answers[7].result);
  writeFileSync(
    join(net.dir, "plans.jsonl"),
    ["<7>", "<go>"].map((order) => JSON.stringify({ ...dice, order })).join("\n"),
  );
  const [again, fromGo] = run("sell plans.jsonl").trim().split("\n").map(JSON.parse);
  assert.deepEqual(again, tickets[7]);
  const { sold, gaps, faults } = JSON.parse(run("audit --json office"));
  assert.deepEqual([sold, gaps, faults], [201, [], []]);
  assert.deepEqual(await Office.check(client, organiser, dir), JSON.parse(run("check --json office")));

  office = await Office.open(client, organiser, dir);
  assert.deepEqual(await office.submit({ ...dice, order: "<go>", postmarked: true }), fromGo);
  const { result } = await player.wait({ code: fromGo.ticket, ticket: fromGo });
  assert.deepEqual((await office.result(fromGo.ticket)).result, result);
});
