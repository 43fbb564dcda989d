// Reads, which are all of a client's requests but those of its streams and hearings. Times are in milliseconds.
//
// A read asks servers in waves of one, one, two and all, and the first answer that verifies wins. A server that fails is
// replaced at once. After a denial all are asked, since that server may lie or be stuck.
import { type ErrorCode, isLack, type ServerFailure, TallyglassError } from "../errors.js";
import { afterListening, isLookUp, orAbort, Silence, tooSlow } from "./http.js";
import type { Outcome, Turn } from "./lines.js";
import type { Get, Servers } from "./servers.js";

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
   * After any other denial every server is waited for.
   */
  plausible?(error: TallyglassError): boolean;
  /**
   * How many plausible denials are believed. By default, servers are asked in turn while the retries last. Silent ones
   * are waited for only if it is "all". A "not-yet" is always put to every server, since the clock may be slow.
   */
  opinions?: number | "all";
  /** Hears of each denial after which the read waits for every server. */
  onDenial?(): void;
  /** The client has no round yet, or may be gone after this query. Otherwise the last two waves wait until OVERDUE. */
  hurried?: boolean;
  /** The genesis teaches no patience, or liars that gave it slowly would slow the first read. */
  isGenesis?: boolean;
  /**
   * Marks a short cut, whose denial no caller hears. After one, the read waits for no silent server, unless this says that
   * the client's own checks are what holds it up.
   */
  isChecking?(): boolean;
}

/** The usual time between two waves. */
const WAVE = 250;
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
const TELLING: ErrorCode[] = ["stale", "not-yet", "overdue", "invalid", "malformed", "wrong-chain", "unknown"];

/** What keeps a client's waves from adding much to the load of servers that are all slow. */
export class Restraint {
  /** The time before a read's second wave, in place of WAVE, and until when that holds. */
  #patience?: number;
  #patientUntil?: number;
  readonly #mostCredit: number;
  #credit: number;
  #spentAt = 0;

  constructor(servers: number) {
    this.#credit = this.#mostCredit = PRICE * (servers + 20);
  }

  earn(): void {
    this.#credit = Math.min(this.#credit + 1, this.#mostCredit);
  }

