// What the page knows of the beacon. The sections draw themselves from this.
import type { Committee, Info, Progress, Round } from "../../../js/src/index.js";
import { WINDOW } from "../../../js/src/registry/id.js";
import type { BeaconNews, Failure, Known } from "../worker/rounds.js";
import { Verifier } from "./verifier.js";

export interface Beacon {
  /** The mirror, and the hash that the reader gave. Either may be empty. */
  url: string;
  trusted: string;
  /** These are verified. The newest round comes first. */
  info?: Info;
  progress?: Progress;
  committees: Committee[];
  rounds: Round[];
  /** Why no round has come since the last one. */
  trouble?: Failure;
  /** The last false answer. It is never forgotten. */
  lie?: Failure;
  /** Two lineages were certified, so the page has stopped. */
  conflict?: Failure;
}

const KEPT_ROUNDS = 4;

export const fromDisk = !location.protocol.startsWith("http");
export let beacon: Beacon = { url: "", trusted: "", committees: [], rounds: [] };

type Listeners = (() => void)[];
/** `handover` is for a new committee or a conflict, and `news` for anything at all. */
const listeners = { chain: [] as Listeners, handover: [] as Listeners, news: [] as Listeners };
export const on = (event: keyof typeof listeners, listener: () => void) => listeners[event].push(listener);
const announce = (event: keyof typeof listeners) => listeners[event].forEach((listener) => listener());

export const dueAt = ({ genesis }: Info, round: number) => genesis.genesis_unix_ms + round * genesis.period_ms;

/**
 * How long a block lasts, and about when a plan with some closing time can be registered. A block is made one lookahead
 * before its rounds, and the last few of the window are left out, since a claim takes a while to reach one.
 */
export function timesOf({ genesis }: Info, closes: number) {
  const block = genesis.cap * genesis.rounds_per_epoch * genesis.period_ms;
  const opens = closes - genesis.lookahead_ms;
  return { block, opens, lastChance: opens + (WINDOW - 6) * block };
}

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
  } catch {}
}

/** What a worker starts from. Until the lineage has been fetched again, it must require the committee of the last visit. */
export function known(): Known {
  const { info, progress } = beacon;
  const remembered = recall("verified") === info!.chain ? recall("committee") : "";
  return { info: info!, progress, committee: remembered || undefined };
}

function hear(news: BeaconNews): void {
  if ("info" in news) {
    Object.assign(beacon, { info: news.info, trouble: undefined });
    if (recall("verified") !== news.info.chain) remember("committee", "");
    remember("verified", news.info.chain);
    announce("chain");
  } else if ("progress" in news) {
    const grown = news.committees.length > Math.max(1, beacon.committees.length);
    Object.assign(beacon, news);
    remember("committee", news.progress.committee);
    if (grown) announce("handover");
  } else if ("failure" in news && news.failure.code === "conflict") {
    Object.assign(beacon, { conflict: news.failure, committees: [], rounds: [] });
    follower?.stop();
    announce("handover");
  } else if ("round" in news) {
    beacon.rounds = [news.round, ...beacon.rounds].sort((a, b) => b.round - a.round).slice(0, KEPT_ROUNDS);
    if (beacon.rounds[0] === news.round) beacon.trouble = undefined;
  } else {
    beacon.trouble = news.failure;
    if (news.failure.code === "invalid" || news.failure.code === "malformed") beacon.lie = news.failure;
  }
  announce("news");
}

let follower: Verifier | undefined;

export function connect(url: string, trusted: string): void {
  follower?.stop();
  beacon = { url: url.replace(/\/+$/, ""), trusted, committees: [], rounds: [] };
  announce("chain");
  announce("news");
  if (!url) return;
  follower = new Verifier((news) => hear(news as BeaconNews));
  follower
    .run("follow", beacon.url, trusted, { chain: recall("verified"), committee: recall("committee") || undefined })
    .catch(({ message }) => hear({ failure: { code: "unavailable", message } }));
}
