// Reads many past rounds at once. A tile spares them their own requests, seals and signatures, and a batch their pairings.
// It is only a short cut. Whatever it does not bring is read round by round.
import type { Chain } from "../beacon/chain.js";
import { type Round, tryOpenings } from "../beacon/round.js";
import { readTile } from "../beacon/tile.js";
import { check, isLack } from "../errors.js";
import { inSlices } from "../steps.js";
import { orAbort } from "./http.js";
import { isServers, type Query } from "./reads.js";
import type { Seals } from "./seals.js";
import type { Get } from "./servers.js";

/** Fewer reads than this are not worth a tile's bytes. */
const FEWEST = 8;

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
  #batch?: { rounds: Round[]; passes: Promise<boolean> };
  #idle: Promise<unknown> = Promise.resolve();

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

  /** Some rounds of one tile, or none if no server gives it. They have had no hearing. */
  async read(wanted: number[], signal: AbortSignal): Promise<Round[]> {
    const number = this.chain.tileOf(wanted[0]);
    const { lineage } = this.chain;
    const { roundsPerTile, B } = lineage.params;
    let verified: Round[] = [];
    const screen = async (body: Uint8Array, get: Get) => {
      const tile = await this.seals.afterHearing(get, () => readTile(lineage, body));
      check(tile.number === number, `it is tile ${tile.number}, not ${number}`);
      for (const seal of tile.seals) this.seals.note(seal, get.mirror);
      const rounds = wanted.map(tile.round);
      check(await this.#allOpen(rounds), `an opening in its tile ${number} is not of what was sealed`);
      verified = rounds;
    };
    const query: Query<Round[]> = {
      what: `tile ${number}`,
      path: `/v1/tiles/${number}`,
      limit: 144 * roundsPerTile + 512 * (roundsPerTile / B + 1),
      screen,
      verify: () => verified,
      // A good server may have the rounds and not their whole tile, so silent ones must not be waited for.
      plausible: (error) => isLack(error) || error.status !== undefined,
      isShortCut: true,
    };
    return this.ask(query, signal).catch((error) => {
      if (!isServers(error)) throw error;
      return [];
    });
  }

  /** Checks openings together with all that come meanwhile. If that fails, each server's are checked by themselves. */
  async #allOpen(rounds: Round[]): Promise<boolean> {
    const pass = (rounds: Round[]) => inSlices(tryOpenings(this.chain.lineage.params, rounds));
    if (!this.#batch) {
      const passes = this.#idle.then(() => {
        const { rounds } = this.#batch!;
        this.#batch = undefined;
        return pass(rounds);
      });
      [this.#batch, this.#idle] = [{ rounds: [], passes }, passes];
    }
    const batch = this.#batch;
    batch.rounds = batch.rounds.concat(rounds);
    return (await batch.passes) || (batch.rounds.length > rounds.length && pass(rounds));
  }
}
