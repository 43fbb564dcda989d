// The classes of a lotto's bets.
import { isKeno, type LottoRules } from "../draw/lotto.js";
import type { Drum } from "../draw/plan.js";

/** How well a bet did. */
export interface PrizeClass {
  /** Such as "5", or "5+B" with a bonus ball, or "5+1" for two drums, or "7/10" for a keno. */
  readonly name: string;
  /** How many of the bet's numbers each drum gave. In a drum with replacement, the place must be right too. */
  readonly right: readonly number[];
  /** How many numbers it has, or each of its combinations has. */
  readonly marked: number;
  /** Another of them is a bonus ball. */
  readonly bonus?: true;
  /** Which of the plan's prizes it wins, if any. One with no bonus ball is won with a bonus ball too. */
  readonly prize?: string;
}

/** The combinations that are in one class, of which a system bet has many. */
export interface Win extends PrizeClass {
  readonly count: number;
  /** On all of them, in a game with stakes. */
  readonly stake?: number;
}

/** How the bets on a draw did. */
export interface Tally {
  /** Each that has a bet, best first. */
  readonly classes: Win[];
  /** Each of the plan's, in its order. */
  readonly prizes: Pick<Win, "name" | "count" | "stake">[];
}

/** All of a bet that its classes depend on. `marked` and `bonus` are of the first drum. */
export type Score = { right: number[]; marked: number; bonus: number };

export function choose(n: number, k: number): number {
  let ways = k > n ? 0 : 1;
  for (let i = 0; i < Math.min(k, n - k); i++) ways = (ways * (n - i)) / (i + 1);
  return ways;
}

/** It counts the ways to choose a combination with each number right, and never lists them. */
export function winsFor(drums: readonly Drum[], { prizes = [] }: LottoRules, score: Score): Win[] {
  const [[hits, ...others], keno] = [score.right, isKeno(drums)];
  const [size, wrong, wins] = [keno ? score.marked : drums[0].count, score.marked - hits, [] as Win[]];
  const marked = drums.slice(1).reduce((sum, drum) => sum + drum.count, size);
  for (let own = Math.min(hits, size); own >= Math.max(0, size - wrong); own--) {
    const right = [own, ...others];
    const plainName = right.join("+") + (keno ? `/${marked}` : "");
    const plain = choose(wrong - score.bonus, size - own);
    for (const bonus of [true, false]) {
      const [name, ways] = bonus ? [`${plainName}+B`, choose(wrong, size - own) - plain] : [plainName, plain];
      const prize = [name, plainName].find((name) => prizes.includes(name));
      if (ways > 0)
        wins.push({
          name,
          right,
          marked,
          ...(bonus && { bonus }),
          ...(prize && { prize }),
          count: ways * choose(hits, own),
        });
    }
  }
  return wins;
}

export function bestFirst(a: PrizeClass, b: PrizeClass): number {
  const [one, other] = [a, b].map(({ right, marked, bonus }) => [
    right.length,
    right.reduce((sum, n) => sum + n, 0),
    ...right,
    -marked,
    +!!bonus,
  ]);
  return one.map((figure, i) => other[i] - figure).find(Boolean) ?? 0;
}
