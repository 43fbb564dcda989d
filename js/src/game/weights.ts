// The weights of GAMES.md, section 1.
import { quote } from "../json.js";

const MAX_SIZE = 40;
/** The second group is the fraction without its last zeros. */
const DECIMAL = /^(0|[1-9][0-9]*)(?:\.(?=[0-9])([0-9]*?)0*)?$/;

const gcd = (a: number, b: number): number => (b === 0 ? a : gcd(b, a % b));

/** JavaScript writes 0.0000001 as 1e-7. A number that it writes with a positive exponent is too large for a weight. */
function withoutExponent(weight: number): string {
  const [, first, rest = "", places] = /^(\d)(?:\.(\d+))?e-(\d+)$/.exec(String(weight)) ?? [];
  return places ? `0.${"0".repeat(Number(places) - 1)}${first}${rest}` : String(weight);
}

/** The least whole numbers that are in the same proportion as some decimal ones. */
export function wholeWeights(weights: readonly (string | number)[]): { whole: number[]; total: number } {
  const parts = Array.from(weights, (weight) => {
    const text = typeof weight === "number" ? withoutExponent(weight) : String(weight);
    const match = text.length <= MAX_SIZE && DECIMAL.exec(text);
    if (match) return { units: match[1], fraction: match[2] ?? "" };
    throw new TypeError(
      `a weight is a number such as 3 or 79.4, of at most ${MAX_SIZE} characters, not ${quote(text)}`,
    );
  });
  const places = parts.reduce((most, { fraction }) => Math.max(most, fraction.length), 0);
  // Only a number over the limit is rounded, and never to one that is within it.
  const whole = parts.map(({ units, fraction }) => Number(units + fraction.padEnd(places, "0")));
  const total = whole.reduce((sum, weight) => sum + weight, 0);
  if (total === 0) throw new TypeError("a pick needs a weight that is above 0");
  if (total > Number.MAX_SAFE_INTEGER) {
    throw new TypeError("without their decimal points the weights add up to over 2^53 − 1; round them to fewer digits");
  }
  const divisor = whole.reduce((divisor, weight) => gcd(weight, divisor), 0);
  return { whole: whole.map((weight) => weight / divisor), total: total / divisor };
}

/** The position that holds a ticket, when each holds as many as its weight. */
export function holderOf(ticket: number, weights: readonly number[]): number {
  return weights.findIndex((weight) => (ticket -= weight) < 0);
}
