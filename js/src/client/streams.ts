// The streams that all of a client's waiting callers share. The machine in feeds.ts says which mirrors to listen to.
// This file says which rounds are wanted, checks what comes, and hands it out.
import type { Chain } from "../beacon/chain.js";
import type { Round } from "../beacon/round.js";
import { check, malformed } from "../errors.js";
import { nextTask } from "../steps.js";
import type { Stream } from "./driver.js";
import type { Copy } from "./events.js";
import type { Event } from "./feeds.js";
import { type Hearings, KEPT_CONNECTIONS } from "./hearings.js";
import { between, MAX_ROUND, orAbort, sleep } from "./http.js";
import { Assembly } from "./pieces.js";
import { falseIfServers, isServers } from "./reads.js";
import type { Seals } from "./seals.js";
import type { Get, Servers } from "./servers.js";
import { isNoFile } from "./tiles.js";

/** How many rounds are kept for callers who are behind the streams, and how far ahead of them a caller may wait. */
const NEAR = 32;
/** How long the streams stay open for a caller who is busy with one round, and may come back for the next, in ms. */
const LINGER = 2000;
/** How long a stream may put a seal off, in ms. That time counts towards its silence. */
const MOST_DAWDLING = 300;
/** How many blocks beyond its next round's an endless stream brings the seals of. */
const SEALS_AHEAD = 2;

