// Finds rows of sums by arithmetic. journal/importing-lists.md has the rate of false alarms, and the reason for each bound.

/** A smaller number equals the sum of its neighbours too often by chance, as in 1, 1, 2. */
const LEAST = 4;

/** A row that equals the sum of the group before it, which began at the top, at a gap, or after another such row. */
interface Link {
  at: number;
  size: number;
  before?: Link;
  /** Of the chain that ends here: whether it began at the top, its groups of two or more, and its largest sum. */
  rooted: boolean;
  groups: number;
  most: number;
}

function linksIn(values: number[], gaps: Set<number>): Link[] {
  const links: Link[] = [];
  const starts = new Map<number, { from: number; before?: Link }>([[0, { from: 0 }]]); // by the sum up to there
  let sum = 0;
  values.forEach((value, at) => {
    if (gaps.has(at) && !starts.has(sum)) starts.set(sum, { from: at });
    let start = starts.get(sum - value);
    if (!start && links.at(-1)?.at === at - 1 && value > values[at - 1]) {
      // A sum of subtotals has each entrant above it twice, and a sum of those three times.
      const outer = starts.get(sum - 2 * value) ?? starts.get(sum - 3 * value);
      start = outer && { from: outer.from, before: links.at(-1) };
    }
    sum += value;
    if (!start) return;
    const { from, before } = start;
    const size = at - from;
    if (size === 1 && value < LEAST && before?.size === 1) return;
    const [rooted, groups] = [before?.rooted ?? from === 0, (before?.groups ?? 0) + +(size > 1)];
    links.push({ at, size, before, rooted, groups, most: Math.max(value, before?.most ?? 0) });
    starts.set(sum, { from: at + 1, before: links.at(-1) });
  });
  return links;
}

const total = (values: number[]) => values.reduce((sum, value) => sum + value, 0);

/** The sums that follow their groups, if chance explains them badly. Rows may follow a lone small one only if `mayLead` says so. */
function closingSums(values: number[], gaps: Set<number>, mayLead: (link: Link) => boolean): number[] {
  const [links, all] = [linksIn(values, gaps), total(values)];
  if (links.length === 0) return [];
  const places = new Set(links.map((link) => link.at));
  const ordinary = new Set(values.filter((_, at) => !places.has(at)));
  const largest = [...ordinary].reduce((a, b) => Math.max(a, b), 0);
  const isStriking = (link: Link) => {
    const { at, size, groups, rooted, most } = link;
    const value = values[at];
    const rest = values.length - at <= 3 ? values.slice(at + 1) : undefined;
    // Subtotals fill the whole list, but for totals after them.
    if (rooted && groups >= 2 && most >= LEAST && rest?.every((other) => 2 * other >= all - total(rest))) return true;
    const isSlight = value < 10 && groups < 2 && (!rest || (rest.length > 0 && !mayLead(link)));
    if (size < 2 || value < LEAST || isSlight || ordinary.has(value)) return false;
    const isLarge = value >= 30 || (value >= 10 && (groups >= 2 || value > largest));
    return size >= 5 || isLarge || (value > largest && (size >= 3 || rest?.length === 0));
  };
  const [found, follows] = [new Set<number>(), new Set<Link | undefined>()];
  const mark = (link?: Link) => {
    for (; link && !found.has(link.at); link = link.before) found.add(link.at);
  };
  let furthest: Link | undefined; // the chain of a striking sum goes on through slighter ones
  for (const link of links) {
    if (isStriking(link)) mark(link);
    if (found.has(link.at) || follows.has(link.before)) follows.add((furthest = link));
  }
  mark(furthest);
  // What follows the last sum, such as the money raised, is a footer too.
  const last = furthest?.rooted ? furthest.at : -Infinity;
  if (values.length - last <= 3) for (let at = last; at < values.length; at++) found.add(at);
  return [...found];
}

/** Last rows that are the sum of the others times a price, or that come near the sum of many others, as a stale total does. */
function closingMultiples(values: number[]): number[] {
  for (let size = Math.min(3, values.length - 2); size >= 1; size--) {
    const [count, tail] = [values.length - size, values.slice(-size)];
    const sum = total(values.slice(0, count));
    const multiples = sum >= LEAST && tail.every((value) => value >= sum && (2 * value) % sum === 0);
    const outweighs = count >= 8 && tail.every((value) => value >= 0.75 * sum);
    if (outweighs || (multiples && (count >= 5 || (size > 1 && tail.includes(sum)))))
      return tail.map((_, i) => count + i);
  }
  return [];
}

/** The places of a count of the rows at either end, and of a balance of amounts with either sign. */
function summaries(amounts: number[], scale: number): number[] {
  const numbers = amounts.filter((amount) => !Number.isNaN(amount));
  const [n, balance] = [numbers.length, total(numbers.map((amount) => Math.round(amount * scale)))];
  const isCount = (amount: number) =>
    n > 10 && amount === n - 1 && numbers.filter((other) => Math.abs(other - amount) <= 1).length === 1; // not one of a run
  const isBalance = (amount: number) =>
    n > 3 && numbers.some((other) => other < 0) && 2 * Math.round(amount * scale) === balance;
  return [0, amounts.length - 1].filter((at) => isCount(amounts[at]) || isBalance(amounts[at]));
}

/** The places of the amounts that may be sums of others. `apart` says which rows follow an empty one. */
export function findSums(amounts: number[], apart: (place: number) => boolean, former: boolean): Set<number> {
  const scale = amounts.some((amount) => amount > Math.floor(amount)) ? 100 : 1;
  const found = new Set<number>();
  // Once subtotals are taken out, the sums of those show.
  for (let level = 0, known = -1; level < 3 && known < found.size; level++) {
    known = found.size;
    const places = [...amounts.keys()].filter((place) => amounts[place] > 0 && !found.has(place));
    const values = places.map((place) => Math.round(amounts[place] * scale));
    const isGap = (at: number) => at > 0 && (apart(places[at]) || !(amounts[places[at] - 1] >= 0));
    const gaps = [...places.keys()].filter(isGap);
    if (2 * gaps.length >= places.length) gaps.length = 0;
    const [n, all] = [values.length, total(values)];
    const upwards = [...values].reverse();
    // A footer may follow the total of all the rows. Nothing else explains rows beyond a small sum.
    const down = [
      closingSums(values, new Set(gaps), ({ before }) => former || !before),
      closingMultiples(values),
    ].flat();
    const up = [
      closingSums(upwards, new Set(gaps.map((at) => n - at)), () => former),
      closingMultiples(upwards),
    ].flat();
    const half = n >= 5 && all >= 2 * LEAST ? values.indexOf(all / 2) : -1; // a total that was sorted in among the rest
    for (const at of down.length > 0 ? down : up.map((at) => n - 1 - at)) found.add(places[at]);
    if (half >= 0) found.add(places[half]);
  }
  for (const place of summaries(amounts, scale)) found.add(place);
  return found;
}
