// A verified result.
import type { Match } from "../../../js/src/draw/index.js";
import type { Report } from "../worker/report.js";
import { type Child, el, name, scrolling } from "./dom.js";
import { number } from "./words.js";

/** A bracket with more first-round matches than this is shown as a list. */
const MOST_DRAWN = 32;
const STAGES = ["Final", "Semi-finals", "Quarter-finals"];

export function bracketOf({ result }: Report): HTMLElement | undefined {
  const matches = result?.bracket;
  if (!matches || matches.length > MOST_DRAWN) return undefined;
  const columns: HTMLElement[] = [];
  let slots: Child[] = matches.flat().map((entrant) => (entrant === null ? el("i", "bye") : name(entrant)));
  for (let first = 1; slots.length > 1;) {
    const count = slots.length / 2;
    const boxes = Array.from({ length: count }, (_, i) =>
      el("li", el("div.match", el("b", `${first + i}`), el("p", slots[2 * i]), el("p", slots[2 * i + 1]))),
    );
    columns.push(el("div", el("h4", STAGES[Math.log2(count)] ?? `Round of ${2 * count}`), el("ol", ...boxes)));
    const hasBye = (i: number) => first === 1 && matches[i][1] === null;
    slots = boxes.map((_, i) => (hasBye(i) ? name(matches[i][0]) : el("i", `winner of ${first + i}`)));
    first += count;
  }
  return el("div.bracket", ...columns);
}

type Item = string | number | Match;

export function listItem(item: Item): HTMLElement {
  if (typeof item !== "object") return el("li", name(String(item)));
  const [first, second] = item;
  return el("li", el("span", name(first), ...(second === null ? [" has a bye"] : [" plays ", name(second)])));
}

/** One list of a result, as far as the report has it. `style` is how the screen shows it. */
interface Part {
  title: string;
  style: string;
  items: readonly Item[];
  total: number;
}

export function partsOf({ rules, result, extra = 0 }: Report): Part[] {
  if (!rules || !result) return [];
  const part = (title: string, style: string, items: readonly Item[] | undefined, total: number) =>
    items ? [{ title, style, items, total }] : [];
  const { count = 0, alternates = 0, entrants } = rules;
  return [
    ...part("First-round matches", "ol.ranked", result.bracket, 2 ** (31 - Math.clz32((entrants?.count ?? 0) - 1))),
    ...part(count === 1 ? "Winner" : "Winners", "ol.ranked.winners", result.winners, count),
    ...part("Alternates, in order", "ol.ranked", result.alternates, alternates),
    ...part("Sample", "ol.ranked", result.sample, count + extra),
    ...part("Order", "ol.ranked", result.order, entrants?.count ?? 0),
    ...part("Numbers, in the order drawn", "ol.numbers", result.integers, count),
    // A draw by the ID alone stops after so many numbers, and may not reach the last drums.
    ...(rules.drums ?? []).flatMap((drum, i) =>
      part(`Drum ${i + 1}, in the order drawn`, "ol.numbers", result.drums?.[i] ?? [], drum.count),
    ),
  ];
}

export function result(report: Report): Child[] {
  const bracket = bracketOf(report);
  if (bracket) return [el("h3", "Bracket"), scrolling("Bracket", bracket)];
  const lists = partsOf(report).flatMap(({ title, style, items, total }) => {
    if (items.length === 0 && total > 0) return [el("h3", title), el("p.small", "None of its numbers is shown here.")];
    const cut = items.length < total && `These are the first ${number(items.length)} of ${number(total)}.`;
    const list = el(style, ...items.map(listItem));
    return [el("h3", title), items.length > 8 ? scrolling(title, list) : list, cut && el("p.small", cut)];
  });
  const why = "The list is private, so these are places on it. Look yourself up to learn yours.";
  return report.unnamed && report.hidden ? [...lists, el("p.small", why)] : lists;
}
