// DRAWS.md, section 5.
import { hash, u64 } from "../bytes.js";

const [WORDS, HALF, SMALL] = [1n << 64n, 2 ** 32, 2 ** 21];

/** Exactly uniform numbers from a seed. */
export class Stream {
  #words = 0;
  #block?: Uint8Array;

  constructor(readonly seed: Uint8Array) {}

  /** Four bytes of the block. */
  #half(at: number): number {
    const b = this.#block!;
    return ((b[at] << 24) | (b[at + 1] << 16) | (b[at + 2] << 8) | b[at + 3]) >>> 0;
  }

  below(bound: number): number {
    for (;;) {
      const at = 8 * (this.#words % 4);
      if (at === 0) this.#block = hash("stream", this.seed, u64(this.#words / 4));
      this.#words++;
      const [high, low] = [this.#half(at), this.#half(at + 4)];
      // With a small bound this sum is exact, and only words of the highest high half are left over.
      if (bound <= SMALL && high < HALF - 1) return ((high % bound) * HALF + low) % bound;
      const [word, m] = [(BigInt(high) << 32n) | BigInt(low), BigInt(bound)];
      if (word < WORDS - (WORDS % m)) return Number(word % m);
    }
  }

  /** The first k of a shuffle of 0 … m − 1. */
  pick(k: number, m: number): number[] {
    // A Map holds only 2^24 entries, so a long pick takes the whole array.
    const whole = k > m / 8 ? new Uint32Array(m) : undefined;
    if (whole) for (let i = 0; i < m; i++) whole[i] = i;
    const moved = new Map<number, number>();
    const at = (i: number) => (whole ? whole[i] : (moved.get(i) ?? i));
    const picked: number[] = [];
    for (let i = 0; i < k; i++) {
      const j = i + this.below(m - i);
      picked.push(at(j));
      if (whole) whole[j] = at(i);
      else moved.set(j, at(i));
    }
    return picked;
  }
}
