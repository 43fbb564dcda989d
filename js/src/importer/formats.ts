// Shows a workbook's numbers. It does so alike in every country, since a plan binds the names that come of it.
import { tidy } from "./cells.js";
import { DATE } from "./looks.js";
import { DATE_TOKEN, literalOf, masksNumber, masksText, QUANTITY, unitIn } from "./masks.js";
import { coatsIn, type Paint } from "./paints.js";

export interface Style {
  readonly look: number;
  /** A code such as "A-"000 has the text around its places for digits, of which the last so many show a zero. */
  readonly around?: readonly string[];
  readonly zeros?: number;
  /** A format such as ;;; or #,##0, does not show a number, or a text, as it is read. */
  readonly masksNumber?: boolean;
  readonly masksText?: boolean;
  /** The letters that it adds to a number. */
  readonly unit?: string;
  /** The colours that it names. */
  readonly coats?: readonly Paint[];
}

export const MAX_FORMAT = 255;
export const STORED_NUMBER = /^-?(\d+(\.\d*)?|\.\d+)([eE][-+]?\d+)?$/;
export const BUILT_IN_DATE = /^(1[4-9]|2[0-27-9]|3[0-6]|4[5-7]|5[0-8]|7[1-9]|8[01])$/;

export function styleOf(format: string): Style {
  if (format.length > 4 * MAX_FORMAT) return { look: 0, masksNumber: true, masksText: true };
  if (!format) return { look: 0 };
  const sections: string[][] = [[]]; // for positive numbers, negative ones, zero and text
  for (const token of format.match(/"[^"]*"|\[[^\]]*\]|[\\_*].|general|./giu) ?? []) {
    if (token === ";") sections.push([]);
    else sections.at(-1)!.push(token);
  }
  const style = styleOfNumbers(sections[0]);
  const first = { isCode: !!style.around, isDate: style.look === DATE };
  const unit = first.isDate ? "" : unitIn(sections[0]);
  const coats = coatsIn(sections.flat());
  return { ...style, masksNumber: masksNumber(sections, first), masksText: masksText(sections), unit, coats };
}

function styleOfNumbers(tokens: string[]): Style {
  const around = [""];
  let [zeros, isCode] = [0, true];
  for (const token of tokens) {
    if (DATE_TOKEN.test(token)) return { look: DATE };
    if (QUANTITY.test(token)) isCode = false;
    else if (/^([0#?]|general)$/i.test(token)) {
      around.push("");
      if (token === "0" || zeros > 0) zeros++;
    } else around[around.length - 1] += literalOf(token);
  }
  const isPlain = !isCode || around.length === 1 || (zeros <= 1 && around.join("") === "");
  return isPlain ? { look: 0 } : { look: 0, around, zeros };
}

/** The first is in the year 9992, and the other two are the numbers of 1 January 1970. */
const [LAST_DAY, UNIX_DAY, UNIX_DAY_FROM_1904] = [2_956_000, 25569, 24107];

function dateOf(days: number, from1904: boolean): string {
  const seconds = Math.round(days * 86400) - (from1904 ? UNIX_DAY_FROM_1904 : UNIX_DAY) * 86400;
  const [day, time] = new Date(1000 * seconds).toISOString().split(/[T.]/);
  if (days < 1) return time;
  return time === "00:00:00" ? day : `${day} ${time}`;
}

/** Gives a date as 2031-01-31, and any other number to a spreadsheet's 15 digits. */
export function show({ look }: Style, stored: string, from1904: boolean): string {
  if (!(look & DATE) && /^\d+$/.test(stored)) return stored;
  const [value, size] = [Number(stored), Math.abs(Number(stored))];
  if (!STORED_NUMBER.test(stored) || size >= 1e20 || (size > 0 && size < 1e-6)) return stored;
  if (look & DATE && value >= 0 && value < LAST_DAY) return dateOf(value, from1904);
  return String(Number(value.toPrecision(15)));
}

/** Gives a whole number its zeros and letters, and nothing if it has none. */
export function codeOf({ around, zeros = 0 }: Style, text: string): string {
  if (!around || !/^\d+$/.test(text)) return "";
  const [digits, places] = [text.padStart(zeros, "0"), around.length - 1];
  const end = (place: number) => (place < 0 ? 0 : Math.max(0, digits.length - (places - 1 - place)));
  return tidy(around.map((before, i) => before + digits.slice(end(i - 1), end(i))).join(""));
}
