// From the bytes of a text file to its rows.
// @ts-expect-error The published types would bring in all of Node's.
import Papa from "papaparse";
import { fromUTF8 } from "../bytes.js";
import { check, invalid } from "../errors.js";
import { quote } from "../json.js";
import { tidy } from "./cells.js";
import { NONE, type Reading, type Row } from "./reading.js";
import { isTitle } from "./titles.js";

export const NAMES_SEPARATOR = "it names the separator";
export const MAX_BYTES = 128 << 20;
export const MAX_CELLS = 10_000_000;
export const MAX_COLUMNS = 1000;
export const TOO_MANY_CELLS = "the file has more than 10,000,000 cells";

const ENCODINGS = "windows-1252 windows-1250 windows-1251 macintosh shift_jis gb18030 big5 euc-kr".split(" ");
export const SEPARATORS = ["\t", ";", ",", "|"];

/** A spreadsheet quotes a cell that has a line break, also when it copies a single column. */
const BROKEN_CELL = /(?<![^\n])"[^"\n]*(?:""[^"\n]*)*\n[^"]*(?:""[^"]*)*"(?![^\n])/;

const MARKS: Record<string, string> = { "255,254": "utf-16le", "254,255": "utf-16be", "239,187,191": "utf-8" };

function decode(bytes: Uint8Array, encoding: string, former = false): string {
  const marked = MARKS[bytes.subarray(0, 2).join()] ?? MARKS[bytes.subarray(0, 3).join()];
  try {
    const decoder = new TextDecoder(marked ?? encoding);
    const text = decoder.decode(bytes, { stream: true }) + decoder.decode(); // in one piece, Node 20 misreads windows-1252
    // A byte that such an encoding lacks comes as a control character here, and as U+FFFD in Go.
    return /^(windows|iso-8859)-/.test(decoder.encoding) && !former ? text.replace(/[\x80-\x9f]/g, "\ufffd") : text;
  } catch {
    throw invalid(`there is no encoding ${quote(encoding)}`);
  }
}

/** Returns nothing if the organiser has yet to name the encoding. */
export function textIn(bytes: Uint8Array, r: Reading): string | undefined {
  const text = decode(bytes, r.answers.encoding ?? "utf-8", r.former);
  check(
    !text.includes("\0") && !/^(\{\\rtf|%PDF|<\?xml|<!doctype|<html)/i.test(text),
    'this is no plain text and no .xlsx workbook; save it as "CSV UTF-8", or as .xlsx with no password',
  );
  if (
    r.answers.encoding ||
    MARKS[bytes.subarray(0, 2).join()] ||
    !text.includes("\ufffd") ||
    fromUTF8(bytes) !== undefined
  )
    return text;
  const row = text.slice(0, text.indexOf("\ufffd")).split(/\r\n?|\n/).length;
  const shown = (encoding: string) => decode(bytes.subarray(0, 1 << 20), encoding).split(/\r\n?|\n/, row)[row - 1];
  const options = ENCODINGS.map((encoding) => ({
    label: `${encoding}: ${quote(shown(encoding) ?? "", 40)}`,
    answer: { encoding },
  }));
  r.ask(
    "encoding",
    `row ${row} is not in UTF-8, so name the file's encoding, or save it as "CSV UTF-8"`,
    [row],
    options,
  );
}

/** It takes tidy cells, and skips an empty row. */
export function addRow(rows: Row[], number: number, cells: string[]): void {
  while (cells.at(-1) === "") cells.pop();
  if (cells.length > 0) rows.push({ number, cells });
}

function rowsOf(records: string[][]): Row[] {
  const rows: Row[] = [];
  records.forEach((record, i) => addRow(rows, i + 1, record.map(tidy)));
  return rows;
}

/** The sign that most of the first lines have outside quotes. In a file that is no table by its name, it asks. */
function separatorOf(text: string, isTable: boolean, r: Reading): string {
  const start = text.split("\n", 100);
  const lines = start
    .join("\n")
    .replace(/"[^"]*"/g, "")
    .split("\n")
    .filter(tidy);
  const count = (sign: string) => lines.filter((line) => line.trim().includes(sign)).length;
  const best = SEPARATORS.reduce((best, next) => (count(next) > count(best) ? next : best));
  if (count(best) === 0) return unlessCounted(text, isTable ? "," : NONE, r);
  const cut = start.map((line) => line.split(best).map((cell) => tidy(cell.replaceAll('"', ""))));
  if (isTable || best === "\t" || cut.slice(0, 20).some((cells) => cells.length > 1 && cells.some(isTitle)))
    return best;
  const numbered = cut.findIndex((cells) => cells.length > 1 && /^\d+$/.test(cells.at(-1)!));
  if (numbered < 0 && 2 * count(best) <= lines.length) return unlessCounted(text, NONE, r);
  const at = numbered >= 0 ? numbered : cut.findIndex((cells) => cells.length > 1);
  return askSeparator(at + 1, start[at], best, r);
}

/** Gives the separator that the first lines suggest, but asks if any line ends in another and a number. */
function unlessCounted(text: string, separator: string, r: Reading): string {
  const signs = SEPARATORS.filter((sign) => sign !== separator).join("");
  const found = !r.former && new RegExp(`[^\n]([${signs}]) *\\d+ *(?=\n|$)`).exec(text);
  if (!found) return separator;
  const lines = text.slice(0, found.index + found[0].length).split("\n");
  return askSeparator(lines.length, lines.at(-1)!, found[1], r);
}

function askSeparator(row: number, line: string, sign: string, r: Reading): string {
  r.ask(
    "separator",
    `row ${row}, ${quote(line)}: it may be one name, or a row of a table`,
    [row],
    [
      { label: "each whole line is a name", answer: { separator: NONE } },
      { label: `${quote(sign)} stands between columns`, answer: { separator: sign } },
    ],
  );
  return NONE;
}

/** Takes away spaces beside quotes, which people type and the standard does not allow. */
function unpadded(text: string, sign: string): string {
  if (!text.includes(`${sign} "`) && !text.includes('" ')) return text;
  return text
    .replace(new RegExp(`([${sign}]) +("[^"])`, "g"), "$1$2")
    .replace(new RegExp(`([^"]") +([${sign}\n]|$)`, "g"), "$1$2");
}

/** Finds the rows that two stray quotes, such as ditto marks, have made one. */
function isJoined(cells: string[], separator: string, { former }: Reading): boolean {
  if (!cells.some((cell) => cell.includes("\n"))) return false;
  const lines = cells.join(separator).split("\n");
  const isRow = (line: string) => line.split(separator).length === cells.length;
  const isLong = lines.length + cells.length > 3;
  if (former) return isLong && lines.every(isRow);
  // Each ditto mark was all of its cell.
  const ends = new RegExp(`^ *[${separator}\n].*[${separator}\n] *$`, "s");
  if (cells.some((cell) => cell.includes("\n") && cell.includes(separator) && ends.test(cell))) return true;
  return isLong && (lines.filter(isRow).length >= 2 || lines.slice(1, -1).some(isRow));
}

export function readText(source: string, isTable: boolean, r: Reading): Row[] {
  let text = source.replace(/^\ufeff/, "").replace(/\r\n?/g, "\n");
  const declared = /^"?sep=([\t;,|])"?[\t;,|]*\n/i.exec(text);
  if (declared) {
    r.leave({ number: 1, cells: [declared[0].trim()] }, "title", NAMES_SEPARATOR);
    text = text.slice(declared[0].length - 1);
  }
  const given = r.answers.separator ?? declared?.[1];
  let separator = given ?? separatorOf(text, isTable, r);
  if (!given && separator === NONE && r.doubts.length === 0 && !r.asksLess && BROKEN_CELL.test(text)) separator = "\t";
  check(separator === NONE || SEPARATORS.includes(separator), "a separator is a comma, a semicolon, a bar or a tab");
  r.settled.separator = separator;
  let cells = 0;
  for (const sign of separator === NONE ? "\n" : `\n${separator}`) {
    for (let at = text.indexOf(sign); at >= 0; at = text.indexOf(sign, at + 1))
      check(++cells <= MAX_CELLS, TOO_MANY_CELLS);
  }
  if (separator === NONE) return rowsOf(text.split("\n").map((line) => [line]));
  const { data, errors }: { data: string[][]; errors: { row: number }[] } = Papa.parse(unpadded(text, separator), {
    delimiter: separator,
    newline: "\n",
  });
  check(!errors[0], `row ${errors[0]?.row + 1}: a quote is not closed, or text follows it`);
  data.forEach((cells, i) => isJoined(cells, separator, r) && r.joined.add(i + 1));
  return rowsOf(data);
}
