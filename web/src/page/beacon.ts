// What the page knows of the beacon. The sections draw themselves from this.
import { lookaheadOf } from "../../../js/src/beacon/chain.js";
import { BRIEF_PATH } from "../../../js/src/beacon/genesis.js";
import type { Committee, Info, Progress, Round } from "../../../js/src/index.js";
import { earliestAfter, WINDOW } from "../../../js/src/registry/id.js";
import { downloadGenesis } from "../worker/genesis.js";
import type { BeaconNews, Earlier, Failure, Known, Remembered, Schedule } from "../worker/rounds.js";
import { closingOf, isAtDraw } from "./address.js";
import { Verifier } from "./verifier.js";

export interface Beacon {
  /** The mirror, and the hash that the reader gave. Either may be empty. */
  url: string;
  trusted: string;
  /** These are verified. The schedule is known before any other, and the newest round comes first. */
  schedule?: Schedule;
  info?: Info;
  progress?: Progress;
  committees: Committee[];
  rounds: Round[];
  /** When the newest round came, by performance.now(), and whether an older one had come before it. */
  arrival?: { at: number; isNext: boolean };
  /** Why no round has come since the last one. */
  trouble?: Failure;
  /** The last false answer. It is never forgotten. */
  lie?: Failure;
  /** Two lineages were certified, so the page has stopped, on this visit or an earlier one. */
  conflict?: Failure;
}

const KEPT_ROUNDS = 4;

export const fromDisk = !location.protocol.startsWith("http");
export let beacon: Beacon = { url: "", trusted: "", committees: [], rounds: [] };

type Listeners = (() => void)[];
/** `handover` is for a new committee or a conflict, `committees` also for their changes, and `news` for anything at all. */
const listeners = {
  chain: [] as Listeners,
  handover: [] as Listeners,
  committees: [] as Listeners,
  news: [] as Listeners,
};
export const on = (event: keyof typeof listeners, listener: () => void) => listeners[event].push(listener);
const announce = (event: keyof typeof listeners) => listeners[event].forEach((listener) => listener());

export const dueAt = ({ genesis }: Schedule, round: number) => genesis.genesis_unix_ms + round * genesis.period_ms;

/**
 * How long a block lasts, and about when a plan with some closing time can be registered. A block is made one lookahead
 * before its rounds, and the last few of the window are left out, since a claim takes a while to reach one.
 */
export function timesOf(info: Info, closes: number) {
  const { genesis } = info;
  const block = genesis.cap * genesis.rounds_per_epoch * genesis.period_ms;
  const opens = closes - lookaheadOf(info, beacon.committees);
  return { block, opens, lastChance: opens + (WINDOW - 6) * block };
}

/** The soonest that an ID can be drawn, if its plan waits so many rounds. */
export const earliestDraw = (info: Info, id: string, wait = 0) =>
  dueAt(info, earliestAfter(info, closingOf(id)) + wait);

/** The clock, unless the beacon has shown that it is slow. */
export const now = () => Math.max(Date.now(), beacon.rounds[0] ? Date.parse(beacon.rounds[0].due) : 0);

/** The committee of the newest round shown. A later one may be known already. */
export const sitting = () =>
  beacon.committees.findLast(({ firstRound }) => firstRound <= (beacon.rounds[0]?.round ?? 1));

// Storage may be forbidden, and the page works without it.
export function recall(key: string): string {
  try {
    return localStorage.getItem(`tallyglass.${key}`) ?? "";
  } catch {
    return "";
  }
}

export function remember(key: string, value: string): void {
  try {
    localStorage.setItem(`tallyglass.${key}`, value);
  } catch {
    // The page works without storage.
  }
}

function lineages(): Earlier["lineages"] {
  try {
    return JSON.parse(recall("lineages"));
  } catch {
    // An older page kept only the newest committee of the last chain.
    return recall("committee") ? { [recall("verified")]: { newest: recall("committee"), all: [] } } : {};
  }
}

export const remembered = (chain: string): Remembered => lineages()[chain] ?? { all: [] };

