// The claims of series and batches, and their times. REGISTRY.md has the formats.
import { type Chain, lookaheadOf } from "../beacon/chain.js";
import { concat, fromHex, toHex } from "../bytes.js";
import { decodeNumbers, encodeNumbers, fieldReader, fitNumbers, putFields } from "../draw/numbers.js";
import { checkRules, drawsNumbers, type Rules, withoutDefaults } from "../draw/plan.js";
import { check, hasCode } from "../errors.js";
import { type Claim, NUMBERS_SIZE } from "../registry/claim.js";
import type { Place } from "../registry/code.js";
import { closingOf, MINUTE, WINDOW } from "../registry/id.js";

/** Draw i closes first + i·step seconds after the minute of the claim's ID. */
export interface Series {
  readonly parts: number;
  readonly first: number;
  readonly step: number;
}

const SERIES_METHOD = 7;
export const BATCH_NUMBERS = "08".padEnd(2 * NUMBERS_SIZE, "0");
export const MAX_BATCH = 1 << 20;

export const isBatch = ({ numbers, wait, layout, count, weight }: Claim) =>
  numbers === BATCH_NUMBERS && count >= 1 && count <= MAX_BATCH && !wait && !weight && !/[^0]/.test(layout);

/** The numbers of a series' claim. It refuses a timetable or rules that no series can have. */
export function seriesNumbers({ parts, first, step }: Series, rules: Rules): Uint8Array {
  check(drawsNumbers(rules) && !rules.entrants, "a series draws integers or drums, and has no list");
  check(parts >= 1 && parts <= 10_000_000, "a series has 1 to 10,000,000 draws");
  const fits = step >= 1 && Math.max(step, first + (parts - 1) * step) < 2 ** 32;
  check(fits, "the draws of a series are at least a second apart, and end within 136 years");
  const inner = encodeNumbers(rules);
  const used = inner.subarray(0, inner.findLastIndex((byte) => byte > 0) + 1);
  return fitNumbers([SERIES_METHOD, ...putFields([parts, first, step]), ...used]);
}

/** The timetable and the rules of a claim, if some series has that claim. */
export function readSeries(claim: Claim): { series: Series; rules: Rules } | undefined {
  if (claim.wait || claim.count || claim.weight || /[^0]/.test(claim.root + claim.layout)) return undefined;
  const bytes = concat(fromHex(claim.numbers), new Uint8Array(NUMBERS_SIZE));
  try {
    const field = fieldReader(bytes);
    const fields = [field(), field(), field()];
    const [parts, first, step] = fields.map(Number);
    const rules = withoutDefaults(decodeNumbers(bytes.subarray(1 + putFields(fields).length))) as Rules;
    checkRules(rules, { registered: true });
    const series = { parts, first, step };
    return toHex(seriesNumbers(series, rules)) === claim.numbers ? { series, rules } : undefined;
  } catch (error) {
    if (hasCode(error, "invalid")) return undefined;
    throw error;
  }
}

export const closingIn = ({ first, step }: Series, claim: string, part: number) =>
  new Date(closingOf(fromHex(claim)) + 1000 * (first + part * step));

/** Whether a code has a position of the series, with that position's true closing second. */
export const isInSeries = (series: Series, { leaf, part, closes, claim }: Place) =>
  !leaf && part < series.parts && +closes === +closingIn(series, claim, part);

export const blockTime = (chain: Chain) => chain.lineage.params.roundsPerBlock * chain.period;
export const lookahead = (chain: Chain) => lookaheadOf(chain.info, chain.committees);
/** The least time from a closing second to its round. */
export const closingGap = (chain: Chain) => 2 * chain.period + 5000;

/** A minute whose window holds the blocks that are made from now on. */
export function openMinute(chain: Chain, now: number): number {
  const next = now + lookahead(chain) - closingGap(chain);
  const isHalfOver = next % MINUTE > (WINDOW / 2) * blockTime(chain);
  return Math.floor(next / MINUTE) + (isHalfOver ? 1 : 0);
}
