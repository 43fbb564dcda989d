// SPEC.md, section 8: the check of many openings at once.
import { randomBytes } from "@noble/hashes/utils.js";
import { fromHex } from "../bytes.js";
import { hasCode } from "../errors.js";
import type { Steps } from "../steps.js";
import { combine, type Group, h, loop, onCurve, pairs, type Point, randomWeights, sum } from "./curve.js";

interface Opened {
  readonly opening: string;
  readonly v: string;
}

/** Each random subset misses a point outside the group with a chance of at most a half. Go tests as many. */
const SUBSETS = 80;
/** So many rounds are decoded and weighted between two pauses, which takes about 30 ms. */
const SLICE = 128;

/** Whether each opening opens its V, as single checks would find. It costs two pairings, however many there are. */
export function* allOpen(proofs: readonly Opened[]): Steps<boolean> {
  const slices = [];
  for (let at = 0; at < proofs.length; at += SLICE) {
    const points = decode(proofs.slice(at, at + SLICE));
    if (!points) return false;
    const weights = randomWeights(points.vs.length);
    slices.push({ ...points, opening: combine(points.openings, weights), v: combine(points.vs, weights) });
    yield;
  }
  // A sum may be in its group though its terms are not, and a pairing does not see the difference.
  return (
    pairs(sum(slices.map(({ opening }) => opening)), loop(h(), sum(slices.map(({ v }) => v)))) &&
    (yield* allInGroup(slices.flatMap(({ openings }) => openings))) &&
    (yield* allInGroup(slices.flatMap(({ vs }) => vs)))
  );
}

function decode(proofs: readonly Opened[]) {
  try {
    return {
      openings: proofs.map(({ opening }) => onCurve("G1", fromHex(opening), "an opening")),
      vs: proofs.map(({ v }) => onCurve("G2", fromHex(v), "v")),
    };
  } catch (error) {
    if (hasCode(error, "invalid")) return undefined;
    throw error;
  }
}

/** Tests the sums of secret random subsets, where that is cheaper than testing each point. */
function* allInGroup<G extends Group>(points: Point<G>[]): Steps<boolean> {
  if (points.length <= 2 * SUBSETS) return points.every((point) => point.isInGroup());
  const width = Math.min(8, Math.floor(Math.log2(points.length)) - 2);
  for (let tested = 0; tested < SUBSETS; tested += width) {
    if (!subsetSums(points, width).every((point) => point.isInGroup())) return false;
    yield;
  }
  return true;
}

/** Sorts points into buckets by `width` random bits each, and sums for each bit the buckets that have it. */
function subsetSums<G extends Group>(points: Point<G>[], width: number): Point<G>[] {
  const join = (terms: Point<G>[]) => (terms.length > 1 ? [sum(terms)] : terms);
  let buckets = Array.from({ length: 2 ** width }, (): Point<G>[] => []);
  const choices = randomBytes(points.length);
  points.forEach((point, i) => buckets[choices[i] % buckets.length].push(point));
  const sums = [];
  while (buckets.length > 1) {
    const upper = buckets.splice(buckets.length / 2).map(join);
    sums.push(...join(upper.flat()));
    buckets = buckets.map((lower, i) => [...lower, ...upper[i]]); // these then serve the lower bits
  }
  return sums;
}
