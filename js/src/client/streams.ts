// The streams that all of a client's waiting callers share. The machine in follow.ts says which mirrors to listen to.
// This file says which rounds are wanted, checks what comes, and hands it out.
import type { Chain } from "../beacon/chain.js";
import type { Round } from "../beacon/round.js";
import { utf8 } from "../bytes.js";
import { nextTask } from "../steps.js";
import type { Stream } from "./driver.js";
import type { Event } from "./follow.js";
import type { Hearings } from "./hearings.js";
import { HEARTBEAT, MAX_ROUND, orAbort, sleep } from "./http.js";
import type { Seals } from "./seals.js";
import { type Get, isServers, type Servers } from "./servers.js";

/** How many rounds are kept for callers who are behind the streams, and how far ahead of them a caller may wait. */
const NEAR = 32;
/** How long the streams stay open for a caller who is busy with one round, and may come back for the next, in ms. */
const LINGER = 2000;
/** How long a round that has been read may still be on its way in a stream, in ms. */
const CROSSING = 250;
/**
 * How long after a heartbeat a client with one server reads the late round, in ms. Its whole crowd dials that server
 * then, so it leaves only the last second of the promised five for that.
 */
const LONE_WAIT = 1500;

interface Waiter {
  round: number;
  /** Where the streams should start for this caller. */
  from: number;
  resolve(round?: Round): void;
  reject(error: unknown): void;
}

export class Streams {
  /** The round that the streams will give next, or 0 if none is wanted. */
  #next = 0;
  readonly #recent = new Map<number, Round>();
  readonly #waiters = new Set<Waiter>();
  /** The streams that have given a round or a heartbeat. */
  readonly #working = new Set<Stream>();
  #idle?: ReturnType<typeof setTimeout>;

  constructor(
    readonly chain: Chain,
    readonly servers: Servers,
    readonly hearings: Hearings,
    readonly seals: Seals,
    /** Verifies a round that has passed the seals' screen. */
    readonly verify: (body: Uint8Array) => Round,
  ) {
    servers.driver.config.period = chain.period;
    hearings.isFollowing = () => this.#next > 0;
    servers.driver.onDial = (stream) => void this.#run(stream);
  }

  /** Whether the streams have given a round lately, or will soon come to it. */
  covers(round: number): boolean {
    return this.#recent.has(round) || (this.#next > 0 && this.#next <= round && round < this.#next + NEAR);
  }

