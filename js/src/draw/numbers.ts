// A method and its numbers, as a claim holds them. DRAWS.md gives the encoding.
import { check } from "../errors.js";
import { NUMBERS_SIZE } from "../registry/claim.js";
import { ballsOf } from "./lotto.js";
import type { Drum, Rules } from "./plan.js";
import { sizeOf } from "./strata.js";

/** A method's code is its place here, from 1. */
const METHODS = ["winners", "sample", "shuffle", "bracket", "integers", "drums"];

// Zigzag doubles a number, which a double could not hold exactly near the ends of a range.
const zigzag = (n: number) => (n < 0 ? -2n * BigInt(n) - 1n : 2n * BigInt(n));
const unzigzag = (n: bigint) => Number(n & 1n ? -(n + 1n) / 2n : n / 2n);

const drumFields = ({ count, min, max, distinct }: Drum) => [count, zigzag(min), zigzag(max), distinct];

function fieldsOf(rules: Rules): (number | bigint | boolean)[] {
  const { count = 0, alternates = 0, seeds = 0, replacement = false, extensions = [] } = rules;
  switch (rules.method) {
    case "winners":
      return [count, alternates];
    case "sample":
      return [sizeOf(rules), replacement || !!rules.strata, extensions.length, ...extensions];
    case "bracket":
      return [seeds];
    case "integers":
      return drumFields({ count, ...rules.range! });
    case "drums":
      return [rules.drums!.length, ...ballsOf(rules)!.flatMap(drumFields)];
  }
  return [];
}

/** The encoding of valid rules. It refuses those that do not fit. */
export const encodeNumbers = (rules: Rules) =>
  fitNumbers([METHODS.indexOf(rules.method) + 1, ...putFields(fieldsOf(rules))]);

export function putFields(fields: (number | bigint | boolean)[]): number[] {
  const bytes: number[] = [];
  for (const field of fields) {
    let rest = BigInt(field);
    for (; rest >= 0x80n; rest >>= 7n) bytes.push(Number(rest & 0x7fn) | 0x80);
    bytes.push(Number(rest));
  }
  return bytes;
}

export function fitNumbers(bytes: number[]): Uint8Array {
  const advice = "use fewer drums or extensions, or smaller numbers";
  check(bytes.length <= NUMBERS_SIZE, `a claim has ${NUMBERS_SIZE} bytes for numbers, not ${bytes.length}; ${advice}`);
  return Uint8Array.from({ length: NUMBERS_SIZE }, (_, i) => bytes[i] ?? 0);
}

/** Gives the fields after the method's byte, one at each call. */
export function fieldReader(bytes: Uint8Array): () => bigint {
  let at = 1;
  return () => {
    for (let [value, shift] = [0n, 0n]; ; shift += 7n) {
      check(at < bytes.length, "its numbers are cut short");
      value |= BigInt(bytes[at] & 0x7f) << shift;
      if (bytes[at++] < 0x80) return value;
    }
  };
}

/** Reads leniently. The caller checks the rules, and then that they encode to the same bytes. */
export function decodeNumbers(bytes: Uint8Array): Rules {
  const field = fieldReader(bytes);
  const number = () => Number(field());
  const list = <T>(item: () => T) => Array.from({ length: Math.min(number(), NUMBERS_SIZE) }, item);
  const drum = () => ({ count: number(), min: unzigzag(field()), max: unzigzag(field()), distinct: number() > 0 });

  const method = METHODS[bytes[0] - 1];
  switch (method) {
    case "winners":
      return { method, count: number(), alternates: number() };
    case "sample":
      return { method, count: number(), replacement: number() > 0, extensions: list(number) };
    case "shuffle":
      return { method };
    case "bracket":
      return { method, seeds: number() };
    case "integers": {
      const { count, ...range } = drum();
      return { method, count, range };
    }
  }
  check(method === "drums", "its method is unknown");
  return { method, drums: list(drum) };
}
