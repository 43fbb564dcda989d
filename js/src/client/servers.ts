// A client's servers, and its reads, which are all requests but those of its streams.
import { type ErrorCode, isLack, type ServerFailure, TallyglassError } from "../errors.js";
import { Driver } from "./driver.js";
import type { Role } from "./hearing.js";
import { afterListening, download, isLookUp, openStream, orAbort, type Request, Silence, tooSlow } from "./http.js";
import { Lines, type Outcome, type Turn } from "./lines.js";

export interface ClientOptions {
  /** Sends the requests, in place of the global fetch, or in Node that of undici. */
  fetch?: typeof fetch;
  /** The judge of which round is current, in place of Date.now. */
  now?: () => number;
  /** Hears of each server's failures, even those that another server made up for. */
  onFailure?: (failure: ServerFailure) => void;
  /**
   * The hash of a committee that you have verified before: chain.progress.committee. No round is accepted until the
   * lineage holds it, so the keys of earlier committees can forge no later round.
   */
  // This gain has no figure. There is none by default, because a first run knows no committee. Give one whenever you
  // have one. See journal/lineage.md.
  committee?: string;
  /**
   * Has every call of a client that is late wait until so many servers have confirmed its answer. A majority is over half
   * of them, or the pinned one. onFailure hears of the others meanwhile, with the code unconfirmed.
   */
  // Retired keys can then forge nothing unless their thief runs that many of the servers. It is off because rounds would
  // stop whenever too many were dead. Turn it on if that costs you less than the risk. See journal/clients-hearing.md.
  confirmations?: number | "majority";
  /**
   * One of the URLs, whose server you trust. It is asked first, a full mirror does not close its stream first, and its
   * confirmation counts for a majority's.
   */
  // This gain has no figure. There is none by default, because only the user knows whom to trust. Pin a mirror that
  // you run. See journal/following.md.
  pinned?: string;
  /** Whether nobody is looking, in place of document.hidden, which a worker lacks. The client then holds no stream. */
  hidden?: () => boolean;
}

/** @internal What sends the requests of a client that was given no fetch, if not the global one. */
export const transport: { fetch?: typeof fetch } = {};

/** Fetches a path of the chain, of at most limit bytes, from one server. */
export type Get = ((path: string, limit: number) => Promise<Uint8Array>) & { mirror: number };

/** One thing that any server could answer. */
export interface Query<T> {
  what: string;
  path: string;
  /** The most bytes that the answer may have. */
  limit: number;
  /** Makes the cheap checks of an answer before verify makes the costly ones. It may ask the same server for more. */
  screen?(body: Uint8Array, get: Get): Promise<void>;
  verify(body: Uint8Array): T;
  /**
   * Picks the denials that are probably the true answer, such as "not yet" of a future round, and so no server's fault.
   * After any other denial every server is asked, and waited for, since that one may lie or be stuck.
   */
  plausible?(error: TallyglassError): boolean;
  /**
   * How many plausible denials are believed. By default, servers are asked in turn while the retries last. Silent ones
   * are waited for only if it is "all". A "not-yet" is always put to every server, since the clock may be slow.
   */
  opinions?: number | "all";
  /** Hears of each denial after which the read waits for every server. */
  onDenial?(): void;
  /** The client has no round yet, or may be gone after this query, so it may soon ask all servers at once. */
  hurried?: boolean;
  /** The genesis teaches no patience, or liars that gave it slowly would slow the first read. */
  isGenesis?: boolean;
}

// Times are in milliseconds.
/** How long a read usually waits for a server before it asks a second. */
const HEDGE = 250;
/**
 * How long after its call a read goes to every server, whatever else has happened. Of the promised 5 s, that leaves a
 * good server enough for a handshake, the answer and a seal.
 */
const OVERDUE = 2000;
/** How long a new client allows for slow handshakes, and how long it counts that two servers were slow together. */
const [STARTING, SLOWNESS_LASTS] = [10_000, 30_000];
/** How long silent servers may hold up a plausible refusal. */
const REFUSAL_WAIT = 900;
/** How long they may hold up the denial of a round that is not due, once all have been asked. */
const EARLY_WAIT = 700;

/** A request that only saves time, or gets a second opinion, costs this much credit. Each read earns 1. */
const PRICE = 10;
/** A client that has spent no credit for this long can afford two such requests again. */
const CALM = 1000;

