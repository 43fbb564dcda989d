// npm run bench:visits: what a visit costs in Chromium at 120 members, against `tallylab origin`. It needs Linux.
// TALLYLAB names that program, which is built otherwise. SUBJECTS and DEVICES pick some of those below, VISITS says how
// often each is visited, ROUNDS over how many the CPU is counted, and TRACE=1 prints when each request was sent.
import { execFileSync, spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { connect, createServer as createRelay } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";
import { buildSync } from "esbuild";
import { installed } from "./browser.js";

const { SUBJECTS = "watch,live,page,connect", DEVICES = "desktop,phone", VISITS = 5, ROUNDS = 30, TRACE } = process.env;
const root = fileURLToPath(new URL("../..", import.meta.url));

/** Two are the mirror's own pages. The others are a studio's page on another host, which only shows each round's number. */
const subjects = {
  page: { path: "/" },
  live: { path: "/live" },
  watch: { imports: `import { connect } from "./js/src/watch.ts";` },
  connect: { imports: `import { Client } from "./js/src/index.ts"; const { connect } = Client;` },
};

/** The phone is the one of Chromium's own tools. Like those, it leaves out handshakes. */
const devices = {
  desktop: { slowdown: 1, roundTrip: 0, bytesPerMs: Infinity },
  phone: { slowdown: 4, roundTrip: 150, bytesPerMs: 200 },
};
const link = { ...devices.desktop, freeAt: 0, bytes: 0, began: 0 };

const trace = (what) =>
  TRACE && link.began && console.log((performance.now() - link.began).toFixed(0).padStart(8), what);

async function listen(server) {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return server.address().port;
}

/** Puts a port behind the link. Chromium's own throttling would miss the page's worker. */
async function behindLink(port) {
  const relay = createRelay({ noDelay: true }, (browser) => {
    const server = connect({ port, host: "127.0.0.1", noDelay: true });
    let sent = Promise.resolve();
    const inTurn = (act) => (sent = sent.then(act));
    browser.on("close", () => server.destroy()).pipe(server);
    browser.on("data", (data) =>
      trace(
        String(data)
          .split(" ")[1]
          .replace(/.*\/v1/, ""),
      ),
    );
    server.on("data", (data) => {
      const arrives = performance.now() + link.roundTrip;
      link.bytes += data.length;
      // Connections take turns, a few packets at a time.
      for (let at = 0; at < data.length; at += 4000) {
        inTurn(async () => {
          const piece = data.subarray(at, at + 4000);
          if (link.roundTrip > 0) {
            if (arrives > performance.now()) await sleep(arrives - performance.now());
            link.freeAt = Math.max(link.freeAt, arrives) + piece.length / link.bytesPerMs;
            await sleep(Math.max(0, link.freeAt - performance.now()));
          }
          browser.write(piece);
        });
      }
    });
    server.on("close", () => inTurn(() => browser.end()));
    for (const socket of [browser, server]) socket.on("error", () => socket.destroy());
  });
  return `http://127.0.0.1:${await listen(relay)}`;
}

async function startOrigin(dir) {
  const program = process.env.TALLYLAB ?? join(dir, "tallylab");
  if (!process.env.TALLYLAB) execFileSync("go", ["build", "-o", program, "./cmd/tallylab"], { cwd: root });
  const [probe, genesis] = [createServer(), join(dir, "genesis.json")];
  const port = await listen(probe);
  probe.close();
  const flags = ["--history=100", `--http=127.0.0.1:${port}`, `--genesis=${genesis}`];
  const origin = spawn(program, ["origin", ...flags], { stdio: "inherit" });
  process.on("exit", () => origin.kill());
  while (!existsSync(genesis)) await sleep(100);
  return { chain: JSON.parse(readFileSync(genesis)).chain, url: await behindLink(port) };
}

/** Serves a studio's page, and returns its address and its size in gzip. */
async function startStudio(imports, { chain, url }) {
  const contents = `${imports}
    const client = await connect("${chain}", ["${url}"]);
    const show = ({ round }) => (document.getElementById("number").textContent = round);
    const first = show(await client.latest());
    for await (const round of client.watch({ from: first + 1 })) show(round);`;
  const options = { stdin: { contents, resolveDir: root }, bundle: true, minify: true, format: "esm", write: false };
  const body = gzipSync(
    `<!doctype html><p id="number"></p><script type="module">${buildSync(options).outputFiles[0].text}</script>`,
  );
  const server = createServer((request, response) => {
    if (request.url !== "/") return response.writeHead(200, { "Content-Type": "text/plain" }).end("ok");
    if (request.headers["if-none-match"]) return response.writeHead(304).end();
    response.writeHead(200, { "Content-Type": "text/html", "Content-Encoding": "gzip", ETag: '"1"' }).end(body);
  });
  return { address: await behindLink(await listen(server)), size: body.length };
}

/** Runs in the page. A value counts once it is in the document. */
function noteFirstValue() {
  const observer = new MutationObserver(() => {
    if (!/\d/.test(document.getElementById("number")?.textContent ?? "")) return;
    window.report(String(performance.now()));
    observer.disconnect();
  });
  observer.observe(document, { childList: true, subtree: true });
}

/** Speaks Chromium's protocol itself. Playwright would hold each new worker, and have every request reported. */
async function launch() {
  const profile = mkdtempSync(join(dir, "profile-"));
  const flags = [
    "--headless",
    "--no-sandbox",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-extensions",
    "--no-first-run",
  ];
  const child = spawn(
    installed("chromium", "CHROMIUM"),
    [...flags, "--remote-debugging-pipe", `--user-data-dir=${profile}`, "about:blank"],
    { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"] },
  );
  const events = new EventEmitter();
  let [count, rest] = [0, ""];
  child.stdio[4].setEncoding("utf8").on("data", (text) => {
    const messages = (rest + text).split("\0");
    rest = messages.pop();
    for (const { id, method, ...message } of messages.map((one) => JSON.parse(one))) events.emit(id ?? method, message);
  });
  const send = async (method, params, sessionId) => {
    child.stdio[3].write(JSON.stringify({ id: ++count, method, params, sessionId }) + "\0");
    const [{ result, error }] = await once(events, count);
    if (error) throw new Error(`${method}: ${error.message}`);
    return result;
  };
  const { targetId } = (await send("Target.getTargets")).targetInfos.find(({ type }) => type === "page");
  const { sessionId } = await send("Target.attachToTarget", { targetId, flatten: true });
  const close = () => Promise.all([once(child, "exit"), void send("Browser.close")]);
  return { events, send, close, tell: (method, params) => send(method, params, sessionId) };
}

/** Milliseconds of CPU, by where they were spent. */
function cpuOf(processes) {
  const used = {};
  for (const { id, type } of processes.filter(({ id }) => existsSync(`/proc/${id}`))) {
    for (const task of readdirSync(`/proc/${id}/task`)) {
      const read = (file) => readFileSync(`/proc/${id}/task/${task}/${file}`, "utf8");
      const thread =
        task === String(id)
          ? "main thread"
          : read("comm").startsWith("Dedicated")
            ? "worker"
            : "painting, compiling and collecting";
      const kind = type === "renderer" ? thread : "other processes";
      used[kind] = (used[kind] ?? 0) + parseInt(read("schedstat")) / 1e6;
    }
  }
  return used;
}

/** Lets the renderers run for only a share of the time, until a promise settles. Chromium's own way would miss workers. */
async function slowed(processes, slowdown, promise) {
  const signal = (name) =>
    processes
      .filter(({ id, type }) => type === "renderer" && existsSync(`/proc/${id}`))
      .forEach(({ id }) => process.kill(id, name));
  let settled = slowdown === 1;
  const result = promise.finally(() => (settled = true));
  for (let owed = 0; !settled;) {
    const began = performance.now();
    await sleep(3);
    const ran = performance.now() - began;
    signal("SIGSTOP");
    owed += ran * (slowdown - 1);
    await sleep(Math.max(0, owed));
    owed -= performance.now() - began - ran;
    signal("SIGCONT");
  }
  return result;
}

/** A new browser's first visit and its reload, and then the CPU of some rounds. */
async function visit(address, device, rounds) {
  const browser = await launch();
  await browser.tell("Page.enable");
  await browser.tell("Runtime.enable");
  await browser.tell("Runtime.addBinding", { name: "report" });
  await browser.tell("Page.addScriptToEvaluateOnNewDocument", { source: `(${noteFirstValue})()` });
  // The renderer that will be slowed must exist, and a browser that has just started is busy.
  await browser.tell("Page.navigate", { url: new URL("/healthz", address).href });
  await sleep(3000);
  const processes = (await browser.send("SystemInfo.getProcessInfo")).processInfo;
  const time = async (method, params) => {
    Object.assign(link, device, { bytes: 0, began: performance.now() });
    const told = once(browser.events, "Runtime.bindingCalled", { signal: AbortSignal.timeout(60_000) });
    const [[said]] = await slowed(processes, device.slowdown, Promise.all([told, browser.tell(method, params)]));
    trace("the first value");
    const result = { ms: Number(said.params.payload), bytes: link.bytes };
    Object.assign(link, devices.desktop, { began: 0 });
    return result;
  };
  const first = await time("Page.navigate", { url: address });
  await sleep(3000); // the whole page checks the proofs of the keys after its first value
  const reload = await time("Page.reload");
  const each = {};
  if (rounds > 0) {
    await sleep(10_000);
    const [before, bytes] = [cpuOf(processes), link.bytes];
    await sleep(2000 * rounds);
    for (const [kind, used] of Object.entries(cpuOf(processes)))
      each[`ms of CPU, ${kind}`] = (used - before[kind]) / rounds;
    each.bytes = (link.bytes - bytes) / rounds;
  }
  await browser.close();
  return { first, reload, each };
}

function summary(loads) {
  const times = loads.map(({ ms }) => Math.round(ms)).sort((a, b) => a - b);
  return `${times[times.length >> 1]} ms (${times[0]} to ${times.at(-1)}), ${Math.round(loads[0].bytes / 1000)} KB`;
}

const dir = mkdtempSync(join(tmpdir(), "visits-"));
process.on("exit", () => rmSync(dir, { recursive: true }));
const mirror = await startOrigin(dir);
for (const name of SUBJECTS.split(",")) {
  const { path, imports } = subjects[name];
  const { address, size } = path ? { address: mirror.url + path } : await startStudio(imports, mirror);
  console.log(`${name}: ${size ?? (await fetch(address)).headers.get("Content-Length")} bytes in gzip`);
  for (const kind of DEVICES.split(",")) {
    const all = [];
    for (let i = 0; i < VISITS; i++)
      all.push(await visit(address, devices[kind], i === 0 && kind === "desktop" ? ROUNDS : 0));
    console.log(
      `  ${kind}: first value ${summary(all.map(({ first }) => first))}; reload ${summary(all.map(({ reload }) => reload))}`,
    );
    for (const [what, cost] of Object.entries(all[0].each)) console.log(`    a round: ${cost.toFixed(1)} ${what}`);
  }
}
process.exit(0);
