// Which row holds the titles, and what each column is for.
import { check } from "../errors.js";
import { quote } from "../json.js";
import { amountIn, hasFigures, isNumber, most, titleOf } from "./cells.js";
import { Contents } from "./contents.js";
import { chooseNames, isOneWord } from "./names.js";
import { AN_ENTRANT, IN_NAME, isColumn, NONE, type Reading, type Row, textOf } from "./reading.js";
import { MAX_COLUMNS } from "./table.js";
import { chooseTickets, cutTickets, mayCount, unitOf, weighs } from "./tickets.js";
import { hasWord, isTitle, OCCASION, ROLE, SEED, TITLES } from "./titles.js";

/** How far down the titles may be. */
const NEAR_TOP = 20;

export interface Columns {
  readonly header?: Row;
  readonly titles: string[];
  readonly body: Row[];
  readonly names: number[];
  /** Each is −1 if there is none. */
  readonly tickets: number;
  readonly seed: number;
  /** Whether the tickets stand beside the names, and so have no column. */
  readonly areInName: boolean;
  /** That of most tickets, if they have one. */
  readonly unit: string;
  /** The columns in which a row of sums would show. */
  readonly amounts: number[];
}

export const filled = (row: Row) => row.cells.reduce((count, cell) => count + +(cell !== ""), 0);
export const nameOf = (columns: Columns, row: Row) =>
  columns.areInName ? cutTickets(nameCells(columns.names, row))[0] : nameCells(columns.names, row);
export const nameCells = (names: number[], { cells }: Row) =>
  names.length === 1
    ? (cells[names[0]] ?? "")
    : names
        .map((i) => cells[i])
        .filter(Boolean)
        .join(" ");
const isData = (cell: string) => cell.includes("@") || isNumber(cell);

/**
 * Whether a cell's word may describe its row, as in "Ann Lee, Player", and not its column. Such a word comes again in
 * its column, or is a role that follows a cell that is shaped like those below it.
 */
function mayBeRole(row: Row, column: number, top: Row[]): boolean {
  const [word, before] = [titleOf(row.cells[column]), row.cells[column - 1]];
  const isRole = ROLE.test(word);
  const isRival = (other: Row) => {
    const theirs = titleOf(other.cells[column] ?? "");
    const isSuch = theirs === word || (isRole && ROLE.test(theirs));
    return isSuch && filled(other) > 1 && titleOf(textOf(other)) !== titleOf(textOf(row));
  };
  const below = top.filter(({ number }) => number > row.number);
  const followsName =
    isRole &&
    !!before &&
    !hasWord(before, ...TITLES) &&
    !top.at(-1)!.cells.some(isData) &&
    most(below, ({ cells }) => isOneWord(before) === isOneWord(cells[column - 1] ?? ""));
  return filled(row) > 1 && (followsName || top.some(isRival));
}

function headerOf(rows: Row[], isTable: boolean, r: Reading): Row | undefined {
  const { header, names = [], tickets, seed } = r.answers;
  if (header !== undefined) {
    const row = rows.find((row) => row.number === header);
    check(row || header === 0, `row ${header} is empty, so it is not the header`);
    return row;
  }
  const top = rows.slice(0, NEAR_TOP);
  const widest = Math.max(...top.map(filled));
  const named = [...names, tickets ?? NONE, seed ?? NONE]
    .filter((text) => isColumn(text) && !/^\d+$/.test(text))
    .map(titleOf);
  const isKnown = (cell: string) => isTitle(cell) || (cell !== "" && named.includes(titleOf(cell)));
  const score = (row: Row) => {
    const known = row.cells.filter(
      (cell, i) => isKnown(cell) && (r.asksLess || named.includes(titleOf(cell)) || !mayBeRole(row, i, top)),
    );
    const settles = known.length > +row.cells.some(isData) && filled(row) >= Math.min(2, filled(top.at(-1)!));
    return settles ? known.length * MAX_COLUMNS + filled(row) : 0;
  };
  const best = top.reduce((best, row) => (score(row) > score(best) ? row : best));
  const isOfTitle = (cell: string) => !isKnown(cell) && OCCASION.test(cell);
  const mayBeTitle =
    !r.former && best.cells.filter(isKnown).length === 1 && !named.length && best.cells.some(isOfTitle);
  if (score(best) > 0 && !mayBeTitle) return best;
  if (!isTable && widest === 1) return undefined;
  const first = score(best) > 0 ? best : top.find((row) => 2 * filled(row) > widest)!;
  askHeader(first, top.slice(top.indexOf(first) + 1), r);
  return first.cells.some(isData) && !first.cells.some(isKnown) ? undefined : first;
}

