// DRAWS.md, section 3: how a file of entrants is read.
import { fromUTF8, utf8 } from "../bytes.js";
import { check } from "../errors.js";
import { quote } from "../json.js";
import { columnTitle, unprintable } from "./text.js";

export type Format = "text" | "csv";

/** How a file is read. A plan binds it, so a checker never guesses. A field is left out for its default. */
export interface Layout {
  /** "text" or "csv". */
  readonly format: string;
  /** "windows-1252", in place of UTF-8. */
  readonly encoding?: string;
  /** ";", "|" or a tab, in place of a comma. */
  readonly separator?: string;
  /** Titles, in place of "name". Their fields are joined with a space. */
  readonly name_columns?: readonly string[];
  /** A title, in place of "weight". */
  readonly weight_column?: string;
  /** A hash of the file that the list was imported from, if that holds more than the list. It plays no part in reading. */
  readonly source?: string;
  /** How that file was imported, in words that the importer knows. It plays no part here either. */
  readonly reading?: string;
}

export const WINDOWS_1252 = "windows-1252";

const SEPARATOR_NAMES = new Map([
  [undefined, "commas"],
  [";", "semicolons"],
  ["|", "bars"],
  ["\t", "tabs"],
]);

/** Only the layout's own fields, in their order, and without the empty ones. */
export function layoutOf({
  format,
  encoding,
  separator,
  name_columns,
  weight_column,
  source,
  reading,
}: Layout): Layout {
  return Object.freeze({
    format,
    ...(encoding && { encoding }),
    ...(separator && { separator }),
    ...(name_columns?.length && { name_columns: Object.freeze([...name_columns]) }),
    ...(weight_column && { weight_column }),
    ...(source && { source }),
    ...(reading && { reading }),
  });
}

/** The layout of an imported list. It spells out a default, which tells a checker that the organiser's own file may be another. */
export const PLAIN: Layout = Object.freeze({ format: "csv", weight_column: "weight" });

export function readAlike(...layouts: [Layout, Layout]): boolean {
  const [one, other] = layouts.map((layout) =>
    JSON.stringify(layoutOf({ ...layout, source: undefined, reading: undefined })),
  );
  return one === other;
}

export function checkLayout({ format, encoding, separator, name_columns = [], weight_column, reading }: Layout): void {
  const titles = weight_column ? [...name_columns, weight_column] : name_columns;
  check(format === "text" || format === "csv", `the format ${quote(format)} is unknown`);
  check(!encoding || encoding === WINDOWS_1252, `a list that is not in UTF-8 must be in ${WINDOWS_1252}`);
  check(format === "csv" || (!separator && titles.length === 0), "a text list has no separator and no columns");
  check(SEPARATOR_NAMES.has(separator), "a separator other than the comma is a semicolon, a bar or a tab");
  check(name_columns.length <= 4, "a name is joined from at most 4 columns");
  check(!reading || !unprintable(reading), "what it says of its file's reading is not printable");
  for (const title of titles) {
    check(!unprintable(title) && columnTitle(title) !== "", `${quote(title)} cannot be the title of a column`);
  }
}

/** A file's bytes, as a plain array: Node's Buffer is slow to slice. */
export function bytesOf(file: string | Uint8Array): Uint8Array {
  if (typeof file === "string") return utf8(file);
  if (!ArrayBuffer.isView(file)) throw new TypeError("a list is a string or bytes");
  return new Uint8Array(file.buffer, file.byteOffset, file.byteLength);
}

export const hasByteOrderMark = (file: Uint8Array) => file[0] === 0xef && file[1] === 0xbb && file[2] === 0xbf;

const isASCII = (bytes: Uint8Array) => bytes.every((byte) => byte < 0x80);

/** The characters of the bytes 0x80 to 0x9F. TextDecoder gets them wrong in some versions of Node. */
const HIGH_BYTES = "€\u0081‚ƒ„…†‡ˆ‰Š‹Œ\u008dŽ\u008f\u0090‘’“”•–—˜™š›œ\u009džŸ";

export function fromWindows1252(line: Uint8Array): Uint8Array {
  if (isASCII(line)) return line;
  return utf8(Array.from(line, (byte) => HIGH_BYTES[byte - 0x80] ?? String.fromCharCode(byte)).join(""));
}

/** Finds a file's encoding and, in a table, its separator. Show the organiser the description of the list. */
export function guessLayout(file: string | Uint8Array, format: Format): Layout {
  const bytes = bytesOf(file);
  let [hasUTF8, hasOther] = [hasByteOrderMark(bytes), false];
  let header: Uint8Array | undefined;
  for (let at = hasUTF8 ? 3 : 0; at < bytes.length && !(hasUTF8 && header);) {
    const end = bytes.indexOf(0x0a, at) + 1 || bytes.length;
    const line = bytes.subarray(at, end);
    if (!header && line.some((byte) => !" \t\r\n".includes(String.fromCharCode(byte)))) header = line;
    if (fromUTF8(line) === undefined) hasOther = true;
    else hasUTF8 ||= !isASCII(line);
    at = end;
  }
  // Beside a line of real UTF-8, one that is not is damage, and reading names it.
  const encoding = hasOther && !hasUTF8 ? WINDOWS_1252 : undefined;
  return layoutOf({ format, encoding, separator: format === "csv" && header ? guessSeparator(header) : undefined });
}

/** The commonest outside quotes. A comma loses a tie, since it may be part of a title. */
function guessSeparator(header: Uint8Array): string | undefined {
  const counts = new Uint32Array(256);
  let quoted = false;
  for (const byte of header) {
    quoted = quoted !== (byte === 0x22);
    if (!quoted) counts[byte]++;
  }
  const count = (separator: string) => counts[separator.charCodeAt(0)];
  const best = [..."\t;,|"].reduce((best, next) => (count(next) > count(best) ? next : best));
  return best === "," || count(best) === 0 ? undefined : best;
}

/** The titles of a table's columns as its header has them, by what each is used for. */
export interface Columns {
  readonly names: readonly string[];
  readonly weight?: string;
  readonly others: readonly string[];
}

export function describeLayout({ format, encoding, separator }: Layout, { names, weight }: Columns): string {
  const written = encoding ? "Windows-1252" : "UTF-8";
  if (format === "text") return `text in ${written}, with a name on each line and one ticket each`;
  const table = `a table in ${written}, with ${SEPARATOR_NAMES.get(separator)} between its columns`;
  return `${table}, names from "${names.join('" + "')}" and ${weight ? `tickets from "${weight}"` : "one ticket each"}`;
}
