// Connects and watches, in Node or a browser, and reports how long verifying took.

/** Returns a function that gives the longest gap in the event loop since it was last called, in milliseconds. */
function watchEventLoop() {
  let [last, longest] = [performance.now(), 0];
  const tick = () => {
    longest = Math.max(longest, performance.now() - last);
    last = performance.now();
  };
  setInterval(tick, 4).unref?.();
  return () => {
    tick();
    const result = longest;
    longest = 0;
    return result;
  };
}

function summary(times) {
  const sorted = [...times].sort((a, b) => a - b);
  const at = (share) => sorted[Math.ceil(share * sorted.length) - 1].toFixed(1);
  return `p50 ${at(0.5)}, p99 ${at(0.99)}, slowest ${at(1)} ms of ${sorted.length}`;
}

export async function measure(Client, { chain, url, ahead, from, rounds }) {
  // A round has arrived when the last piece of an answer has.
  let arrived;
  const transform = (piece, next) => {
    arrived = performance.now();
    next.enqueue(piece);
  };
  const noting = async (address, init) => {
    const response = await fetch(address, init);
    return new Response(response.body.pipeThrough(new TransformStream({ transform })), response);
  };
  await (await fetch(url)).text(); // Node loads its fetch on the first call, which is no work of the client's
  const longestBlock = watchEventLoop();
  const start = performance.now();
  const client = await Client.connect(chain, [url], { fetch: noting, now: () => Date.now() + ahead });
  const since = (start) =>
    `${(performance.now() - start).toFixed(0)} ms, longest block ${longestBlock().toFixed(0)} ms`;
  const connect = `connect, with ${client.chain.committees.length - 1} handovers: ${since(start)}`;
  const connected = performance.now();
  await client.committees();
  const changes = `their changes: ${since(connected)}`;

  const [all, firsts] = [[], []];
  for await (const { round } of client.watch({ from })) {
    all.push(performance.now() - arrived);
    if ((round - 1) % client.chain.info.genesis.rounds_per_epoch === 0) firsts.push(all.at(-1));
    if (all.length === rounds) break;
  }
  return [
    connect,
    changes,
    `from arrival until verified: ${summary(all)}`,
    `the same, for an epoch's first round: ${summary(firsts)}`,
    `longest block while watching: ${longestBlock().toFixed(0)} ms`,
  ].join("\n");
}
