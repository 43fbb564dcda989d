import type { Drum, Rules } from "../../../js/src/draw/index.js";
import type { PrizeClass } from "../../../js/src/importer/index.js";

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

export function describe(
  { method, count = 0, alternates, seeds, extensions, entrants, range, drums, replacement }: Rules,
  extra = 0,
): string {
  if (!entrants || range || drums) {
    const numbers = ({ count, distinct, min, max }: Drum) =>
      `${counted(count, distinct && count > 1 ? "different number" : "number")} from ${min} to ${max}`;
    const bets = entrants ? `, with ${counted(entrants.count, "bet")}` : "";
    return (drums ?? [{ count, ...range! }]).map(numbers).join(", and then ") + bets;
  }
  const all = counted(entrants.count, "entrant");
  const tickets = entrants.weight > entrants.count ? `, who hold ${counted(entrants.weight, "ticket")}` : "";
  switch (method) {
    case "sample": {
      const allowed = extensions ? `may be extended by ${extensions.map(number).join(" or ")}` : "cannot be extended";
      const used = extra ? `. It was extended by ${number(extra)}` : "";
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
export const rightIn = ({ right, marked }: PrizeClass) => `${right.join(" + ")} of ${marked}`;

export const timetable = ({ parts, step }: { parts: number; step: number }) =>
  `the series has ${counted(parts, "draw")}, ${step % 60 ? counted(step, "second") : counted(step / 60, "minute")} apart`;