  /**
   * Waits for a round, on streams that start at `from` unless others are open. It returns nothing if the streams cannot
   * serve this caller, because they are far behind its round or the page is hidden. The caller must then read the round.
   */
  async wait(round: number, from: number, signal?: AbortSignal): Promise<Round | undefined> {
    signal?.throwIfAborted();
    // The streams are dialled meanwhile, or the time that silent servers cost here would be added to their search.
    this.hearings.expect();
    let waiter!: Waiter;
    const served = new Promise<Round | undefined>((resolve, reject) => (waiter = { round, from, resolve, reject }));
    this.#waiters.add(waiter);
    if (this.#recent.has(round)) waiter.resolve(this.#recent.get(round));
    else if (this.servers.hidden() || (this.#next > 0 && from >= this.#next + NEAR)) waiter.resolve();
    else if (this.#next === 0 || round < this.#next) this.#want(from);
    return orAbort(served, signal).finally(() => {
      this.#waiters.delete(waiter);
      clearTimeout(this.#idle);
      if (this.#next > 0) this.#idle = setTimeout(() => this.closeIfIdle(), LINGER);
    });
  }

  /** Whether the streams are closed, and a round is near enough to the present for them to start there. */
  couldReplay(round: number, present: number): boolean {
    return this.#next === 0 && !this.servers.hidden() && round > present - NEAR;
  }

  closeIfIdle(): void {
    if (this.#waiters.size === 0) this.#want(0);
  }

  /** Hears that a round exists. Streams that replay a distant past must not keep those who wait for the present. */
  noteExists(round: number): void {
    if (this.#next > 0 && round >= this.#next + NEAR) this.#want(0);
  }

  /** Starts the streams again at a round, or closes them if that is 0, and sends away those whom they no longer serve. */
  #want(round: number): void {
    clearTimeout(this.#idle);
    this.#next = round;
    this.servers.driver.step({ kind: "want", round });
    for (const { from, resolve } of this.#waiters) if (round === 0 || from >= round + NEAR) resolve();
  }

  /** Listens to one mirror, and reports why that ended. A conflict is no mirror's fault, and ends every wait. */
  async #run(stream: Stream): Promise<void> {
    const { mirror, closed } = stream;
    const thrown = await this.#listen(stream).catch((error) => error);
    this.#working.delete(stream);
    const error = closed.signal.aborted ? closed.signal.reason : thrown;
    if (isServers(error)) {
      if (!closed.signal.aborted) this.servers.driver.step({ kind: "failed", mirror });
      this.servers.report(mirror, error);
    } else if (!closed.signal.aborted) {
      for (const { reject } of this.#waiters) reject(error);
      this.#want(0);
    }
  }

  async #listen(stream: Stream): Promise<never> {
    const { mirror, closed } = stream;
    const get = this.servers.getter(mirror, closed.signal);
    const tell = (event: Event) => {
      if (this.servers.hidden()) this.#want(0);
      closed.signal.throwIfAborted();
      this.servers.driver.step(event);
    };
    // fetch cannot open a connection without a request, so the dial is a request for what the stream will need.
    let question = await this.hearings.testify(mirror, closed.signal, this.#next, NEAR / 2);
    await this.hearings.heard();
    closed.signal.throwIfAborted();
    await this.seals.ahead(this.#next, get);
    tell({ kind: "connected", mirror });
    for (;;) {
      let { from, count, role } = stream.ask!;
      while (count > 0) {
        // A seal that was fetched in the middle of a request would need a second connection, and would make its round
        // late. So a request ends where the seals do. If even the first is lacking, the request ends with one event.
        const events = Math.max(1, Math.min(count, await this.seals.ahead(from, get)));
        // A new stream only gives rounds, since the client may be waiting for it.
        if (this.#working.has(stream)) {
          question = await this.hearings.testify(mirror, closed.signal, from, events, question).catch((error) => {
            if (!isServers(error)) throw error;
            return question; // the server only confirms nothing
          });
        }
        const path = `/v1/stream?from=${from}&count=${events}&role=${role}`;
        this.seals.prepare(from);
        const answer = await this.servers.openStream(mirror, path, events, closed.signal);
        tell({ kind: "spoke", mirror, dueIn: this.#dueIn(from) });
        for await (const data of answer) {
          this.#working.add(stream);
          if (data === HEARTBEAT) {
            const early = this.#dueIn(from) > 0;
            if (from <= this.hearings.newest + 1) this.hearings.noteFollowed(mirror, question);
            tell({ kind: "heartbeat", mirror, early });
            // If that read fails, the stream's word stands.
            if (!early && this.#restsOn(stream, from)) this.#checkLateness(stream, from, get).catch(() => {});
          } else {
            const round = await this.#check(from, data, get);
            this.hearings.noteFollowed(mirror, question);
            tell({ kind: "round", mirror, round: from });
            this.#deliver(round);
            from++;
          }
          // The callers run first, and a mirror that floods cannot keep the thread. Most of the next check is then done.
          await nextTask();
          this.seals.prepare(from);
        }
        count -= events;
      }
    }
  }

  /** Whether a client that has had rounds has only one stream that works, which has still to give a round. */
  #restsOn(stream: Stream, round: number): boolean {
    const isLast = this.#working.size === 1 && !stream.closed.signal.aborted;
    return isLast && this.#recent.size > 0 && this.#next === round;
  }

  /**
   * Reads a round that the last stream calls late. Its request may be stuck at a mirror that is well, as when a balancer
   * has passed it to a machine that is behind. No other stream could show that, and the machine never gives the last
   * one up on suspicion.
   */
  async #checkLateness(stream: Stream, round: number, get: Get): Promise<void> {
    if (this.servers.urls.length === 1) await sleep(LONE_WAIT, stream.closed.signal);
    if (!this.#restsOn(stream, round)) return;
    const body = await get(`/v1/rounds/${round}`, MAX_ROUND);
    await this.seals.screen(body, get, round);
    this.verify(body);
    await sleep(CROSSING, stream.closed.signal);
    if (this.#restsOn(stream, round)) this.servers.driver.step({ kind: "failed", mirror: stream.mirror });
  }

  #dueIn(round: number): number {
    return Math.max(0, Math.ceil(+this.chain.due(round) - this.servers.now()));
  }

  /** Honest mirrors all send the same text, so each later copy of a round costs only a comparison. */
  async #check(number: number, data: string, get: Get): Promise<Round> {
    const known = this.#recent.get(number);
    if (known && JSON.stringify(known) === data) return known;
    const body = utf8(data);
    await this.seals.screen(body, get, number);
    return this.verify(body);
  }

  #deliver(round: Round): void {
    if (round.round !== this.#next) return;
    this.#recent.set(this.#next++, round);
    if (this.#recent.size > NEAR) this.#recent.delete(this.#recent.keys().next().value!);
    for (const waiter of this.#waiters) if (waiter.round === round.round) waiter.resolve(round);
  }
}
