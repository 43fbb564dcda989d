// A stand-in for a mirror of a made-up chain, which serves each round at its due time.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { answerOfLineage } from "../lineage.js";
import { streamOf } from "../stream.js";

/** Runs lab/fake/documents with some flags. */
export function makeDocuments(flags) {
  const cwd = fileURLToPath(new URL("../../..", import.meta.url));
  const args = Object.entries(flags).map(([name, value]) => `-${name}=${value}`);
  return JSON.parse(execFileSync("go", ["run", "./lab/fake/documents", ...args], { cwd, maxBuffer: 1 << 30 }));
}

/** Serves documents by a clock that is so far ahead of the real one that round `from` is due in `lead` ms. */
export async function serve(documents, { from, lead }) {
  const { chain, genesis } = JSON.parse(documents["/v1/info"]);
  const ahead = genesis.genesis_unix_ms + from * genesis.period_ms - (Date.now() + lead);
  const elapsed = () => Date.now() + ahead - genesis.genesis_unix_ms;
  const newestSeal = Object.keys(documents)
    .filter((path) => path.endsWith("/seal"))
    .sort((a, b) => a.split("/")[3] - b.split("/")[3])
    .at(-1);
  const committee = newestSeal && JSON.parse(documents[newestSeal]).pin.slice(80, 144);

  const server = createServer(async (request, response) => {
    const { pathname, searchParams } = new URL(request.url, "http://mirror");
    const path = pathname.replace(`/chains/${chain}`, "").replace("latest", Math.floor(elapsed() / genesis.period_ms));
    if (path === "/v1/lineage") return response.end(answerOfLineage(documents.handovers, searchParams));
    if (path === "/v1/stream") {
      const roundOf = (round) => round * genesis.period_ms <= elapsed() && documents[`/v1/rounds/${round}`];
      const pause = () => sleep(5, undefined, { ref: false });
      const pieces = streamOf(searchParams, genesis.period_ms, roundOf, pause, {
        rounds: genesis.cap * genesis.rounds_per_epoch,
        seal: (height) => JSON.parse(documents[`/v1/epochs/${(height - 1) * genesis.cap}/seal`] ?? "null"),
        committee: () => committee,
      });
      return pipeline(pieces, response).catch(() => {});
    }
    const round = Number(/^\/v1\/rounds\/(\d+)$/.exec(path)?.[1]);
    if (round) await sleep(Math.max(0, round * genesis.period_ms - elapsed()), undefined, { ref: false });
    response.writeHead(path in documents ? 200 : 404).end(documents[path]);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  server.unref();
  return { chain, url: `http://127.0.0.1:${server.address().port}`, ahead };
}

/**
 * A mirror of 120 members, for the benchmarks. ROUNDS says how many to watch, and HANDOVERS how many blocks end with
 * a handover. The watch crosses the last of those. DOCUMENTS names a saved output of lab/fake/documents.
 */
export async function startMirror(extra = {}) {
  const { ROUNDS = 125, HANDOVERS: handovers = 0, DOCUMENTS } = process.env;
  const [from, rounds] = [Math.max(1, 30 * handovers - 9), Number(ROUNDS)];
  const documents = DOCUMENTS ? JSON.parse(readFileSync(DOCUMENTS)) : makeDocuments({ handovers, from, rounds });
  return { ...(await serve({ ...documents, ...extra }, { from, lead: 20_000 })), from, rounds };
}