/** When servers fail in different ways, the first of these names the whole. */
const TELLING: ErrorCode[] = [
  "stale",
  "not-yet",
  "overdue",
  "invalid",
  "malformed",
  "wrong-chain",
  "unknown",
  "unavailable",
];

/** Untrusted servers, of which the first to give a verified answer wins. They are known by their place in `urls`. */
export class Servers {
  /** Without passwords, since errors name them. */
  readonly urls: readonly string[];
  readonly driver: Driver;
  readonly role: Role;
  readonly now: () => number;
  readonly hidden: () => boolean;
  /** By server, where its requests go. */
  readonly #bases: Pick<Request, "url" | "authorization">[];
  readonly #options: ClientOptions;
  /** How long a read waits before it asks a second server, in place of HEDGE, and until when that holds. */
  #patience?: number;
  #patientUntil?: number;
  readonly #lines: Lines;
  readonly #mostCredit: number;
  #credit: number;
  #spentAt = 0;

  constructor(hash: string, urls: readonly string[], options: ClientOptions) {
    const listed = listOf(urls, options.pinned);
    this.urls = listed.map(redacted);
    // The URL names the chain, so that no cache can answer with another's rounds.
    this.#bases = listed.map((url) => withoutCredentials(`${url}/chains/${hash}`));
    this.role = roleOf(listed.length, options);
    const seed = Math.floor(Math.random() * 2 ** 32);
    this.driver = new Driver({ mirrors: this.urls.length, period: 0, seed, pinned: options.pinned !== undefined });
    this.#lines = new Lines(this.driver.queue); // so that a first stream can use the connection of a first read
    this.#credit = this.#mostCredit = PRICE * (this.urls.length + 20);
    this.now = options.now ?? Date.now;
    this.hidden = options.hidden ?? (() => globalThis.document?.hidden === true);
    this.#options = options;
  }

  report(mirror: number, error: TallyglassError): void {
    // A stale answer's round has had no hearing, so only the text is passed on.
    if (error.code === "stale") error = new TallyglassError("stale", error.message);
    this.#options.onFailure?.({ url: this.urls[mirror], error });
  }

