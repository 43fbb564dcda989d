// Reads many past rounds at once. A tile spares them their own requests, seals and signatures, and a batch their pairings.
// Whatever it does not bring is read round by round.
import type { Chain } from "../beacon/chain.js";
import { type Round, tryOpenings } from "../beacon/round.js";
import { readTile } from "../beacon/tile.js";
import { check, isLack, type TallyglassError } from "../errors.js";
import { inSlices } from "../steps.js";
import { orAbort } from "./http.js";
import { isServers, type Query } from "./reads.js";
import type { Seals } from "./seals.js";
import type { Get } from "./servers.js";

/** Fewer reads than this are not worth a tile's bytes. */
const FEWEST = 8;

/** A plain web server refuses a missing file with 404, and an object store with 403. Some give 400, or a page. */
export const isNoFile = ({ status = 0, code }: TallyglassError) =>
  [400, 403, 404].includes(status) || code === "malformed";

/** The rounds of one tile that callers have asked for together. */
interface Order {
  readonly numbers: Set<number>;
  readonly ended: AbortController;
  callers: number;
  rounds?: Promise<Round[]>;
}

export class Tiles {
  /** By tile, what has been asked for since the program last awaited anything. */
  #burst?: { orders: Map<number, Order>; size: number };
  /** The openings that wait for the batch under way to end, and the end of the last batch that has been planned. */
  #batch?: { parts: Round[][]; passes: Promise<boolean> };
  #idle: Promise<unknown> = Promise.resolve();
  /** The servers that have forged an opening. Their tiles get no further check, so each can spoil only one batch. */
  readonly #forgers = new Set<number>();
  /** How many answers have come, and wait only for this client. */
  #checking = 0;

  constructor(
    readonly chain: Chain,
    readonly seals: Seals,
    readonly ask: <T>(query: Query<T>, signal: AbortSignal) => Promise<T>,
  ) {}

  /** The last round of the tile that holds a round. */
  endOf(round: number): number {
    return (this.chain.tileOf(round) + 1) * this.chain.lineage.params.roundsPerTile;
  }

  /** A verified round that has had no hearing, if enough are asked for at once and a server has its tile. */
  async get(round: number, signal?: AbortSignal): Promise<Round | undefined> {
    const burst = (this.#burst ??= { orders: new Map(), size: 0 });
    const tile = this.chain.tileOf(round);
    const order: Order = burst.orders.get(tile) ?? { numbers: new Set(), ended: new AbortController(), callers: 0 };
    burst.orders.set(tile, order);
    if (!order.numbers.has(round)) burst.size++;
    order.numbers.add(round);
    order.callers++;
    await Promise.resolve();
    if (this.#burst === burst) this.#burst = undefined;
    if (burst.size < FEWEST) return undefined;
    order.rounds ??= this.read([...order.numbers], order.ended.signal);
    try {
      return (await orAbort(order.rounds, signal)).find((found) => found.round === round);
    } finally {
      if (--order.callers === 0) order.ended.abort();
    }
  }

  /**
   * A round that no server has given singly, if one has an export with its tile. Otherwise this throws their refusals.
   */
  async fromArchive(round: number, refusals: unknown, signal = new AbortController().signal): Promise<Round> {
    if (!isServers(refusals) || !refusals.failures.some(({ error }) => isNoFile(error))) throw refusals;
    const [found] = await this.read([round], signal, { thorough: true });
    if (!found) throw refusals;
    return found;
  }

  /** Some rounds of one tile, or none if no server gives it. They have had no hearing. */
  async read(wanted: number[], signal: AbortSignal, { thorough = false } = {}): Promise<Round[]> {
    const number = this.chain.tileOf(wanted[0]);
    const { lineage } = this.chain;
    const { roundsPerTile, B } = lineage.params;
    let verified: Round[] = [];
    let checked = Promise.resolve();
    const screen = async (body: Uint8Array, get: Get) => {
      await this.#whileChecking(this.seals.hearings.heard());
      const tile = await this.seals.afterHearing(get, () => readTile(lineage, body));
      check(tile.number === number, `it is tile ${tile.number}, not ${number}`);
      for (const seal of tile.seals) this.seals.note(seal, get.mirror);
      // Answers take turns, so that a good one spares the others their costly checks.
      const turn = checked.then(async () => {
        if (verified.length === 0) verified = await this.#opened(wanted.map(tile.round), get.mirror);
      });
      checked = turn.catch(() => {});
      await this.#whileChecking(turn);
    };
    const query: Query<Round[]> = {
      what: `tile ${number}`,
      path: `/v1/tiles/${number}`,
      limit: 144 * roundsPerTile + 512 * (roundsPerTile / B + 1),
      screen,
      verify: () => verified,
      // A good server may have the rounds and not their whole tile, so silent ones must not be waited for.
      plausible: (error) => !thorough && (isLack(error) || error.status !== undefined),
      isChecking: () => this.#checking > 0,
    };
    return this.ask(query, signal).catch((error) => {
      if (!isServers(error)) throw error;
      return [];
    });
  }

  #whileChecking(work: Promise<void>): Promise<void> {
    this.#checking++;
    return work.finally(() => this.#checking--);
  }

  /** Checks a server's openings together with all that come meanwhile, and by themselves if that fails. */
  async #opened(rounds: Round[], mirror: number): Promise<Round[]> {
    const isForger = () => this.#forgers.has(mirror);
    if (!isForger() && (await this.#passTogether(rounds))) return rounds;
    await this.#whenIdle(async () => {
      if (!isForger() && !(await this.#pass(rounds))) this.#forgers.add(mirror);
    });
    check(!isForger(), "it has given a tile with an opening that is not of what was sealed");
    return rounds;
  }

  #passTogether(rounds: Round[]): Promise<boolean> {
    const close = () => {
      const all = this.#batch!.parts.flat();
      this.#batch = undefined;
      return this.#pass(all);
    };
    this.#batch ??= { parts: [], passes: this.#whenIdle(close) };
    this.#batch.parts.push(rounds);
    return this.#batch.passes;
  }

  #pass(rounds: Round[]): Promise<boolean> {
    return inSlices(tryOpenings(this.chain.lineage.params, rounds));
  }

  #whenIdle<T>(work: () => Promise<T>): Promise<T> {
    const done = this.#idle.then(work);
    this.#idle = done;
    return done;
  }
}
