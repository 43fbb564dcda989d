// Thieves of retired keys beside an honest server that is away for a time.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { forged, handovers, knowing, network, rewritten } from "./changing.js";
import { elapse, simulateTime } from "./clock.js";

simulateTime(0);

const pause = (time) => new Promise((resolve) => setTimeout(resolve, time));
const [dead, silent] = [() => Promise.reject(new Error("down")), () => new Promise(() => {})];

/** An honest server that is away until a test says when it returns. */
function comingBack(meanwhile, roundTrip = 10) {
  let back = Infinity;
  const before = () => (Date.now() < back ? meanwhile() : pause(roundTrip));
  return { lineage: handovers, before, backIn: (time) => (back = Date.now() + time) };
}

const forgeries = [
  { thief: { lineage: [], own: forged }, round: 9, known: 0 },
  { thief: { lineage: handovers, own: rewritten }, round: 1, known: 3 },
];
for (const { thief, round, known } of forgeries) {
  describe(`round ${round} is not forged`, () => {
    const start = (...servers) => {
      const client = network(...servers).client(known);
      return { read: () => elapse(client.get(round)) };
    };
    const isNotFooled = ({ value, error }) => {
      if (error) assert.equal(error.code, "conflict");
      assert.notDeepEqual(value, JSON.parse(thief.own[`/v1/rounds/${round}`]), "it gave the forged round");
    };

    for (const thieves of [[thief], [thief, thief]]) {
      const bound = thieves.length === 1 ? 2500 : 750;
      for (const later of [300, 3000]) {
        test(`by ${thieves.length}, if a server that failed is back for a read ${later} ms later`, async () => {
          const honest = comingBack(dead, bound - 50);
          const { read } = start(...thieves, honest);
          await read();
          await elapse(pause(later));
          honest.backIn(0);
          isNotFooled(await read());
        });
      }
      for (const later of [300, 3000, 4300]) {
        test(`by ${thieves.length}, if a server that lost a request is back for a read ${later} ms later`, async () => {
          const honest = comingBack(silent, bound - 50);
          const { read } = start(...thieves, honest);
          await read();
          await elapse(pause(later));
          honest.backIn(0);
          isNotFooled(await read());
        });
      }
      for (const early of [10, 120]) {
        test(`by ${thieves.length}, if a server is back ${early} ms before the hearing ends`, async () => {
          const honest = comingBack(dead, early);
          honest.backIn(bound - early);
          isNotFooled(await start(...thieves, honest).read());
        });
      }
    }

    for (const [meanwhile, away] of new Map().set(dead, 2400).set(silent, 0)) {
      test(`in a later read without a majority, which gives a ${meanwhile.name} server the whole patience`, async () => {
        const honest = comingBack(meanwhile);
        const { read } = start(thief, honest);
        await read();
        await elapse(pause(1000));
        honest.backIn(away);
        isNotFooled(await read());
      });
    }
  });
}

// The server fails two questions, of which only the second is about the forged block.
test("an answer to an older question is no say on a new block", async () => {
  const honest = comingBack(dead);
  honest.backIn(450);
  const net = network({ lineage: handovers, own: rewritten }, honest);
  net.clock.now = +knowing(0).due(15);
  const client = net.client(3);
  client.get(13).catch(() => {});
  await elapse(pause(200));
  assert.equal((await elapse(client.get(1))).error?.code, "conflict");
});

test("a dead server holds up only the first read that has a majority", async () => {
  const net = network({ lineage: handovers }, { lineage: handovers }, comingBack(dead));
  const client = net.client(3);
  await elapse(client.get(1));
  net.asked.length = 0;
  for (let reads = 0; reads < 40; reads++) {
    await elapse(pause(100));
    const { value, took } = await elapse(client.get(1));
    assert.deepEqual([value.round, took], [1, 0]);
  }
  assert.ok(net.asked.length <= 18, `it asked ${net.asked.length} times`);
});

test("a busy reader keeps asking a silent server, and waits for it once", async () => {
  const [{ thief, round }, honest] = [forgeries[0], comingBack(silent)];
  const net = network(thief, thief, honest);
  const client = net.client(0);
  await elapse(client.get(round));
  net.asked.length = 0;
  for (let reads = 0; reads < 40; reads++) {
    if (reads === 30) {
      assert.ok(net.asked.length <= 4, `it asked ${net.asked.length} times`);
      honest.backIn(0);
    }
    await elapse(pause(100));
    assert.equal((await elapse(client.get(round))).took, 0);
  }
  assert.equal((await elapse(client.get(round))).error?.code, "conflict");
});

test("a round that one server of three gave is confirmed for a draw only once another holds it", async () => {
  const away = comingBack(dead);
  const client = network({ lineage: handovers }, away, comingBack(dead)).client(3);
  const { value: round } = await elapse(client.get(1));
  away.backIn(20_000);
  const { value, took } = await elapse(client.confirm(round));
  assert.deepEqual(value, round);
  assert.ok(took >= 20_000, `it took ${took}`);
});
