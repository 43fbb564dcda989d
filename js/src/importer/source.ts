// Binds all that an import leaves out.
import { hash, toHex, utf8 } from "../bytes.js";
import type { Columns } from "./columns.js";
import type { LeftOut, Reading, Row } from "./reading.js";
import { NAMES_SEPARATOR } from "./table.js";
import { isTitle } from "./titles.js";

/** "xlsx" begins the source of a workbook. Earlier releases bound only its cells, like those of a text. */
const WORKBOOK_MARK = "786c7378";

export const isOfWorkbook = (source = "") => source.startsWith(WORKBOOK_MARK);

export const sourceOfWorkbook = (file: Uint8Array) =>
  WORKBOOK_MARK + toHex(hash("workbook", file)).slice(WORKBOOK_MARK.length);

/** Whether a row can name nobody. */
const isSyntax = ({ kind, why, text }: LeftOut) =>
  why === NAMES_SEPARATOR || (kind === "header" && text.split(" | ").every(isTitle));

const leavesCellsOut = ({ body, names, tickets, seed }: Columns) =>
  body.some(({ cells }) => cells.some((cell, i) => cell && !names.includes(i) && i !== tickets && i !== seed));

/**
 * Hashes the cells of a file that holds more than its list. The plan of any other text does without a source, so that
 * older checkers take it. The entrants' own cells keep the rest from being guessed one by one.
 */
export function cellsHash(rows: Row[], columns: Columns | undefined, r: Reading): string | undefined {
  if (!(columns && leavesCellsOut(columns)) && r.elsewhere.length === 0 && r.leftOut.every(isSyntax)) return undefined;
  // No change to how cells are shown can alter those that are stored.
  return hashOf(r.grid?.stored ?? rows, r.elsewhere);
}

export function hashOf(rows: Row[], elsewhere: Row[]): string {
  // A tidy cell has no tab or line break.
  const bytesOf = (part: Row[]) => utf8(part.map(({ cells }) => `${cells.join("\t")}\t\n`).join("") + "\n");
  return toHex(hash("source", bytesOf(rows), bytesOf(elsewhere)));
}
