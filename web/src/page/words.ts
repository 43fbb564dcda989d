import type { Drum, LottoRules, Rules } from "../../../js/src/draw/index.js";
import { sizeOf } from "../../../js/src/draw/strata.js";
import type { PrizeClass, Win } from "../../../js/src/importer/index.js";

export const number = (n: number) => n.toLocaleString("en");
export const counted = (n: number, noun: string) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
export const sentence = (text: string) => text[0].toUpperCase() + text.slice(1) + ".";

export const moment = (time: string | number) =>
  new Date(time).toLocaleString(undefined, { dateStyle: "long", timeStyle: "long" });

/** A time to be waited, rounded up. */
export const roughly = (milliseconds: number) =>
  milliseconds < 60_000
    ? counted(Math.ceil(milliseconds / 1000), "second")
    : counted(Math.ceil(milliseconds / 60_000), "minute");

export function duration(milliseconds: number): string {
  const units = [
    ["day", 86_400_000],
    ["hour", 3_600_000],
    ["minute", 60_000],
  ] as const;
  const unit = units.find(([, size]) => milliseconds >= 2 * size);
  return unit ? counted(Math.floor(milliseconds / unit[1]), unit[0]) : `${(milliseconds / 1000).toFixed(1)} s`;
}

/** Whether a plan draws numbers, and fixes a file of bets on them. */
export const hasBets = ({ entrants, range, drums }: Rules) => !!entrants && !!(range ?? drums);

function describeLotto({ bonus, system, stakes, lines, prizes }: LottoRules = {}): string {
  const parts = [
    bonus && `The first drum then gives ${counted(bonus, "bonus ball")}`,
    system && `A system bet marks up to ${system} numbers`,
    stakes && "Bets have stakes",
    lines && "A ticket may have several lines",
    prizes && `The prizes are for ${prizes.join(", ")}`,
  ];
  return parts.map((part) => (part ? `. ${part}` : "")).join("");
}

export function describe(rules: Rules, extra = 0): string {
  const { method, alternates, seeds, extensions, entrants, range, drums, lotto, replacement, strata } = rules;
  const count = sizeOf(rules);
  if (!entrants || range || drums) {
    const numbers = ({ count, distinct, min, max }: Drum) =>
      `${counted(count, distinct && count > 1 ? "different number" : "number")} from ${min} to ${max}`;
    const bets = entrants ? `, with ${counted(entrants.count, "bet")}` : "";
    return (drums ?? [{ count, ...range! }]).map(numbers).join(", and then ") + bets + describeLotto(lotto);
  }
  const all = counted(entrants.count, "entrant");
  const tickets = entrants.weight > entrants.count ? `, who hold ${counted(entrants.weight, "ticket")}` : "";
  switch (method) {
    case "sample": {
      const allowed = extensions ? `may be extended by ${extensions.map(number).join(" or ")}` : "cannot be extended";
      const used = extra ? `. It was extended by ${number(extra)}` : "";
      if (strata || rules.stratified) {
        const parts = strata?.map(({ name, count }) => `${number(count)} from “${name}”`).join(", ");
        const within = !strata ? ", in the strata that its plan names" : strata[0].name && ` (${parts})`;
        const items = `${counted(entrants.weight, "item")} in ${counted(entrants.count, "row")}`;
        return `A sample of ${number(count)} from ${items}${within}${replacement ? ", with replacement" : ""}, which ${allowed}${used}`;
      }
      const how = `${tickets && ", by weight"}${replacement ? ", with replacement" : ""}`;
      return `A sample of ${number(count)} from ${all}${how}, which ${allowed}${used}`;
    }
    case "shuffle":
      return `An order for ${all}`;
    case "bracket":
      return `A knockout bracket for ${all}${seeds ? `, with the first ${number(seeds)} seeded` : ""}`;
  }
  return `${counted(count, "winner")}${alternates ? ` and ${counted(alternates, "alternate")}` : ""} from ${all}${tickets}`;
}

/** How many numbers the bets of a class have right. */
export const rightIn = ({ right, marked, bonus }: PrizeClass, noun = "") =>
  `${right.join(" + ")} of ${marked} ${noun}right${bonus ? ", and a bonus ball" : ""}`;

export const staked = ({ lotto }: Rules, { count, stake }: Pick<Win, "count" | "stake">) =>
  counted(count, lotto?.system ? "combination" : "bet") + (stake ? `, with a stake of ${number(stake)}` : "");

/** How one bet did, after "has". Only a plan, and not its ID alone, names the prizes. */
export function fared(rules: Rules, wins: Win[]): string {
  const best = `${wins.length > 1 ? "at best " : ""}${rightIn(wins[0], "numbers ")}.`;
  const { prizes, system, stakes } = rules.lotto ?? {};
  const each = (win: Win) =>
    ` ${win.prize ? `It wins the prize for ${win.prize}` : `It is in class ${win.name}`}${system || stakes ? ` with ${staked(rules, win)}` : ""}.`;
  if (!prizes) return best + (system || stakes ? wins.map(each).join("") : "");
  return (
    best +
    (wins
      .filter(({ prize }) => prize)
      .map(each)
      .join("") || " It wins no prize.")
  );
}

export const timetable = ({ parts, step }: { parts: number; step: number }) =>
  `the series has ${counted(parts, "draw")}, ${step % 60 ? counted(step, "second") : counted(step / 60, "minute")} apart`;
