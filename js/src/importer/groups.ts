// Finds the rows that count a group, as a spreadsheet's subtotals do: "Count of 1a", and then 10.
import { type Columns, nameOf } from "./columns.js";
import type { Row } from "./reading.js";

/**
 * The few rows that have a whole number in some column, if most of those numbers are the size of the group above or
 * below. The others are then taken for counts that are out of date, or for a count of all.
 */
export function groupCounts(rows: Row[], columns: Columns): Row[] {
  const others = [...columns.titles.keys()].filter((i) => !columns.names.includes(i) && i !== columns.seed);
  return others.flatMap((column) => {
    const cellAt = (at: number) => rows[at]?.cells[column] ?? "";
    const namesGroup = (at: number) => {
      const [name, group] = [nameOf(columns, rows[at]), cellAt(at - 1)];
      return group !== "" && group !== cellAt(at) && (name.startsWith(`${group} `) || name.endsWith(` ${group}`));
    };
    let places = [...rows.keys()].filter((at) => /^\d+$/.test(cellAt(at)));
    // Among other numbers, only its group's name tells a count.
    if (3 * places.length > rows.length) places = places.filter(namesGroup);
    const exact = places.filter((at, k) => {
      const size = Number(cellAt(at));
      return size >= 3 && [at - (places[k - 1] ?? -1) - 1, (places[k + 1] ?? rows.length) - at - 1].includes(size);
    }).length;
    return exact >= 2 && 2 * exact >= places.length ? places.map((at) => rows[at]) : [];
  });
}
