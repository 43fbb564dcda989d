// How a workbook's rows and cells look, which its library does not say.
import type { Row } from "./reading.js";

export const [BOLD, MERGED, COMPUTED, DATE] = [1, 2, 4, 8];

/** A column's number, from 1. */
export const columnOf = (letters: string) =>
  [...letters].reduce((sum, letter) => 26 * sum + letter.charCodeAt(0) - 64, 0);

export class Looks {
  /** The rows that the workbook does not show. */
  readonly hidden = new Set<number>();
  /** By the column from 0, and then the row from 1. */
  readonly #marks = new Map<number, Map<number, number>>();

  add(cell: string, mark = 0): void {
    const [, letters, digits] = (mark && /^([A-Z]+)(\d+)/.exec(cell)) || [];
    if (!letters) return;
    const column = this.#marks.get(columnOf(letters) - 1) ?? new Map<number, number>();
    this.#marks.set(columnOf(letters) - 1, column.set(+digits, (column.get(+digits) ?? 0) | mark));
  }

  has(row: Row, column: number, mark: number): boolean {
    return ((this.#marks.get(column)?.get(row.number) ?? 0) & mark) > 0;
  }

  /** The rows whose cell in one of these columns looks as fewer than half do. */
  setOff(rows: Row[], columns: readonly number[]): Row[] {
    return columns
      .filter((column) => this.#marks.has(column))
      .flatMap((column) => [BOLD, MERGED, COMPUTED].map((mark) => rows.filter((row) => this.has(row, column, mark))))
      .filter((few) => 2 * few.length < rows.length)
      .flat();
  }
}

/** The text from each tag of this name up to the next. */
const elements = (xml = "", name: string) => xml.split(new RegExp(`<(?:\\w+:)?${name}(?=[\\s/>])`)).slice(1);
const within = (xml = "", name: string) => elements(xml, name)[0]?.split(`${name}>`, 1)[0];
const attribute = (name: string) => {
  const pattern = new RegExp(`^[^>]*?[\\s:]${name}="([^"]*)"`);
  return (element = "") => pattern.exec(element)?.[1] ?? "";
};
const [placeOf, styleOf, formatOf] = ["r", "s", "numFmtId"].map(attribute);

function stylesIn(xml?: string): number[] {
  const isDate = (format: string) =>
    /[dy]/i.test(attribute("formatCode")(format).replace(/&quot;.*?&quot;|\[[^\]]*\]|\\./g, ""));
  const dates = new Set(elements(within(xml, "numFmts"), "numFmt").filter(isDate).map(formatOf));
  const isBold = (font: string) => elements(font, "b").some((b) => !["0", "false"].includes(attribute("val")(b)));
  const fonts = elements(within(xml, "fonts"), "font").map(isBold);
  return elements(within(xml, "cellXfs"), "xf").map((style) => {
    const format = formatOf(style);
    return (
      (dates.has(format) || (+format >= 14 && +format <= 22) ? DATE : 0) |
      (fonts[+attribute("fontId")(style)] ? BOLD : 0)
    );
  });
}

function partOf(xml: Map<string, string>, sheet: string): string | undefined {
  const letters = (text: string) => text.replace(/&\w+;|[&<>"']/g, "");
  const named = elements(xml.get("xl/workbook.xml"), "sheet").find(
    (tag) => letters(attribute("name")(tag)) === letters(sheet),
  );
  const parts = elements(xml.get("xl/_rels/workbook.xml.rels"), "Relationship");
  const target = attribute("Target")(parts.find((tag) => attribute("Id")(tag) === attribute("id")(named)));
  return xml.get(`xl/${target.replace(/^\/xl\//, "")}`);
}

/** It takes the text of each part of a workbook, by its name. */
export function looksIn(xml: Map<string, string>, sheet: string): Looks {
  const [looks, text, styles] = [new Looks(), partOf(xml, sheet), stylesIn(xml.get("xl/styles.xml"))];
  const hiding = attribute("hidden");
  for (const row of elements(text, "row")) {
    if (/^[1t]/.test(hiding(row))) looks.hidden.add(Number(placeOf(row)));
    for (const cell of elements(row.split("sheetData>", 1)[0], "c")) {
      // A formula that is shared with another cell is empty.
      const isComputed = /<(\w+:)?f(?=[\s/>])[^<>]*>(<|[^<]*([A-Z]\$?\d|:))/.test(cell);
      looks.add(placeOf(cell), styles[parseInt(styleOf(cell))] | (isComputed ? COMPUTED : 0));
    }
  }
  for (const cells of elements(text, "mergeCell").map(attribute("ref"))) looks.add(cells, MERGED);
  return looks;
}
