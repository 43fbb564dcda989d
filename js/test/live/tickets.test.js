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
