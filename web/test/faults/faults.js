// npm run bench:faults -- [--old=JS_FOLDER] [--nginx] [SCENARIO...]
//
// Runs the TypeScript client in Node, Chromium and Firefox at once, against a devnet whose mirrors fail, and prints how
// late its rounds were. It fails if any round was wrong, missing or out of order. It needs Go and openssl. With --old, the
// client of another checkout, built with `npm run build`, meets the same faults beside this one.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs, promisify } from "node:util";
import { buildSync } from "esbuild";
import { startDevnet } from "../../../js/test/live/devnet.js";
import { inThisOrder } from "../../../js/test/order.js";
import { launch, launchFirefox } from "../browser.js";
import { makeCertificate, startCounters, startHostile, startMirror } from "./mirrors.js";

const options = { old: { type: "string" }, nginx: { type: "boolean" } };
const { values: flags, positionals } = parseArgs({ options, allowPositionals: true });
const here = fileURLToPath(new URL(".", import.meta.url));
const net = await startDevnet("--members=7");
const due = (round) => net.genesis_unix_ms + round * net.period_ms;
const roundNow = () => Math.floor((Date.now() - net.genesis_unix_ms) / net.period_ms);
const before = (round) => sleep(due(round) - 20 - Date.now());

/** Each begins just before a round, at the first mirror of every client. `from` says where its figures begin. */
const scenarios = {
  health: {},
  dies: { fault: ([first]) => first.signal("SIGKILL") },
  hangs: { fault: ([first]) => first.signal("SIGSTOP") },
  lies: {
    hostile: true,
    fault: ([first]) => (first.tamper = (text) => text.replace(/(?<="randomness":"|^id: \d+\ndata: ..)..../m, "0000")),
  },
  "holds-back": { hostile: true, fault: ([first]) => (first.tamper = (text) => sleep(1500, text)) },
  "late-then-dies": {
    rounds: 12,
    from: 6,
    async fault([first], round) {
      for (const late of [round, round + 2, round + 4]) {
        await before(late);
        net.nodes.slice(0, 3).forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
        await sleep(2400);
        net.nodes.slice(0, 3).forEach(({ pid }) => process.kill(pid, "SIGCONT"));
      }
      await before(round + 7);
      first.signal("SIGKILL");
    },
  },
  restarts: {
    rounds: 12,
    async fault(mirrors) {
      for (const mirror of mirrors) await mirror.restart().then(() => sleep(4500));
    },
  },
  "fast-clock-hangs": { skew: 10_000, fault: ([first]) => first.signal("SIGSTOP") },
  "slow-clock-hangs": { skew: -15_000, fault: ([first]) => first.signal("SIGSTOP") },
};

/** One script that runs in Node and in browsers. */
function bundle(folder) {
  const contents = `
    import { Client } from ${JSON.stringify(resolve(folder, "dist/index.js"))};
    import { read } from "./reader.js";
    globalThis.read = (task) => read(Client, task);`;
  return buildSync({ stdin: { contents, resolveDir: here }, bundle: true, write: false }).outputFiles[0].text;
}

/** Each client is a process, or a browser's context, so that it has connections of its own. */
async function inNode({ name }, task) {
  const program = `require(${JSON.stringify(join(net.dir, `${name}.cjs`))});
    const handshakes = [];
    require("diagnostics_channel").subscribe("undici:client:connected", () => handshakes.push(Date.now()));
    read(${JSON.stringify(task)}).then((record) => console.log(JSON.stringify({ ...record, handshakes })));`;
  const env = { ...process.env, NODE_EXTRA_CA_CERTS: net.cert };
  return JSON.parse((await promisify(execFile)(process.execPath, ["-e", program], { env })).stdout);
}

const inBrowser = (browser) => async (version, task) => {
  const context = await browser.newContext({ ignoreHTTPSErrors: true });
  const page = await context.newPage();
  await page.goto(`${net.nodes[0].url}/healthz`); // any other origin than the mirrors'
  await page.evaluate(`${version.script}; undefined`);
  return page.evaluate((task) => window.read(task), task).finally(() => context.close());
};

async function check({ rounds, reads }) {
  rounds.forEach(({ round }, i) => assert.equal(round, rounds[0].round + i));
  const values = new Map();
  for (const { round, randomness } of [...rounds, ...reads]) {
    if (!values.has(round)) values.set(round, await (await fetch(`${net.nodes[0].url}/v1/rounds/${round}`)).json());
    assert.equal(randomness, values.get(round).randomness);
  }
}

async function play(name, { fault, hostile, skew, rounds = 6, from = 0 }) {
  const mirrors = await Promise.all([0, 1, 2, 3].map((i) => startMirror(net, `mirror-${i}`, flags.nginx)));
  if (hostile) mirrors.unshift(await startHostile(net));
  try {
    await sleep(2000);
    const [urls, round] = [mirrors.map(({ url }) => url), roundNow() + 9];
    const runs = Object.entries(platforms).flatMap(([platform, run]) =>
      versions.map(async (version) => {
        const task = { chain: net.chain, urls: version.arrange(urls), until: round + rounds, skew };
        return { who: `${platform} ${version.name}`, record: await run(version, task) };
      }),
    );
    const [results] = await Promise.all([Promise.all(runs), before(round).then(() => fault?.(mirrors, round))]);
    for (const { who, record } of results) {
      await check(record);
      const lags = record.rounds.filter((got) => got.round >= round + from).map(({ lag }) => lag);
      const reads = record.reads.filter(({ at }) => at > due(round) - 500).map(({ took }) => took);
      const handshakes = record.handshakes?.filter((at) => at > due(round) - 500).length ?? "-";
      const figures = `slowest read ${Math.max(...reads)}, failed ${record.failed}, handshakes ${handshakes}`;
      console.log(`${name}, ${who}: worst lag ${Math.max(...lags)}, ${figures}, lags ${lags.join(" ")}`);
    }
  } finally {
    mirrors.forEach((mirror) => mirror.stop());
  }
}

async function countHandshakes() {
  for (const delay of [0, 1000, 2000]) {
    const runs = versions.map(async (version) => {
      const counters = await startCounters(net, 8, delay);
      const record = await inNode(version, { chain: net.chain, urls: counters.urls, until: roundNow() + 7 });
      await check(record);
      const [all, end] = [counters.handshakes, record.rounds.at(-1).at];
      const figures = `${all.filter((at) => at < end).length}, and ${all.filter((at) => at >= end).length} as it ended`;
      console.log(`start, node ${version.name}: handshakes of ${delay} ms each at 8 mirrors: ${figures}`);
    });
    await Promise.all(runs);
  }
}

const versions = [{ name: "new", script: bundle(join(here, "../../../js")), arrange: inThisOrder }];
if (flags.old) versions.push({ name: "old", script: bundle(flags.old), arrange: (urls) => urls });
for (const { name, script } of versions) writeFileSync(join(net.dir, `${name}.cjs`), script);
const browsers = await Promise.all([launch(), launchFirefox()]);
const platforms = { node: inNode, chromium: inBrowser(browsers[0]), firefox: inBrowser(browsers[1]) };
makeCertificate(net);
try {
  for (const name of positionals.length > 0 ? positionals : ["start", ...Object.keys(scenarios)]) {
    await (name === "start" ? countHandshakes() : play(name, scenarios[name]));
  }
} finally {
  await Promise.all([...browsers.map((browser) => browser.close()), net.stop()]);
}
