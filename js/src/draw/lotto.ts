// DRAWS.md: a lotto's rules.
import { u64, u8 } from "../bytes.js";
import { check } from "../errors.js";
import { quote } from "../json.js";
import type { Drum, Rules } from "./plan.js";
import { str } from "./text.js";

/** How the bets on a draw of drums are read, and which of them win. The importer's Lotto applies it. */
export interface LottoRules {
  /** How many more balls the first drum gives, after those that a bet marks. */
  readonly bonus?: number;
  /** The most numbers that a bet may mark in the first drum. It then plays every combination of them. */
  readonly system?: number;
  /** Each bet ends in its stake. */
  readonly stakes?: boolean;
  /** A ticket may have several bets. */
  readonly lines?: boolean;
  /** The classes that win, best first, such as "5+B" for five and a bonus ball. */
  readonly prizes?: readonly string[];
}

/** A lone drum that gives so many numbers is a keno's, whose players choose how many to mark. */
const KENO = 10;

export const isKeno = (drums: readonly Drum[]) => drums.length === 1 && drums[0].distinct && drums[0].count >= KENO;

/** The drums of a draw of numbers. The first one's count includes its bonus balls. */
export function ballsOf({ count = 0, range, drums, lotto }: Rules): readonly Drum[] | undefined {
  if (range) return [{ count, ...range }];
  return drums?.map((drum, i) => (i > 0 ? drum : { ...drum, count: drum.count + (lotto?.bonus ?? 0) }));
}

/** Takes the bonus balls from the end of the first drum's numbers, which may have been cut short. */
export function takeBonus({ drums }: Rules, numbers: number[][]): { bonus?: number[] } {
  const bonus = drums && numbers[0]?.splice(drums[0].count);
  return bonus?.length ? { bonus } : {};
}

function hasClass(drums: readonly Drum[], hasBonus: boolean, name: string): boolean {
  const within = (text: string, least: number, most: number) =>
    /^(0|[1-9]\d*)$/.test(text) && least <= +text && +text <= most;
  if (isKeno(drums)) {
    const [right, marked = "", ...rest] = name.split("/");
    return rest.length === 0 && within(marked, 1, drums[0].count) && within(right, 0, +marked);
  }
  const bonus = hasBonus && name.endsWith("+B");
  const counts = (bonus ? name.slice(0, -2) : name).split("+");
  return counts.length === drums.length && drums.every(({ count }, i) => within(counts[i], 0, count - +(bonus && !i)));
}

/** For rules whose drums are sound. */
export function checkLotto(drums: readonly Drum[], { bonus = 0, system = 0, prizes = [] }: LottoRules): void {
  const [{ count, min, max, distinct }] = drums;
  const [span, isSmall] = [max - min + 1, distinct && count < KENO];
  check(isSmall || !(bonus || system), "bonus balls and system bets need a first drum of at most 9 different numbers");
  const holds = !bonus || (bonus <= 3 && count + bonus <= span);
  check(holds, "a game has at most 3 bonus balls, and its first drum must hold them too");
  const most = Math.min(24, span);
  check(
    !system || (count < system && system <= most),
    `a system bet has more than ${count} numbers, and at most ${most}`,
  );
  check(prizes.length <= 64, "a game has at most 64 prizes");
  for (const [i, name] of prizes.entries()) {
    check(hasClass(drums, bonus > 0, name), `this game has no class ${quote(name)}`);
    check(prizes.indexOf(name) === i, `the class ${name} has two prizes`);
  }
}

export function lottoOptions({ bonus = 0, system = 0, stakes, lines, prizes = [] }: LottoRules): Uint8Array[] {
  const named = prizes.flatMap((name) => [str("prize"), str(name)]);
  return [str("lotto"), u64(bonus), u64(system), u8(+!!stakes), u8(+!!lines), ...named];
}
