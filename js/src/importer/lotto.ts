// Reads the bets of a game. A bet is one word for its ticket, and then its numbers, drum by drum.
import type { Result } from "../draw/methods.js";
import type { Drum } from "../draw/plan.js";
import { quote } from "../json.js";
import type { Game } from "./reading.js";

/** A lone drum that gives so many numbers is a keno's, whose players choose how many to mark. */
const KENO = 10;

/** How well a bet did. What that wins is for the lotto's own rules to say. */
export interface PrizeClass {
  /** Such as "5", or "5+1" for two drums, or "7/10" for a keno. */
  readonly name: string;
  /** How many of the bet's numbers each drum gave. In a drum with replacement, the place must be right too. */
  readonly right: readonly number[];
  readonly marked: number;
}

export const firstWord = (bet: string) => bet.split(/[ ,;|]/, 1)[0];

export const ticketOf = (bet: string) => firstWord(bet).replace(/^[":]+|[":]+$/g, "");

export class Lotto {
  readonly #drums: readonly Drum[];
  readonly #between: RegExp;
  /** Of the numbers in a bet. */
  readonly #least: number;
  readonly #most: number;

  constructor({ count = 0, range, drums = range ? [{ count, ...range }] : [] }: Game) {
    this.#drums = drums;
    this.#between = drums.some((drum) => drum.min < 0) ? /[ ,;|+/:"]+/ : /[ ,;|+/:"-]+/;
    this.#most = drums.reduce((sum, drum) => sum + drum.count, 0);
    this.#least = drums.length === 1 && drums[0].distinct && this.#most >= KENO ? 1 : this.#most;
  }

  /** @internal */
  get isKeno(): boolean {
    return this.#least < this.#most;
  }

  /** All that follows a bet's ticket. */
  wordsOf(bet: string): string[] {
    return bet.slice(firstWord(bet).length).split(this.#between).filter(Boolean);
  }

  /** Why a bet does not fit the game, if it does not. */
  faultOf(bet: string): string | undefined {
    const words = this.wordsOf(bet);
    const stray = words.find((word) => !/^-?\d{1,16}$/.test(word));
    if (stray !== undefined)
      return `${quote(stray)} is no number, and a bet is one word for its ticket and then its numbers`;
    if (words.length < this.#least || words.length > this.#most)
      return `it has ${words.length} numbers after its ticket, and the game draws ${this.#most}`;
    const left = words.map(Number);
    for (const { count, min, max, distinct } of this.#drums) {
      const seen = new Set<number>();
      for (const number of left.splice(0, count)) {
        if (number < min || number > max) return `${number} is not among the numbers from ${min} to ${max}`;
        if (distinct && seen.has(number)) return `it has ${number} twice`;
        seen.add(number);
      }
    }
  }

  /** Compares a bet with the game's whole result. A bet that does not fit the game has no class. */
  classOf(bet: string, { integers, drums: drawn = [integers!] }: Result): PrizeClass | undefined {
    if (this.faultOf(bet)) return undefined;
    const left = this.wordsOf(bet).map(Number);
    const marked = left.length;
    const right = this.#drums.map(
      ({ count, distinct }, d) =>
        left.splice(0, count).filter((number, i) => (distinct ? drawn[d].includes(number) : drawn[d][i] === number))
          .length,
    );
    return { name: right.join("+") + (this.isKeno ? `/${marked}` : ""), right, marked };
  }
}
