// npm run bench:reads URL: times reads of 1,000 past rounds, each time with a new client. "tallylab origin" is a server for it.
import assert from "node:assert/strict";
import { Chain, Client } from "tallyglass";

const [url, COUNT] = [process.argv[2], 1000];
const served = (path) => fetch(`${url}/v1/${path}`).then((answer) => answer.text());
const info = await served("info");
const past = JSON.parse(await served("rounds/latest")).round - 300;
const below = (limit) => Math.floor(Math.random() * limit);

const atOnce = (client, numbers) => Promise.all(numbers.map((number) => client.get(number)));

async function watched(client, [from]) {
  const rounds = [];
  for await (const round of client.watch({ from })) if (rounds.push(round) === COUNT) return rounds;
}

async function inTurn(client, numbers) {
  const rounds = [];
  for (const number of numbers) rounds.push(await client.get(number));
  return rounds;
}

async function time(name, read, gap) {
  const first = 1 + below(past - COUNT * gap);
  const numbers = Array.from({ length: COUNT }, (_, i) => first + i * gap + below(gap));
  const client = new Client(Chain.restore(info, JSON.parse(info).chain), [url], { onFailure: console.log });
  const start = performance.now();
  const rounds = await read(client, numbers);
  console.log(`${name}: ${(performance.now() - start).toFixed(0)} ms`);
  for (const [i, number] of numbers.entries()) {
    assert.equal(JSON.stringify(rounds[i]) + "\n", await served(`rounds/${number}`));
  }
}

for (let run = 0; run < 3; run++) {
  await time("in a row, by get at once", atOnce, 1);
  await time("in a row, by watch", watched, 1);
  await time("one in ten, by get at once", atOnce, 10);
}
await time("spread over the whole chain, by get at once", atOnce, Math.floor(past / COUNT));
await time("in a row, by one get after another", inTurn, 1);
