import { BaseChain, Chain, type Committee, lookaheadOf } from "../beacon/chain.js";
import { trustedHash } from "../beacon/genesis.js";
import type { Slip } from "../beacon/postmark.js";
import type { Round } from "../beacon/round.js";
import type { Seal } from "../beacon/seal.js";
import type { Shares } from "../beacon/shares.js";
import type { Transcript } from "../beacon/transcript.js";
import { fromHex } from "../bytes.js";
import { isLack, type ServerFailure, TallyglassError } from "../errors.js";
import { hex, parse } from "../json.js";
import { CLAIM_SIZE, readClaim } from "../registry/claim.js";
import { parseId } from "../registry/id.js";
import type { Stamp } from "../registry/stamp.js";
import { inSlices, type Steps } from "../steps.js";
import { Handovers } from "./handovers.js";
import { PATIENCE } from "./hearing.js";
import { Hearings, range } from "./hearings.js";
import { between, MAX_ROUND, orAbort, sleep } from "./http.js";
import { type Keep, Kept } from "./kept.js";
import { pinIn } from "./pins.js";
import { falseIfServers, isServers, type Query, withoutNotYet } from "./reads.js";
import { askForPostmark } from "./postmarks.js";
import { Registry, type Waiting } from "./registry.js";
import { Seals } from "./seals.js";
import { type ClientOptions, type Get, Servers } from "./servers.js";
import { Streams } from "./streams.js";
import { Tiles } from "./tiles.js";

export interface CallOptions {
  /** Ends the call, which then throws the signal's reason. AbortSignal.timeout makes a deadline. */
  signal?: AbortSignal;
}

export interface ConnectOptions extends ClientOptions, CallOptions {
  /** Where the checked genesis and handovers are kept, so that the next connect checks only what has come since. */
  // After 7,200 handovers that saves about 30 s of CPU. There is none by default, because a library cannot know where
  // a program may write. Give one to a program that starts often. See journal/keeping-the-lineage.md.
  keep?: Keep;
}

export interface WaitOptions extends CallOptions {
  /** @internal Hears that a final stamp is verified, before it is confirmed. That is no ground for a result. */
  onSighted?: () => void;
  /** Hears after each try that there is no final stamp yet. */
  onWait?: (waiting: Waiting) => void;
}

/** How a round is waited for. */
interface How extends CallOptions {
  /** It never does without its confirmations. */
  strict: boolean;
  current: boolean;
  calledAt: number;
}

/** The newest round to be had is not current: the beacon has halted, the servers are behind, or the clock is fast. */
export class StaleError extends TallyglassError {
  override name = "StaleError";

  constructor(
    /** Verified, but old. */
    readonly round: Round,
    /** How overdue the round after it is, in milliseconds. */
    readonly late: number,
    /** The servers' refusals, if none of them can tell a halt from being cut off. */
    failures?: readonly ServerFailure[],
  ) {
    const overdue = (late / 1000).toFixed(1);
    super("stale", `the newest round is ${round.round}, and the next is ${overdue} s overdue`, failures);
  }
}

/** A genesis or transcript of the largest committee fits twice. */
const MAX_DOCUMENT = 2 << 20;
/** How many rounds a watch that is behind asks for at once, and how many tiles if it is further behind. */
const PIPELINE = 2;
const MOST_TILES = 8;

// Times are in milliseconds.
/** How long after its due time a round may still be on its way in a healthy beacon. */
const SETTLING = 250;
/** How overdue a round may be before the one before it is stale. */
const TOLERANCE = 3000;
/** How long a check of the clock waits for all servers, and how long it waits for the first and serves all callers. */
const [SURVEY_TIME, SURVEY_LIFE] = [1000, 10_000];
/** How long a server has to prove the stale round that it has named. */
const HELD_TIME = 2500;
/** How long before a round is due the client prepares for it. */
const LEAD = 20_000;
/** How often a hidden page asks for a round that its clock calls early. No stream would show it that the clock is slow. */
const POLL = 3000;
/** In a halt, a wait for a round that the streams are far from asks half as often each time, down to this. */
const RAREST_POLL = 30_000;

