// From an .xlsx file to the rows of one sheet.
import { check } from "../errors.js";
import { quote } from "../json.js";
import { numberIn } from "./cells.js";
import { DATE, MASKED, WHICH_IS_HIDDEN } from "./looks.js";
import { isOneUnit, ONE_NUMBER } from "./masks.js";
import { Book } from "./parts.js";
import type { Reading, Row } from "./reading.js";
import { type Grid, readGrid } from "./sheet.js";

export const isWorkbook = (bytes: Uint8Array) => bytes.subarray(0, 4).join() === "80,75,3,4";

/** Returns nothing if the organiser has yet to choose the sheet. */
export function readSheet(bytes: Uint8Array, r: Reading): Row[] | undefined {
  const book = new Book(bytes, r.former);
  const read = book.tabs.map((tab) => readGrid(book, tab));
  const rowsOf = ({ shown, stored }: Grid) => (r.former ? stored : shown);
  const sheets = read.filter((grid) => rowsOf(grid).length > 0 && grid.name === (r.answers.sheet ?? grid.name));
  check(sheets.length > 0 || !r.answers.sheet, `no sheet with any text is named ${quote(r.answers.sheet ?? "")}`);
  if (sheets.length === 0) return [];
  if (sheets.length > 1) {
    const options = sheets.map((grid) => ({
      label: `${quote(grid.name)}, with ${rowsOf(grid).length} rows${grid.isHidden ? WHICH_IS_HIDDEN : ""}`,
      answer: { sheet: grid.name },
    }));
    r.ask("sheet", "the workbook has several sheets, and only one is read", [], options);
    return undefined;
  }
  const [grid] = sheets;
  r.sheets = read.filter((other) => rowsOf(other).length > 0).map(({ name }) => name);
  [r.settled.sheet, r.grid, r.looks] = [grid.name, grid, grid.looks];
  r.elsewhere = read.flatMap((other) => (other === grid ? [] : other.stored));
  return rowsOf(grid);
}

const showsTickets = (code: string, cell: string) =>
  ONE_NUMBER.test(code) && numberIn(code.replace(/\D/g, "")) === numberIn(cell, ".");

/**
 * The rows whose tickets are shown in another unit than most. Any word may mean "thousand", but one that all rows share
 * changes nobody's chances.
 */
function inOddUnits(all: Row[], { units }: Grid, tickets: number): Row[] {
  const [rows, counts] = [all.filter(({ cells }) => cells[tickets]), new Map([["", 0]])];
  const unitOf = ({ number }: Row) => units.get(number)?.get(tickets) ?? "";
  let usual = "";
  for (const unit of rows.map(unitOf)) {
    counts.set(unit, (counts.get(unit) ?? 0) + 1);
    if (counts.get(unit)! > counts.get(usual)!) usual = unit;
  }
  const alike = new Set([...counts.keys()].filter((unit) => isOneUnit(unit, usual)));
  const odd = rows.filter((row) => !alike.has(unitOf(row)));
  return 2 * odd.length < rows.length ? odd : rows;
}

/** Gives each name its code. A row counts as hidden if a format disguises its name or its tickets. */
export function applyFormats(rows: Row[], r: Reading, names?: number[], tickets = -1): Row[] {
  const { grid } = r;
  if (!grid) return rows;
  for (const { number } of inOddUnits(rows, grid, tickets)) r.disguised.add(number);
  const disguises = r.former ? MASKED | DATE : MASKED; // those rules read a date as its number
  const shown = (row: Row, cell: string, i: number) => {
    const [code, isName] = [grid.codes.get(row.number)?.get(i), names?.includes(i) ?? true];
    if (!isName && i !== tickets) return cell;
    const differs = code && (isName ? r.former : !showsTickets(code, cell));
    if (differs || grid.looks.has(row, i, disguises)) r.disguised.add(row.number);
    return (isName && !r.former && code) || cell;
  };
  return rows.map((row) => ({ ...row, cells: row.cells.map((cell, i) => shown(row, cell, i)) }));
}

/** Says what counts though a spreadsheet does not show it, and records the rows of which the opposite holds. */
export function noteUnseen(r: Reading, isUsed: (column: number) => boolean): string[] {
  if (!r.grid) return [];
  const { shown, stored, isHidden, looks } = r.grid;
  const held = new Set((r.former ? stored : shown).map(({ number }) => number));
  for (const row of shown) if (!held.has(row.number)) r.leave(row, "formula", "it has no stored value");
  const out = new Set(
    r.leftOut.filter(({ kind }) => kind !== "repeat" || r.answers.repeats !== "add").map(({ row }) => row),
  );
  return [
    ...(isHidden ? ["the whole sheet"] : []),
    ...[...looks.hiddenColumns].filter(isUsed).map((i) => `column ${i + 1}`),
    ...[...new Set([...looks.hiddenRows, ...r.disguised])]
      .sort((a, b) => a - b)
      .filter((number) => !out.has(number))
      .map((number) => `row ${number}`),
  ];
}
