import { Chain, type Committee } from "../beacon/chain.js";
import { trustedHash } from "../beacon/genesis.js";
import type { Round } from "../beacon/round.js";
import type { Shares } from "../beacon/shares.js";
import type { Transcript } from "../beacon/transcript.js";
import { fromHex } from "../bytes.js";
import { TallyglassError } from "../errors.js";
import { hex } from "../json.js";
import { CLAIM_SIZE, readClaim } from "../registry/claim.js";
import { parseId } from "../registry/id.js";
import type { Stamp } from "../registry/stamp.js";
import { inSlices } from "../steps.js";
import { Handovers } from "./handovers.js";
import { sleep } from "./http.js";
import { between, Pace } from "./pace.js";
import { Registry, type Waiting } from "./registry.js";
import { Seals } from "./seals.js";
import { type ClientOptions, type Get, LEAD, type Query, Servers, TOLERANCE, type Wait } from "./servers.js";

export interface CallOptions {
  /** Ends the call, which then throws the signal's reason. AbortSignal.timeout makes a deadline. */
  signal?: AbortSignal;
}

export interface WaitOptions extends CallOptions {
  /** Hears after each try that there is no final stamp yet. */
  onWait?: (waiting: Waiting) => void;
}

/** The newest round to be had is not current: the beacon has halted, the servers are behind, or the clock is fast. */
export class StaleError extends TallyglassError {
  override name = "StaleError";

  constructor(
    /** Verified, but old. */
    readonly round: Round,
    /** How overdue the round after it is, in milliseconds. */
    readonly late: number,
  ) {
    super("stale", `the newest round is ${round.round}, and the next is ${(late / 1000).toFixed(1)} s overdue`);
  }
}

const MAX_ROUND = 16 << 10;
/** A genesis or transcript of the largest committee fits twice. */
const MAX_DOCUMENT = 2 << 20;
/** How long after its due time a round may still be on its way in a healthy beacon. */
const SETTLING = 250;
/** How many rounds a watch that is far behind asks for at once. */
const PIPELINE = 4;

/**
 * Reads one chain from servers that it does not trust. Every answer is verified before you see it, and
 * there is no way to turn that off. Each round is also held to its block's seal, so every client gets the same
 * bytes for it, and not only the same value.
 *
 * A request goes to the server that answered last. If that one fails, lies or takes a quarter of a second,
 * others are asked too, and the first verified answer wins. A watcher also keeps a connection open to a second
 * server, and asks that one as soon as a round is later than usual. A client needs no closing.
 *
 * It follows the chain when the members or their keys change. At its start, and once a day, it asks all its servers for
 * those handovers. If two certified ones conflict, every call fails with the code conflict from then on.
 */
export class Client {
  readonly chain: Chain;
  readonly #servers: Servers;
  readonly #handovers: Handovers;
  readonly #seals: Seals;
  readonly #registry: Registry;
  readonly #pace = new Pace();
  #newest?: Round;

  /** For a caller that already has the chain. It sends nothing. */
  constructor(chain: Chain, urls: readonly string[], options: ClientOptions = {}) {
    if (!(chain instanceof Chain)) throw new TypeError("with only the chain's hash, use Client.connect");
    this.chain = chain;
    this.#servers = new Servers(chain.hash, urls, options);
    const required = options.committee === undefined ? undefined : trustedHash(options.committee, "committee");
    this.#handovers = new Handovers(chain.lineage, this.#servers, required);
    this.#seals = new Seals(chain, this.#handovers);
    this.#registry = new Registry(chain, this.#servers, this.#handovers);
  }

  /** Fetches and checks the genesis of the chain with this hash. The hash is all the trust there is. */
  static async connect(hash: string, urls: readonly string[], options: ClientOptions & CallOptions = {}) {
    const trusted = trustedHash(hash);
    const servers = new Servers(trusted, urls, options);
    // The hash binds every byte, so no other server could do better once it matches. The keys are checked afterwards.
    const verify = (body: Uint8Array) => Chain.verify(body, trusted, (steps, chain) => ({ steps, chain }));
    const query = { what: "the genesis", path: "/v1/info", limit: MAX_DOCUMENT, verify };
    const { steps, chain } = await servers.ask(query, options.signal);
    const client = new Client(chain, servers.urls, options);
    client.#handovers.survey();
    await inSlices(steps, options.signal);
    await client.#handovers.started();
    options.signal?.throwIfAborted();
    return client;
  }

  due(round: number): Date {
    return this.chain.due(round);
  }

  /** The newest round that is due at a time, by default now, or 0 if none is. */
  roundAt(time: Date | number = this.#servers.now()): number {
    return this.chain.roundAt(time);
  }

  /** A round. It fails with not-yet if the round does not exist yet. */
  async get(round: number, { signal }: CallOptions = {}): Promise<Round> {
    return this.#ask(this.#roundQuery(round), signal);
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
    const [wanted, acceptable] = [this.roundAt(now() - SETTLING), this.roundAt(now() - TOLERANCE)];
    const stale = (round: Round) => new StaleError(round, now() - +this.due(round.round + 1));
    const query: Query<void> = {
      what: "the latest round",
      path: "/v1/rounds/latest",
      limit: MAX_ROUND,
      screen: (body, get) => this.#seals.screen(body, get),
      verify: (body) => {
        const round = this.#see(this.chain.verifyRound(body));
        if (round.round < wanted) throw stale(round);
      },
      plausible: (error) =>
        error instanceof StaleError ? error.round.round >= acceptable : error.code === "not-yet" && acceptable === 0,
    };
    try {
      await this.#ask(query, signal);
    } catch (error) {
      if (!(error instanceof TallyglassError && error.is("stale"))) throw error;
    }
    const newest = this.#newest!;
    // The clock is read again, or a server could age its answer by holding it back.
    if (newest.round < this.roundAt(now() - TOLERANCE)) throw stale(newest);
    return newest;
  }

