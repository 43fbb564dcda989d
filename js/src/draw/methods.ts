// DRAWS.md, section 6.
import { fromHex, hash } from "../bytes.js";
import type { List } from "./list.js";
import { ballsOf, takeBonus } from "./lotto.js";
import type { Range, Rules } from "./plan.js";
import { stratified } from "./strata.js";
import { Stream } from "./stream.js";

/** A first-round match. null is a bye. */
export type Match = readonly [string, string | null];

/** The outcome of a draw. It has only the fields of its plan's method. */
export interface Result {
  readonly winners?: readonly string[];
  readonly alternates?: readonly string[];
  readonly sample?: readonly string[];
  readonly order?: readonly string[];
  readonly bracket?: readonly Match[];
  readonly integers?: readonly number[];
  /** Each drum's integers, in the order drawn. */
  readonly drums?: readonly (readonly number[])[];
  /** The first drum's bonus balls. */
  readonly bonus?: readonly number[];
}

/** As much of a result as needs no list. It is empty if the entrants have weights or strata. */
export interface Outcome {
  /** Each drum's numbers. A draw of integers has one drum. */
  readonly numbers?: readonly (readonly number[])[];
  /** The first drum's bonus balls. */
  readonly bonus?: readonly number[];
  /** Places on the list, from 0, in the order drawn. For a bracket, they are the unseeded in order of rank. */
  readonly positions?: readonly number[];
  /** The draw goes on beyond these. */
  readonly more?: true;
}

/** What the methods need of a list. */
export type Entries = Pick<List, "count" | "weight" | "nameAt" | "weightAt">;

export const seedOf = (planHash: string, randomness: string) => hash("draw", fromHex(planHash), fromHex(randomness));

/** The result of valid rules, with their own list. */
export function resultOf(rules: Rules, planHash: string, randomness: string, list?: Entries, extra = 0): Result {
  return applyMethod(rules, new Stream(seedOf(planHash, randomness)), list, extra);
}

/** The first `most` of a draw, at a cost that does not grow with the list. */
export function outcomeOf(rules: Rules, planHash: string, randomness: string, most: number): Outcome {
  const stream = new Stream(seedOf(planHash, randomness));
  const { method, count = 0, alternates = 0, seeds = 0, entrants } = rules;
  const drums = ballsOf(rules);
  if (drums) {
    let left = most;
    const numbers: number[][] = [];
    for (const drum of drums) {
      if (left > 0) numbers.push(integers(stream, Math.min(drum.count, left), drum));
      left -= drum.count;
    }
    return { numbers, ...takeBonus(rules, numbers), ...(left < 0 && { more: true }) };
  }
  const { count: n, weight } = entrants!;
  if (weight > n || rules.stratified) return {};
  const total = method === "winners" ? Math.min(count + alternates, n) : count || n - seeds;
  const shown = Math.min(total, most);
  let positions: number[];
  if (method === "winners") positions = withOneTicketEach(stream, shown, n);
  else if (rules.replacement) positions = Array.from({ length: shown }, () => stream.below(n));
  else positions = stream.pick(shown, n - seeds).map((position) => seeds + position);
  return { positions, ...(shown < total && { more: true }) };
}

/** What byWeight gives if every weight is 1: a ticket is a place among those who have not been drawn. */
function withOneTicketEach(stream: Stream, count: number, n: number): number[] {
  const rising: number[] = [];
  return Array.from({ length: count }, (_, drawn) => {
    let [position, passed] = [stream.below(n - drawn), 0];
    for (; passed < drawn && rising[passed] <= position; passed++) position++;
    rising.splice(passed, 0, position);
    return position;
  });
}

/** It takes nothing from the stream but below, so a test can walk every sequence of choices and count. */
export function applyMethod(plan: Rules, stream: Stream, list: Entries | undefined, extra: number): Result {
  const { count = 0, alternates = 0, seeds = 0 } = plan;
  if (plan.drums) {
    const drums = ballsOf(plan)!.map((drum) => integers(stream, drum.count, drum));
    return { drums, ...takeBonus(plan, drums) };
  }
  if (plan.range || !list) return { integers: integers(stream, count, plan.range!) };
  const named = (positions: number[]) => positions.map((position) => list.nameAt(position));
  switch (plan.method) {
    case "sample":
      if (plan.strata) return { sample: stratified(plan, stream, list, extra) };
      if (plan.replacement || list.weight > list.count) {
        return { sample: named(byWeight(stream, list, count + extra, plan.replacement)) };
      }
      return { sample: named(stream.pick(count + extra, list.count)) };
    case "shuffle":
      return { order: named(stream.pick(list.count, list.count)) };
    case "bracket":
      return { bracket: bracket(stream, list, seeds) };
  }
  const drawn = named(byWeight(stream, list, Math.min(count + alternates, list.count)));
  return { winners: drawn.slice(0, count), ...(drawn.length > count && { alternates: drawn.slice(count) }) };
}

/** Walks a Fenwick tree in place of the list. No sum passes 2^53 − 1, so doubles hold them exactly. */
function byWeight(stream: Stream, list: Entries, count: number, replace = false): number[] {
  const n = list.count;
  const sums = new Float64Array(n + 1);
  for (let i = 1; i <= n; i++) {
    sums[i] += list.weightAt(i - 1);
    if (i + (i & -i) <= n) sums[i + (i & -i)] += sums[i];
  }
  let remaining = list.weight;
  return Array.from({ length: count }, () => {
    let [ticket, position] = [stream.below(remaining), 0];
    for (let step = 1 << (31 - Math.clz32(n)); step > 0; step >>= 1) {
      if (position + step <= n && sums[position + step] <= ticket) ticket -= sums[(position += step)];
    }
    if (replace) return position;
    const weight = list.weightAt(position);
    for (let i = position + 1; i <= n; i += i & -i) sums[i] -= weight;
    remaining -= weight;
    return position;
  });
}

function bracket(stream: Stream, list: Entries, seeds: number): Match[] {
  const n = list.count;
  const picked = stream.pick(n - seeds, n - seeds);
  const ranked = (rank: number) => list.nameAt(rank < seeds ? rank : seeds + picked[rank - seeds]);
  // These are the slots before their last doubling: the better rank of each match.
  let tops = [0];
  while (2 * tops.length < n) tops = tops.flatMap((rank, _, { length }) => [rank, 2 * length - 1 - rank]);
  return tops.map((rank) => {
    const rival = 2 * tops.length - 1 - rank;
    return [ranked(rank), rival < n ? ranked(rival) : null];
  });
}

function integers(stream: Stream, count: number, { min, max, distinct }: Range): number[] {
  const span = max - min + 1;
  const offsets = distinct ? stream.pick(count, span) : Array.from({ length: count }, () => stream.below(span));
  return offsets.map((offset) => min + offset);
}
