// The cells of one sheet. Whatever cannot be read is an error, and never an empty cell.
import { check } from "../errors.js";
import { tidy } from "./cells.js";
import { Covers } from "./covers.js";
import { codeOf, show } from "./formats.js";
import { COMPUTED, DATE, Looks, MASKED, MERGED, UNREAD } from "./looks.js";
import type { Paint } from "./paints.js";
import {
  type Book,
  type Element,
  itemAt,
  MAX_UNPACKED,
  placeOf,
  type Tab,
  TOO_MUCH,
  unescaped,
  UNSOUND,
  wholeIn,
} from "./parts.js";
import type { Row } from "./reading.js";
import { addRow, MAX_CELLS, MAX_COLUMNS, TOO_MANY_CELLS } from "./table.js";

const SHEET_COLUMNS = 1 << 14;

/** What a sheet holds. */
export interface Grid extends Tab {
  readonly shown: Row[];
  readonly stored: Row[];
  readonly looks: Looks;
  /** How some numbers are shown, by their row and then their column. Only a name takes that on. */
  readonly codes: Map<number, Map<number, string>>;
  /** Likewise, the letters that formats add to numbers. */
  readonly units: Map<number, Map<number, string>>;
}

/** What is inside a cell's tag. */
interface Contents {
  value?: string;
  inline?: string;
  formula?: string;
  /** Of the runs of its text. */
  coats?: Paint[];
}

interface Cell {
  shown: string;
  stored: string;
  code: string;
  unit: string;
  look: number;
  paint: Paint;
}

const UNPAINTED: Paint = {};

/** It takes the attribute that has a row's height or a column's width. */
const isHidden = (e: Element, size: string) => e.is("hidden") || /^0($|\.)/.test(e.get(size));

function cellOf(book: Book, e: Element, { value: written = "", inline = "", formula, coats }: Contents): Cell {
  const [style, kind, value] = [itemAt(book.styles, e.get("s")) ?? { look: 0 }, e.get("t"), tidy(written)];
  const paint = itemAt(book.paints, e.get("s") || "0") ?? UNPAINTED;
  const cell = { stored: value, shown: value, code: "", unit: "", look: style.look, paint };
  if (kind === "inlineStr" && inline) cell.shown = cell.stored = tidy(unescaped(inline));
  else if (!value) cell.shown = tidy(unescaped(inline));
  else if (kind === "s") {
    const text = itemAt(book.texts, value);
    check(text !== undefined || book.isLenient, UNSOUND);
    cell.shown = cell.stored = text ?? "";
  } else if (kind === "str") cell.shown = tidy(unescaped(value));
  else if (kind === "b") cell.shown = value === "1" || value === "true" ? "TRUE" : "FALSE";
  else if (kind === "d") cell.shown = value.replace(/[T ]00:00:00(\.0+)?Z?$/, "").replace("T", " ");
  else if (kind === "" || kind === "n") {
    cell.shown = show(style, value, book.from1904);
    cell.code = codeOf(style, cell.shown);
    cell.unit = style.unit ?? "";
  }
  const isText = ["s", "str", "inlineStr"].includes(kind);
  if (isText) cell.look &= ~DATE;
  if (isText ? style.masksText : style.masksNumber) cell.look |= MASKED;
  if (book.palette.conceals(paint, kind === "s" && value ? book.runs.get(Number(value)) : coats)) cell.look |= MASKED;
  if (formula === undefined) return cell;
  if (/^$|[A-Z]\$?\d|:/.test(formula)) cell.look |= COMPUTED; // a formula that is shared with another cell is empty
  // A writer that cannot calculate stores nothing, or 0. A formula that gives an empty text says that it is text.
  const isEmpty = !cell.stored && !value && (kind !== "str" || book.uncalculated);
  if (!isEmpty && !(cell.stored === "0" && book.uncalculated)) return cell;
  return { ...cell, shown: tidy(`=${formula}`), look: cell.look | UNREAD };
}

export function readGrid(book: Book, tab: Tab): Grid {
  const grid: Grid = { ...tab, shown: [], stored: [], looks: new Looks(), codes: new Map(), units: new Map() };
  const covers = new Covers(book, grid.looks);
  let [number, column, widest, lastHidden] = [0, 0, 0, 0];
  let [row, next] = [[] as { cell: Cell; said: number; column: number }[], {} as Contents];

  function endCell(e: Element): void {
    const [said, place] = e.get("r") ? placeOf(e.get("r").toUpperCase()) : [0, column + 1];
    check(place > 0 && place <= SHEET_COLUMNS && row.length < SHEET_COLUMNS, UNSOUND);
    const cell = cellOf(book, e, next);
    [column, next] = [place, {}];
    book.size += Math.max(cell.shown.length, cell.stored.length, cell.code.length);
    check(book.size <= MAX_UNPACKED, TOO_MUCH);
    if (cell.shown || cell.stored) row.push({ cell, said, column });
  }

  function endRow(e: Element): void {
    const [before, cells, width] = [number, row, Math.max(0, ...row.map(({ column }) => column))];
    [number, column, row, widest] = [e.get("r") ? wholeIn(e.get("r")) : number + 1, 0, [], Math.max(widest, width)];
    book.cells += width;
    check(number > before, UNSOUND);
    check(Math.max(book.cells, number * (width > 0 ? widest : 1)) <= MAX_CELLS, TOO_MANY_CELLS);
    covers.heights.note(number - 1, e);
    if (width === 0) return;
    const paints = new Array<Paint | undefined>(width);
    const [shown, stored] = [0, 1].map(() => new Array<string>(width).fill(""));
    for (const { cell, said, column } of cells) {
      check(!shown[column - 1] && (said === 0 || said === number), UNSOUND);
      if (cell.code) grid.codes.set(number, (grid.codes.get(number) ?? new Map()).set(column - 1, cell.code));
      if (cell.unit) grid.units.set(number, (grid.units.get(number) ?? new Map()).set(column - 1, cell.unit));
      grid.looks.add(number, column - 1, cell.look);
      [shown[column - 1], stored[column - 1], paints[column - 1]] = [cell.shown, cell.stored, cell.paint];
    }
    covers.addRow(number, paints);
    if (isHidden(e, "ht")) grid.looks.hiddenRows.add(number);
    addRow(grid.stored, number, stored.every((text, i) => text === shown[i]) ? shown : stored);
    addRow(grid.shown, number, shown);
  }

  book.walk(tab.part, (e) => {
    covers.take(e);
    if (e.name === "v" && e.parent === "c") next.value = e.text;
    else if (e.name === "f" && e.parent === "c") next.formula = e.text;
    else if (e.isText) {
      next.inline = (next.inline ?? "") + e.text;
      next.coats = covers.painter.withRun(next.coats, e.text);
    } else if (e.name === "c") endCell(e);
    else if (e.name === "row" && e.parent === "sheetData") endRow(e);
    else if (e.name === "col" && isHidden(e, "width")) {
      const to = Math.min(MAX_COLUMNS, wholeIn(e.get("max")));
      for (let i = Math.max(lastHidden + 1, wholeIn(e.get("min"))); i <= to; lastHidden = i++)
        grid.looks.hiddenColumns.add(i - 1);
    } else if (e.name === "mergeCell") {
      const [top, left] = placeOf(e.get("ref").split(":")[0]);
      grid.looks.add(top, left - 1, MERGED);
    }
  });
  check(row.length === 0, UNSOUND);
  covers.finish(tab.part);
  return grid;
}
