// Reads the bets of a game. A bet is one word for its ticket, and then its numbers, drum by drum, and then its stake
// if the game has stakes.
import { isKeno, type LottoRules } from "../draw/lotto.js";
import type { Result } from "../draw/methods.js";
import type { Drum } from "../draw/plan.js";
import { quote } from "../json.js";
import { bestFirst, choose, type PrizeClass, type Score, type Tally, type Win, winsFor } from "./classes.js";
import type { Game } from "./reading.js";

/** The limit for all the combinations of one bet, so that a double holds a list's sum exactly. */
const MOST_STAKED = 90_000_000;

/** The class of the bets that do not fit their game. */
export const UNREAD: Win = Object.freeze({ name: "unread", right: [], marked: 0, count: 1 });

export function firstWord(bet: string): string {
  const end = bet.search(/[ ,;|]/);
  return end < 0 ? bet : bet.slice(0, end);
}

export const ticketOf = (bet: string) => firstWord(bet).replace(/^[":]+|[":]+$/g, "");

/** The stake is 0 in a game with none. */
type Marks = { numbers: number[]; stake: number };

export class Lotto {
  readonly #drums: readonly Drum[];
  readonly #rules: LottoRules;
  /** By their codes, the signs that may stand between numbers. */
  readonly #between = new Uint8Array(1 << 16);
  /** Of the numbers in a bet. */
  readonly #least: number;
  readonly #most: number;
  /** How many of them are for the drums after the first. */
  readonly #later: number;

