// From an .xlsx file to the rows of one sheet.
import { gzipSync, strFromU8, unzipSync, zipSync } from "fflate";
import readWorkbook from "read-excel-file/universal";
import { utf8 } from "../bytes.js";
import { check, invalid, TallyglassError } from "../errors.js";
import { quote } from "../json.js";
import { columnOf, looksIn } from "./looks.js";
import type { Reading, Row } from "./reading.js";
import { MAX_CELLS, rowsOf, TOO_MANY_CELLS } from "./table.js";

const [MAX_PACKED, MAX_UNPACKED] = [32 << 20, 256 << 20];
const UNSOUND = 'this is no sound .xlsx workbook; save it as one, or as "CSV UTF-8"';

export const isWorkbook = (bytes: Uint8Array) => bytes.subarray(0, 4).join() === "80,75,3,4";

/**
 * The library would take an error for an empty cell and a number for a date, and would fill in every cell up to the
 * furthest. So this marks errors as text, takes the styles away, and measures the sheet first.
 */
function plainSheet(xml: string): string {
  let [height, width] = [0, 0];
  for (const [, letters, row] of xml.matchAll(/<(?:\w+:)?c [^>]*?\br="([A-Z]+)(\d+)"[^>/]*>/g)) {
    height = Math.max(height, Number(row));
    width = Math.max(width, columnOf(letters));
  }
  check(height * width <= MAX_CELLS && !/<(\w+:)?row [^>]*?\br="\d{8}/.test(xml), TOO_MANY_CELLS);
  return xml.replace(/ s="\d+"(?=[^<>]*>)/g, "").replace(/ t="e"(?=[^<>]*>)/g, ' t="str"');
}

/** The library looks at no checksum. Each entry of the archive's directory states one, and so does the end of a gzip file. */
function checkSums(bytes: Uint8Array, parts: Uint8Array[]): void {
  const word = (from: Uint8Array, at: number) => from.subarray(at, at + 4).join();
  const stated = new Set<string>();
  for (let at = bytes.indexOf(80); at >= 0; at = bytes.indexOf(80, at + 1))
    if (bytes[at + 1] === 75 && word(bytes, at) === "80,75,1,2") stated.add(word(bytes, at + 16));
  const isSound = (part: Uint8Array) => stated.has(word(gzipSync(part, { level: 0 }), -8));
  check(parts.every(isSound), UNSOUND);
}

async function sheetsIn(bytes: Uint8Array, xml: Map<string, string>): Promise<{ sheet: string; data: unknown[][] }[]> {
  check(bytes.length <= MAX_PACKED, "the workbook is larger than 32 MiB; save the list as CSV");
  let size = 0;
  const measure = ({ originalSize }: { originalSize: number }) => ((size += originalSize), false);
  unzipSync(bytes, { filter: measure });
  check(size <= MAX_UNPACKED, "the workbook is larger than 256 MiB once it is unpacked; save the list as CSV");
  const parts: Record<string, Uint8Array> = unzipSync(bytes, { filter: ({ name }) => /\.(xml|rels)$/.test(name) });
  checkSums(bytes, Object.values(parts));
  for (const [name, part] of Object.entries(parts)) {
    const text = strFromU8(part);
    xml.set(name, text);
    check(!/<(\w+:)?worksheet[ >]/.test(text) || /worksheet>\s*$/.test(text.slice(-200)), UNSOUND);
    if (text.includes("sheetData>")) parts[name] = utf8(plainSheet(text));
  }
  return readWorkbook(zipSync(parts, { level: 0 }).buffer as ArrayBuffer, { parseNumber: (text) => text });
}

/** Returns nothing if the organiser has yet to choose the sheet. */
export async function readSheet(bytes: Uint8Array, r: Reading): Promise<Row[] | undefined> {
  const xml = new Map<string, string>();
  const all = await sheetsIn(bytes, xml).catch((error) => {
    throw error instanceof TallyglassError ? error : invalid(UNSOUND);
  });
  const textOf = (cell: unknown) => String(typeof cell === "boolean" ? +cell : (cell ?? ""));
  const read = all.map(({ sheet, data }) => ({ sheet, rows: rowsOf(data.map((row) => row.map(textOf))) }));
  const sheets = read.filter(({ sheet, rows }) => rows.length > 0 && sheet === (r.answers.sheet ?? sheet));
  check(sheets.length > 0 || !r.answers.sheet, `no sheet with any text is named ${quote(r.answers.sheet ?? "")}`);
  if (sheets.length === 0) return [];
  if (sheets.length > 1) {
    const options = sheets.map(({ sheet, rows }) => ({
      label: `${quote(sheet)}, with ${rows.length} rows`,
      answer: { sheet },
    }));
    r.ask("sheet", "the workbook has several sheets, and only one is read", [], options);
    return undefined;
  }
  r.settled.sheet = sheets[0].sheet;
  r.elsewhere = read.flatMap((other) => (other === sheets[0] ? [] : other.rows));
  r.looks = looksIn(xml, sheets[0].sheet);
  return sheets[0].rows;
}