  /** Pays for a request that a read can do without, and returns whether there was credit for it. */
  spend(): boolean {
    const now = performance.now();
    if (now - this.#spentAt >= CALM) this.#credit = Math.max(this.#credit, 2 * PRICE);
    if (this.#credit < PRICE) return false;
    [this.#credit, this.#spentAt] = [this.#credit - PRICE, now];
    return true;
  }

  /** How long a read that begins now waits before its second wave. */
  patience(hurried?: boolean): number {
    this.#patientUntil ??= performance.now() + STARTING;
    if (performance.now() >= this.#patientUntil) return WAVE;
    return this.#patience ?? (hurried ? WAVE : OVERDUE);
  }

  /**
   * Takes when a read's winner was asked, and the attempts that have not failed. If a later one has not answered either,
   * all servers are slow or far, and asking a second so soon only doubles the load. So one server can shorten the
   * client's patience, but it takes two to lengthen it or to make it last.
   */
  learn(asked: number, attempts: Iterable<{ since: number }>): void {
    const now = performance.now();
    const later = [...attempts].filter(({ since }) => since > asked).map(({ since }) => WAVE + 2 * (now - since));
    if (later.length > 0) [this.#patience, this.#patientUntil] = [Math.max(...later), now + SLOWNESS_LASTS];
    this.#patience = Math.max(WAVE, Math.min(this.#patience ?? OVERDUE, 2 * (now - asked)));
  }
}

/** One query on its way. No request or timer outlasts it. */
export class Read<T> implements Turn {
  readonly isLookUp: boolean;
  /** The servers that have been asked, or in whose lines the read waits. */
  readonly #tried: number[] = [];
  readonly #running = new Map<number, { ended: AbortController; since: number }>();
  readonly #failures = new Map<number, ServerFailure>();
  readonly #timers: ReturnType<typeof setTimeout>[] = [];
  #resolve!: (answer: T) => void;
  #reject!: (error: unknown) => void;
  #sentAt = 0;
  #denials = 0;
  #isOverdue = false;
  #isOver = false;
  /** A server's word that the round is still to come, if the clock agrees. */
  #early?: { error: TallyglassError; cancelWait(): void };
  /** The servers that have said so. */
  readonly #premature: number[] = [];

  constructor(
    readonly servers: Servers,
    readonly query: Query<T>,
  ) {
    this.isLookUp = isLookUp(query.path);
  }

  run(signal?: AbortSignal): Promise<T> {
    const answer = new Promise<T>((...settlers) => ([this.#resolve, this.#reject] = settlers));
    this.servers.restraint.earn();
    this.#after(OVERDUE, () => {
      this.#isOverdue = true;
      this.#askTheRest();
      this.servers.lines.widenFront();
    });
    this.servers.lines.joinFront(this);
    return orAbort(answer, signal).finally(() => this.#end());
  }

  start(mirror: number): Promise<Outcome> {
    if (this.#tried.length === 0) {
      this.#tried.push(mirror);
      this.#sentAt = performance.now();
      this.#after(this.servers.restraint.patience(this.query.hurried), () => this.#wave(1));
    }
    if (this.#early) this.#beginEarlyWait(this.#early.error);
    return this.#attempt(mirror);
  }

  givesUp(mirror: number): boolean {
    if (this.#isOverdue) this.#fail(mirror, tooSlow());
    return this.#isOverdue;
  }

  #wave(size: number): void {
    if (this.query.hurried && size < Infinity) this.#after(WAVE, () => this.#wave(size < 2 ? 2 : Infinity));
    this.#askOnCredit(size);
  }

  async #attempt(mirror: number): Promise<Outcome> {
    const { servers, query } = this;
    const [ended, since] = [new AbortController(), performance.now()];
    const get = servers.getter(mirror, ended.signal);
    this.#running.set(mirror, { ended, since });
    try {
      const body = await get(query.path, query.limit);
      await query.screen?.(body, get);
      if (ended.signal.aborted) return "dropped";
      this.#resolve(query.verify(body));
      this.#end(); // at once, so that no other answer is verified
      servers.lines.noteWinner(mirror, [...this.#failures.keys(), ...this.#running.keys()]);
      if (!query.isGenesis) servers.restraint.learn(since, this.#running.values());
      return "answered";
    } catch (error) {
      if (ended.signal.aborted) return "dropped";
      this.#fail(mirror, error);
      return error instanceof Silence ? "silent" : "answered";
    }
  }

  #fail(mirror: number, error: unknown): void {
    if (!isServers(error)) return this.#reject(error);
    this.#running.delete(mirror);
    this.#failures.set(mirror, { url: this.servers.urls[mirror], error });
    try {
      if (this.query.plausible?.(error)) this.#takeOpinion(mirror, error);
      else this.#takeFault(mirror, error);
    } catch (thrown) {
      this.#reject(thrown); // by the user's onFailure
    }
  }

  #takeOpinion(mirror: number, error: TallyglassError): void {
    const { opinions, isChecking } = this.query;
    if (error.code === "not-yet" && !isChecking) {
      this.#premature.push(mirror);
      if (!this.#early) this.#beginEarlyWait(error);
      return this.#askTheRest();
    }
    if (++this.#denials === opinions) return this.#giveUp();
    if (opinions === "all") return this.#askTheRest();
    if (isChecking) this.#askTheNext();
    else this.#askOnCredit(1);
    const believe = () => (isChecking?.() ? this.#after(WAVE, believe) : this.#giveUp());
    this.#after(this.#sentAt + REFUSAL_WAIT - performance.now(), believe);
  }

  #takeFault(mirror: number, error: TallyglassError): void {
    this.servers.report(mirror, error);
    if (!isLack(error) && !error.is("stale")) return this.#askTheNext();
    this.query.onDenial?.();
    this.#askTheRest();
  }

  /**
   * The silent servers have their whole time if the round falls due meanwhile, or if reads wait in their lines.
   * This read may be one of those, and a server that has not been sent it may have the round.
   */
  #beginEarlyWait(error: TallyglassError, wasCrowded = false): void {
    const isCrowded = (mirror: number) => !this.#failures.has(mirror) && this.servers.lines.isAwaited(mirror);
    const review = () => {
      if (this.#askAgainIfDue()) return;
      if (wasCrowded || this.#tried.some(isCrowded)) this.#beginEarlyWait(error, true);
      else this.#giveUp();
    };
    this.#early?.cancelWait();
    this.#early = { error, cancelWait: afterListening(EARLY_WAIT, review) };
  }

  /** Once the round is due, forgets the denials from before, and asks their servers again. Returns whether it has. */
  #askAgainIfDue(): boolean {
    if (!this.#early || this.query.plausible!(this.#early.error)) return false;
    this.#early.cancelWait();
    this.#early = undefined;
    const mirrors = this.#premature.splice(0);
    for (const mirror of mirrors) this.#failures.delete(mirror);
    for (const mirror of mirrors) this.servers.lines.join(mirror, this);
    return true;
  }

  #untried(): number[] {
    return this.servers.lines.order.filter((mirror) => !this.#tried.includes(mirror));
  }

  #ask(mirrors: number[]): void {
    if (this.#isOver) return;
    this.#tried.push(...mirrors);
    for (const mirror of mirrors) this.servers.lines.join(mirror, this);
    if (this.#failures.size === this.#tried.length) this.#giveUp();
  }

  #askTheNext(): void {
    this.#ask(this.#untried().slice(0, 1));
  }

  /** This needs no credit. A budget that had run out would turn one server's word into the client's answer. */
  #askTheRest(): void {
    this.#ask(this.#untried());
  }

  #askOnCredit(count: number): void {
    this.#ask(this.#untried().filter((_, i) => i < count && this.servers.restraint.spend()));
  }

  #giveUp(): void {
    if (this.#askAgainIfDue()) return;
    const { what, plausible } = this.query;
    const failures = this.#tried.flatMap((mirror) => this.#failures.get(mirror) ?? []);
    const error = summarise(what, failures);
    // No honest server denies a round that is due.
    const doubted = error.code === "not-yet" && error.is("overdue") && !plausible?.(error);
    this.#reject(doubted ? summarise(what, withoutNotYet(failures)) : error);
  }

  #after(time: number, then: () => void): void {
    this.#timers.push(setTimeout(then, Math.max(0, time)));
  }

  #end(): void {
    this.#isOver = true;
    this.#early?.cancelWait();
    this.servers.lines.withdraw(this);
    this.#timers.forEach(clearTimeout);
    for (const { ended } of this.#running.values()) ended.abort();
  }
}

/** Whether an error is one server's fault, so that another may do better. */
export const isServers = (error: unknown): error is TallyglassError =>
  error instanceof TallyglassError && error.code !== "conflict";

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

export function falseIfServers(error: unknown): false {
  if (!isServers(error)) throw error;
  return false;
}
