// One user of the promise check, which lab/promises starts. It is a shipped TypeScript client that watches, reads,
// registers draws and looks them up, and it writes the lines that lab/promises/record.go describes.
import { createHash } from "node:crypto";
import { openSync, readFileSync, writeSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { drawId, find, List, Organiser } from "../../dist/draw/index.js";

// The role is a number, which decides how it behaves, or "far" for a busy reader on a slow link.
// One that is "named" is busy too. It uses Node's own entry point, and knows the mirrors only by name.
const [dir, number, role] = [process.argv[2], Number(process.argv[3]), process.argv[4]];
const far = role === "far";
const named = role === "named";
const { Client } = await import(named ? "../../dist/node.js" : "../../dist/index.js");
const i = far || named ? 2 : Number(role);
const long = !far && !named && [1, 2, 5].includes(i % 8); // it lists the hostile mirrors four times over
const onlyWaits = [3, 5].includes(i % 8);
const busy = [1, 2, 6].includes(i % 8);
const plan = JSON.parse(readFileSync(`${dir}/plan.json`));
if (named) plan.URLs = plan.URLs.map((_, j) => `https://mirror-${j}.test:8443`);
const file = openSync(`${dir}/record/${number}.txt`, "w");
const who = number * 100000;
const digest = (x) => createHash("sha256").update(JSON.stringify(x)).digest("hex").slice(0, 12);
const emit = ({ kind, id = who, num = 0, sent = 0, code = "ok", round = 0, value = 0, bytes = 0, note = "" }) =>
  writeSync(
    file,
    [kind, id, num, sent, Date.now(), code, round, value, bytes, note.replace(/\s/g, " ").slice(0, 600)].join("\t") +
      "\n",
  );
const codeOf = (e) =>
  e.name === "TimeoutError" ? "timeout" : ["stale", "not-yet"].includes(e.code) ? e.code : "failed";
let state = number;
let newest = 0;
const random = (n) => (state = (state * 48271) % 2147483647) % n;
const got = (e, r) => {
  if (e.id === who) newest = Math.max(newest, r.round);
  emit({ ...e, round: r.round, value: r.randomness.slice(0, 12), bytes: digest(r) });
};
let sleepy = false;
process.stdin.on("data", (order) => (sleepy ||= onlyWaits && order.includes("nap")));
process.stdin.on("end", () => (emit({ kind: "leave", id: number }), process.exit(0)));

const client = await Client.connect(plan.Chain, long ? plan.LongList : plan.URLs);
await sleep(client.due(4) - Date.now());
let woke = Date.now();
setInterval(() => {
  if (Date.now() - woke > 50) emit({ kind: "stall", id: number, sent: woke + 20 });
  woke = Date.now();
}, 20);

async function read(kind, round, by = client, id = who) {
  const e = { kind, id, num: round, sent: Date.now() };
  const options = { signal: AbortSignal.timeout(10000) };
  try {
    got(e, await (kind === "latest" ? by.latest(options) : by.get(round, options)));
  } catch (error) {
    emit({ ...e, code: codeOf(error), note: String(error.message) });
  }
}

async function lookUp(id) {
  const e = { kind: "find", sent: Date.now(), note: id };
  try {
    const a = await find(client, id, { signal: AbortSignal.timeout(30000) });
    if (!a.plan) return emit({ ...e, code: a.status });
    emit({ ...e, round: a.round, bytes: a.plan.slice(0, 12), value: a.outcome ? digest(a.outcome.positions) : 0 });
  } catch (error) {
    emit({ ...e, code: codeOf(error), note: `${id} ${error.message}` });
  }
}

async function register() {
  const organiser = Organiser.generate();
  const draw = organiser.plan(client.chain, {
    title: "Raffle",
    method: "winners",
    count: 1,
    entrants: new List("Ann\nBo\nCy\n"),
  });
  const e = { sent: Date.now(), num: Date.parse(draw.registration.closes), note: drawId(draw) };
  emit({ ...e, kind: "claim" });
  try {
    emit({ ...e, kind: "registered", round: (await client.register(organiser.sign(draw))).round });
  } catch (error) {
    emit({ ...e, kind: "registered", code: "failed", note: `${e.note} ${error.message}` });
  }
}

// visit is a new client, which awaits two draws that are not registered yet, and reads.
let visitors = 0;
async function visit() {
  const [visitor, id, stop] = [new Client(client.chain, plan.URLs), who + ++visitors, new AbortController()];
  emit({ kind: "join", id, code: "typescript", note: "which is new and awaits two draws" });
  for (let k = 0; k < 2; k++) {
    const draw = Organiser.generate().plan(client.chain, { method: "integers", count: 1, range: { min: 1, max: 6 } });
    visitor.finalStamp(drawId(draw), stop).catch(() => {});
  }
  await read("get", client.roundAt(new Date()) - 2, visitor, id);
  stop.abort();
}

async function waited(r) {
  got({ kind: "round", id: who }, r);
  if (!sleepy) return;
  sleepy = false;
  emit({ kind: "nap", num: 8000 });
  await sleep(8000);
}

const from = client.roundAt(new Date()) + 1;
const note = far ? "300 ms away" : named ? "by name" : long ? "with the long list" : "";
emit({ kind: "join", num: from, round: far ? 300 : 0, code: "typescript", note });
if (i % 2) await read("latest", 0);
setInterval(
  () => {
    if (onlyWaits) return;
    const [current, what] = [client.roundAt(new Date()), random(100)];
    if (what < 15) read("get", 1 + random(current - 1));
    else if (what < 45) read("get", current - 1 - random(2));
    else if (what < 48) read("future", current + 8 + random(100));
    else read("latest", newest);
  },
  busy ? 133 : 700,
); // the brief's clients make 7.5 reads a second
if (i === 7) setInterval(visit, 2500);
if (i % 4 === 0) {
  setInterval(register, 40000);
  setInterval(() => {
    const ids = readFileSync(`${dir}/confirmed.txt`, "utf8").split("\n").slice(0, -1);
    if (ids.length) lookUp(ids[random(ids.length)]);
  }, 5000);
}
try {
  if (i % 3 === 0) for (let next = from; ; next++) await waited(await client.wait(next));
  for await (const r of client.watch({ from })) await waited(r);
} catch (error) {
  emit({ kind: "round", code: "failed", note: String(error.message) });
}
