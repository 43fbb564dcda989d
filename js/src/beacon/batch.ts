// SPEC.md, section 8: the check of many openings at once.
//
// The true pairs of an opening and its V form a group, among all pairs of points on the two curves. So if one pair is
// false, in whatever way, the sum of a random subset is false too, with a chance of at least a half.
import { randomBytes } from "@noble/hashes/utils.js";
import { fromHex } from "../bytes.js";
import { hasCode } from "../errors.js";
import type { Steps } from "../steps.js";
import { combine, type G1, type G2, h, loop, onCurve, pairs, randomWeights } from "./curve.js";

interface Opened {
  readonly opening: string;
  readonly v: string;
}

/** Points that are still to be tested for their groups. */
interface Pair {
  opening: G1;
  v: G2;
}

/** A false pair passes with a chance of 2^−80, as a false point does at a mirror. */
const SUBSETS = 80;
/** So many rounds are decoded between two pauses, which takes about 20 ms. */
const SLICE = 128;

/** Whether each opening opens its V, as single checks would find. It costs two pairings, however many there are. */
export function* allOpen(proofs: readonly Opened[]): Steps<boolean> {
  let all: Pair[] = [];
  for (const proof of proofs) {
    const pair = decode(proof);
    if (!pair) return false;
    all.push(pair);
    if (all.length % SLICE === 0) yield;
  }
  if (all.length > 2 * SUBSETS) all = yield* subsetSums(all);
  // A pairing does not see the part of a point that lies outside its group.
  if (!all.every(({ opening, v }) => opening.isInGroup() && v.isInGroup())) return false;
  yield;
  const [openings, vs] = [all.map(({ opening }) => opening), all.map(({ v }) => v)];
  const weights = randomWeights(all.length);
  return pairs(combine(openings, weights), loop(h(), combine(vs, weights)));
}

function decode({ opening, v }: Opened): Pair | undefined {
  try {
    return { opening: onCurve("G1", fromHex(opening), "an opening"), v: onCurve("G2", fromHex(v), "v") };
  } catch (error) {
    if (hasCode(error, "invalid")) return undefined;
    throw error;
  }
}

/** The sums of secret random subsets. A pass sorts the pairs into buckets by some random bits, of which each is a subset. */
function* subsetSums(all: Pair[]): Steps<Pair[]> {
  const bits = Math.min(8, Math.floor(Math.log2(all.length)) - 2);
  const sums: Pair[] = [];
  for (let subsets = 0; subsets < SUBSETS; subsets += bits) {
    let buckets = Array.from({ length: 2 ** bits }, (): Pair[] => []);
    const choices = randomBytes(all.length);
    all.forEach((pair, i) => buckets[choices[i] % buckets.length].push(pair));
    while (buckets.length > 1) {
      const upper = buckets.splice(buckets.length / 2).map(summed);
      sums.push(...summed(upper.flat()));
      buckets = buckets.map((lower, i) => [...lower, ...upper[i]]); // these then serve the lower bits
    }
    yield;
  }
  return sums;
}

const add = (a: Pair, b: Pair): Pair => ({ opening: a.opening.add(b.opening), v: a.v.add(b.v) });
const summed = (terms: Pair[]) => (terms.length > 1 ? [terms.reduce(add)] : terms);