/** How far one request for a stream has come. */
interface Cursor {
  /** The round that it must give next. */
  from: number;
  /** An honest mirror could not have repeated itself so often before this. */
  soonest: number;
}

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
  /** The mirrors to which a hearing has left a connection, until the machine has been told. */
  #spares: number[] = [];
  /** The servers that have no streams, as an export has none. */
  readonly #archives = new Set<number>();
  /** The mirrors that have refused an endless stream, as those of the first release do. */
  readonly #sealless = new Set<number>();
  /** Wakes the callers who wait for the streams to move. */
  readonly #behindHalt = new Set<() => void>();
  #idle?: ReturnType<typeof setTimeout>;

  constructor(
    readonly chain: Chain,
    readonly servers: Servers,
    readonly hearings: Hearings,
    readonly seals: Seals,
    /** Verifies a round that has passed the seals' screen. */
    readonly verify: (body: Uint8Array) => Round,
    /** Whether a round's tile should exist by now. */
    readonly isTiled: (round: number) => boolean,
  ) {
    servers.driver.config.period = chain.period;
    servers.driver.onDial = (stream) => void this.#listen(stream).catch((error) => this.#end(stream, error));
    servers.driver.onFetch = (stream, round) => void this.#fetch(stream, round);
  }

  /** Whether the streams have given a round lately, or will soon come to it. */
  covers(round: number): boolean {
    const isNear = this.#next > 0 && this.#next <= round && round < this.#next + NEAR;
    return this.#recent.has(round) || (isNear && !this.#mayBeArchived(round));
  }

  #mayBeArchived(round: number): boolean {
    return this.#archives.size > 0 && this.isTiled(round);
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

  /**
   * Is for a caller whose round is overdue, and far beyond the streams. Rounds have no gaps, so it need not be asked for
   * while they stand still. This returns when they move or close, or after some time, since the servers may have a hole.
   */
  async standstill(round: number, most: number, signal?: AbortSignal): Promise<void> {
    if (this.#next === 0 || round < this.#next + NEAR || this.#archives.size > 0) return;
    let wake!: () => void;
    const moved = new Promise<void>((resolve) => this.#behindHalt.add((wake = resolve)));
    const timer = setTimeout(wake, most);
    await orAbort(moved, signal).finally(() => {
      clearTimeout(timer);
      this.#behindHalt.delete(wake);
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
    this.hearings.noteFollowing(round > 0);
    this.#spares = this.servers.inOrder().slice(0, KEPT_CONNECTIONS);
    this.servers.driver.step({ kind: "want", round });
    for (const { from, resolve } of this.#waiters) if (round === 0 || from >= round + NEAR) resolve();
    for (const wake of this.#behindHalt) wake();
  }

  /** Reports why a mirror's stream has ended. A conflict is no mirror's fault, and ends every wait. */
  #end({ mirror, closed }: Stream, thrown: unknown): void {
    const error = closed.signal.aborted ? closed.signal.reason : thrown;
    if (isServers(error)) {
      if (!closed.signal.aborted) this.servers.driver.step({ kind: "failed", mirror });
      this.servers.report(mirror, error);
      if (isNoFile(error)) this.#archives.add(mirror);
      for (const { round, resolve } of this.#waiters) if (this.#mayBeArchived(round)) resolve();
    } else if (!closed.signal.aborted) {
      for (const { reject } of this.#waiters) reject(error);
      this.#want(0);
    }
  }

  /** Asks for an endless stream. Only a mirror that has none, or a proxy that buffers, gets one request after another. */
  async #listen(stream: Stream): Promise<never> {
    const { mirror, closed } = stream;
    const get = this.servers.getter(mirror, closed.signal);
    const connect = async () => {
      if (this.#sealless.has(mirror)) await this.seals.ahead(this.#next, get);
      this.#tell(stream, { kind: "connected", mirror });
      for (const spare of this.#spares.splice(0)) this.#tell(stream, { kind: "spare", mirror: spare });
    };
    // fetch cannot open a connection without a request, so the dial is a request for what the stream will need.
    let question = await this.hearings.testify(mirror, closed.signal, this.#next, NEAR / 2);
    await this.hearings.heard();
    closed.signal.throwIfAborted();
    await connect();
    for (let [from, count, rank, isNew] = [0, 0, 0, true]; ; isNew = false) {
      if (count === 0) ({ from, count, rank } = await stream.nextAsk());
      if (count > 1 && !this.#sealless.has(mirror)) {
        await this.#followEndless(stream, from, rank, get);
        this.#sealless.add(mirror);
        this.#tell(stream, { kind: "spoke", mirror });
        await connect();
        ({ from, count, rank } = await stream.nextAsk());
      }
      if (!isNew) await this.#avoidPeak(from, count, closed.signal);
      // A seal that was fetched in the middle of a request would need a second connection, and would make its round
      // late. So a request ends where the seals do.
      const events = Math.min(count, await this.seals.ahead(from, get, isNew ? 1 : count));
      // A new stream only gives rounds, since the client may be waiting for it.
      if (!isNew) {
        // A server that fails at this only confirms nothing.
        question =
          (await this.hearings.testify(mirror, closed.signal, from, events, question).catch(falseIfServers)) ||
          question;
      }
      this.seals.prepare(from);
      const path = `/v1/stream?from=${from}&count=${events}&rank=${rank}`;
      const onNamed = (name: string, data: string) =>
        void (name === "head" && this.seals.noteNewest(mirror, parseInt(data, 10)));
      const cursor = { from, soonest: performance.now() };
      const copies = await this.servers.openStream(mirror, path, closed.signal, { count: events, onNamed });
      this.#tell(stream, { kind: "spoke", mirror });
      for await (const copy of copies) {
        await this.#take(stream, cursor, copy, get, () => this.hearings.noteFollowed(mirror, question));
      }
      [from, count] = [cursor.from, count - events];
    }
  }

  /**
   * Returns only if the mirror has no endless streams. Nothing on one answers a hearing, since a mirror that has
   * stopped may go on repeating itself. Its seals show its pins, and its heads say when to ask for its lineage.
   */
  async #followEndless(stream: Stream, from: number, rank: number, get: Get): Promise<void> {
    const { mirror, closed } = stream;
    const [cursor, assembly] = [{ from, soonest: performance.now() }, new Assembly(this.seals.limit)];
    let [named, hasBegun] = ["", false];
    const takeHead = (data: string) => {
      this.seals.noteNewest(mirror, parseInt(data, 10));
      named = data.slice(data.indexOf(" ") + 1);
    };
    const takePiece = async (data: string) => {
      const [seal, needed] = [assembly.add(data), this.hearings.heightOf(cursor.from)];
      if (!seal || seal.height < needed || seal.height > needed + SEALS_AHEAD) return;
      await this.seals.take(seal.height, seal.bytes, get);
      if (!hasBegun) this.#tell(stream, { kind: "spoke", mirror, endless: true }); // a slow link is not silence
      this.seals.prepare(cursor.from);
    };
    const onNamed = (name: string, data: string) =>
      name === "seal" ? takePiece(data) : name === "head" ? takeHead(data) : undefined;
    const reading = { count: Infinity, room: (SEALS_AHEAD + 1) * this.seals.limit, onNamed };
    this.seals.prepare(from);
    const path = `/v1/stream?from=${from}&rank=${rank}&seals=true`;
    const copies = await this.servers.openStream(mirror, path, closed.signal, reading).catch((error) => {
      if (error?.status !== 400) throw error;
    });
    if (!copies) return;
    this.hearings
      .followHead(mirror, () => named, closed.signal)
      .catch((error) => closed.signal.aborted || this.#end(stream, error));
    this.#tell(stream, { kind: "spoke", mirror, endless: true });
    for await (const copy of copies) {
      hasBegun = true;
      if (copy.round === cursor.from && !this.seals.held(copy.round + this.chain.lineage.params.roundsPerBlock)) {
        // Only the next seal shows whether a resume has replaced this one. A mirror that sends seals would have sent it.
        if (assembly.given === this.hearings.heightOf(copy.round)) this.seals.noteNewest(mirror, assembly.given);
        else await this.seals.ahead(copy.round, get);
      }
      await this.#take(stream, cursor, copy, get);
    }
  }

  /** Passes on a copy, which must be of the stream's next round or of an earlier one. */
  async #take(stream: Stream, cursor: Cursor, copy: Copy, get: Get, onFollowed?: () => void): Promise<void> {
    const [{ mirror }, { from }] = [stream, cursor];
    this.#archives.delete(mirror);
    check(copy.round <= from, `it is round ${copy.round}, not ${from}`);
    const isNext = copy.round === from;
    // A stream that is making up for a long gap brings rounds that nobody needs, and that could not be compared.
    const round = isNext && from >= this.#next - NEAR && (await this.#check(copy, get));
    // No honest mirror repeats itself so often, and a flood would keep the client awake.
    if (!isNext) cursor.soonest += Math.min(this.chain.period / 2, 5000);
    if (performance.now() < cursor.soonest) throw malformed("its stream repeats itself too soon");
    if (from <= this.hearings.newest + 1) onFollowed?.();
    this.#tell(stream, isNext ? { kind: "round", mirror, round: cursor.from++ } : { kind: "repeat", mirror });
    if (round) this.#deliver(round);
    // The callers run first, and a mirror that floods cannot keep the thread. Most of the next check is then done.
    await nextTask();
    if (cursor.from >= this.#next) this.seals.prepare(cursor.from);
  }

  /** Requests end with a round, for a whole crowd at once. So a seal that is not needed yet waits for a random moment. */
  async #avoidPeak(round: number, count: number, signal: AbortSignal): Promise<void> {
    const { period, lineage } = this.chain;
    const lacksOnlyNext = this.seals.held(round) && !this.seals.held(round + count - 1 + lineage.params.roundsPerBlock);
    const time = Math.min(period, +this.chain.due(round) - this.servers.now());
    if (lacksOnlyNext && time > 0) await sleep(between(0, Math.min(time / 4, MOST_DAWDLING)), signal);
  }

  /** Reads a round beside a stream whose request may be stuck. If that fails, the stream's word stands. */
  async #fetch(stream: Stream, number: number): Promise<void> {
    // The machine knows that a round is due only from the one before.
    if (!this.#recent.has(number - 1) && this.hearings.overdue(number) < 0) return;
    const get = this.servers.getter(stream.mirror, stream.closed.signal);
    try {
      const body = await get(`/v1/rounds/${number}`, MAX_ROUND);
      await this.seals.screen(body, get, number);
      const round = this.verify(body);
      this.#tell(stream, { kind: "fetched", mirror: stream.mirror, round: number });
      this.#deliver(round);
    } catch (error) {
      if (isServers(error) && error.code === "invalid") this.servers.report(stream.mirror, error);
    }
  }

  #tell({ closed }: Stream, event: Event): void {
    if (this.servers.hidden()) this.#want(0);
    closed.signal.throwIfAborted();
    this.servers.driver.step(event);
  }

  /** A round has one opening, so each later copy costs only a comparison. */
  async #check(copy: Copy, get: Get): Promise<Round> {
    const known = () => this.#recent.get(copy.round);
    if (known()?.proof.opening === copy.opening) return known()!;
    const body = await this.seals.complete(copy, get);
    await nextTask(); // so that copies which came together take turns
    if (known()?.proof.opening === copy.opening) return known()!;
    try {
      return this.verify(body);
    } catch (error) {
      // The seal in hand may be the forgery, and a true copy must then end in a conflict.
      await this.seals.compare(copy.round, get);
      throw error;
    }
  }

  #deliver(round: Round): void {
    if (round.round !== this.#next) return;
    this.#recent.set(this.#next++, round);
    if (this.#recent.size > NEAR) this.#recent.delete(this.#recent.keys().next().value!);
    for (const waiter of this.#waiters) if (waiter.round === round.round) waiter.resolve(round);
    for (const wake of this.#behindHalt) wake();
  }
}