  get #send(): typeof fetch {
    return this.#options.fetch ?? transport.fetch ?? fetch;
  }

  #request(mirror: number, path: string, signal: AbortSignal): Request {
    const { url, authorization } = this.#bases[mirror];
    return { url: url + path, authorization, signal };
  }

  getter(mirror: number, signal: AbortSignal, how: Pick<Request, "once" | "method" | "onDate"> = {}): Get {
    const get = (path: string, limit: number) =>
      download(this.#send, { ...this.#request(mirror, path, signal), ...how }, limit);
    return Object.assign(get, { mirror });
  }

  openStream(mirror: number, path: string, count: number, signal: AbortSignal): Promise<AsyncIterable<string>> {
    return openStream(this.#send, this.#request(mirror, path, signal), count);
  }

  /** All servers, in the order in which a read would ask them. */
  inOrder(): number[] {
    return [...this.#lines.order];
  }

  /**
   * The first answer that verifies. No request or timer outlasts it.
   *
   * It asks one server, another for each that fails or is slow, and all if one denies or the read is overdue.
   */
  async ask<T>(query: Query<T>, signal?: AbortSignal): Promise<T> {
    signal?.throwIfAborted();
    /** The servers that have been asked, or in whose lines the read waits. */
    const tried: number[] = [];
    const running = new Map<number, { ended: AbortController; since: number }>();
    const failures = new Map<number, ServerFailure>();
    const timers: ReturnType<typeof setTimeout>[] = [];
    let turn!: Turn;
    let start = 0;
    let denials = 0;
    let [overdue, over] = [false, false];
    /** A server's word that the round is still to come, if the clock agrees. */
    let early: TallyglassError | undefined;
    let cancelEarlyWait: (() => void) | undefined;

    const end = () => {
      over = true;
      cancelEarlyWait?.();
      this.#lines.withdraw(turn);
      timers.forEach(clearTimeout);
      for (const { ended } of running.values()) ended.abort();
    };
    const answer = new Promise<T>((resolve, reject) => {
      const inOrder = () => tried.flatMap((mirror) => failures.get(mirror) ?? []);
      const giveUp = () => {
        const error = summarise(query.what, inOrder());
        // No honest server denies a round that is due.
        const doubted = error.code === "not-yet" && error.is("overdue") && !query.plausible?.(error);
        reject(doubted ? summarise(query.what, withoutNotYet(error.failures)) : error);
      };
      // The silent servers have their whole time if the round falls due meanwhile, or if reads wait in their lines.
      // This read may be one of those, and a server that has not been sent it may have the round.
      const beginEarlyWait = () => {
        const isCrowded = () => tried.some((mirror) => !failures.has(mirror) && this.#lines.isAwaited(mirror));
        cancelEarlyWait?.();
        cancelEarlyWait = afterListening(EARLY_WAIT, () => query.plausible!(early!) && !isCrowded() && giveUp());
      };
      const attempt = async (mirror: number): Promise<Outcome> => {
        const [ended, since] = [new AbortController(), performance.now()];
        const get = this.getter(mirror, ended.signal);
        running.set(mirror, { ended, since });
        try {
          const body = await get(query.path, query.limit);
          await query.screen?.(body, get);
          if (ended.signal.aborted) return "dropped";
          resolve(query.verify(body));
          end(); // at once, so that no other answer is verified
          this.#lines.noteWinner(mirror, [...failures.keys(), ...running.keys()]);
          const outrun = [...running].filter(([, other]) => other.since < since).map(([other]) => other);
          for (const other of [...failures.keys(), ...outrun]) this.driver.step({ kind: "readFailed", mirror: other });
          if (!query.isGenesis) this.#learn(since, running.values());
          return "answered";
        } catch (error) {
          if (ended.signal.aborted) return "dropped";
          fail(mirror, error);
          return error instanceof Silence ? "silent" : "answered";
        }
      };
      const fail = (mirror: number, error: unknown) => {
        if (!isServers(error)) return reject(error);
        running.delete(mirror);
        failures.set(mirror, { url: this.urls[mirror], error });
        try {
          goOnAfter(mirror, error);
        } catch (thrown) {
          reject(thrown); // by the user's onFailure
        }
      };
      const goOnAfter = (mirror: number, error: TallyglassError) => {
        if (query.plausible?.(error) && error.code === "not-yet") {
          if (!early) beginEarlyWait();
          early = error;
          askTheRest();
        } else if (query.plausible?.(error)) {
          if (++denials === query.opinions) return giveUp();
          if (query.opinions === "all") return askTheRest();
          askOnCredit(1);
          timers.push(setTimeout(giveUp, Math.max(0, start + REFUSAL_WAIT - performance.now())));
        } else if (isLack(error) || error.is("stale")) {
          this.report(mirror, error);
          query.onDenial?.();
          askTheRest();
        } else {
          this.report(mirror, error);
          askEach(untried().slice(0, 1));
        }
      };
      const untried = () => this.#lines.order.filter((mirror) => !tried.includes(mirror));
      const askEach = (mirrors: number[]) => {
        if (over) return;
        tried.push(...mirrors);
        for (const mirror of mirrors) this.#lines.join(mirror, turn);
        if (failures.size === tried.length) giveUp();
      };
      // This needs no credit. A budget that had run out would turn one server's word into the client's answer.
      const askTheRest = () => askEach(untried());
      const askOnCredit = (count: number) => askEach(untried().filter((_, i) => i < count && this.#spend()));
      const hedge = (count: number) => {
        if (query.hurried && count < Infinity) timers.push(setTimeout(hedge, HEDGE, count < 2 ? 2 : Infinity));
        askOnCredit(count);
      };
      const beginAt = (mirror: number) => {
        tried.push(mirror);
        start = performance.now();
        this.#patientUntil ??= start + STARTING;
        const patience = this.#patience ?? (query.hurried ? HEDGE : OVERDUE);
        timers.push(setTimeout(hedge, start < this.#patientUntil ? patience : HEDGE, 1));
      };
      turn = {
        isLookUp: isLookUp(query.path),
        start: (mirror, leave) => {
          if (tried.length === 0) beginAt(mirror);
          if (early) beginEarlyWait();
          attempt(mirror).then(leave);
        },
        givesUp: (mirror) => {
          if (overdue) fail(mirror, tooSlow());
          return overdue;
        },
      };
      const escalate = () => {
        overdue = true;
        askTheRest();
        this.#lines.widenFront();
      };
      this.#credit = Math.min(this.#credit + 1, this.#mostCredit);
      timers.push(setTimeout(escalate, OVERDUE));
      this.#lines.joinFront(turn);
    });
    return orAbort(answer, signal).finally(end);
  }

  /** Pays for a request that a read can do without, and returns whether there was credit for it. */
  #spend(): boolean {
    const now = performance.now();
    if (now - this.#spentAt >= CALM) this.#credit = Math.max(this.#credit, 2 * PRICE);
    if (this.#credit < PRICE) return false;
    [this.#credit, this.#spentAt] = [this.#credit - PRICE, now];
    return true;
  }

  /**
   * Takes when a read's winner was asked, and the attempts that have not failed. If a later one has not answered either,
   * all servers are slow or far, and asking a second so soon only doubles the load. So one server can shorten the
   * client's patience, but it takes two to lengthen it or to make it last.
   */
  #learn(asked: number, attempts: Iterable<{ since: number }>): void {
    const now = performance.now();
    const later = [...attempts].filter(({ since }) => since > asked).map(({ since }) => HEDGE + 2 * (now - since));
    if (later.length > 0) [this.#patience, this.#patientUntil] = [Math.max(...later), now + SLOWNESS_LASTS];
    this.#patience = Math.max(HEDGE, Math.min(this.#patience ?? OVERDUE, 2 * (now - asked)));
  }
}

/** Whether an error is one server's fault, so that another may do better. */
export const isServers = (error: unknown): error is TallyglassError =>
  error instanceof TallyglassError && error.code !== "conflict";

/** Checks a user's URLs. A pinned one comes first. */
function listOf(urls: readonly string[], pinned?: string): string[] {
  if (!Array.isArray(urls) || urls.length === 0) throw new TypeError("a client needs an array of servers' URLs");
  for (const url of urls) {
    if (!/^https?:\/\/[^\s/?#][^\s?#]*$/i.test(url) || !URL.canParse(url)) {
      throw new TypeError(
        `${JSON.stringify(redacted(String(url)))} is not a server's URL, such as https://mirror.example`,
      );
    }
  }
  if (pinned !== undefined && !urls.includes(pinned)) throw new TypeError("the pinned URL must be one of the servers'");
  return [...new Set([pinned ?? urls[0], ...urls].map((url) => url.replace(/\/+$/, "")))];
}

/** Checks a user's options. */
function roleOf(sources: number, { confirmations = "majority", pinned }: ClientOptions): Role {
  if (confirmations === "majority") return { sources, k: 0, pinned: pinned !== undefined };
  if (Number.isInteger(confirmations) && confirmations >= 1 && confirmations <= sources) {
    return { sources, k: confirmations, pinned: false };
  }
  throw new TypeError(`confirmations must be "majority", or a number from 1 to ${sources}`);
}

/** Makes a URL fit for a log, even one that cannot be parsed. */
const redacted = (url: string) => url.replace(/(\/\/[^/:]*:)[^/]*@/, "$1xxxxx@");

/** fetch refuses a URL that holds a name or a password, so those go in a header. */
function withoutCredentials(text: string): Pick<Request, "url" | "authorization"> {
  const url = new URL(text);
  if (!url.username && !url.password) return { url: text };
  const byte = (_: string, digits: string) => String.fromCharCode(parseInt(digits, 16));
  const credentials = `${url.username}:${url.password}`.replace(/%([0-9a-f]{2})/gi, byte);
  url.username = url.password = "";
  return { url: url.href, authorization: `Basic ${btoa(credentials)}` };
}

/** Keeps servers' denials that cannot be true from being taken for the answer. */
export function withoutNotYet(failures: readonly ServerFailure[]): ServerFailure[] {
  const behind = new TallyglassError("unavailable", "it is behind");
  return failures.map(({ url, error }) => ({ url, error: error.is("not-yet") ? behind : error }));
}

function summarise(what: string, failures: ServerFailure[]): TallyglassError {
  const code = TELLING.find((code) => failures.some(({ error }) => error.code === code)) ?? "unavailable";
  const reasons = failures.map(({ url, error }) => `${url}: ${error.message}`);
  return new TallyglassError(code, `cannot get ${what}: ${reasons.join("; ")}`, failures);
}