/** All of a Client but `connect`, which stands apart so that a bundler can leave the proofs of keys out of a watcher. */
export class BaseClient {
  readonly chain: Chain;
  readonly #servers: Servers;
  readonly #handovers: Handovers;
  readonly #seals: Seals;
  readonly #hearings: Hearings;
  readonly #registry: Registry;
  readonly #streams: Streams;
  readonly #tiles: Tiles;
  #newest?: Round;
  /** The clock is slow by at least this much, since a round that has been verified cannot be in the future. */
  #slow = 0;
  /** By the same rule, the true time is at least this far ahead of performance.now(), which nobody can set back. */
  #origin = -Infinity;
  #survey?: { began: number; slow: Promise<number> };
  #hasWaited = false;

  /** For a caller that already has the chain. It sends nothing. */
  constructor(chain: Chain, urls: readonly string[], options?: ClientOptions);
  /** @internal Goes on with the servers that gave the genesis, and so with their connections. */
  constructor(chain: Chain, urls: Servers, options: ClientOptions);
  constructor(chain: Chain, urls: readonly string[] | Servers, options: ClientOptions = {}) {
    if (!(chain instanceof BaseChain)) throw new TypeError("with only the chain's hash, use Client.connect");
    this.chain = chain;
    this.#servers = urls instanceof Servers ? urls : new Servers(chain.hash, urls, options);
    if (options.committee !== undefined) chain.lineage.require(trustedHash(options.committee, "committee"));
    this.#handovers = new Handovers(chain);
    this.#hearings = new Hearings(chain, this.#servers, this.#handovers, options.confirmations !== undefined);
    this.#seals = new Seals(chain, this.#servers, this.#handovers, this.#hearings);
    this.#registry = new Registry(chain, this.#servers, this.#handovers, this.#hearings);
    const verify = (body: Uint8Array) => this.#verifyRound(body);
    this.#streams = new Streams(chain, this.#servers, this.#hearings, this.#seals, verify, (round) =>
      this.#isTiled(round),
    );
    this.#tiles = new Tiles(chain, this.#seals, (query, signal) => this.#ask(query, signal));
  }

  /** @internal Holds the first hearing while the rest of the genesis is checked. */
  async begin(steps: Steps<void>, signal?: AbortSignal): Promise<void> {
    this.#hearings.expect();
    await inSlices(steps, signal);
    await this.#hearings.heard();
    if (this.chain.lineage.lacksRequired) await this.#reachRequired(signal);
  }

  /** @internal Has the servers that do not show a kept lineage asked for all of theirs. */
  doubtAllBut(showing: readonly number[]): void {
    this.#hearings.doubtAllBut(showing);
  }

  /** @internal Returns once the first hearing is over. */
  heard(): Promise<void> {
    return this.#hearings.heard();
  }

  /** @internal Calls back whenever a server's whole lineage has been taken. */
  onWholeLineage(callback: () => void): void {
    this.#handovers.onWhole = callback;
  }

  due(round: number): Date {
    return this.chain.due(round);
  }

  /** The newest round that is due at a time, by default now, or 0 if none is. */
  roundAt(time: Date | number = this.#servers.now()): number {
    return this.chain.roundAt(time);
  }

  /**
   * A round. It fails with not-yet if that is still to come, and with overdue if it is due and no server has it.
   * Either takes a word from every server, so use wait and do not poll.
   *
   * Calls for many past rounds are far quicker if you make them at once, as with Promise.all, since they share tiles.
   */
  async get(round: number, { signal }: CallOptions = {}): Promise<Round> {
    const query = this.#roundQuery(round);
    const calledAt = this.#hearings.now();
    const tiled = this.#isTiled(round) && (await this.#fromTile(round, signal));
    const read = () => this.#read(round, query, signal).catch((error) => this.#fromArchive(round, error, signal));
    return this.#confirm(tiled || (await read()), calledAt, signal);
  }

  async #fromArchive(round: number, refusals: unknown, signal?: AbortSignal): Promise<Round> {
    if (!this.#isTiled(round)) throw refusals;
    return this.#note(await this.#tiles.fromArchive(round, refusals, signal));
  }

  /** Whether a round's tile should exist by now. */
  #isTiled(round: number): boolean {
    return this.#tiles.endOf(round) < this.roundAt(this.#now() - TOLERANCE);
  }

  async #fromTile(number: number, signal?: AbortSignal): Promise<Round | undefined> {
    signal?.throwIfAborted();
    this.#hearings.expectRound(number);
    const round = await this.#tiles.get(number, signal);
    return round && this.#note(round);
  }

  /**
   * The current round, and never an older one than this client has returned before. It throws a StaleError
   * if the newest round to be had should have been followed more than 3 s ago.
   *
   * Do not decide anything by "the round after the latest": if the beacon is behind, its members may know
   * that one already. Name a future round by the clock, with roundAt.
   */
  async latest({ signal }: CallOptions = {}): Promise<Round> {
    const { now } = this.#servers;
    const wanted = this.roundAt(now() - SETTLING);
    const acceptable = () => this.roundAt(now() - TOLERANCE);
    let refusals: readonly ServerFailure[] = [];
    const stale = (round: Round) => new StaleError(round, now() - +this.due(round.round + 1), refusals);
    const query = (enough: () => number): Query<void> => ({
      what: "the latest round",
      path: "/v1/rounds/latest",
      limit: MAX_ROUND,
      screen: (body, get) => this.#seals.screen(body, get),
      verify: (body) => {
        const round = this.#verifyRound(body);
        if (round.round < enough()) throw stale(round);
      },
    });
    const ask = (query: Query<void>) =>
      this.#ask(query, signal).catch(async (error) => {
        if (!isServers(error)) throw error;
        const named = error.failures.filter(({ error: { held = 0 } }) => held > 0 && held < acceptable());
        await this.#readHeld(named, signal);
        if (error.is("stale")) return;
        if (named.length === 0 || !this.#newest) throw error;
        refusals = error.failures;
      });
    const calledAt = this.#hearings.now();
    let believed = false;
    signal?.throwIfAborted();
    this.#hearings.expectRound(Math.max(wanted, this.#newest?.round ?? 0));
    await ask({
      ...query(() => wanted),
      plausible: (error) => {
        const plausible =
          error instanceof StaleError ? error.round.round >= acceptable() : error.code === "not-yet" && !acceptable();
        believed ||= plausible;
        return plausible;
      },
      // A late round looks the same at every server. If the streams lack it too, asking all would only cost handshakes.
      opinions: this.#isAwaited((this.#newest?.round ?? 0) + 1) ? 1 : undefined,
    });
    await this.#confirm(this.#newest!, calledAt, signal);
    // The clock is read again, or a server could age its answer by holding it back.
    const isStale = () => this.#newest!.round < acceptable();
    // An answer that was good enough when it came may have ended the read early, so all servers are heard first.
    if (isStale() && (believed || this.#newest!.round >= wanted)) await ask(query(acceptable));
    const newest = await this.#confirm(this.#newest!, calledAt, signal);
    if (newest.round < acceptable()) throw stale(newest);
    return newest;
  }

  /** Learns the rounds that servers hold but will not call the latest, since nobody confirms a halt to them. */
  async #readHeld(refusals: ServerFailure[], signal?: AbortSignal): Promise<void> {
    const ended = new AbortController();
    const read = async ({ url, error: { held = 0 } }: ServerFailure) => {
      if (held <= (this.#newest?.round ?? 0)) return;
      const get = this.#servers.getter(this.#servers.urls.indexOf(url), ended.signal);
      const body = await get(`/v1/rounds/${held}`, MAX_ROUND);
      await this.#seals.screen(body, get, held);
      this.#verifyRound(body);
    };
    const reads = Promise.all(refusals.map((refusal) => read(refusal).catch(falseIfServers)));
    await orAbort(Promise.race([reads, sleep(HELD_TIME, ended.signal)]), signal).finally(() => ended.abort());
  }

  /** A round, as soon as it exists. This outlasts halts of the beacon and failures of every server. */
  async wait(round: number, { signal }: CallOptions = {}): Promise<Round> {
    return this.#wait(round, { strict: this.#isStrict(round), current: false, calledAt: this.#hearings.now(), signal });
  }

  /** A round that is due is read, which needs no stream, unless it is `current` and so may well be on its way. */
  async #wait(round: number, { strict, current, calledAt, signal }: How): Promise<Round> {
    const query = this.#roundQuery(round);
    this.#hasWaited = true;
    const early = () => (this.#streams.covers(round) ? 0 : +this.due(round) - this.#now());
    if (early() > LEAD) await this.#approach(round, signal);

    const subject = { height: this.#hearings.heightOf(round), strict };
    if (early() <= 0 && !this.#streams.covers(round)) this.#hearings.expectRound(round);
    const stop = this.#hearings.expectBefore(subject, +this.due(round) - this.#now());
    return this.#obtain(round, query, early, { strict, current, calledAt, signal }).finally(stop);
  }

  /**
   * Returns once a round is near, or has come. Nothing can show that it is really far off, since in a halt or on a
   * liar's word an old round looks current to a slow clock. So the streams listen for it all the while, or a hidden
   * page asks for it.
   */
  async #approach(round: number, signal?: AbortSignal): Promise<void> {
    const ended = new AbortController();
    const far = () => +this.due(round) - this.#now() - LEAD;
    // The latest round corrects a slow clock, so that the checks which precede a round are made in time.
    // A failure here loses nothing, and a conflict ends the next request too.
    const learn = () => this.latest({ signal: ended.signal }).catch(() => {});
    const listen = async () => {
      while (!(await this.#streams.wait(round, round, ended.signal))) {
        const [polls, askedAt] = [this.#servers.hidden(), performance.now()];
        if (polls && (await this.#ask(this.#roundQuery(round), ended.signal).catch(falseIfServers))) return;
        await sleep(polls ? askedAt + POLL - performance.now() : 3 * SETTLING, ended.signal);
      }
    };
    // The naps are short, because timers stand still while a laptop sleeps.
    const nap = async () => {
      for (let first = true; far() > 0; first = false) {
        if (first || !this.#streams.covers(round)) await learn();
        await sleep(Math.min(far(), LEAD), ended.signal);
      }
    };
    signal?.throwIfAborted();
    this.#hearings.expect();
    await orAbort(Promise.race([listen(), nap()]), signal).finally(() => ended.abort());
  }

  async #obtain(round: number, query: Query<Round>, early: () => number, { strict, current, calledAt, signal }: How) {
    for (const began = performance.now(); ; current = false) {
      signal?.throwIfAborted();
      this.#hearings.expect();
      let listen = true;
      const nextPoll = performance.now() + POLL;
      const polls = this.#servers.hidden() && early() > POLL;
      if (!this.#streams.covers(round) && (early() <= 0 || polls) && !current) {
        try {
          const read = this.#readOrHear(round, query, signal).catch((error) => this.#fromArchive(round, error, signal));
          return await this.#confirm(await read, calledAt, signal, strict);
        } catch (error) {
          if (!isServers(error)) throw error;
          listen = isLack(error) && round > (this.#newest?.round ?? 0);
        }
      }
      const streamed = listen && (await this.#hear(round, signal));
      const confirmed = streamed && (await this.#confirm(streamed, calledAt, signal, strict).catch(falseIfServers));
      if (confirmed) return confirmed;
      if (early() <= 0) {
        const late = Math.min(-early(), performance.now() - began);
        await this.#streams.standstill(round, Math.min(late, RAREST_POLL), signal);
      }
      // The last poll comes just over POLL before the due time. A later one could wait for a silent server past that.
      const nap = early() > POLL ? Math.min(early() - POLL - 3 * SETTLING, nextPoll - performance.now()) : early();
      await sleep(Math.max(0, nap) + between(SETTLING, 3 * SETTLING), signal);
    }
  }

  #hear(round: number, signal?: AbortSignal): Promise<Round | undefined> {
    // Streams that start with a round that exists prove themselves at once, so the machine need not hurry to dial more.
    return this.#streams.wait(round, Math.min(round, Math.max(1, this.roundAt(this.#now()))), signal);
  }

  /** After a denial a read waits for silent servers. The round may come meanwhile, so the streams listen beside it. */
  async #readOrHear(round: number, query: Query<Round>, signal?: AbortSignal): Promise<Round> {
    const ended = new AbortController();
    let onDenial!: () => void;
    const denied = new Promise<void>((resolve) => (onDenial = resolve));
    const read = this.#ask({ ...query, onDenial }, ended.signal);
    const heard = denied.then(async () => {
      await sleep(SETTLING, ended.signal);
      return (round > (this.#newest?.round ?? 0) && (await this.#hear(round, ended.signal))) || read;
    });
    return orAbort(Promise.race([read, heard]), signal).finally(() => ended.abort());
  }

  /**
   * Every round in order, with no gap or repeat, by default from the one that is due by the clock. Like wait,
   * it outlasts every failure. After a halt the overdue rounds come late; their due times tell.
   */
  async *watch({ from, signal }: CallOptions & { from?: number } = {}): AsyncGenerator<Round, never, void> {
    const ended = new AbortController();
    const end = () => ended.abort(signal?.reason);
    signal?.addEventListener("abort", end);
    const asked: Promise<Round>[] = [];
    try {
      const current = Math.max(1, this.roundAt());
      let next = from ?? current;
      this.#roundQuery(next); // refuses a number that no round has
      const calledAt = this.#hearings.now();
      // A tile that no server has given is not asked for again.
      let untiledThrough = 0;
      const mayTile = () => next > untiledThrough && this.#isTiled(next) && !this.#streams.covers(next);
      const isBehind = () => this.roundAt() > next + 2 * PIPELINE;
      for (;;) {
        signal?.throwIfAborted();
        if (asked.length === 0 && mayTile()) {
          next = yield* this.#replay(next, calledAt, ended.signal);
          untiledThrough = this.#tiles.endOf(next);
        }
        // A watch that is behind keeps two requests under way, so that distance slows it less.
        while (asked.length === 0 || (asked.length < PIPELINE && isBehind() && !mayTile())) {
          // A watch that is a little behind opens streams again. They replay rounds faster than it could read them.
          const resumes = next > current && this.#streams.couldReplay(next, this.roundAt());
          // A watch must not stall for a draw's round, so only the option makes it strict.
          const how = {
            strict: this.#hearings.strict,
            current: next === current || resumes,
            calledAt,
            signal: ended.signal,
          };
          this.#hearings.expectFrom(next);
          const round = this.#wait(next++, how);
          round.catch(() => {}); // it is awaited in its turn, if the watch lasts
          asked.push(round);
        }
        yield await asked.shift()!;
      }
    } finally {
      signal?.removeEventListener("abort", end);
      end();
      await Promise.allSettled(asked);
      this.#streams.closeIfIdle();
    }
  }

  /** Yields rounds from tiles while there are any, and returns the next. It reads further ahead the longer it lasts. */
  async *#replay(next: number, calledAt: number, signal: AbortSignal): AsyncGenerator<Round, number, void> {
    const { roundsPerTile } = this.chain.lineage.params;
    for (let count = 2; this.#isTiled(next); count = Math.min(4 * count, MOST_TILES)) {
      const ends = range(0, count - 1).map((i) => this.#tiles.endOf(next) + i * roundsPerTile);
      const read = (end: number) => this.#tiles.read(range(Math.max(next, end - roundsPerTile + 1), end), signal);
      this.#hearings.expectFrom(next);
      for (const rounds of await Promise.all(ends.filter((end) => this.#isTiled(end)).map(read))) {
        if (rounds.length === 0) return next;
        for (const round of rounds) {
          signal.throwIfAborted();
          this.#hearings.expectFrom(next);
          const confirmed = await this.#confirm(this.#note(round), calledAt, signal, this.#hearings.strict).catch(
            falseIfServers,
          );
          if (!confirmed) return next;
          next++;
          yield confirmed;
        }
      }
    }
    return next;
  }

  /** A round, with the signed commitments of those who dealt into it. */
  async transcript(round: number, { signal }: CallOptions = {}): Promise<Transcript> {
    const query: Query<Transcript> = {
      ...this.#roundQuery(round),
      what: `the transcript of round ${round}`,
      path: `/v1/rounds/${round}/transcript`,
      limit: MAX_DOCUMENT,
      screen: async (body, get) => {
        await this.#seals.screen(body, get, round);
        await this.#learnMembers(round, get);
      },
      verify: (body) => {
        const transcript = this.chain.verifyTranscript(body);
        const { dealers: _, ...plain } = transcript;
        this.#note(Object.freeze(plain));
        return transcript;
      },
    };
    const calledAt = this.#hearings.now();
    const { dealers, ...plain } = await this.#read(round, query, signal);
    return Object.freeze({ ...(await this.#confirm(plain, calledAt, signal)), dealers });
  }

  /**
   * Returns a round of this client's once it is fit to decide a draw: over half of the servers, or a pinned one, must
   * hold its block. The round that a stamp names is given only so, but a ticket's may be a later one.
   */
  async confirm(round: Round, { signal }: CallOptions = {}): Promise<Round> {
    return this.#confirm(round, this.#hearings.now(), signal, true);
  }

  /**
   * The seal of a round's block, which exists about a lookahead before the round. Until then it fails with not-yet.
   * It waits for confirmations, as a stamp does.
   */
  async seal(round: number, { signal }: CallOptions = {}): Promise<Seal> {
    const { plausible } = this.#roundQuery(round);
    const seal = await this.#ask({ ...this.#seals.query(round), plausible }, signal);
    await this.#hearings.verdict(
      { height: this.#hearings.heightOf(round), strict: true },
      pinIn(seal.pin).last,
      signal,
    );
    return seal;
  }

  /** The encrypted shares of a verified round's epoch, after repeating the members' check of every one of them. */
  async shares({ round, proof }: Round, { signal }: CallOptions = {}): Promise<Shares> {
    const { size, quorum } = this.chain.committeeOf(round);
    const query: Query<Shares> = {
      what: `the shares of epoch ${proof.epoch}`,
      path: `/v1/epochs/${proof.epoch}/shares`,
      limit: MAX_DOCUMENT + 96 * size * quorum,
      screen: (_, get) => this.#learnMembers(round, get),
      verify: (body) => this.chain.verifyShares(body, proof.header),
    };
    return this.#ask(query, signal);
  }

  /**
   * The committees that any server knows, oldest first, each with its members' names and what changed. Every server is
   * heard, which takes 5 s if one is silent. It fails as unavailable unless one of them says that it has caught up.
   */
  async committees({ signal }: CallOptions = {}): Promise<Committee[]> {
    signal?.throwIfAborted();
    await orAbort(this.#hearings.hearAll(), signal);
    const query: Query<Committee[]> = {
      what: "the changes of members",
      // This usually has an empty answer. It finds a server that is up, from which the screen fetches what is lacking.
      path: `/v1/lineage?from=${this.chain.lineage.committees.length}`,
      limit: MAX_DOCUMENT,
      screen: async (_, get) => {
        await this.#handovers.takeWhole(get);
        await this.#learnMembers(this.chain.lastRound, get);
      },
      verify: () => this.chain.committees.filter(({ members }) => members),
    };
    const committees = await this.#ask(query, signal);
    await this.#hearings.verdict({ height: 0, strict: this.#hearings.strict }, "", signal);
    return committees;
  }

  /**
   * How many milliseconds slow the servers' latest rounds prove the clock to be, at least. It asks every server, since
   * `latest` takes the first round that is current by the clock, and a server that is behind has one for a slow clock.
   * It waits a second for all, 2.5 for most and ten for the first, and asks again only after ten.
   */
  async clockLag({ signal }: CallOptions = {}): Promise<number> {
    const began = this.#servers.now();
    if (!this.#survey || began < this.#survey.began || began - this.#survey.began >= SURVEY_LIFE) {
      const [brief, patient, long] = [SURVEY_TIME, PATIENCE, SURVEY_LIFE].map((time) => AbortSignal.timeout(time));
      let heard = 0;
      const over = new AbortController();
      const endWith = (limit: AbortSignal) => (limit.aborted ? over.abort() : (limit.onabort = () => over.abort()));
      endWith(long);
      const hear = async (mirror: number) => {
        const lag = await orAbort(this.#lagBy(this.#servers.getter(mirror, over.signal)), over.signal);
        endWith(2 * ++heard > this.#servers.urls.length ? brief : patient);
        return lag;
      };
      const proofs = this.#servers.urls.map((_, mirror) => hear(mirror).catch(() => 0));
      this.#survey = { began, slow: Promise.all(proofs).then((lags) => Math.max(...lags)) };
    }
    return orAbort(this.#survey.slow, signal);
  }

  async #lagBy(get: Get): Promise<number> {
    const body = await get("/v1/rounds/latest", MAX_ROUND);
    const [came, fields] = [this.#servers.now(), parse(body)];
    // Only a round that is early needs verifying.
    if (fields instanceof Map && Number(fields.get("round")) <= this.roundAt(came)) return 0;
    await this.#seals.screen(body, get);
    return +this.due(this.chain.verifyRound(body).round) - came;
  }

  /**
   * How many milliseconds before its rounds a block is made. A motion can change that, so call this before you make a
   * plan. It fetches the known committees' changes from any server, and so works while all of them are restarting.
   */
  async lookahead({ signal }: CallOptions = {}): Promise<number> {
    await this.#hearings.verdict({ height: 0 }, "", signal);
    const { committees, rosters } = this.chain.lineage;
    const screen = (_: Uint8Array, get: Get) => this.#learnMembers(this.chain.lastRound, get);
    const query = { what: "the changes of members", path: `/v1/lineage?from=${committees.length}`, screen };
    if (rosters.length < committees.length)
      await this.#ask({ ...query, limit: MAX_DOCUMENT, verify: () => {} }, signal);
    return lookaheadOf(this.chain.info, this.chain.committees);
  }

  /**
   * What the chain holds for a draw ID so far. If no server has a final stamp, it is the newest that any has.
   * `find`, in tallyglass/draw, turns it into an answer.
   *
   * Unless the client is waiting for rounds and is on time, a stamp leaves only once over half of the servers, or the
   * pinned one, hold its block. This waits for that, and onFailure hears why. So do later calls for the stamp's round.
   */
  async stamp(id: string, { signal }: CallOptions = {}): Promise<Stamp> {
    return this.#registry.lookUp(parseId(id), signal);
  }

  /** The same, as soon as it is final. Like wait, this outlasts every failure. */
  async finalStamp(id: string, options: WaitOptions = {}): Promise<Stamp> {
    return this.#registry.settle(parseId(id), undefined, options);
  }

  /**
   * Sends a signed claim again and again until a stamp proves that it is registered, which takes about two blocks. It
   * fails only if a stamp proves that it never will be, as `taken` or `void`. Ending it and calling it again does no harm.
   */
  async register(signed: string, options: WaitOptions = {}): Promise<Stamp> {
    const bytes = fromHex(hex(CLAIM_SIZE + 64)(signed, "a signed claim"));
    const { id, hash } = readClaim(this.chain.lineage.params.chain, bytes.subarray(0, CLAIM_SIZE));
    const stamp = await this.#registry.settle(id, signed, options);
    if (!stamp.claim) throw new TallyglassError("void", `the draw ${id} is void: no plan was registered in time`);
    if (stamp.claim.hash === hash) return stamp;
    throw new TallyglassError("taken", `the draw ${id} already has a plan with another list, ${stamp.claim.hash}`);
  }

  /** @internal A signed slip's verified postmark. Members may have signed one that failed, so its numbers are used up. */
  postmark(slip: Slip, signature: Uint8Array, signal: AbortSignal): Promise<string> {
    const client = { chain: this.chain, servers: this.#servers, handovers: this.#handovers };
    return askForPostmark(client, slip, signature, signal);
  }

  /** Fails unless some server gives the required committee, since the chain can verify nothing without it. */
  #reachRequired(signal?: AbortSignal): Promise<void> {
    const screen = (_: Uint8Array, get: Get) => this.#handovers.following(get, () => {});
    const path = `/v1/lineage?from=${this.chain.lineage.committees.length}`;
    return this.#servers.ask({ what: "the lineage", path, limit: MAX_DOCUMENT, screen, verify: () => {} }, signal);
  }

  /** Rounds need only brief handovers. Names, and the keys of transcripts and shares, are in their changes. */
  async #learnMembers(round: number, get: Get): Promise<void> {
    const { lineage } = this.chain;
    const roster = () => lineage.rosterOf(lineage.holder(lineage.params.epochOf(round)));
    await this.#handovers.following(get, roster, { changes: true });
  }

  /** The time by the clock, or later if the rounds that have been verified prove that. */
  #now(): number {
    return Math.max(this.#servers.now() + this.#slow, performance.now() + this.#origin);
  }

  /** Whether a round must wait for its confirmations, as one that may decide a draw does. */
  #isStrict(round: number): boolean {
    return this.#hearings.strict || this.#registry.isDrawn(round);
  }

  #confirm(round: Round, calledAt: number, signal?: AbortSignal, strict = this.#isStrict(round.round)): Promise<Round> {
    return this.#seals.confirm(round, calledAt, strict, signal);
  }

  #ask<T>(query: Query<T>, signal?: AbortSignal): Promise<T> {
    signal?.throwIfAborted();
    this.#hearings.expect();
    return this.#servers.ask({ ...query, hurried: !this.#hasWaited || !this.#newest }, signal);
  }

  /** Rounds have no gaps. So whatever servers say, one is not "not yet" once the client has seen it or a later one. */
  async #read<T>(round: number, query: Query<T>, signal?: AbortSignal): Promise<T> {
    signal?.throwIfAborted();
    this.#hearings.expectRound(round);
    const exists = round <= (this.#newest?.round ?? 0);
    return this.#ask(query, signal).catch((error) => {
      if (!exists || !isServers(error) || !isLack(error)) throw error;
      const failures = withoutNotYet(error.failures);
      throw new TallyglassError("unavailable", `round ${round} exists, but no server gives it`, failures);
    });
  }

  #roundQuery(round: number): Query<Round> {
    if (!Number.isInteger(round) || round < 1 || round > this.chain.lastRound) {
      const given = typeof round === "number" ? round : `the ${typeof round} ${round}; give a number`;
      throw new TallyglassError("no-such-round", `rounds run from 1 to ${this.chain.lastRound}, not ${given}`);
    }
    return {
      what: `round ${round}`,
      path: `/v1/rounds/${round}`,
      limit: MAX_ROUND,
      screen: (body, get) => this.#seals.screen(body, get, round),
      verify: (body) => this.#verifyRound(body),
      // That the streams lack the round too shows nothing, since the one good server may not have a stream yet.
      plausible: ({ code }) =>
        code === "not-yet" && round > (this.#newest?.round ?? 0) && this.#now() < +this.due(round) + SETTLING,
    };
  }

  #isAwaited(round: number): boolean {
    return round > (this.#newest?.round ?? 0) && this.#streams.covers(round);
  }

  #verifyRound(body: Uint8Array): Round {
    return this.#note(this.chain.verifyRound(body));
  }

  /** Learns from a verified round what exists, and what time it is at least. */
  #note(round: Round): Round {
    if (round.round > (this.#newest?.round ?? 0)) this.#newest = round;
    this.#slow = Math.max(this.#slow, +this.due(round.round) - this.#servers.now());
    this.#origin = Math.max(this.#origin, +this.due(round.round) - performance.now());
    this.#hearings.newest = this.#newest!.round;
    this.#streams.noteExists(round.round);
    return round;
  }
}

/**
 * Reads one chain from servers that it does not trust. Every answer is verified before you see it, and
 * there is no way to turn that off. Each round is also held to its block's seal, so every client gets the same
 * bytes for it, and not only the same value.
 *
 * While any caller waits for a round, the client keeps an event stream from every server, and takes each round from the
 * one that gives it soonest. Other requests go to one server. If that one fails, lies or takes a quarter of a second,
 * others are asked too, and all of them after 2 s. The first verified answer wins. A client needs no closing.
 *
 * It follows the chain when the members or their keys change. Retired keys could forge a history, so a client that starts,
 * or has stopped waiting for rounds, holds a hearing before it answers. It asks every server for the handovers and for the
 * block's proof, and waits up to 0.75 s for them. Unless over half of them or the pinned one confirm the answer, it waits up
 * to 2.5 s, and then goes on. Draws never go on, and nor does a client with the option `confirmations`. If servers prove
 * two histories, every call fails with the code conflict from then on.
 */
export class Client extends BaseClient {
  /** Fetches and checks the genesis of the chain with this hash. The hash is all the trust there is. */
  static async connect(hash: string, urls: readonly string[], options: ConnectOptions = {}) {
    const trusted = trustedHash(hash);
    const kept = options.keep && new Kept(options.keep, trusted);
    const required = options.committee && trustedHash(options.committee, "committee");
    const servers = new Servers(trusted, urls, options);
    const loaded = kept && (await orAbort(kept.load(servers, required, options.signal), options.signal));
    const client = loaded ? new Client(loaded.chain, servers, options) : await Client.#start(trusted, servers, options);
    if (loaded) {
      client.doubtAllBut(loaded.showing);
      await orAbort(client.heard(), options.signal);
    }
    options.signal?.throwIfAborted();
    client.onWholeLineage(() => void kept?.save(client.chain));
    void kept?.save(client.chain);
    return client;
  }

  static async #start(trusted: string, servers: Servers, options: ConnectOptions): Promise<Client> {
    // The hash binds every byte, so no other server could do better once it matches. The keys are checked afterwards.
    const verify = (body: Uint8Array) => Chain.verify(body, trusted, (steps, chain) => ({ steps, chain }));
    const { steps, chain } = await servers.ask(genesisQuery("/v1/info", verify), options.signal);
    const client = new Client(chain, servers, options);
    await client.begin(steps, options.signal);
    return client;
  }
}

/** @internal */
export function genesisQuery<T>(path: string, verify: (body: Uint8Array) => T): Query<T> {
  return { what: "the genesis", path, limit: MAX_DOCUMENT, verify, hurried: true, isGenesis: true };
}