function learn(chain: string, lesson: Partial<Remembered>): void {
  remember("lineages", JSON.stringify({ ...lineages(), [chain]: { ...remembered(chain), ...lesson } }));
}

/** What a worker starts from. Until the lineage has been fetched again, it must require the committee of the last visit. */
export function known(): Known {
  const { info, progress } = beacon;
  return { info: info!, progress, committee: remembered(info!.chain).newest };
}

/** Whether there is a mirror that has neither given its genesis and lineage yet, nor failed. */
export const isComparing = () =>
  !!beacon.url && !(beacon.info && beacon.progress) && !beacon.trouble && !beacon.conflict;

function hear(news: BeaconNews): void {
  if ("schedule" in news) {
    const { chain } = news.schedule;
    Object.assign(beacon, news, { trouble: undefined, conflict: remembered(chain).conflict });
    if (beacon.conflict) follower?.stop();
    learn(chain, {}); // before the line below can part an older page's committee from its chain
    remember("verified", chain);
    announce("chain");
  } else if ("info" in news) {
    beacon.info = news.info;
    announce("chain");
  } else if ("proved" in news) {
    remember("proved", news.proved);
  } else if ("disproved" in news) {
    follower?.stop();
    const { url, trusted } = beacon;
    beacon = { url, trusted, committees: [], rounds: [], trouble: news.disproved, lie: news.disproved };
    announce("chain");
  } else if ("progress" in news) {
    const grown = news.committees.length > Math.max(1, beacon.committees.length);
    Object.assign(beacon, news);
    // Another tab may have learned more, or another lineage, and this one must not undo that.
    const { newest } = remembered(beacon.schedule!.chain);
    const all = news.committees.map(({ hash, firstRound }) => ({ hash, firstRound }));
    if (!newest || all.some(({ hash }) => hash === newest))
      learn(beacon.schedule!.chain, { newest: news.progress.committee, all });
    if (grown) announce("handover");
    announce("committees");
  } else if ("failure" in news && news.failure.code === "conflict") {
    learn(beacon.schedule!.chain, { conflict: news.failure });
    return stopFor(news.failure);
  } else if ("round" in news) {
    beacon.rounds = [news.round, ...beacon.rounds].sort((a, b) => b.round - a.round).slice(0, KEPT_ROUNDS);
    const arrival = { at: performance.now(), isNext: beacon.rounds.length > 1 };
    if (beacon.rounds[0] === news.round) Object.assign(beacon, { trouble: undefined, arrival });
  } else {
    beacon.trouble = news.failure;
    if (news.failure.code === "invalid") beacon.lie = news.failure;
  }
  announce("news");
}

let follower: Verifier | undefined;

// A conflict that another tab has found stops this one too, whose own mirror may never show it.
addEventListener("storage", () => {
  const { conflict } = remembered(beacon.schedule?.chain ?? beacon.trusted);
  if (conflict && !beacon.conflict) stopFor(conflict);
});

function stopFor(conflict: Failure): void {
  Object.assign(beacon, { conflict, committees: [], rounds: [] });
  follower?.stop();
  announce("handover");
  announce("news");
}

export function connect(url: string, trusted: string, { roundsAlone = false } = {}): void {
  follower?.stop();
  beacon = { url: url.replace(/\/+$/, ""), trusted, committees: [], rounds: [] };
  beacon.conflict = remembered(trusted).conflict;
  announce("chain");
  announce("news");
  if (!url) return;
  const verifier = (follower = new Verifier((news) => hear(news as BeaconNews)));
  // A draw's address shows no live rounds, and a saved copy may be newer than its mirror.
  const path = isAtDraw() || fromDisk ? "/v1/info" : BRIEF_PATH;
  const start = { url: beacon.url, trusted, path, earlier: { chain: recall("proved"), lineages: lineages() } };
  // A worker takes about as long to start as the genesis to come. If this fails, the worker asks again and says why.
  const asked = downloadGenesis(start.url + path).catch(() => undefined);
  asked
    .then((body) => verifier.run(roundsAlone ? "followRounds" : "follow", { ...start, body: body?.slice() }))
    .catch(({ message }) => hear({ failure: { code: "unavailable", message } }));
}
