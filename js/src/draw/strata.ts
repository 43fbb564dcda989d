// DRAWS.md: samples with strata.
import { u64 } from "../bytes.js";
import { check } from "../errors.js";
import { quote } from "../json.js";
import type { Entries } from "./methods.js";
import type { Rules } from "./plan.js";
import type { Stream } from "./stream.js";
import { MAX, str, unprintable } from "./text.js";

/** A part of a list with a sample of its own. Each ticket there is one item, so the list can be a manifest of ballots. */
export interface Stratum {
  /** The first words of the names in it, or all of one. A lone stratum may have none, and holds them all. */
  readonly name: string;
  readonly count: number;
}

/** How many a sample has before it is extended, whether or not it has strata. */
export const sizeOf = ({ count = 0, strata }: Rules) => strata?.reduce((sum, { count }) => sum + count, 0) ?? count;

export const strataOptions = (strata: readonly Stratum[] = []) =>
  strata.flatMap(({ name, count }) => [str("stratum"), str(name), u64(count)]);

/** What gives the place of a name's stratum, or −1. */
function finderOf(strata: readonly Stratum[]): (name: string) => number {
  const places = new Map(strata.map(({ name }, i) => [name, i]));
  return (name) => {
    for (let end = 0; end >= 0; end = name.indexOf(" ", end + 1)) {
      const place = places.get(name.slice(0, end));
      if (place !== undefined) return place;
    }
    return places.get(name) ?? -1;
  };
}

export function checkStrata(strata: readonly Stratum[], weight: number): void {
  check(strata.length <= 1000, "a sample has at most 1,000 strata");
  const find = finderOf(strata);
  for (const [i, { name, count }] of strata.entries()) {
    check(!unprintable(name) && !/^ | $/.test(name), `${quote(name)} cannot be the name of a stratum`);
    check(count >= 1, `the stratum ${quote(name)} needs a count of 1 or more`);
    check(find(name) === i, `a name could be in both the strata ${quote(strata[find(name)].name)} and ${quote(name)}`);
  }
  check(weight < MAX, "the list has too many items"); // its claim has one more
}

/** A stratum's items. It gives them one by one, and holds only those that have moved. */
class Urn {
  items = 0;
  #taken = 0;
  readonly #positions: number[] = [];
  /** Of each position's items. */
  readonly #ends: number[] = [];
  readonly #moved = new Map<number, number>();

  add(position: number, weight: number): void {
    this.#positions.push(position);
    this.#ends.push((this.items += weight));
  }

  get isEmpty(): boolean {
    return this.#taken === this.items;
  }

  /** One step of Stream.pick. */
  next(stream: Stream, replace = false): number {
    const chosen = this.#taken + stream.below(this.items - this.#taken);
    if (replace) return chosen;
    const item = this.#moved.get(chosen) ?? chosen;
    this.#moved.set(chosen, this.#moved.get(this.#taken) ?? this.#taken);
    this.#taken++;
    return item;
  }

  nameOf(list: Entries, item: number): string {
    let [entry, last] = [0, this.#ends.length - 1];
    while (entry < last) {
      const middle = (entry + last) >>> 1;
      if (this.#ends[middle] > item) last = middle;
      else entry = middle + 1;
    }
    const name = list.nameAt(this.#positions[entry]);
    return list.weight === list.count ? name : `${name} #${item + 1 - (this.#ends[entry - 1] ?? 0)}`;
  }
}

/** Sorts a list into its strata. It is invalid if an entrant is in none, or one is too small. */
export function urnsOf({ strata = [], replacement }: Pick<Rules, "strata" | "replacement">, list: Entries): Urn[] {
  const [urns, find] = [strata.map(() => new Urn()), finderOf(strata)];
  for (let position = 0; position < list.count && urns.length > 0; position++) {
    const name = list.nameAt(position);
    const urn = urns[find(name)];
    if (!urn) check(false, `${quote(name)} does not begin with a stratum's name and a space, so it could not be drawn`);
    urn.add(position, list.weightAt(position));
  }
  for (const [i, { name, count }] of strata.entries()) {
    const { items } = urns[i];
    check(
      items >= (replacement ? 1 : count),
      `${count} cannot be drawn from the stratum ${quote(name)}, which has ${items}`,
    );
  }
  return urns;
}

/** Draws each stratum's count in turn, and then shares the extension among them in proportion to those. */
export function stratified(rules: Rules, stream: Stream, list: Entries, extra: number): string[] {
  const urns = urnsOf(rules, list);
  let turns = rules.strata!.flatMap(({ count }, i) =>
    Array.from({ length: count }, (_, k) => ({ urn: urns[i], number: k + 1, count })),
  );
  const take = ({ urn }: { urn: Urn }) => urn.nameOf(list, urn.next(stream, rules.replacement));
  const [sample, size] = [turns.map(take), turns.length + extra];
  if (extra > 0) turns.sort((a, b) => a.number * b.count - b.number * a.count);
  while (sample.length < size) {
    turns = turns.filter(({ urn }) => !urn.isEmpty);
    for (const turn of turns) if (sample.length < size && !turn.urn.isEmpty) sample.push(take(turn));
  }
  return sample;
}
