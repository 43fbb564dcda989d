import { equal } from "../bytes.js";
import { type ErrorCode, type ServerFailure, TallyglassError } from "../errors.js";
import { download, sleep } from "./http.js";
import { ServerList } from "./order.js";
import { between, HEDGE, Slowness } from "./pace.js";
import { LEFT_BEHIND, Pursuits, type Signals } from "./pursuits.js";

export interface ClientOptions {
  /** Sends the requests, in place of the global fetch. */
  fetch?: typeof fetch;
  /** The judge of which round is current, in place of Date.now. */
  now?: () => number;
  /** Hears of each server's failures, even those that another server made up for. */
  onFailure?: (failure: ServerFailure) => void;
  /**
   * The hash of a committee that you have verified before: chain.progress.committee. No round is accepted until the
   * lineage holds it, so the keys of earlier committees can forge nothing.
   */
  committee?: string;
}

/** Fetches a path of the chain, of at most limit bytes, from one server. It may hold the request for a time. */
export type Get = (path: string, limit: number, hold?: number) => Promise<Uint8Array>;

/** One thing that any server could answer. */
export interface Query<T> {
  what: string;
  path: string;
  /** The most bytes that the answer may have. */
  limit: number;
  /** Makes the cheap checks of an answer before verify makes the costly ones. It may ask the same server for more. */
  screen?(body: Uint8Array, get: Get): Promise<void>;
  verify(body: Uint8Array): T;
  /** Picks the failures that are probably the true answer. */
  plausible?(error: TallyglassError): boolean;
  wait?: Wait;
}

/** Makes a query wait for its answer: servers are asked to hold the request, and asked again while they fail. */
export interface Wait {
  /** When the answer should appear, and when it can first do so by this client's clock. */
  due: number;
  expected: number;
  /** How long after it is expected the answer is later than usual. */
  patience: number;
  /** Runs before a request that is sent ahead of the due time. */
  prepare(get: Get): Promise<void>;
  /** For a watcher that keeps up: a query that has been answered already, with which to check the spare. */
  previous?: Query<unknown>;
}

// Times are in milliseconds.
/**
 * How long a watcher's requests that lost may go on. Cancelling one closes its connection, so a late round would
 * otherwise cost every watcher a handshake.
 */
const LINGER = 1000;
/** How long silent servers may hold up a plausible refusal. */
const REFUSAL_WAIT = 900;
/** The time for the smallest answer, and the bytes a millisecond that earn a larger one more. */
const TIMEOUT = 5000;
const SLOWEST = 64;
const [FIRST_RETRY, LAST_RETRY] = [50, 800];
/** How long before its due time a round is first asked for. */
export const LEAD = 20_000;
/** How overdue a round may be before the one before it is stale. */
export const TOLERANCE = 3000;

/** When servers fail in different ways, the first of these names the whole. */
const TELLING: ErrorCode[] = ["stale", "not-yet", "invalid", "malformed", "wrong-chain", "unknown", "unavailable"];

type Failed = (url: string, error: TallyglassError) => void;

/** Untrusted servers, of which the first to give a verified answer wins. */
export class Servers {
  readonly #list: ServerList;
  readonly #slowness = new Slowness();
  readonly #hash: string;
  readonly #options: ClientOptions;
  readonly now: () => number;
  /** Whether this client has waited for a round, and got it. */
  #watching = false;

  constructor(hash: string, urls: readonly string[], options: ClientOptions) {
    this.#list = new ServerList(urls);
    this.#hash = hash;
    this.#options = options;
    this.now = options.now ?? Date.now;
  }

  get urls(): readonly string[] {
    return this.#list.urls;
  }

  #getter(url: string, signal: AbortSignal, { once = false, method = "GET" as "GET" | "POST" } = {}): Get {
    return async (path, limit, hold = 0) => {
      // The URL names the chain, so that no cache can answer with another's rounds.
      const address = `${url}/chains/${this.#hash}${path}${hold ? `?wait=${Math.round(hold / 1000)}s` : ""}`;
      const allowed = TIMEOUT + limit / SLOWEST + hold;
      const body = await download(this.#options.fetch ?? fetch, { url: address, limit, allowed, signal, once, method });
      if (!once) this.#list.noteAnswer(url);
      return body;
    };
  }

