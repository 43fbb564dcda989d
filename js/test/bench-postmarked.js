// The CPU time of one ticket of a slip of 2,000, whose postmark is checked once for all: node test/bench-postmarked.js
import { Chain } from "tallyglass";
import { Checker, parseTicket } from "tallyglass/ticket";
import { makeEntry, Sheet } from "../dist/ticket/sheet.js";
import { makeTicketPlan } from "../dist/ticket/ticket.js";
import { vectors } from "./vectors.js";

const all = vectors("postmarked");
const chain = Chain.restore(all.info, all.chain);
const dice = { title: "Ann's dice", method: "integers", count: 8, range: { min: 1, max: 6 } };
const sold = all.answers.find(({ name }) => name === "a ticket");
const { slip, organiser } = JSON.parse(sold.ticket);
const entry = () => makeEntry(chain, makeTicketPlan(chain, dice));
const sheet = new Sheet(chain, { ...slip, organiser }, Array.from({ length: 2000 }, entry));
sheet.postmark = slip.postmark;
const [file, round, ticket] = [
  JSON.stringify(sheet.ticket(7)),
  chain.verifyRound(sold.round),
  parseTicket(sold.ticket),
];
const client = { chain, wait: async () => round, confirm: async () => round, clockLag: async () => 0 };
const checker = new Checker({ ...client, latest: async () => ({ round: 1 }) });
Date.now = () => +chain.due(1);

const steps = {
  sell: () => (entry(), JSON.stringify(sheet.ticket(7))),
  parse: () => parseTicket(file),
  accept: () => checker.accept(ticket),
  draw: () => checker.wait({ code: sold.code, ticket }),
};
for (const [name, step] of Object.entries(steps)) {
  for (let i = 0; i < 1000; i++) await step();
  const before = process.cpuUsage();
  for (let i = 0; i < 2000; i++) await step();
  console.log(name, Math.round(process.cpuUsage(before).user / 2000), "µs");
}
