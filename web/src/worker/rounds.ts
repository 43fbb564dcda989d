import { checkFounders } from "../../../js/src/beacon/chain.js";
import { trustedHash } from "../../../js/src/beacon/genesis.js";
import { BaseClient } from "../../../js/src/client/client.js";
import { sleep } from "../../../js/src/client/http.js";
import { hasCode } from "../../../js/src/errors.js";
import { Chain, Client, StaleError, TallyglassError } from "../../../js/src/index.js";
import type { ClientOptions, Committee, ErrorCode, Info, Progress, Round, Transcript } from "../../../js/src/index.js";
import { inSlices } from "../../../js/src/steps.js";
import { readChain } from "../../../js/src/watch.js";
import { downloadGenesis } from "./genesis.js";
import type { Report } from "./report.js";
import type { Wait } from "./organise.js";

export interface Failure {
  code: ErrorCode;
  message: string;
  status?: number;
}

/** A genesis without its members. */
export interface Schedule {
  chain: string;
  genesis: Omit<Info["genesis"], "members">;
}

/** What follow tells the page. */
export type BeaconNews =
  | { schedule: Schedule }
  | { info: Info }
  | { proved: string }
  | { disproved: Failure }
  | { progress: Progress; committees: Committee[] }
  | { round: Round }
  | { failure: Failure };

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

/** Where a follower begins. */
export interface Start {
  url: string;
  /** With no hash, it takes the mirror's word for which chain that is. */
  trusted: string;
  earlier: Earlier;
  /** That of the genesis, and what the page got there while this worker was starting. */
  path: string;
  body?: Uint8Array;
}

/** Asks for a genesis until one passes. */
async function fetchGenesis<T>(address: string, verify: (body: Uint8Array) => T, first?: Uint8Array): Promise<T> {
  for (let pause = 1000; ; [pause, first] = [Math.min(2 * pause, 15_000), undefined]) {
    try {
      return verify(first ?? (await downloadGenesis(address)));
    } catch (error) {
      tell({ failure: mirrorsFailure(error) });
    }
    await sleep(pause);
  }
}

async function connect({ url, trusted, earlier, path, body }: Start): Promise<Client> {
  const verify = (body: Uint8Array) => {
    const claimed = /"chain"\s*:\s*"([0-9a-f]{64})"/.exec(new TextDecoder().decode(body))?.[1];
    return readChain(body, trustedHash(trusted || (claimed ?? "00".repeat(32))));
  };
  const chain = await fetchGenesis(url + path, verify, body);
  const { members: _, ...genesis } = chain.info.genesis;
  tell({ schedule: { chain: chain.hash, genesis } });
  return new BaseClient(chain, [url], { ...waiting, committee: earlier.lineages[chain.hash]?.newest });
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
    if (named === 0 || named === committees.length || asking || Date.now() - askedAt < ASK_FOR_CHANGES_EVERY) return;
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

/** Only a conflict ends a watch. */
const tellEnd = (error: unknown) => tell({ failure: mirrorsFailure(error) });

/** Follows a mirror's rounds for good. */
export async function followRounds(start: Start): Promise<void> {
  const client = await connect(start);
  await watch(client, committeeTeller(client)).catch(tellEnd);
}

/** For how long the whole genesis leaves the connection to the first round. */
const HEAD_START = 2000;

/** The same, and tells the whole genesis too. That is eight times the size of a brief one, so a round may go first. */
export async function follow(start: Start): Promise<void> {
  const client = await connect(start);
  const { hash, lineage } = client.chain;
  const tellCommittees = committeeTeller(client);
  const shown = new Promise<void>((resolve) => watch(client, () => resolve(tellCommittees())).catch(tellEnd));
  let { params } = lineage;
  if (params.founders.length === 0) {
    await Promise.race([shown, sleep(HEAD_START)]);
    const whole = await fetchGenesis(`${start.url}/v1/info`, (body) => Chain.restore(body, hash).lineage);
    ({ params, rosters: lineage.rosters } = whole);
    void shown.then(tellCommittees);
  }
  tell({ info: params.info });
  if (hash === start.earlier.chain) return;
  // The hash binds the keys, and members run no chain whose proofs are false. So nothing needs to wait for this.
  await inSlices(checkFounders(params)).then(
    () => tell({ proved: hash }),
    (error) => tell({ disproved: mirrorsFailure(error) }),
  );
}

async function watch(client: Client, beforeRound: () => void): Promise<never> {
  const { chain } = client;
  const show = (round: Round) => {
    beforeRound();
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