  /** Does some work at every server, at once. It never fails: each failure is only reported. No mirror has room
   * for a connection from every client, so only the primary's is kept. */
  async askEach(work: (get: Get) => Promise<void>, signal: AbortSignal): Promise<void> {
    const pursuits = new Pursuits();
    signal.addEventListener("abort", () => pursuits.end(0));
    const at = async (url: string, place: number) => {
      try {
        await pursuits.start(({ cancelled }) => work(this.#getter(url, cancelled, { once: place > 0 })));
      } catch (error) {
        if (error instanceof TallyglassError && !signal.aborted) this.#options.onFailure?.({ url, error });
      }
    };
    await Promise.allSettled(this.urls.map(at));
  }

  /** Does some work at the one server whose turn it is, and returns its failure, unless that is everybody's. */
  async tryInTurn(turn: number, signal = new AbortController().signal, work: (get: Get, post: Get) => Promise<void>) {
    const url = this.urls[turn % this.urls.length];
    try {
      await work(this.#getter(url, signal), this.#getter(url, signal, { method: "POST" }));
      return undefined;
    } catch (error) {
      signal.throwIfAborted();
      if (!(error instanceof TallyglassError) || error.code === "conflict") throw error;
      this.#options.onFailure?.({ url, error });
      return { url, error };
    }
  }

  /** The first answer that verifies. No request or timer outlasts it, except a watcher's, by at most LINGER. */
  async ask<T>(query: Query<T>, signal?: AbortSignal): Promise<T> {
    signal?.throwIfAborted();
    const pursuits = new Pursuits();
    const previous = query.wait?.previous;
    if (previous) {
      this.#list.spread();
      pursuits.start((signals) => this.#checkSpare(previous, signals));
    }
    let linger = 0;
    try {
      const answer = await this.#race({ ...query, verify: sparing(query.verify) }, pursuits, signal);
      if (previous) linger = LINGER;
      if (query.wait) this.#watching = true;
      return answer;
    } finally {
      pursuits.end(linger);
    }
  }

  /** Asks servers in waves, and one more for each that fails. */
  #race<T>(query: Query<T>, pursuits: Pursuits, signal?: AbortSignal): Promise<T> {
    const { urls } = this.#list;
    const failures = new Map<string, TallyglassError>();
    const timers: ReturnType<typeof setTimeout>[] = [];
    const after = (delay: number, act: () => void) => timers.push(setTimeout(act, Math.max(0, delay)));
    const start = performance.now();
    // A late round looks the same at every server, and to every watcher. If all then dialled all, the handshakes would
    // make the next round late too. So a watcher asks its primary and its spare, and others only slowly.
    let [asked, allowed] = [0, this.#watching ? 2 : urls.length];
    const askedAt: number[] = []; // by place
    let winner = 0;
    let abort = () => {};
    const early = query.wait ? Math.max(0, query.wait.expected - this.now()) : 0;

    return new Promise<T>((resolve, reject) => {
      abort = () => reject(signal?.reason);
      signal?.addEventListener("abort", abort);
      const giveUp = () => reject(summarise(query.what, failures));
      const failed: Failed = (url, error) => {
        if (!failures.has(url)) {
          if (error.code !== "not-yet" && error.code !== "stale") allowed++; // the fault is this server's own
          launch(1);
        }
        failures.set(url, error);
        this.#options.onFailure?.({ url, error });
        if (query.wait) return;
        if (query.plausible?.(error)) after(start + REFUSAL_WAIT - performance.now(), giveUp);
        else if (failures.size === asked) widen();
        if (failures.size === asked) giveUp();
      };
      const widen = () => {
        if (asked === urls.length || !this.#list.widenTo(urls[asked])) return;
        allowed++;
        launch(1);
      };
      const keepWidening = () => {
        widen();
        if (asked < urls.length) after(this.#list.untilWidening, keepWidening);
      };
      const pursue = async (url: string, rest: number) => {
        const answer = await pursuits.start((signals) => this.#pursue(query, url, signals, failed, rest));
        if (!answer) return;
        winner = urls.indexOf(url);
        this.#list.promote(url);
        for (const other of failures.keys()) this.#list.demote(other);
        resolve(answer.value);
      };
      const launch = (count: number) => {
        for (const url of urls.slice(asked, Math.min(asked + count, allowed))) {
          asked++;
          askedAt.push(performance.now());
          // No mirror has room for every client, so in a halt the servers after the spare share about one held request.
          const rest = asked <= 2 ? 0 : 2 * TOLERANCE * (urls.length - 2);
          pursue(url, rest).catch(reject);
        }
      };
      launch(1);
      const slow = early > 0 ? 0 : this.#slowness.allowance(TIMEOUT);
      for (const [delay, count] of this.#waves(early, query.wait)) after(slow + delay, () => launch(count));
      if (allowed < urls.length) after(slow + early + between(2 * HEDGE, REFUSAL_WAIT), keepWidening);
    }).finally(() => {
      signal?.removeEventListener("abort", abort);
      timers.forEach(clearTimeout);
      // Each failure brings in another server, which says nothing about slowness.
      const waitedFor = (place: number) => (place < askedAt.length ? performance.now() - askedAt[place] : 0);
      if (early === 0) this.#slowness.note(waitedFor(winner), waitedFor(failures.size + 1));
      asked = urls.length; // so that a failure in this last moment starts nothing
    });
  }

  /**
   * After how long to ask how many more servers. Asking a warm spare costs little, so that is done as soon as a round
   * is later than usual. The others need handshakes.
   */
  #waves(early: number, wait?: Wait): [delay: number, count: number][] {
    const patience = wait && early > 0 && this.#list.spareIsWarm ? wait.patience : HEDGE;
    return [
      [early + patience, 1],
      [early + 2 * HEDGE, 2],
      [early + 3 * HEDGE, Infinity],
    ];
  }

  /** Now and then puts a query to the spare. That keeps its connection open, and shows whether it could take over. */
  async #checkSpare(query: Query<unknown>, { cancelled }: Signals): Promise<void> {
    const spare = this.#list.spareToCheck();
    if (!spare) return;
    const failed: Failed = (url, error) => {
      this.#list.demote(url);
      this.#options.onFailure?.({ url, error });
    };
    // An answer that comes after the round's is still checked.
    await this.#pursue(query, spare, { settled: cancelled, cancelled }, failed).catch(() => {});
  }

  /**
   * Puts a query to one server: once, or until it is settled if the query waits. If the beacon seems to have halted,
   * the server is left alone for up to rest milliseconds between requests.
   */
  async #pursue<T>(query: Query<T>, url: string, { settled, cancelled }: Signals, failed: Failed, rest = 0) {
    const { wait } = query;
    const get = this.#getter(url, cancelled);
    for (let longest = FIRST_RETRY; !settled.aborted; longest = Math.min(2 * longest, LAST_RETRY)) {
      const start = performance.now();
      let notYet = false;
      try {
        // After a failure here, the seal is fetched with the round.
        if (wait && this.now() < wait.due) await wait.prepare(get).catch(() => {});
        const hold = wait ? Math.min(Math.max(0, wait.due - this.now()), LEAD) + TOLERANCE : 0;
        const body = await get(query.path, query.limit, hold);
        settled.throwIfAborted();
        await query.screen?.(body, get);
        settled.throwIfAborted();
        return { value: query.verify(body) };
      } catch (error) {
        if (cancelled.reason === LEFT_BEHIND) this.#list.demote(url);
        if (settled.aborted) break;
        if (!(error instanceof TallyglassError) || error.code === "conflict") throw error;
        notYet = error.code === "not-yet";
        // "Not yet" is no fault before the due time.
        if (!notYet || !wait || this.now() >= wait.due) failed(url, error);
      }
      if (!wait) break;
      // The jitter keeps a crowd of clients from coming back all at once.
      const halted = notYet && rest > 0 && this.now() - wait.due > TOLERANCE;
      const pause = halted ? between(0, rest) : between(longest / 2, longest) - (performance.now() - start);
      await sleep(pause, settled).catch(() => {});
    }
    return undefined;
  }
}

/**
 * There is one thread, so this spares verify what it can: the repeats of the body that it last refused, since a liar
 * may repeat itself, and all that follows a success, since liars can each send the truth in other white space.
 */
function sparing<T>(verify: (body: Uint8Array) => T): (body: Uint8Array) => T {
  let refused: { body: Uint8Array; error: unknown } | undefined;
  let accepted: { value: T } | undefined;
  return (body) => {
    if (refused && equal(refused.body, body)) throw refused.error;
    try {
      accepted ??= { value: verify(body) };
      return accepted.value;
    } catch (error) {
      refused = { body, error };
      throw error;
    }
  };
}

function summarise(what: string, byServer: Map<string, TallyglassError>): TallyglassError {
  const failures = [...byServer].map(([url, error]) => ({ url, error }));
  const code = TELLING.find((code) => failures.some(({ error }) => error.code === code)) ?? "unavailable";
  const reasons = failures.map(({ url, error }) => `${url}: ${error.message}`);
  return new TallyglassError(code, `cannot get ${what}: ${reasons.join("; ")}`, failures);
}
