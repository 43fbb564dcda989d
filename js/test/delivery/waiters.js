// The TypeScript clients among the waiters of "tallylab bench". Each argument after the chain and the last round is
// a client's name and its URLs, with commas between. A line is printed for each round that a client hands over.
import { Client } from "../../dist/node.js";

const [chain, last, ...clients] = process.argv.slice(2);

async function watch([name, ...urls]) {
  const client = await Client.connect(chain, urls);
  for await (const { round, randomness } of client.watch({ from: 1 })) {
    const line = `${name} ${round} ${Date.now()} ${randomness}`;
    const printed = new Promise((done) => setTimeout(() => done(console.log(line)), 300)); // after the others have it
    if (round >= Number(last)) return printed;
  }
}

await Promise.all(clients.map((client) => watch(client.split(","))));
process.exit(0);
