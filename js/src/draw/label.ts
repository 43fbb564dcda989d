// A claim's label. Checkers call a claim void if they do not know its numbers, but they take any label. So a rule that
// came after the first release is here, and the numbers stay those that give every release the same balls.
//
// The claim of a sample with strata is that of one with replacement, and has one ticket more than its list. So no
// release finds it too large for its list, and none draws it without the list.
import { concat, fromHex, hash, toHex, u32, utf8 } from "../bytes.js";
import { hasCode } from "../errors.js";
import { checkLotto, lottoOptions } from "./lotto.js";
import { type Plan, type Rules, withoutDefaults } from "./plan.js";
import { strataOptions } from "./strata.js";
import { str } from "./text.js";

/** It begins a label that has traits, which are the four bytes after it. */
const MARK = "traits/1";

/** Where each trait begins, in bits. */
const [BONUS, SYSTEM, STAKES, LINES, STRATA, REPLACEMENT, AHEAD] = [0, 2, 7, 8, 9, 10, 11];

export function labelOf({ title, registration, lotto, strata, replacement = false }: Plan): Uint8Array {
  const { salt, name, ahead = 0 } = registration!;
  const options = [...(lotto ? lottoOptions(lotto) : []), ...strataOptions(strata)];
  const label = hash("draw-label", fromHex(salt), str(name), str(title), ...options);
  if (options.length === 0 && ahead === 0) return label;
  const { bonus = 0, system = 0, stakes = false, lines = false } = lotto ?? {};
  const game = (bonus << BONUS) | (system << SYSTEM) | (+stakes << STAKES) | (+lines << LINES);
  const traits = ahead * 2 ** AHEAD + (strata ? (1 << STRATA) | (+replacement << REPLACEMENT) : game);
  label.set(concat(utf8(MARK), u32(traits)));
  return label;
}

const traitsOf = (label: string) => (label.startsWith(toHex(utf8(MARK))) ? parseInt(label.slice(16, 24), 16) : 0);

/** How many minutes before its closing time a label's ID was announced, or 0. */
export const aheadIn = (label: string) => traitsOf(label) >>> AHEAD;

/** Adds what a label says to the rules of a sound claim. Traits that do not fit them say nothing, and void nothing. */
export function withTraits(rules: Rules, label: string): Rules {
  const traits = traitsOf(label);
  const field = (at: number, end: number) => (traits % 2 ** end) >>> at;
  const { entrants: list } = rules;
  if (field(STRATA, REPLACEMENT) && rules.replacement && list!.weight > list!.count) {
    const [entrants, replacement] = [{ ...list!, weight: list!.weight - 1 }, !!field(REPLACEMENT, AHEAD)];
    return withoutDefaults({ ...rules, entrants, replacement, stratified: true }) as Rules;
  }
  const [bonus, system] = [field(BONUS, SYSTEM), field(SYSTEM, STAKES)];
  const lotto = withoutDefaults({ bonus, system, stakes: !!field(STAKES, LINES), lines: !!field(LINES, STRATA) });
  if (!rules.drums || rules.drums[0].count <= bonus || Object.keys(lotto).length === 0) return rules;
  const drums = rules.drums.map((drum, i) => (i > 0 ? drum : { ...drum, count: drum.count - bonus }));
  try {
    checkLotto(drums, lotto);
    return { ...rules, drums, lotto };
  } catch (error) {
    if (hasCode(error, "invalid")) return rules;
    throw error;
  }
}
