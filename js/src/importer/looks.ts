// How a workbook's rows and cells look.
import type { Row } from "./reading.js";

export const [BOLD, MERGED, COMPUTED, DATE] = [1, 2, 4, 8];
/** A formula with no stored value. */
export const UNREAD = 16;
/** Its format does not show its value. */
export const MASKED = 32;
/** The second is in letters a quarter larger than the workbook's first font. */
export const [ITALIC, LARGE] = [64, 128];

export const WHICH_IS_HIDDEN = ", which the workbook hides";

export class Looks {
  /** What the workbook does not show. */
  readonly hiddenColumns = new Set<number>();
  readonly hiddenRows = new Set<number>();
  /** By the column from 0, and then the row from 1. */
  readonly #marks = new Map<number, Map<number, number>>();

  add(row: number, column: number, mark: number): void {
    if (!mark) return;
    const marks = this.#marks.get(column) ?? new Map<number, number>();
    this.#marks.set(column, marks.set(row, (marks.get(row) ?? 0) | mark));
  }

  has(row: Row, column: number, mark: number): boolean {
    return ((this.#marks.get(column)?.get(row.number) ?? 0) & mark) > 0;
  }

  /** The rows whose cell in one of these columns looks as fewer than half do. */
  setOff(rows: Row[], columns: readonly number[], isFormer: boolean): Row[] {
    const marks = [BOLD, MERGED, COMPUTED, DATE, ...(isFormer ? [] : [ITALIC, LARGE])];
    return columns
      .filter((column) => this.#marks.has(column))
      .flatMap((column) => marks.map((mark) => rows.filter((row) => this.has(row, column, mark))))
      .filter((few) => 2 * few.length < rows.length)
      .flat();
  }
}
