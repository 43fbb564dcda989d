// What an import is given, and what it keeps while it reads.
import type { Rules } from "../draw/plan.js";
import { quote } from "../json.js";
import { Looks, UNREAD } from "./looks.js";
import type { Grid } from "./sheet.js";

/** A file, or text that was pasted. */
export type Source = { readonly name: string; readonly bytes: Uint8Array } | string;

/** What the list is for. With integers or drums, it is a file of bets. */
export type Game = Partial<Pick<Rules, "method" | "seeds" | "count" | "range" | "drums" | "lotto" | "strata">>;

/** What the organiser says about a file. A column is its number from 1, or its title. */
export interface Answers {
  /** A label of the Encoding Standard. Without it the file is in UTF-8, or as its byte order mark says. */
  encoding?: string;
  /** The sign between columns, or "none". */
  separator?: string;
  sheet?: string;
  /** The row with the titles, or 0 if there is none. */
  header?: number;
  /** The columns that are joined into a name. */
  names?: string[];
  /** A column, or "none". */
  tickets?: string;
  /** A column, or "none". */
  seed?: string;
  /** "." or ",". */
  decimal?: string;
  /** For a name on several rows: "add" its tickets, count it "once", or hold "apart" those that differ in case. */
  repeats?: string;
  keep?: number[];
  drop?: number[];
  /** "keep" or "drop" every other row that is in doubt. */
  rest?: string;
}

export interface Option {
  readonly label: string;
  readonly answer: Answers;
}

/** A question that only the organiser can answer. */
export interface Doubt {
  readonly kind: string;
  readonly text: string;
  readonly rows: readonly number[];
  readonly options: readonly Option[];
}

/** A row that has text, but is no entry of its own. */
export interface LeftOut {
  readonly row: number;
  readonly text: string;
  readonly kind: string;
  readonly why: string;
}

/** A row that is not empty. Its cells are tidy, and the last has text. */
export interface Row {
  /** From 1, as a spreadsheet counts. */
  readonly number: number;
  readonly cells: readonly string[];
}

export interface Entry {
  readonly row: number;
  readonly name: string;
  weight: number;
}

export const NONE = "none";
/** The answer that tickets stand beside the name in its own cell, as in "Ann Lee x3". */
export const IN_NAME = "in-name";
export const isColumn = (answer = NONE) => answer !== NONE && answer !== IN_NAME;
export const AN_ENTRANT = "it is an entrant";

export function withAnswer(answers: Answers, answer: Answers): Answers {
  const rows = (own: number[] = [], added: number[] = [], taken: number[] = []) =>
    own.filter((row) => !taken.includes(row)).concat(added);
  const [keep, drop] = [rows(answers.keep, answer.keep, answer.drop), rows(answers.drop, answer.drop, answer.keep)];
  return { ...answers, ...answer, keep, drop };
}

export const textOf = (row: Row) => row.cells.filter(Boolean).join(" | ");

/** How a checker's reading differs from an organiser's. */
export interface Manner {
  /**
   * For checking the plans of the first release that imported. It read cells as they are stored, judged columns by a
   * sample, and asked less.
   */
  former?: boolean;
  /**
   * For checking a plan that does not say how its file was read. The releases that never said so took a role for a
   * title, a group's count for an entrant, and each line of a pasted cell for a name.
   */
  asksLess?: boolean;
  /** Every row counts that the answers do not drop. */
  stated?: boolean;
}

export class Reading {
  readonly doubts: Doubt[] = [];
  readonly leftOut: LeftOut[] = [];
  readonly kept: LeftOut[] = [];
  /** The answers, with what the file itself settled, and what is supposed for the time being. */
  readonly settled: Answers;
  grid?: Grid;
  looks = new Looks();
  /** The rows whose lines could be rows. */
  readonly joined = new Set<number>();
  /** The rows whose name or tickets a format does not show as they count. */
  readonly disguised = new Set<number>();
  /** The rows of a workbook's other sheets. */
  elsewhere: Row[] = [];
  /** The names of all its sheets that have text. */
  sheets: string[] = [];
  readonly former: boolean;
  readonly asksLess: boolean;
  readonly stated: boolean;
  readonly #keep: Set<number>;
  readonly #drop: Set<number>;

  constructor(
    readonly answers: Answers,
    readonly game: Game,
    { former = false, asksLess = false, stated = false }: Manner,
  ) {
    [this.former, this.asksLess, this.stated] = [former, asksLess, stated];
    this.settled = { ...answers };
    [this.#keep, this.#drop] = [new Set(answers.keep), new Set(answers.drop)];
  }

  ask(kind: string, text: string, rows: number[], options: Option[]): void {
    this.doubts.push({ kind, text, rows, options });
  }

  leave(row: Row, kind: string, why: string): false {
    this.leftOut.push({ row: row.number, text: textOf(row), kind, why });
    return false;
  }

  isKept(row: Row): boolean {
    return this.stated || this.#keep.has(row.number);
  }

  isDropped(row: Row): boolean {
    return this.#drop.has(row.number);
  }

  /** Leaves the row out if the organiser has said so, or cannot see it and has yet to say. */
  drops(row: Row): boolean {
    if (this.#drop.has(row.number))
      return !this.leave(row, "dropped", `${this.stated ? "the organiser" : "you"} left it out`);
    if (this.disguised.has(row.number) && !this.former)
      return !this.admits(row, "hidden", "a format disguises it", "it counts as it is stored");
    return this.looks.hiddenRows.has(row.number) && !this.admits(row, "hidden", "the workbook hides it", "it counts");
  }

  /** Puts a row in doubt if one of these cells cannot be read. Such a row cannot count. */
  lacksValue(row: Row, columns: number[]): boolean {
    const why = "a formula has no stored value, so open the workbook in a spreadsheet, recalculate it and save it";
    return !this.former && columns.some((i) => this.looks.has(row, i, UNREAD)) && !this.admits(row, "formula", why);
  }

  /** Whether a doubtful row counts. Unless the organiser has said, it asks. With no `keeping` it cannot count. */
  admits(row: Row, kind: string, why: string, keeping?: string): boolean {
    if (keeping && (this.isKept(row) || this.answers.rest === "keep")) {
      this.kept.push({ row: row.number, text: textOf(row), kind, why });
      return true;
    }
    // A row that is in doubt only as an end is too often an entrant.
    if (this.answers.rest === "drop" && kind !== "end") return this.leave(row, kind, why);
    const options: Option[] = [{ label: "leave it out", answer: { drop: [row.number] } }];
    if (keeping) options.push({ label: keeping, answer: { keep: [row.number] } });
    this.ask(kind, `row ${row.number}, ${quote(textOf(row))}: ${why}`, [row.number], options);
    return false;
  }
}
