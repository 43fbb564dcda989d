// Finds titles and footers by their shape.
import { isNumber } from "./cells.js";
import { filled } from "./columns.js";
import type { Row } from "./reading.js";
import { OCCASION } from "./titles.js";

/** How many rows at each end may be odd, and how many others are looked at. */
export const EDGE = 3;
const SAMPLE = 200;

type Shape = (name: string, row: Row) => boolean;
const hasColon: Shape = (name) => name.includes(":");
const hasNumber: Shape = (name) => /(^|[ (])\d/.test(name) && /[^\d ]/.test(name);
const isAlone: Shape = (_, row) => filled(row) === 1;
const isCapitals: Shape = (name) => /\p{Lu}/u.test(name) && !/\p{Ll}/u.test(name);

/** What hardly stands among names: a bare number, a page's number, and what is marked as a heading. */
const NO_NAME = /^\d+$|^\p{L}+ \d+ ?(\/|\p{L}{1,3}) ?\d+$|^([#*=-])\2|[:：]$/u;

/** Odd rows at any place. A heading's shape is that of the first row, and comes again above each section. */
function headings(all: Row[], nameOf: (row: Row) => string): Row[] {
  const sections = [hasColon, hasNumber, isAlone, isCapitals].map((shape) => {
    const is = (row?: Row) => !!row && shape(nameOf(row), row);
    const rows = is(all[0]) && !all.some((row, i) => is(row) && is(all[i + 1])) ? all.filter(is) : [];
    return rows.length >= 2 ? rows : [];
  });
  const groups = [all.filter((row) => NO_NAME.test(nameOf(row))), ...sections];
  return groups.filter((rows) => 3 * rows.length <= all.length).flat();
}

/** A few first or last rows, if only an empty row stands between them and many more. */
function setApart(all: Row[], gaps: number[], hasHeader: boolean): Row[] {
  let [from, to] = [0, all.length];
  for (const i of gaps) {
    if (i <= EDGE && !hasHeader) from = i;
    else if (all.length - i <= EDGE) to = Math.min(to, i);
    else return [];
  }
  return to - from < Math.max(8, 3 * (all.length - to + from)) ? [] : [...all.slice(0, from), ...all.slice(to)];
}

/** Each is something odd about a row, with the number of rows without it that it takes to show that. */
const ODDITIES: [number, Shape][] = [
  [2, hasColon],
  [2, hasNumber],
  [2, (name) => /\d{4}/.test(name) && !name.includes("@")],
  [2, (_, row) => !row.cells.some((cell) => cell.includes("@"))],
  [2, isAlone],
  [3, (_, row) => row.cells.some(isNumber)],
  [2, (name) => /^\p{Lu}.* \p{Ll}{4}/u.test(name)],
  [2, (name) => OCCASION.test(name)],
  [5, (name) => !/\d/.test(name)],
  [5, (name) => !name.includes(" ")],
];

/** The first and last rows that differ from all between. Under a header, the first are taken for entrants. */
export function oddRows(all: Row[], nameOf: (row: Row) => string, hasHeader: boolean): Set<Row> {
  const rows = all.length > 2 * SAMPLE ? [...all.slice(0, SAMPLE), ...all.slice(-SAMPLE)] : all;
  const odd = new Set<Row>();
  const mark = (least: number, marks: boolean[]) => {
    const [from, to] = [marks.indexOf(false), marks.lastIndexOf(false) + 1];
    const ends = [...rows.slice(0, from), ...rows.slice(to)];
    const isEven = from >= 0 && !marks.slice(from, to).includes(true);
    if (!isEven || from > EDGE || rows.length - to > EDGE || to - from < Math.max(least, ends.length)) return;
    for (const row of hasHeader ? rows.slice(to) : ends) odd.add(row);
  };
  for (const [least, isOdd] of ODDITIES)
    mark(
      least,
      rows.map((row) => isOdd(nameOf(row), row)),
    );
  // A row that is twice as long as any other, or the only one that an empty row sets apart.
  const lengths = rows.map((row) => [...nameOf(row)].length);
  const longest = Math.max(...lengths.slice(1, -1));
  if (rows.length >= 5)
    mark(
      4,
      lengths.map((length, i) => filled(rows[i]) === 1 && length >= 8 && length >= 2 * longest),
    );
  const gaps = [...all.keys()].filter((i) => i > 0 && all[i].number > all[i - 1].number + 1);
  for (const row of [...headings(all, nameOf), ...setApart(all, gaps, hasHeader)]) odd.add(row);
  if (all.length >= 3 && gaps.every((i) => i === 1 || i === all.length - 1)) {
    if (gaps.includes(1) && !hasHeader) odd.add(all[0]);
    if (gaps.includes(all.length - 1) && filled(all.at(-1)!) === 1) odd.add(all.at(-1)!);
  }
  return odd;
}
