// What a table's columns hold.
import { check } from "../errors.js";
import { quote } from "../json.js";
import { isNumber, most, titleOf } from "./cells.js";
import { WHICH_IS_HIDDEN } from "./looks.js";
import { NONE, type Option, type Reading, type Row } from "./reading.js";
import { MAX_COLUMNS } from "./table.js";

/** How many rows the former rules look at. */
export const SAMPLE = 1000;

export class Contents {
  readonly all: number[];
  readonly titles: string[];
  /** Those below the header, and each column's cells in them that have text. */
  readonly rows: Row[];
  readonly cells: string[][];
  readonly numeric: number[];

  constructor(
    readonly header: Row | undefined,
    readonly body: Row[],
    readonly r: Reading,
  ) {
    this.rows = (r.former ? body.slice(0, SAMPLE) : body).filter((row) => row.number > (header?.number ?? 0));
    const width = this.rows.reduce((most, row) => Math.max(most, row.cells.length), header?.cells.length ?? 0);
    check(width <= MAX_COLUMNS, "the table has more than 1,000 columns");
    this.all = Array.from({ length: width }, (_, i) => i);
    this.titles = this.all.map((i) => header?.cells[i] || `column ${i + 1}`);
    this.cells = this.all.map(() => []);
    for (const row of this.rows) row.cells.forEach((cell, i) => cell && this.cells[i].push(cell));
    this.numeric = this.all.filter((i) => most(this.cells[i], isNumber));
  }

  titled(known: RegExp): number[] {
    return this.all.filter((i) => known.test(titleOf(this.titles[i])));
  }

  label(i: number): string {
    const hidden = this.r.looks.hiddenColumns.has(i) ? WHICH_IS_HIDDEN : "";
    return `${quote(this.titles[i], 40)}, such as ${quote(this.cells[i][0] ?? "", 40)}${hidden}`;
  }

  /** The column that an answer means, or −1 for none. */
  place(text = NONE): number {
    const { all, titles } = this;
    if (text === NONE) return -1;
    if (/^[1-9]\d*$/.test(text) && Number(text) <= all.length) return Number(text) - 1;
    const found = all.filter((i) => titleOf(titles[i]) === titleOf(text));
    const shown = titles.slice(0, 20).map((title) => quote(title, 40));
    check(
      found.length === 1,
      `${found.length} columns have the title ${quote(text)}; choose among ${shown.join(", ")}, or by number`,
    );
    return found[0];
  }

  optionsFor(kind: "tickets" | "seed", among: number[]): Option[] {
    return among.map((i) => ({ label: this.label(i), answer: { [kind]: String(i + 1) } }));
  }
}
