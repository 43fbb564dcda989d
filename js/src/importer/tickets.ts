// Chooses the column of tickets, and reads it.
import { quote } from "../json.js";
import { most, numberIn, titleOf } from "./cells.js";
import type { Contents } from "./contents.js";
import { UNREAD } from "./looks.js";
import { IN_NAME, NONE, type Option, type Reading, type Row } from "./reading.js";
import { hasWord, TICKETS } from "./titles.js";

const COUNTED = /^([x×]|\p{Sc})? ?(\d(?:[\d.,'’ ]*\d)?) ?(\p{L}[\p{L}\p{M}().]*|[×\p{Sc}])?$/u;

/** Takes "3 tickets" apart. Of the unit it gives only the start, which a singular has too. */
export function cutUnit(cell = ""): [number: string, unit: string] {
  const [, before = "", number = cell, after = ""] = (cell.length <= 60 && COUNTED.exec(cell)) || [];
  return [number, before + after && [...(before + after).toLowerCase()].slice(0, 3).join("")];
}

/** Each has the name and its tickets. The last is also the shape of a footer, such as "Entrants: 12". */
const NAMES_WITH_TICKETS = [
  /^(?<name>.+?)(?:,? [xX*]| ?×) ?(?<n>\d{1,6})$/u,
  /^(?<name>.+?),? (?<n>\d{1,6}) ?[xX×]$/u,
  /^(?<n>\d{1,6}) ?[xX×] (?<name>.+)$/u,
  /^(?<name>.+?) ?[([][xX×]? ?(?<n>\d{1,3}) ?\p{L}*×?[)\]]$/u,
  /^(?<name>.+?)(?:[,:]| [-–])? [xX×]?(?<n>\d{1,6}) (?:tickets?|entry|entries)$/u,
  /^(?<name>.+?)(?: ?[:=] ?| [-–] )(?<n>\d{1,3})(?: \p{L}+)?$/u,
];

const shapeOf = (name: string) =>
  /\d/.test(name) && /[xX×*([:=–]| - | ticket| entr/.test(name) && (!name.includes("@") || /[ ([:=×]/.test(name))
    ? NAMES_WITH_TICKETS.find((shape) => shape.test(name))
    : undefined;

/** Takes "Ann Lee x3" apart. A name alone has one ticket. */
export function cutTickets(cell: string): [name: string, tickets: number] {
  const { name = cell, n = "1" } = shapeOf(cell)?.exec(cell)?.groups ?? {};
  return [name, Number(n)];
}

/** The option to read tickets from the names, if some may have them. */
function ticketsInNames({ r, rows }: Contents, nameOf: (row: Row) => string): Option[] {
  const cells = r.asksLess
    ? []
    : rows
        .filter((row) => !r.isDropped(row))
        .map(nameOf)
        .filter(shapeOf);
  if (!cells.some((cell) => cells.length > 1 || shapeOf(cell) !== NAMES_WITH_TICKETS.at(-1))) return [];
  const [name, tickets] = cutTickets(cells[0]);
  const label = `they stand beside the names, so ${quote(cells[0], 40)} gives ${quote(name, 40)} ${tickets}`;
  return [{ label, answer: { tickets: IN_NAME } }];
}

/** The unit that most of a column's cells have, if there is one. */
export function unitOf(cells: string[] = []): string {
  const times = new Map<string, number>();
  for (const cell of cells) {
    const [, unit] = cutUnit(cell);
    times.set(unit, (times.get(unit) ?? 0) + 1);
    if (2 * times.get(unit)! > cells.length) return unit;
  }
  return "";
}

export const ticketsIn = (cell = "", { former, answers }: Reading) =>
  numberIn(former ? cell : cutUnit(cell)[0], answers.decimal);

export const weighs = ({ game }: Reading) => ["winners", "sample"].includes(game.method ?? "winners");

/** Numbers that count the rows, or are as long as a telephone's, are hardly tickets. */
const isCode = (cells: string[], title = "?") =>
  (cells.length >= 3 &&
    /^(id|#|no|nr|row|)$/.test(titleOf(title)) &&
    cells.every((cell, k) => numberIn(cell) === numberIn(cells[0]) + k)) ||
  cells.every((cell) => /^(0\d{3}|\d{9})/.test(cell));

/** Whether a column could hold tickets. */
export function mayCount({ r, header, body, titles, cells, numeric }: Contents, i: number): boolean {
  if (TICKETS.test(titleOf(titles[i]))) return true;
  if (numeric.includes(i)) return !isCode(cells[i], header?.cells[i]);
  if (r.former) return false;
  return (
    hasWord(titles[i], TICKETS) ||
    /^\P{Sc}+$/u.test(unitOf(cells[i])) ||
    most(body, (row) => r.looks.has(row, i, UNREAD))
  );
}

/** Gives −1 if no column holds the tickets, or if the organiser has yet to say which. */
export function chooseTickets(c: Contents, counts: number[], nameOf: (row: Row) => string): number {
  const known = c.titled(/^weight$/).filter((i) => counts.includes(i));
  const open = counts.filter((i) => c.cells[i].some((cell) => cell !== "1"));
  const isUnrivalled = (i: number) =>
    open.every((k) => k === i) && !unitOf(c.cells[i]) && !c.r.looks.hiddenColumns.has(i);
  if (known.length === 1 && (c.r.former || isUnrivalled(known[0]))) return known[0];
  const options = [...c.optionsFor("tickets", open), ...ticketsInNames(c, nameOf)];
  const [text, label] =
    options.length > open.length
      ? ["does the list give each entrant's number of tickets?", "no, each row has one ticket"]
      : ["does a column hold each entrant's number of tickets?", "no column does"];
  if (options.length > 0) c.r.ask("tickets", text, [], [...options, { label, answer: { tickets: NONE } }]);
  return -1;
}