function askHeader(row: Row, below: Row[], r: Reading): void {
  const shown = (row: Row) => `row ${row.number}, ${quote(textOf(row))}`;
  const options = [
    { label: "it holds titles", answer: { header: row.number } },
    { label: AN_ENTRANT, answer: { header: 0 } },
  ];
  if (below.length > 1 && !below[0].cells.some(isData) && !r.former)
    options.push({ label: `the titles are below it, in ${shown(below[0])}`, answer: { header: below[0].number } });
  r.ask("header", `${shown(row)}: it may hold the columns' titles, or an entrant`, [row.number], options);
}

export function columnsOf(rows: Row[], isTable: boolean, r: Reading): Columns {
  const header = headerOf(rows, isTable, r);
  const c = new Contents(
    header,
    rows.filter((row) => row !== header),
    r,
  );
  const [{ all, body, titles, cells, numeric }, { method, seeds = 0 }] = [c, r.game];
  const areInName = r.answers.tickets === IN_NAME;
  let [tickets, seed] = [c.place(areInName ? NONE : r.answers.tickets), c.place(r.answers.seed)];
  const names = r.answers.names?.length
    ? r.answers.names.map((text) => c.place(text))
    : chooseNames(c, [tickets, seed]);
  const isFree = (i: number) => !names.includes(i) && i !== tickets && i !== seed;

  if (r.answers.seed === undefined && (method ?? "bracket") === "bracket") {
    const [known, free] = [c.titled(SEED).filter(isFree), numeric.filter(isFree)];
    const ask = (text: string, among: number[]) =>
      r.ask("seed", text, [], [...c.optionsFor("seed", among), { label: "no column does", answer: { seed: NONE } }]);
    if (known.length === 1 && (!method || seeds > 0)) seed = known[0];
    else if (known.length > 0 && seeds === 0)
      ask("a column holds seeds, but the draw has none; give it a number of seeds", []);
    else if (seeds > 0 && free.length > 0)
      ask("does a column hold the seeds? If none does, the first rows are seeded", free);
  }

  const amounts = all.filter((i) => isFree(i) && mayCount(c, i));
  if (r.answers.tickets === undefined && weighs(r)) tickets = chooseTickets(c, amounts, (row) => nameCells(names, row));
  check(weighs(r) || (tickets < 0 && !areInName), "only a draw of winners or a sample can have weights");
  const used = [...names, ...[tickets, seed].filter((i) => i >= 0)];
  check(
    !used.includes(-1) && new Set(used).size === used.length,
    "a name needs a column, and no column can be used twice",
  );

  const answer = (i: number) => (i < 0 ? NONE : String(i + 1));
  Object.assign(r.settled, {
    header: header?.number ?? 0,
    names: names.map(answer),
    tickets: areInName ? IN_NAME : answer(tickets),
    seed: answer(seed),
  });
  const isMoney = (i: number) =>
    !numeric.includes(i) && most(cells[i], (cell) => hasFigures(cell) && !Number.isNaN(amountIn(cell)));
  const summed = tickets >= 0 ? [tickets] : all.filter((i) => isFree(i) && (amounts.includes(i) || isMoney(i)));
  return { header, titles, body, names, tickets, seed, areInName, unit: unitOf(cells[tickets]), amounts: summed };
}
