// A verified result.
import type { Match } from "../../../js/src/draw/index.js";
import { sizeOf } from "../../../js/src/draw/strata.js";
import type { Report } from "../worker/report.js";
import { bracketOf, MOST_DRAWN } from "./bracket.js";
import { type Child, el, facts, name, scrolling } from "./dom.js";
import { number, rightIn, staked } from "./words.js";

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
  const all = entrants?.count ?? 0;
  return [
    ...part("First-round matches", "ol.ranked", result.bracket, 2 ** (31 - Math.clz32(all - 1))),
    ...part(count === 1 ? "Winner" : "Winners", "ol.ranked.winners", result.winners, Math.min(count, all)),
    ...part("Alternates, in order", "ol.ranked", result.alternates, Math.min(alternates, all - count)),
    ...part("Sample", "ol.ranked", result.sample, sizeOf(rules) + extra),
    ...part("Order", "ol.ranked", result.order, all),
    ...part("Numbers, in the order drawn", "ol.numbers", result.integers, count),
    // A draw by the ID alone stops after so many numbers, and may not reach the last drums.
    ...(rules.drums ?? []).flatMap((drum, i) =>
      part(`Drum ${i + 1}, in the order drawn`, "ol.numbers", result.drums?.[i] ?? [], drum.count),
    ),
    ...part("Bonus, from drum 1", "ol.numbers", result.bonus, rules.lotto?.bonus ?? 0),
  ];
}

export function betsByClass({ tally, rules }: Report): Child[] {
  if (!tally) return [];
  const prizes = tally.prizes.map((won): [string, string] => [`Prize for ${won.name}`, staked(rules!, won)]);
  const classes = tally.classes.map((won): [string, string] => [
    won.marked ? rightIn(won) : "Not of this game",
    staked(rules!, won),
  ]);
  return [el("h3", "How the bets did"), el("div.classes", facts(...prizes, ...classes))];
}

export function result(report: Report): Child[] {
  const matches = report.result?.bracket;
  if (matches && matches.length <= MOST_DRAWN)
    return [el("h3", "Bracket"), scrolling("Bracket", bracketOf(matches)[0])];
  const lists = partsOf(report).flatMap(({ title, style, items, total }) => {
    if (items.length === 0 && total > 0) return [el("h3", title), el("p.small", "None of its numbers is shown here.")];
    const cut = items.length < total && `These are the first ${number(items.length)} of ${number(total)}.`;
    const list = el(style, ...items.map(listItem));
    return [el("h3", title), items.length > 8 ? scrolling(title, list) : list, cut && el("p.small", cut)];
  });
  const why = "The list is private, so these are places on it. Look yourself up to learn yours.";
  return report.unnamed && report.hidden ? [...lists, el("p.small", why)] : [...lists, ...betsByClass(report)];
}