  /** A round, as soon as it exists. This outlasts halts of the beacon and failures of every server. */
  async wait(round: number, { signal }: CallOptions = {}): Promise<Round> {
    const { now } = this.#servers;
    const query = this.#roundQuery(round);
    const due = +this.due(round);
    // Short naps, because timers stand still while a laptop sleeps.
    while (due - now() > LEAD) await sleep(Math.min(due - now() - LEAD, LEAD), signal);

    const expected = this.#pace.expected(due);
    const keepingUp = this.#pace.follows(round);
    const left = Math.min(expected - now(), this.chain.period, LEAD);
    // A watcher that asked at once would compete with those who are still being sent the round before.
    if (keepingUp && left > 0) await sleep(between(left / 4, (left * 5) / 8), signal);

    const wait: Wait = {
      due,
      expected,
      patience: this.#pace.patience(),
      prepare: async (get) => this.chain.prepareRound(round, await this.#seals.of(round, get)),
      previous: keepingUp ? this.#roundQuery(round - 1) : undefined,
    };
    const start = performance.now();
    const answer = await this.#ask({ ...query, wait }, signal);
    if (performance.now() - start >= this.chain.period / 8) this.#pace.note(round, now() - due);
    return answer;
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
      for (let next = from ?? Math.max(1, this.roundAt()); ;) {
        signal?.throwIfAborted();
        // A watch that is far behind keeps a few requests under way, so that distance does not slow it.
        while (asked.length === 0 || (asked.length < PIPELINE && this.roundAt() > next + 2 * PIPELINE)) {
          const round = this.wait(next++, { signal: ended.signal });
          round.catch(() => {}); // it is awaited in its turn, if the watch lasts
          asked.push(round);
        }
        yield await asked.shift()!;
      }
    } finally {
      signal?.removeEventListener("abort", end);
      end();
    }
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
      verify: (body) => this.chain.verifyTranscript(body),
    };
    return this.#ask(query, signal);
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

  /** The committees that the client knows, oldest first, each with its members' names and what changed. */
  async committees({ signal }: CallOptions = {}): Promise<Committee[]> {
    const query: Query<Committee[]> = {
      what: "the changes of members",
      // This usually has an empty answer. It finds a server that is up, from which the screen fetches what is lacking.
      path: `/v1/lineage?from=${this.chain.lineage.committees.length}`,
      limit: MAX_DOCUMENT,
      screen: (_, get) => this.#learnMembers(this.chain.lastRound, get),
      verify: () => this.chain.committees.filter(({ members }) => members),
    };
    return this.#ask(query, signal);
  }

  /**
   * What the chain holds for a draw ID so far. If no server has a final stamp, it is the newest that any has.
   * `find`, in tallyglass/draw, turns it into an answer.
   */
  async stamp(id: string, { signal }: CallOptions = {}): Promise<Stamp> {
    this.#handovers.survey();
    return this.#registry.lookUp(parseId(id), signal);
  }

  /** The same, as soon as it is final. Like wait, this outlasts every failure. */
  async finalStamp(id: string, { signal, onWait }: WaitOptions = {}): Promise<Stamp> {
    this.#handovers.survey();
    return this.#registry.settle(parseId(id), undefined, onWait, signal);
  }

  /**
   * Sends a signed claim again and again until a stamp proves that it is registered, which takes about two blocks. It
   * fails only if a stamp proves that it never will be, as `taken` or `void`. Ending it and calling it again does no harm.
   */
  async register(signed: string, { signal, onWait }: WaitOptions = {}): Promise<Stamp> {
    const bytes = fromHex(hex(CLAIM_SIZE + 64)(signed, "a signed claim"));
    const { id, hash } = readClaim(this.chain.lineage.params.chain, bytes.subarray(0, CLAIM_SIZE));
    this.#handovers.survey();
    const stamp = await this.#registry.settle(id, signed, onWait, signal);
    if (!stamp.claim) throw new TallyglassError("void", `the draw ${id} is void: no plan was registered in time`);
    if (stamp.claim.hash === hash) return stamp;
    throw new TallyglassError("taken", `the draw ${id} already has a plan with another list, ${stamp.claim.hash}`);
  }

  /** Rounds need only brief handovers. Names, and the keys of transcripts and shares, are in their changes. */
  async #learnMembers(round: number, get: Get): Promise<void> {
    const { lineage } = this.chain;
    const roster = () => lineage.rosterOf(lineage.holder(lineage.params.epochOf(round)));
    await this.#handovers.following(get, roster, { changes: true });
  }

  #ask<T>(query: Query<T>, signal?: AbortSignal): Promise<T> {
    signal?.throwIfAborted();
    this.#handovers.survey();
    return this.#servers.ask(query, signal);
  }

  #roundQuery(round: number): Query<Round> {
    if (!Number.isInteger(round) || round < 1 || round > this.chain.lastRound) {
      throw new TallyglassError("no-such-round", `rounds run from 1 to ${this.chain.lastRound}, not ${round}`);
    }
    return {
      what: `round ${round}`,
      path: `/v1/rounds/${round}`,
      limit: MAX_ROUND,
      screen: (body, get) => this.#seals.screen(body, get, round),
      verify: (body) => this.#see(this.chain.verifyRound(body)),
      // A server that says "not yet" is believed only if the clock agrees.
      plausible: (error) => error.code === "not-yet" && this.#servers.now() < +this.due(round) + SETTLING,
    };
  }

  #see(round: Round): Round {
    if (round.round > (this.#newest?.round ?? 0)) this.#newest = round;
    return round;
  }
}
