// A claim's label. Checkers call a claim void if they do not know its numbers, but they take any label. So a rule that
// came after the first release is here, and the numbers stay those that give every release the same balls.
import { concat, fromHex, hash, toHex, u32, utf8 } from "../bytes.js";
import { hasCode } from "../errors.js";
import { checkLotto, lottoOptions } from "./lotto.js";
import { type Plan, type Rules, withoutDefaults } from "./plan.js";
import { str } from "./text.js";

/** It begins a label that has traits, which are the four bytes after it. */
const MARK = "traits/1";

/** Where each trait begins, in bits. */
const [BONUS, SYSTEM, STAKES, LINES] = [0, 2, 7, 8];

export function labelOf({ title, registration, lotto }: Plan): Uint8Array {
  const { salt, name } = registration!;
  const options = lotto ? lottoOptions(lotto) : [];
  const label = hash("draw-label", fromHex(salt), str(name), str(title), ...options);
  if (options.length === 0) return label;
  const { bonus = 0, system = 0, stakes = false, lines = false } = lotto ?? {};
  label.set(concat(utf8(MARK), u32((bonus << BONUS) | (system << SYSTEM) | (+stakes << STAKES) | (+lines << LINES))));
  return label;
}

/** Adds what a label says to the rules of a sound claim. Traits that do not fit them say nothing, and void nothing. */
export function withTraits(rules: Rules, label: string): Rules {
  if (!label.startsWith(toHex(utf8(MARK)))) return rules;
  const traits = parseInt(label.slice(16, 24), 16);
  const field = (at: number, end: number) => (traits % 2 ** end) >>> at;
  const [bonus, system] = [field(BONUS, SYSTEM), field(SYSTEM, STAKES)];
  const lotto = withoutDefaults({ bonus, system, stakes: !!field(STAKES, LINES), lines: !!field(LINES, LINES + 1) });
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
