// Finds a header or a footer that is shaped like a name, by how it differs from its own columns.
import { quote } from "../json.js";
import { hasFigures } from "./cells.js";
import { type Columns, filled, nameOf } from "./columns.js";
import { EDGE } from "./edges.js";
import { AN_ENTRANT, type Reading, type Row, textOf } from "./reading.js";
import { hasWord, OCCASION, TITLES } from "./titles.js";

/** Whether a cell has words where all the others have figures, or is the only one of its kind among a few that repeat. */
function standsOut(cell: string, column: number, others: Row[]): boolean {
  if (!cell || hasFigures(cell)) return false;
  const kinds = new Map<string, number>();
  let figures = 0;
  for (const { cells } of others) {
    const other = cells[column] ?? "";
    if (hasFigures(other)) figures++;
    else if (other) kinds.set(other, (kinds.get(other) ?? 0) + 1);
    if (kinds.has(cell) || 10 * kinds.size > others.length) return false;
  }
  return kinds.size === 0 ? figures >= 3 : figures === 0 && [...kinds.values()].every((times) => times >= 5);
}

function isLabel(columns: Columns, row: Row, others: Row[]): boolean {
  const isLabelled = (row: Row) => {
    const name = nameOf(columns, row);
    return !name.includes("@") && hasWord(name, ...TITLES, /^total/, OCCASION);
  };
  if (isLabelled(row) && !others.some(isLabelled)) return true;
  return row.cells.some((cell, i) => !columns.names.includes(i) && standsOut(cell, i, others));
}

/** Such rows at either end, once those have gone that are no entrants for another reason. */
export function labels(columns: Columns, rows: Row[], hasGone: (row: Row) => boolean): Row[] {
  const found: Row[] = [];
  for (let [pass, from, to] = [0, 0, rows.length - 1]; pass < EDGE; pass++) {
    while (from <= to && (hasGone(rows[from]) || found.includes(rows[from]))) from++;
    while (from <= to && (hasGone(rows[to]) || found.includes(rows[to]))) to--;
    if (to - from < 2) break;
    const between = rows.slice(from + 1, to);
    const more = [rows[from], rows[to]].filter((row) => isLabel(columns, row, between));
    if (more.length === 0) break;
    found.push(...more);
  }
  return found;
}

/**
 * Asks about the last row of a report, which has a title above its header, if only a name is there to go by. That row
 * is mostly an entrant, so no answer for all the rows in doubt leaves it out.
 */
export function askEnd({ header, body }: Columns, last: Row | undefined, r: Reading): void {
  if (r.former || !last || body[0].number > (header?.number ?? 0) || r.answers.rest === "keep") return;
  if (last !== body.at(-1) || filled(last) > 1 || r.isKept(last)) return;
  const rows = [last.number];
  r.ask(
    "end",
    `row ${last.number}, ${quote(textOf(last))}: the list has a title, so its last row may be a footer`,
    rows,
    [
      { label: AN_ENTRANT, answer: { keep: rows } },
      { label: "leave it out", answer: { drop: rows } },
    ],
  );
}