  constructor({ count = 0, range, drums = range ? [{ count, ...range }] : [], lotto = {} }: Game) {
    [this.#drums, this.#rules] = [drums, lotto];
    for (const sign of ` ,;|+/:"${drums.some((drum) => drum.min < 0) ? "" : "-"}`)
      this.#between[sign.charCodeAt(0)] = 1;
    const all = drums.reduce((sum, drum) => sum + drum.count, 0);
    this.#later = all - (drums[0]?.count ?? 0);
    this.#most = Math.max(all, this.#later + (lotto.system ?? 0));
    this.#least = this.isKeno ? 1 : all;
  }

  /** @internal */
  get isKeno(): boolean {
    return isKeno(this.#drums);
  }

  /** @internal */
  get hasStakes(): boolean {
    return !!this.#rules.stakes;
  }

  /** All that follows a bet's ticket. */
  wordsOf(bet: string): string[] {
    const spaced = bet
      .slice(firstWord(bet).length)
      .replace(/\W/g, (sign) => (this.#between[sign.charCodeAt(0)] ? " " : sign));
    return spaced.split(" ").filter(Boolean);
  }

  /** Why a bet does not fit the game, if it does not. */
  faultOf(bet: string): string | undefined {
    const marks = this.#read(bet);
    return typeof marks === "string" ? marks : undefined;
  }

  /** Where a bet's last word begins and ends, which is no sooner than `from`. */
  #lastWord(bet: string, from: number): [start: number, end: number] {
    let end = bet.length;
    while (end > from && this.#between[bet.charCodeAt(end - 1)]) end--;
    let start = end;
    while (start > from && !this.#between[bet.charCodeAt(start - 1)]) start--;
    return [start, end];
  }

  /** It makes no string of a word, since there may be a hundred million. */
  #numbersIn(bet: string, from: number, to: number): number[] | string {
    const numbers: number[] = [];
    for (let start = from, end = from; start < to; start = ++end) {
      let number = 0;
      let digits = 0;
      for (; end < to && !this.#between[bet.charCodeAt(end)]; end++) {
        const digit = bet.charCodeAt(end) - 48;
        if (digit < 0 || digit > 9) continue;
        number = 10 * number + digit;
        digits++;
      }
      if (end === start) continue;
      const isNegative = bet[start] === "-";
      if (digits === 0 || digits > 16 || digits < end - start - +isNegative)
        return `${quote(bet.slice(start, end))} is no number, and a bet is one word for its ticket and then its numbers`;
      numbers.push(isNegative ? -number : number);
    }
    return numbers;
  }

  #read(bet: string): Marks | string {
    const from = firstWord(bet).length;
    let [to, stake] = [bet.length, 0];
    if (this.hasStakes) {
      const [start, end] = this.#lastWord(bet, from);
      const hasX = bet[start] === "x" || bet[start] === "X";
      const digits = bet.slice(start + +hasX, end);
      const isRefund = bet[start - 1] === "-" && start > from + 1 && this.#between[bet.charCodeAt(start - 2)];
      [to, stake] = [start, Number(digits)];
      if (!/^\d+$/.test(digits) || stake < 1 || stake >= 2 ** 53 || isRefund)
        return "its last word is no stake, which is a whole number from 1, as in x2 or, in cents, x250";
      if (!hasX && this.#least < this.#most)
        return "its stake must have an x before it, as in x2, or it could be one more of its numbers";
    }
    const numbers = this.#numbersIn(bet, from, to);
    if (typeof numbers === "string") return numbers;
    const fault = this.#faultIn(numbers);
    if (fault) return fault;
    if (stake > 0 && stake * Math.max(1, choose(numbers.length - this.#later, this.#drums[0].count)) > MOST_STAKED)
      return `it stakes more than ${MOST_STAKED} in all`;
    return { numbers, stake };
  }

  #faultIn(numbers: number[]): string | undefined {
    if (numbers.length < this.#least || numbers.length > this.#most) {
      const right = this.#rules.system ? `a bet has ${this.#least} to ${this.#most}` : `the game draws ${this.#most}`;
      return `it has ${numbers.length} numbers after its ticket, and ${right}`;
    }
    for (let d = 0, start = 0; d < this.#drums.length; d++) {
      const { count, min, max, distinct } = this.#drums[d];
      const end = d > 0 ? start + count : numbers.length - this.#later;
      for (let i = start; i < end; i++) {
        if (numbers[i] < min || numbers[i] > max) return `${numbers[i]} is not among the numbers from ${min} to ${max}`;
        if (distinct && numbers.indexOf(numbers[i], start) < i) return `it has ${numbers[i]} twice`;
      }
      start = end;
    }
  }

  #score(numbers: number[], { integers, drums: drawn = [integers!], bonus = [] }: Result): Score {
    if (bonus.length !== (this.#rules.bonus ?? 0)) throw new TypeError("the result has not this game's bonus balls");
    const score = { right: [] as number[], marked: numbers.length - this.#later, bonus: 0 };
    for (let d = 0, start = 0; d < this.#drums.length; d++) {
      const { count, distinct } = this.#drums[d];
      const end = d > 0 ? start + count : score.marked;
      let right = 0;
      for (let i = start; i < end; i++) {
        if (distinct ? drawn[d].includes(numbers[i]) : drawn[d][i - start] === numbers[i]) right++;
        else if (d === 0 && bonus.includes(numbers[i])) score.bonus++;
      }
      score.right.push(right);
      start = end;
    }
    return score;
  }

  /** Compares a bet with the game's whole result, best class first. A bet that does not fit the game has none. */
  winsOf(bet: string, result: Result): Win[] {
    const marks = this.#read(bet);
    if (typeof marks === "string") return [];
    const wins = winsFor(this.#drums, this.#rules, this.#score(marks.numbers, result));
    return marks.stake ? wins.map((win) => ({ ...win, stake: win.count * marks.stake })) : wins;
  }

  /** The best class of winsOf, which is the only one unless it is a system bet. */
  classOf(bet: string, result: Result): PrizeClass | undefined {
    return this.winsOf(bet, result)[0];
  }

  /** A number is far quicker to look up, and serves for a lone drum. */
  #keyOf({ marked, bonus, right }: Score): number | string {
    return right.length > 1 ? `${marked} ${bonus} ${right}` : (marked * (this.#most + 1) + right[0]) * 4 + bonus;
  }

  /** Judges all the bets of a list. Those with one score have the same classes, so these are worked out once. */
  tally(bets: Iterable<{ readonly name: string }>, result: Result): Tally {
    const scores = new Map<number | string, { wins: Win[]; bets: number; staked: number }>();
    for (const { name } of bets) {
      const marks = this.#read(name);
      const score = typeof marks === "string" ? undefined : this.#score(marks.numbers, result);
      const key = score ? this.#keyOf(score) : "";
      let same = scores.get(key);
      same ??= { wins: score ? winsFor(this.#drums, this.#rules, score) : [UNREAD], bets: 0, staked: 0 };
      if (same.bets++ === 0) scores.set(key, same);
      if (typeof marks !== "string") same.staked += marks.stake;
    }
    const byName = new Map<string, Win>();
    for (const { wins, bets, staked } of scores.values()) {
      for (const win of wins) {
        const { count = 0, stake = 0 } = byName.get(win.name) ?? {};
        const sum = { count: count + win.count * bets, ...(staked > 0 && { stake: stake + win.count * staked }) };
        byName.set(win.name, { ...win, ...sum });
      }
    }
    const classes = [...byName.values()].sort(bestFirst);
    const prizes = (this.#rules.prizes ?? []).map((name) => {
      const sum = (field: "count" | "stake") =>
        classes.reduce((sum, win) => sum + (win.prize === name ? (win[field] ?? 0) : 0), 0);
      return { name, count: sum("count"), ...(sum("stake") > 0 && { stake: sum("stake") }) };
    });
    return { classes, prizes };
  }
}
