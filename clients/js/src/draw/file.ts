// DRAWS.md, section 3: from the bytes of a file to its entrants.
import { fromUTF8 } from "../bytes.js";
import { TallyglassError } from "../errors.js";
import { MAX, MAX_ENTRANTS, printable } from "./text.js";

export type Format = "text" | "csv";

export interface Entrant {
  readonly name: string;
  readonly weight: number;
}

/** What is wrong with a list's file, and where. */
export class ListError extends TallyglassError {
  override name = "ListError";

  constructor(
    readonly line: number,
    why: string,
  ) {
    super("invalid", `line ${line}: ${why}`);
  }
}

const [TAB, LF, CR, SPACE, QUOTE, COMMA] = [0x09, 0x0a, 0x0d, 0x20, 0x22, 0x2c];
const blank = (byte: number) => byte === SPACE || byte === TAB;

function trim(bytes: Uint8Array): Uint8Array {
  let [start, end] = [0, bytes.length];
  while (start < end && blank(bytes[start])) start++;
  while (start < end && blank(bytes[end - 1])) end--;
  return end - start === bytes.length ? bytes : bytes.subarray(start, end);
}

function eachLine(file: Uint8Array, visit: (text: Uint8Array, line: number) => void): void {
  let at = file[0] === 0xef && file[1] === 0xbb && file[2] === 0xbf ? 3 : 0;
  for (let line = 1; at < file.length; line++) {
    const found = file.indexOf(LF, at);
    const end = found < 0 ? file.length : found;
    if (end - at >= 65536) throw new ListError(line, "the line is too long");
    const text = trim(file.subarray(at, file[end - 1] === CR ? end - 1 : end));
    if (text.length > 0) visit(text, line);
    at = end + 1;
  }
}

function cutRecord(text: Uint8Array, line: number): Uint8Array[] {
  const fields: Uint8Array[] = [];
  for (let at = 0; at <= text.length; at++) {
    while (blank(text[at])) at++;
    if (text[at] !== QUOTE) {
      const start = at;
      while (at < text.length && text[at] !== COMMA) at++;
      fields.push(trim(text.subarray(start, at)));
      continue;
    }
    const field: number[] = [];
    for (at++; text[at] !== QUOTE || text[++at] === QUOTE; at++) {
      if (at >= text.length) throw new ListError(line, "a quote is not closed");
      field.push(text[at]);
    }
    while (blank(text[at])) at++;
    if (at < text.length && text[at] !== COMMA) throw new ListError(line, "text follows a closing quote");
    fields.push(trim(Uint8Array.from(field)));
  }
  return fields;
}

function readColumns(header: Uint8Array[], line: number) {
  const titles = header.map((field) => fromUTF8(field)?.replace(/[A-Z]/g, (letter) => letter.toLowerCase()));
  const [name, weight] = [titles.indexOf("name"), titles.indexOf("weight")];
  if (name < 0 || titles.lastIndexOf("name") !== name || titles.lastIndexOf("weight") !== weight) {
    throw new ListError(line, 'the header needs one column "name", and may have one "weight"');
  }
  return { name, weight, count: titles.length };
}

/** Whether a name is surely printable, which spares decoding most of them. */
function plainASCII(name: Uint8Array): boolean {
  for (let i = 0; i < name.length; i++) if (name[i] < 0x20 || name[i] > 0x7e) return false;
  return name.length <= 1024;
}

/** Visits the entrants in order. It finds every error but an empty list and a repeated name. */
export function eachEntrant(
  file: Uint8Array,
  format: Format,
  visit: (name: Uint8Array, weight: number, line: number) => void,
): void {
  let columns: ReturnType<typeof readColumns> | undefined;
  let [count, total] = [0, 0];
  eachLine(file, (text, line) => {
    let [name, weight] = [text, 1];
    if (format === "csv") {
      const fields = cutRecord(text, line);
      if (!columns) return void (columns = readColumns(fields, line));
      if (fields.length !== columns.count) {
        throw new ListError(line, `it has ${fields.length} fields, and the header has ${columns.count}`);
      }
      const digits = columns.weight < 0 ? "1" : (fromUTF8(fields[columns.weight]) ?? "");
      if (!/^[1-9][0-9]*$/.test(digits)) throw new ListError(line, "a weight is a whole number from 1 up");
      [name, weight] = [fields[columns.name], Number(digits)];
    }
    if (name.length === 0) throw new ListError(line, "the name is empty");
    if (!plainASCII(name) && !printable(fromUTF8(name) ?? "\ufffd")) {
      throw new ListError(line, "a name is at most 1,024 bytes of UTF-8, with no control character");
    }
    if ((total += weight) > MAX) throw new ListError(line, `the weights add up to more than ${MAX}`);
    if (++count > MAX_ENTRANTS) throw new ListError(line, `there are more than ${MAX_ENTRANTS} entrants`);
    visit(name, weight, line);
  });
}
