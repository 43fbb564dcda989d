// One client of the fault script, in Node or a browser. It watches, reads five times a second, and records everything.

export async function read(Client, { chain, urls, until, skew = 0 }) {
  // The seed of test/order.js, so that every client begins with the mirror that will fail.
  const { random } = Math;
  Math.random = () => 0.5;
  const connecting = Client.connect(chain, urls, { now: () => Date.now() + skew });
  Math.random = random;
  const client = await connecting;

  const record = { rounds: [], reads: [], failed: 0 };
  const readOne = async () => {
    const [start, wanted] = [Date.now(), record.rounds[Math.floor(Math.random() * record.rounds.length)]];
    const got = wanted && (await client.get(wanted.round).catch(() => void record.failed++));
    if (got)
      record.reads.push({ round: wanted.round, randomness: got.randomness, at: start, took: Date.now() - start });
  };
  const reading = setInterval(readOne, 200);
  for await (const { round, due, randomness } of client.watch({ from: client.roundAt(Date.now()) })) {
    record.rounds.push({ round, randomness, at: Date.now(), lag: Date.now() - Date.parse(due) });
    if (round >= until) break;
  }
  clearInterval(reading);
  return record;
}
