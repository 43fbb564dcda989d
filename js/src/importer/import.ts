// One import, from a file to its plain list.
import { utf8 } from "../bytes.js";
import { type Layout, layoutOf, PLAIN } from "../draw/layout.js";
import { check } from "../errors.js";
import { betsIn } from "./bets.js";
import { type Columns, columnsOf } from "./columns.js";
import { entrantsIn } from "./entrants.js";
import {
  type Answers,
  type Doubt,
  type Entry,
  type Game,
  type LeftOut,
  isColumn,
  type Manner,
  NONE,
  Reading,
  type Row,
  type Source,
} from "./reading.js";
import { cellsHash, sourceOfWorkbook } from "./source.js";
import { statementOf } from "./stated.js";
import { MAX_BYTES, readText, textIn } from "./table.js";
import { applyFormats, isWorkbook, noteUnseen, readSheet } from "./workbook.js";

export interface Imported {
  /** Every open question. While there is one there is no `file`, and the rest is only supposed. */
  readonly doubts: readonly Doubt[];
  /** The plain list. `new List(file, layout)` is what a plan binds. */
  readonly file?: Uint8Array;
  readonly layout: Layout;
  /** The hash of all the file's cells, if it holds more than its list. */
  readonly cells?: string;
  readonly entrants: readonly Readonly<Entry>[];
  readonly leftOut: readonly LeftOut[];
  /** The rows that were in doubt and count. */
  readonly kept: readonly LeftOut[];
  /** What counts though a workbook does not show it. */
  readonly hidden: readonly string[];
  /** Each column's title, or its number in words. */
  readonly columns: readonly string[];
  /** How the file was read, as answers and in words. */
  readonly reading: Answers;
  readonly description: string;
  /** The names that are seeded, with the best first. */
  readonly seeds: readonly string[];
}

/** A space keeps a spreadsheet from running a name as a formula. A list's reader trims it. */
function field(name: string): string {
  return /^[=+@-]|[",;]/.test(name) ? `"${name.replace(/^[=+@-]/, " $&").replaceAll('"', '""')}"` : name;
}

function fileOf(entries: Entry[], isBets: boolean): Uint8Array {
  const lines = entries.map(({ name, weight }) => (isBets ? `${name}\n` : `${field(name)},${weight}\n`));
  return utf8((isBets ? "" : "\ufeffname,weight\n") + lines.join("")); // the mark is for Excel
}

function describe({ areInName, titles, names, tickets, seed }: Columns): string {
  const from = (places: number[]) => places.map((i) => `"${titles[i]}"`).join(" + ");
  const unused = [...titles.keys()].filter((i) => !names.includes(i) && i !== tickets && i !== seed);
  return (
    `names from ${from(names)}${seed >= 0 ? `, seeds from ${from([seed])}` : ""}` +
    ` and ${tickets >= 0 ? `tickets from ${from([tickets])}` : areInName ? "tickets from the number beside each name" : "one ticket a row"}` +
    (unused.length > 0 ? `; the list leaves out ${from(unused)}` : "")
  );
}

export function rowsIn(source: Source, r: Reading): { rows?: Row[]; isTable: boolean } {
  const size = typeof source === "string" ? source.length : source.bytes.length;
  check(size <= MAX_BYTES, "the file is larger than 128 MiB");
  if (typeof source !== "string" && isWorkbook(source.bytes))
    return { rows: readSheet(source.bytes, r), isTable: true };
  const { separator = NONE, names = [], tickets } = r.answers;
  const isNamed = typeof source !== "string" && /\.[ct]sv$/i.test(source.name);
  const isTable =
    r.answers.separator !== NONE && (isNamed || separator !== NONE || names.length > 0 || isColumn(tickets));
  const text = typeof source === "string" ? source : textIn(source.bytes, r);
  return { rows: text === undefined ? undefined : readText(text, isTable, r), isTable };
}

export const isOfBets = ({ method }: Game) => method === "integers" || method === "drums";

/**
 * Turns a workbook, a table or pasted names into a plain list. Call it again with more answers until it has no doubts.
 * It throws if no answer can help.
 */
export async function importList(source: Source, answers: Answers = {}, game: Game = {}): Promise<Imported> {
  return importBy({}, source, answers, game);
}

export function importBy(manner: Manner, source: Source, answers: Answers, game: Game): Imported {
  const isBets = isOfBets(game);
  const r = new Reading(isBets ? { ...answers, separator: NONE } : answers, game, manner);
  const { rows, isTable } = rowsIn(source, r);
  check(!rows || rows.length > 0, "the list has no entrants");
  const missing = [...(answers.keep ?? []), ...(answers.drop ?? [])];
  if (rows && missing.length > 0) {
    const numbers = new Set(rows.map((row) => row.number));
    for (const number of missing) check(numbers.has(number), `row ${number} is empty, or past the end`);
  }
  const columns = rows && !isBets ? columnsOf(rows, isTable, r) : undefined;
  const entrants = columns
    ? entrantsIn({ ...columns, body: applyFormats(columns.body, r, columns.names, columns.tickets) }, r)
    : betsIn(applyFormats(rows ?? [], r), r);
  const isSettled = r.doubts.length === 0;
  check(!isSettled || entrants.length > 0, "the list has no entrants");
  const isUsed = (i: number) =>
    columns
      ? [...columns.names, columns.tickets, columns.seed].includes(i)
      : rows!.some(({ cells }) => i < cells.length);
  const cells = isSettled ? cellsHash(rows!, columns, r) : undefined;
  const isBook = typeof source !== "string" && isWorkbook(source.bytes);
  const hidden = noteUnseen(r, isUsed); // after the hash, which the rows that it records must not change
  r.leftOut.sort((a, b) => a.row - b.row);
  return {
    doubts: r.doubts,
    file: isSettled ? fileOf(entrants, isBets) : undefined,
    layout: layoutOf({
      ...(isBets ? { format: "text" } : PLAIN),
      source: isSettled && isBook ? sourceOfWorkbook(source.bytes) : cells,
      reading: isSettled ? statementOf(r, isBets) : undefined,
    }),
    cells,
    entrants,
    hidden,
    kept: r.kept,
    leftOut: r.leftOut,
    columns: columns?.titles ?? [],
    reading: r.settled,
    description: columns ? describe(columns) : isBets ? "a bet on each row" : "",
    seeds: entrants.slice(0, game.seeds ?? 0).map(({ name }) => name),
  };
}
