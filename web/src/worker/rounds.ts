import { download, sleep } from "../../../js/src/client/http.js";
import { hasCode } from "../../../js/src/errors.js";
import { Chain, Client, StaleError, TallyglassError } from "../../../js/src/index.js";
import type { ClientOptions, Committee, ErrorCode, Info, Progress, Round, Transcript } from "../../../js/src/index.js";
import type { Report } from "./report.js";
import type { Wait } from "./organise.js";

export interface Failure {
  code: ErrorCode;
  message: string;
  status?: number;
}

/** What follow tells the page. */
export type BeaconNews =
  { info: Info } | { progress: Progress; committees: Committee[] } | { round: Round } | { failure: Failure };

/** What any job tells the page before it ends. */
export type News = BeaconNews | { report: Report } | { wait: Wait } | { clockIsOffBy: number };

export const tell = (news: News) => postMessage(news);

export function failureOf(error: unknown): Failure {
  if (!(error instanceof TallyglassError)) throw error;
  const { code, message, status } = error.failures[0]?.error ?? error;
  return { code, message, status };
}

/**
 * What went wrong at a mirror. Only an answer that is well formed and false is a lie: any proxy on the way can put a page
 * of its own in the answer's place.
 */
export function mirrorsFailure(error: unknown): Failure {
  const failure = failureOf(error);
  // A stamp for another ID does not even fit, but it came inside a well-formed answer.
  if (/^(a|the) stamp (has|is cut)/.test(failure.message) && failure.code === "malformed")
    return { ...failure, code: "invalid" };
  if (failure.code === "malformed") {
    return { code: "unavailable", message: "what came is not the beacon’s answer, and may be a maintenance page" };
  }
  const isBrowsersText = failure.code === "unavailable" && failure.status === undefined;
  return isBrowsersText ? { ...failure, message: "no whole answer came" } : failure;
}

export const page = { hidden: false };

/**
 * The options of a client that waits for rounds. A browser has six connections for a mirror, which all its tabs share,
 * so a hidden one must hold no stream.
 */
export const waiting: ClientOptions = {
  onFailure: ({ error }) => tell({ failure: mirrorsFailure(error) }),
  hidden: () => page.hidden,
};

/** What follow has verified. */
export interface Known {
  info: Info;
  progress?: Progress;
  /** The hash of the newest committee that any visit has verified. */
  committee?: string;
}

export const restore = ({ info, progress }: Known) => Chain.restore(JSON.stringify(info), info.chain, progress);

/** What earlier visits have learned of one chain's lineage. */
export interface Remembered {
  /** The hash of the newest committee. */
  newest?: string;
  all: Pick<Committee, "hash" | "firstRound">[];
  conflict?: Failure;
}

/** What the page verified on earlier visits: the last genesis, by its hash, and the lineage of each chain. */
export interface Earlier {
  chain: string;
  lineages: Record<string, Remembered | undefined>;
}

async function fetchChain(url: string, trusted: string, verifiedBefore: string): Promise<Chain> {
  for (let pause = 1000; ; pause = Math.min(2 * pause, 15_000)) {
    try {
      const body = await download(fetch, { url: `${url}/v1/info`, signal: new AbortController().signal }, 2 << 20);
      const claimed = /"chain"\s*:\s*"([0-9a-f]{64})"/.exec(new TextDecoder().decode(body))?.[1];
      const hash = trusted || (claimed ?? "00".repeat(32));
      return hash === verifiedBefore ? Chain.restore(body, hash) : Chain.verify(body, hash);
    } catch (error) {
      tell({ failure: mirrorsFailure(error) });
    }
    await sleep(pause);
  }
}

/**
 * The newest round that a mirror has, current or not. One of an earlier release will not say which that is
 * while it is cut off from the beacon, but still serves rounds by number, so it is found by bisection.
 */
async function newestHeld(client: Client, known: number): Promise<Round | undefined> {
  try {
    return await client.latest();
  } catch (error) {
    if (error instanceof StaleError) return error.round;
    if (hasCode(error, "conflict")) throw error;
    if (failureOf(error).status !== 503) return undefined;
  }
  let newest: Round | undefined;
  for (let [held, lacking, step] = [known, client.roundAt() + 1, 4]; held + 1 < lacking; step *= 4) {
    const number = Math.max(lacking - step, Math.floor((held + lacking) / 2));
    const round = await client.get(number).catch(() => undefined);
    if (round) [newest, held] = [round, number];
    else lacking = number;
  }
  return newest;
}

/** A page that is further behind than this, after a sleep or a halt, skips to the newest round. */
const MOST_BEHIND = 10_000;
const EARLIER_ROUNDS = 3;

/** A mirror that does not give the changes of members is asked again after this long. */
const ASK_FOR_CHANGES_EVERY = 30_000;

/**
 * Returns a function that tells the page of any committees that are new. Their changes are ten times the size of what
 * rounds need, so they are fetched afterwards, and told when they come.
 */
function committeeTeller(client: Client): () => void {
  let [told, asking, askedAt] = ["", false, 0];
  return function update() {
    const { committees, progress } = client.chain;
    const named = committees.filter(({ members }) => members).length;
    const state = `${named} of ${committees.length}`;
    if (state !== told) tell({ progress, committees });
    told = state;
    if (named === committees.length || asking || Date.now() - askedAt < ASK_FOR_CHANGES_EVERY) return;
    asking = true;
    client
      .lookahead()
      .catch(() => (askedAt = Date.now()))
      .finally(() => {
        asking = false;
        update();
      });
  };
}

/** Follows a mirror for good. With no trusted hash, it takes the mirror's word for which chain that is. */
export async function follow(url: string, trusted: string, earlier: Earlier): Promise<void> {
  const chain = await fetchChain(url, trusted, earlier.chain);
  tell({ info: chain.info });
  const client = new Client(chain, [url], {
    ...waiting,
    committee: earlier.lineages[chain.hash]?.newest,
  });
  await watch(client).catch((error) => tell({ failure: mirrorsFailure(error) })); // only a conflict ends it
}

async function watch(client: Client): Promise<never> {
  const { chain } = client;
  const tellCommittees = committeeTeller(client);
  const show = (round: Round) => {
    tellCommittees();
    tell({ round });
    return round.round;
  };

  let last = 0;
  while (last === 0) {
    const first = Date.now() < +chain.due(1) ? await client.wait(1) : await newestHeld(client, 0);
    if (first) last = show(first);
    else await sleep(1000);
  }
  for (let number = Math.max(1, last - EARLIER_ROUNDS); number < last; number++)
    client.get(number).then(show, () => {});
  for (;;) {
    last = show(await client.wait(last + 1));
    if (Date.now() - +chain.due(last + 1) < MOST_BEHIND) continue;
    const newest = await newestHeld(client, last);
    if (newest && newest.round > last) last = show(newest);
    await sleep(500); // or a mirror that is copying years of history would keep a core busy
  }
}

export type Found =
  { round: Round | Transcript; members?: readonly string[]; withoutDealers?: Failure } | { failure: Failure };

export async function lookUp(url: string, known: Known, number: number): Promise<Found> {
  const client = new Client(restore(known), [url], { committee: known.committee });
  let round: Round | undefined;
  try {
    round = await client.get(number);
    return { round: await client.transcript(number), members: client.chain.committeeOf(number).members };
  } catch (error) {
    return round ? { round, withoutDealers: mirrorsFailure(error) } : { failure: mirrorsFailure(error) };
  }
}
