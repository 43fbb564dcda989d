// A client's servers, and its reads, which are all requests but those of its streams.
import { type ErrorCode, isLack, type ServerFailure, TallyglassError } from "../errors.js";
import { Driver } from "./driver.js";
import { afterListening, download, openStream, orAbort, type Request } from "./http.js";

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
  /** One of the URLs, whose server you trust to be prompt. While it works, one of the two streams is from there. */
  // The gain was measured only for Go, in simulation: a wait of 2.3 s in place of 7.8 s, with 39 of 47 mirrors
  // hostile. There is none by default, because only the user knows whom to trust. Pin a mirror that you run. See
  // journal/following.md.
  pinned?: string;
  /** Whether nobody is looking, in place of document.hidden, which a worker lacks. The client then holds no stream. */
  hidden?: () => boolean;
}

/** @internal What sends the requests of a client that was given no fetch, if not the global one. */
export const transport: { fetch?: typeof fetch } = {};

/** Fetches a path of the chain, of at most limit bytes, from one server. */
export type Get = (path: string, limit: number) => Promise<Uint8Array>;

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
  /** Queries that often wait for silent servers take turns apart, or enough of them would keep all rounds from being read. */
  line?: "latest" | "draws";
}

// Times are in milliseconds.
/** How long a read usually waits for a server before it asks a second. */
const HEDGE = 250;
/** How long it waits before it asks still more, unless it is hurried. A busy mirror may take so long over a handshake. */
const WAVE = 3000;
/** How long a new client allows for slow handshakes, and how long it counts that two servers were slow together. */
const [STARTING, SLOWNESS_LASTS] = [10_000, 30_000];
/** How long silent servers may hold up a plausible refusal. */
const REFUSAL_WAIT = 900;
/** How long they may hold up the denial of a round that is not due, once all have been asked. */
const EARLY_WAIT = 700;
/**
 * How many reads of one line are under way at once. fetch opens a connection for any request that finds none free, so a
 * mirror that is slow over a handshake would otherwise be sent another for every read.
 */
const READS = 2;
/** While reads wait for longer than LONG_WAIT, more run at once, up to this many. */
const [LONG_WAIT, MOST_READS] = [2000, 64];

/** Runs a few pieces of work at once, and has the rest wait for their turn. */
class Line {
  #running = 0;
  #places = READS;
  readonly #waiting: { since: number; start: () => void }[] = [];
  #timer?: ReturnType<typeof setTimeout>;

  join<T>(work: () => Promise<T>, signal?: AbortSignal): Promise<T> {
    const run = async () => {
      if (this.#running < this.#places) this.#running++;
      else await new Promise<void>((start) => this.#enqueue(start));
      try {
        signal?.throwIfAborted();
        return await work();
      } finally {
        this.#running--;
        this.#advance();
      }
    };
    return orAbort(run(), signal);
  }

  #enqueue(start: () => void): void {
    this.#waiting.push({ since: performance.now(), start });
    this.#advance();
  }

  #advance(): void {
    const patience = () => this.#waiting[0].since + LONG_WAIT - performance.now();
    const canGrow = () => this.#waiting.length > 0 && this.#places < MOST_READS;
    if (this.#running === 0 && this.#waiting.length === 0) this.#places = READS;
    if (canGrow() && patience() <= 0) this.#places *= 2;
    for (; this.#running < this.#places && this.#waiting.length > 0; this.#running++) this.#waiting.shift()!.start();
    // The reads that hold the places may all be waiting for a silent server, so that nothing else happens.
    clearTimeout(this.#timer);
    if (canGrow()) this.#timer = setTimeout(() => this.#advance(), Math.max(0, patience()));
  }
}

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
  readonly urls: readonly string[];
  readonly driver: Driver;
  readonly now: () => number;
  readonly hidden: () => boolean;
  readonly #hash: string;
  readonly #options: ClientOptions;
  /** How long a read waits before it asks a second server, in place of HEDGE, and until when that holds. */
  #patience?: number;
  #patientUntil?: number;
  readonly #lines = { rest: new Line(), latest: new Line(), draws: new Line() };

  constructor(hash: string, urls: readonly string[], options: ClientOptions) {
    this.urls = listOf(urls, options.pinned);
    const seed = Math.floor(Math.random() * 2 ** 32);
    this.driver = new Driver({ mirrors: this.urls.length, period: 0, seed, pinned: options.pinned !== undefined });
    this.now = options.now ?? Date.now;
    this.hidden = options.hidden ?? (() => globalThis.document?.hidden === true);
    this.#hash = hash;
    this.#options = options;
  }

  report(mirror: number, error: TallyglassError): void {
    this.#options.onFailure?.({ url: this.urls[mirror], error });
  }

  get #send(): typeof fetch {
    return this.#options.fetch ?? transport.fetch ?? fetch;
  }

  /** The URL names the chain, so that no cache can answer with another's rounds. */
  #address(mirror: number, path: string): string {
    return `${this.urls[mirror]}/chains/${this.#hash}${path}`;
  }

