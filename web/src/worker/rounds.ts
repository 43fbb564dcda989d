import { download, sleep } from "../../../clients/js/src/client/http.js";
import { Chain, Client, StaleError, TallyglassError } from "../../../clients/js/src/index.js";
import type { ErrorCode, Info, Round, Transcript } from "../../../clients/js/src/index.js";

export interface Failure {
  code: ErrorCode;
  message: string;
}

/** What follow tells the page. */
export type News = { info: Info } | { round: Round } | { failure: Failure };

const tell = (news: News) => postMessage(news);

export function failureOf(error: unknown): Failure {
  if (!(error instanceof TallyglassError)) throw error;
  const { code, message } = error.failures[0]?.error ?? error;
  return { code, message };
}

/** For a genesis that follow has verified. */
export const restore = (info: Info) => Chain.restore(JSON.stringify(info), info.chain);

async function fetchChain(url: string, trusted: string, verifiedBefore: string): Promise<Chain> {
  for (let pause = 1000; ; pause = Math.min(2 * pause, 15_000)) {
    try {
      const request = { url: `${url}/v1/info`, limit: 2 << 20, allowed: 30_000, signal: new AbortController().signal };
      const body = await download(fetch, request);
      const claimed = /"chain"\s*:\s*"([0-9a-f]{64})"/.exec(new TextDecoder().decode(body))?.[1];
      const hash = trusted || (claimed ?? "00".repeat(32));
      return hash === verifiedBefore ? Chain.restore(body, hash) : Chain.verify(body, hash);
    } catch (error) {
      tell({ failure: failureOf(error) });
    }
    await sleep(pause);
  }
}

/** A page that is further behind than this, after a sleep or a halt, skips to the newest round. */
const MOST_BEHIND = 10_000;

/** Follows a mirror for good. With no trusted hash, it takes the mirror's word for which chain that is. */
export async function follow(url: string, trusted: string, verifiedBefore: string): Promise<never> {
  const chain = await fetchChain(url, trusted, verifiedBefore);
  tell({ info: chain.info });
  const client = new Client(chain, [url], { onFailure: ({ error }) => tell({ failure: failureOf(error) }) });
  const latest = () => client.latest().catch((error) => (error instanceof StaleError ? error.round : undefined));
  for (let round: Round | undefined; ;) {
    const next = (round?.round ?? 0) + 1;
    const newest = !round || Date.now() - +chain.due(next) > MOST_BEHIND ? await latest() : undefined;
    if (newest && newest.round >= next) round = newest;
    else if (round || Date.now() < +chain.due(1)) round = await client.wait(next);
    else await sleep(1000);
    if (round) tell({ round });
  }
}

export type Found = { round: Round | Transcript; withoutDealers?: Failure } | { failure: Failure };

export async function lookUp(url: string, info: Info, number: number): Promise<Found> {
  const client = new Client(restore(info), [url]);
  let round: Round | undefined;
  try {
    round = await client.get(number);
    return { round: await client.transcript(number) };
  } catch (error) {
    return round ? { round, withoutDealers: failureOf(error) } : { failure: failureOf(error) };
  }
}
