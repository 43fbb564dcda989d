import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { ofHandover, ofInfo, ofRound, yOf } from "../arguments.js";
import { MadeUp } from "./made-up.js";
import { Machine, person } from "./machine.js";

const vectors = (name) => JSON.parse(readFileSync(new URL(`../../docs/vectors/${name}.json`, import.meta.url)));
const machine = await Machine.start();

async function beaconFor({ chain, known = 0 }) {
  const beacon = await machine.beacon(vectors(`chains/${chain}`));
  assert.equal(await beacon("CHAIN"), `0x${vectors(`chains/${chain}`).chain}`);
  for (const handover of known ? vectors(`chains/${chain}-lineage`).handovers.slice(0, known) : []) {
    await beacon("follow", ofHandover(handover));
  }
  return beacon;
}

// The contract never sees JSON, and derives a round's value and time itself. So these cases do not reach it.
const ABOUT_JSON = new Set([
  ...["empty", "not an object", "cut short", "trailing value", "unknown key", "missing key", "repeated key"],
  ...["repeated key, behind a number that no float holds", "key in another case", "number with a fraction"],
  ...["number as a string", "upper-case hexadecimal", "short randomness", "null path", "wrong randomness"],
  ...["wrong due time", "due time in another form", "wrong epoch", "null handovers", "a null total"],
]);
// A verifier with no members' names checks only the hash of the changes, as section 12 of the specification says.
const ABOUT_NAMES = new Set(["certified: changes that lead to other keys", "certified: changes cut short"]);

const judges = {
  round: async (beacon, c) => (await beacon("verify", ofRound(JSON.parse(c.input))))[1],
  "round-binary": async (beacon, { input }) => {
    const ys = [input.slice(16, 112), input.slice(112, 304), input.slice(-96)].map(yOf).join("");
    return (await beacon("verify", [`0x${input}`, `0x${ys}`]))[1];
  },
  lineage: async (beacon, c) => {
    if (c.accepted) await beacon("verify", ofRound(JSON.parse(c.accepted)));
    for (const handover of JSON.parse(c.input).handovers) await beacon("follow", ofHandover(handover));
    if (await beacon("conflicted")) await beacon("verify", ["0x", "0x"]);
    return (await beacon("committees", [await beacon("handovers")]))[0];
  },
};
const ERRORS = { malformed: "Malformed", invalid: "Invalid", unknown: "Unknown", conflict: "Conflicted" };

for (const [file, judge] of Object.entries(judges)) {
  for (const c of vectors(file).filter(({ name }) => !ABOUT_JSON.has(name) && !ABOUT_NAMES.has(name))) {
    test(`${file}: ${c.name}`, async () => {
      const judged = judge(await beaconFor(c), c);
      if (c.expect === "valid") assert.equal(await judged, `0x${c.result}`);
      else await assert.rejects(judged, { name: ERRORS[c.expect] });
    });
  }
}

const flipped = (hex, at) => hex.slice(0, at) + (parseInt(hex[at], 16) ^ 2).toString(16) + hex.slice(at + 1);

test("a y that is not the point's own is refused", async () => {
  const c = vectors("round").find(({ name }) => name === "before a handover that is not known");
  const beacon = await beaconFor(c);
  const { proof } = JSON.parse(c.input);
  const [round, ys] = ofRound(JSON.parse(c.input));
  for (const at of [97, 289, 385])
    await assert.rejects(beacon("verify", [round, flipped(ys, at)]), { name: "Invalid" });
  // With the true y, the other root's flag would pass the pairing and give a second value.
  const other = round.replace(proof.opening, flipped(proof.opening, 0));
  await assert.rejects(beacon("verify", [other, ys]), { name: "Invalid" });

  const [handover, keyYs] = ofHandover(vectors("chains/changing-lineage").handovers[0]);
  await assert.rejects(beacon("follow", [handover, flipped(keyYs, keyYs.length - 1)]), { name: "Invalid" });
  await beacon("follow", [handover, keyYs]);
});

test("only the genesis' keys begin a contract", async () => {
  const { genesis, shelves } = ofInfo(vectors("chains/n4"));
  const [beacon, other] = [await machine.deploy("Beacon", [genesis]), await machine.deploy("Beacon", [genesis])];
  await assert.rejects(beacon("verify", ofRound(JSON.parse(vectors("round")[0].input))), { name: "Unknown" });
  await assert.rejects(beacon("begin", [[await beacon("shelve", [shelves[0].toReversed()])]]), /genesis' keys/);
  await assert.rejects(beacon("begin", [[await other("shelve", shelves)]]), /not a result of shelve/);
});

test("300 members fit Ethereum's limits", async () => {
  const chain = new MadeUp(300, 75);
  const beacon = await machine.beacon(chain.info);
  await beacon("follow", ofHandover(chain.renew(3, 99)));
  assert.equal((await beacon("verify", ofRound(chain.round(1000))))[0], 1000n);
});

test("a raffle takes only its own round, and pays the ticket that the library's die names", async () => {
  const { Chain } = await import("../../js/dist/node.js");
  const { Source } = await import("../../js/dist/game/index.js");
  const { info, rounds } = JSON.parse(readFileSync(new URL("hourly.json", import.meta.url)));
  const chain = await Chain.verify(JSON.stringify(info), info.chain);
  const closes = info.genesis.genesis_unix_ms / 1000 + 600;
  const raffle = await machine.deploy("Raffle", [(await machine.beacon(info)).address, 10, closes]);
  assert.equal(await raffle("ROUND"), 2n);
  for (let from = 0; from < 9; from++) await raffle("enter", [], { from, value: 10n });
  await assert.rejects(raffle("enter", [], { value: 9n }), /price/);
  await assert.rejects(raffle("draw", ofRound(rounds[1])), /no draw is due/);
  machine.now = closes;
  await assert.rejects(raffle("enter", [], { value: 10n }), /closed/);
  await assert.rejects(raffle("draw", ofRound(rounds[0])), /another round/);
  await raffle("draw", ofRound(rounds[1]));
  const winner = Source.from(chain.verifyRound(JSON.stringify(rounds[1]))).die(await raffle("label"), 9) - 1;
  await assert.rejects(raffle("collect", [], { from: 9 }), /not the winner/);
  await raffle("collect", [], { from: winner });
  assert.equal((await machine.evm.stateManager.getAccount(person(winner))).balance, 1080n);
});

test("raffles that close together draw apart", async () => {
  const [own, chain, winners] = [await Machine.start(), new MadeUp(4, 1), new Set()];
  const beacon = await own.beacon(chain.info);
  for (let i = 0; i < 4; i++) {
    own.now = 0;
    const raffle = await own.deploy("Raffle", [beacon.address, 1, 60]);
    for (let from = 0; from < 10; from++) await raffle("enter", [], { from, value: 1n });
    own.now = 60;
    await raffle("draw", ofRound(chain.round(Number(await raffle("ROUND")))));
    winners.add(await raffle("winner"));
  }
  assert.ok(winners.size > 1);
});
