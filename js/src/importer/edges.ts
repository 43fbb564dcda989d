// Finds titles and footers by their shape.
import { filled, isNumber } from "./columns.js";
import type { Row } from "./reading.js";

/** How many rows at each end may be odd, and how many others are looked at. */
const [EDGE, SAMPLE] = [3, 200];

/** Each is something odd about a row, with the number of rows without it that it takes to show that. */
const ODDITIES: [number, (name: string, row: Row) => boolean][] = [
  [2, (name) => name.includes(":")],
  [2, (name) => /(^|[ (])\d/.test(name) && /[^\d ]/.test(name)],
  [2, (name) => /\d{4}/.test(name) && !name.includes("@")],
  [2, (_, row) => !row.cells.some((cell) => cell.includes("@"))],
  [2, (_, row) => filled(row) === 1],
  [3, (_, row) => row.cells.some(isNumber)],
  [2, (name) => /^\p{Lu}.* \p{Ll}{4}/u.test(name)],
  // A title may be shaped just like a name. These words only add to what the shapes find.
  [2, (name) => /\b(raffle|draw|lottery|tombola|giveaway|list|entrants|participants)\b/i.test(name)],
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
      lengths.map((length, i) => filled(rows[i]) === 1 && length >= 8 && length > 2 * longest),
    );
  const gaps = [...all.keys()].filter((i) => i > 0 && all[i].number > all[i - 1].number + 1);
  if (all.length >= 3 && gaps.every((i) => i === 1 || i === all.length - 1)) {
    if (gaps.includes(1) && !hasHeader) odd.add(all[0]);
    if (gaps.includes(all.length - 1) && filled(all.at(-1)!) === 1) odd.add(all.at(-1)!);
  }
  return odd;
}
