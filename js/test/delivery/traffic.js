// Counts what one watcher sends and receives, in its first 20 s and then for each minute. TLS is not counted.
//
//   node test/delivery/traffic.js URL [MIRRORS] [MINUTES] [CLIENT]
//
// One plain HTTP server plays all the mirrors. CLIENT is another release's dist/node.js.
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const [url, mirrors = 1, minutes = 3, module = "tallyglass"] = process.argv.slice(2);
const [{ Client }, { hostname, port }] = [await import(module), new URL(url)];
const counts = { connections: 0, requests: 0, sent: 0, received: 0, rounds: 0 };

function pass(socket) {
  const server = connect(port, hostname);
  counts.connections++;
  socket.on("data", (bytes) => {
    counts.sent += bytes.length;
    counts.requests += `${bytes}`.split("\r\n\r\n").length - 1;
  });
  server.on("data", (bytes) => (counts.received += bytes.length));
  for (const [from, to] of [
    [socket, server],
    [server, socket],
  ])
    from
      .on("error", () => {})
      .on("close", () => to.destroy())
      .pipe(to);
}

async function listen() {
  const server = createServer(pass).listen(0, "127.0.0.1");
  await once(server, "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

function report(what, divisor) {
  console.log(
    `${what}: ${Object.entries(counts)
      .map(([name, count]) => `${+(count / divisor).toFixed(1)} ${name}`)
      .join(", ")}`,
  );
  for (const name in counts) counts[name] = 0;
}

const { chain } = await (await fetch(`${url}/v1/info`)).json();
const urls = await Promise.all(Array.from({ length: mirrors }, listen));
const client = await Client.connect(chain, urls, { onFailure: ({ error }) => console.log(error.message) });
void (async () => {
  for await (const _ of client.watch()) counts.rounds++;
})();
await sleep(20_000);
report("the start", 1);
await sleep(minutes * 60_000);
report("a minute", minutes);
process.exit();
