// What thieves can do with the keys of a whole committee that has retired.
import assert from "node:assert/strict";
import { test } from "node:test";
import { knownBug } from "../../js/test/known.js";
import { ofHandover, ofRound } from "../arguments.js";
import { MadeUp } from "./made-up.js";
import { Machine, person } from "./machine.js";

const WEEK = 7 * 24 * 3600;

/** A contract that has followed a handover at epoch 5, and the thieves' copy of the first committee. */
async function afterAHandover() {
  const [machine, chain, thieves] = [await Machine.start(), new MadeUp(4, 2), new MadeUp(4, 2, 777)];
  const beacon = await machine.beacon(chain.info);
  await beacon("follow", ofHandover(chain.renew(5, 1)));
  return { machine, chain, thieves, beacon };
}

async function raffleOfThreeTickets(machine, beacon) {
  const raffle = await machine.deploy("Raffle", [beacon.address, 10, 60]);
  for (const from of [1, 1, 2]) await raffle("enter", [], { from, value: 10n });
  machine.now = 60;
  return raffle;
}

const balanceOf = async (machine, from) => (await machine.evm.stateManager.getAccount(person(from))).balance;

test("an epoch that has given a value gives no other", async () => {
  const { chain, thieves, beacon } = await afterAHandover();
  const past = new MadeUp(4, 2);
  const given = await beacon("verify", ofRound(past.round(3)));
  for (const round of [3, 4])
    await assert.rejects(beacon("verify", ofRound(thieves.round(round))), { name: "Invalid" });
  assert.deepEqual(await beacon("verify", ofRound(past.round(3))), given);
  await beacon("verify", ofRound(past.round(4)));
  await beacon("verify", ofRound(chain.round(100)));
});

test("keys that retired a week ago stop neither the contract nor a raffle", async () => {
  const { machine, chain, thieves, beacon } = await afterAHandover();
  const raffle = await raffleOfThreeTickets(machine, beacon);
  machine.now = WEEK;
  await assert.rejects(beacon("follow", ofHandover(thieves.renew(5, 1, 1))), /final/);
  await assert.rejects(raffle("refund", [], { from: 1 }), /no refund/);
  await raffle("draw", ofRound(chain.round(Number(await raffle("ROUND")))));
});

test("a rival handover within the week stops the contract, and the raffle gives each stake back once", async () => {
  const { machine, thieves, beacon } = await afterAHandover();
  const raffle = await raffleOfThreeTickets(machine, beacon);
  machine.now = WEEK - 1;
  await beacon("follow", ofHandover(thieves.renew(5, 1, 1)));
  assert.equal(await beacon("conflicted"), true);
  for (const from of [1, 1, 3, 2]) await raffle("refund", [], { from });
  for (const from of [1, 2, 3]) assert.equal(await balanceOf(machine, from), 1000n);
});

test("a raffle that was drawn before a conflict pays only its winner", async () => {
  const { machine, chain, thieves, beacon } = await afterAHandover();
  const raffle = await raffleOfThreeTickets(machine, beacon);
  await raffle("draw", ofRound(chain.round(Number(await raffle("ROUND")))));
  await beacon("follow", ofHandover(thieves.renew(5, 1, 1)));
  await assert.rejects(raffle("refund", [], { from: 1 }), /no refund/);
  await raffle("collect", [], { from: Number(await raffle("winner")) - 1000 });
  assert.equal((await balanceOf(machine, 1)) + (await balanceOf(machine, 2)), 2000n);
});

test(
  "thieves who are the first to bring an epoch of their own time forge no value",
  knownBug("KB1", /Missing expected rejection/, async () => {
    const { thieves, beacon } = await afterAHandover();
    await assert.rejects(beacon("verify", ofRound(thieves.round(3))));
  }),
);