  getter(mirror: number, signal: AbortSignal, how: Pick<Request, "once" | "method"> = {}): Get {
    return (path, limit) => download(this.#send, { url: this.#address(mirror, path), signal, ...how }, limit);
  }

  openStream(mirror: number, path: string, count: number, signal: AbortSignal): Promise<AsyncIterable<string>> {
    return openStream(this.#send, { url: this.#address(mirror, path), signal }, count);
  }

  /** All servers, beginning with the two that the client will use anyway. Each client goes on from its own place. */
  inOrder(): number[] {
    const first = this.driver.step({ kind: "read", tried: [] })!;
    const rest = this.urls.map((_, i) => (first + i) % this.urls.length);
    return [...new Set([first, this.driver.step({ kind: "read", tried: [first] }) ?? first, ...rest])];
  }

  /** The first answer that verifies. No request or timer outlasts it. */
  ask<T>(query: Query<T>, signal?: AbortSignal): Promise<T> {
    return this.#lines[query.line ?? "rest"].join(() => this.#race(query, signal), signal);
  }

  /** Asks one server, another for each that fails, all if one denies, and more in waves while none answers. */
  #race<T>(query: Query<T>, signal?: AbortSignal): Promise<T> {
    const tried: number[] = [];
    const running = new Map<number, { ended: AbortController; since: number }>();
    const failures = new Map<number, ServerFailure>();
    const timers: ReturnType<typeof setTimeout>[] = [];
    const start = performance.now();
    const gap = query.hurried ? HEDGE : WAVE;
    let denials = 0;
    let cancelEarlyWait: (() => void) | undefined;

    const end = () => {
      cancelEarlyWait?.();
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
      const attempt = async (mirror: number) => {
        const [ended, since] = [new AbortController(), performance.now()];
        const get = this.getter(mirror, ended.signal);
        running.set(mirror, { ended, since });
        try {
          const body = await get(query.path, query.limit);
          await query.screen?.(body, get);
          if (ended.signal.aborted) return;
          resolve(query.verify(body));
          end(); // at once, so that no other answer is verified
          const outrun = tried.filter((other, place) => place < tried.indexOf(mirror) || failures.has(other));
          for (const other of outrun) this.driver.step({ kind: "readFailed", mirror: other });
          this.#learn(since, running.values());
        } catch (error) {
          if (ended.signal.aborted) return;
          if (!isServers(error)) return reject(error);
          running.delete(mirror);
          failures.set(mirror, { url: this.urls[mirror], error });
          if (query.plausible?.(error) && error.code === "not-yet") {
            // If the round falls due meanwhile, the silent servers have their whole time.
            cancelEarlyWait ??= afterListening(EARLY_WAIT, () => query.plausible!(error) && giveUp());
            askTheRest();
          } else if (query.plausible?.(error)) {
            if (++denials === query.opinions) return giveUp();
            if (query.opinions === "all") return askTheRest();
            launch(1);
            timers.push(setTimeout(giveUp, Math.max(0, start + REFUSAL_WAIT - performance.now())));
          } else if (isLack(error) || error.is("stale")) {
            // The clock may be fast or the beacon late, so a mirror is blamed for lacking a round only if another has it.
            this.report(mirror, error);
            query.onDenial?.();
            askTheRest();
          } else {
            this.driver.step({ kind: "readFailed", mirror });
            this.report(mirror, error);
            launch(1);
          }
        }
      };
      const askOne = (mirror: number) => {
        tried.push(mirror);
        attempt(mirror).catch(reject);
      };
      // This spends no retries. A budget that had run out would turn one server's word into the client's answer.
      const askTheRest = () => {
        for (const mirror of this.urls.keys()) if (!tried.includes(mirror)) askOne(mirror);
        if (running.size === 0) giveUp();
      };
      const launch = (count: number, hedge = false) => {
        for (; count > 0; count--) {
          const mirror = this.driver.step({ kind: "read", tried, hedge });
          if (mirror === undefined) break; // all have been tried, or the retries are used up
          askOne(mirror);
        }
        if (running.size === 0) giveUp();
      };
      const wave = (count: number) => {
        timers.push(setTimeout(wave, gap, count < 2 ? 2 : query.hurried ? Infinity : 3));
        launch(count, true);
      };
      this.#patientUntil ??= start + STARTING;
      timers.push(setTimeout(wave, start < this.#patientUntil ? (this.#patience ?? gap) : HEDGE, 1));
      launch(1);
    });
    return orAbort(answer, signal).finally(end);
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
    this.#patience = Math.max(HEDGE, Math.min(this.#patience ?? WAVE, 2 * (now - asked)));
  }
}

/** Whether an error is one server's fault, so that another may do better. */
export const isServers = (error: unknown): error is TallyglassError =>
  error instanceof TallyglassError && error.code !== "conflict";

/** Checks a user's URLs. A pinned one comes first. */
function listOf(urls: readonly string[], pinned?: string): string[] {
  if (!Array.isArray(urls) || urls.length === 0) throw new TypeError("a client needs an array of servers' URLs");
  for (const url of urls) {
    if (!/^https?:\/\/[^\s/?#][^\s?#]*$/i.test(url)) {
      throw new TypeError(`${JSON.stringify(url)} is not a server's URL, such as https://mirror.example`);
    }
  }
  if (pinned !== undefined && !urls.includes(pinned)) throw new TypeError("the pinned URL must be one of the servers'");
  return [...new Set([pinned ?? urls[0], ...urls].map((url) => url.replace(/\/+$/, "")))];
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
