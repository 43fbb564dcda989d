// GAMES.md, section 1.
import { chainOf, type Round } from "../beacon/round.js";
import { concat, fromHex, hash, u64, utf8 } from "../bytes.js";
import { Stream } from "../draw/stream.js";
import { labelBytes } from "../label.js";
import { holderOf, wholeWeights } from "./weights.js";

/** The most numbers that one result has. */
export const MAX_COUNT = 10_000_000;

/** @internal */
export const text = (bytes: Uint8Array) => concat(u64(bytes.length), bytes);

function checkSizes(count: number, bound: number, what: string): void {
  if (!Number.isSafeInteger(bound) || bound < 1) {
    throw new TypeError(`the number of ${what} is a whole number from 1 to 2^53 − 1, not ${JSON.stringify(bound)}`);
  }
  if (!Number.isInteger(count) || count < 1 || count > MAX_COUNT) {
    throw new TypeError(`a result has from 1 to ${MAX_COUNT} numbers, not ${JSON.stringify(count)}`);
  }
}

/**
 * The results of one round or match. It has no state, so the order of calls does not matter. A result is fair only if
 * its round, label and bounds were fixed before the round's deadline.
 */
export class Source {
  readonly #key: Uint8Array;

  /** @internal */
  constructor(key: Uint8Array) {
    if (!(key instanceof Uint8Array)) throw new TypeError("use Source.from(round)");
    this.#key = key;
  }

  /** The public results of a verified round. Every player can work them out, so hidden cards need a Match. */
  static from(round: Round): Source {
    return new Source(hash("game-round", chainOf(round), u64(round.round), fromHex(round.randomness)));
  }

  /** A number from 1 to sides. It is the first of dice. */
  die(label: string, sides: number): number {
    return this.dice(label, 1, sides)[0];
  }

  dice(label: string, count: number, sides: number): number[] {
    checkSizes(count, sides, "sides");
    const stream = this.#stream("dice", label, [sides]);
    return Array.from({ length: count }, () => 1 + stream.below(sides));
  }

  /** The positions 0 to n − 1 in a uniform order. */
  shuffle(label: string, n: number): number[] {
    checkSizes(n, n, "cards");
    return this.#stream("shuffle", label, [n]).pick(n, n);
  }

  /** A copy of some cards in the order of shuffle. Cards may be equal. */
  shuffled<Card>(label: string, cards: readonly Card[]): Card[] {
    if (!Array.isArray(cards)) throw new TypeError("the cards are an array");
    return this.shuffle(label, cards.length).map((position) => cards[position]);
  }

  /** Different positions from 0 to n − 1. A larger sample with the same label begins with the smaller one. */
  sample(label: string, count: number, n: number): number[] {
    checkSizes(count, n, "positions");
    if (count > n) throw new TypeError(`a sample of ${count} needs as many positions, and there are ${n}`);
    return this.#stream("sample", label, [n]).pick(count, n);
  }

  /** The position of one weight, with a chance of exactly its share. A number counts as it prints, such as 79.4. */
  pick(label: string, weights: readonly (string | number)[]): number {
    if (!Array.isArray(weights) || weights.length > MAX_COUNT) {
      throw new TypeError(`the weights are an array of at most ${MAX_COUNT}`);
    }
    const { whole, total } = wholeWeights(weights);
    return holderOf(this.#stream("pick", label, whole).below(total), whole);
  }

  #stream(method: keyof typeof METHODS, label: string, bounds: readonly number[]): Stream {
    const numbers = new Uint8Array(8 * bounds.length);
    bounds.forEach((bound, i) => numbers.set(u64(bound), 8 * i));
    return new Stream(hash("game", this.#key, METHODS[method], text(labelBytes("label", label)), numbers));
  }
}

const named = (method: string) => text(utf8(method));
const METHODS = { dice: named("dice"), shuffle: named("shuffle"), sample: named("sample"), pick: named("pick") };
