// The text of one cell.
import { skeleton } from "../draw/text.js";

const TIDY = /^(?:[!-~]+(?: [!-~]+)*)?$/;
const BLANKS = /[\t-\r \x85\xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f]+/g;
/** Marks of direction and of line breaking, and joiners that have nothing to join. */
const STRAY = /[\xad\u061c\u200b\u200e\u200f\u202a-\u202e\u2060\u2066-\u2069\ufeff]/g;
const IDLE_JOINERS = /(^|[\0-\xa0\u3000])(?:\u200c|\u200d|[\ufe00-\ufe0f])+/g;

/** Takes from a cell what its reader cannot see, and leaves one space between its words. */
export function tidy(cell: string): string {
  if (cell.length < 1000 && TIDY.test(cell)) return cell;
  return cell.replace(STRAY, "").replace(IDLE_JOINERS, "$1").replace(BLANKS, " ").trim();
}

export const isASCII = (text: string) => /^[ -~]*$/.test(text);

/** The form in which titles are compared. */
export const titleOf = (cell: string) =>
  cell
    .normalize("NFC")
    .toLowerCase()
    .replace(/[ _:.-]/g, "");

/** Some letters come back as others from a trip through capitals. */
const folded = (name: string) =>
  skeleton(name)
    .toLowerCase()
    .replaceAll("ß", "ss")
    .replace(/ı|i\u0307/g, "i");

/** Names that share a key are taken for one. Each order of the two steps finds pairs that the other misses. */
export function keysOf(name: string, ignoreCase: boolean): string[] {
  if (isASCII(name)) return [ignoreCase ? name.toLowerCase() : name];
  if (!ignoreCase) return [skeleton(name)];
  if (/^[ -\u024f]*$/.test(name)) return [folded(name)]; // Latin needs only one
  const close = /[\u3040-\ud7a3]/.test(name) ? name.replace(/[ \u3000]/g, "") : name; // East Asian names need no spaces
  return [folded(close), skeleton(close.toLowerCase())];
}

/** Whether a spreadsheet wrote this in place of a value, in whatever language. */
export const isError = (cell: string) =>
  /^(#(N\/?[ABDV]|Н\/Д|##+|[\p{Lu}¡¿/0-9_]+[!?])|Err:\d{1,5}|N\/A|NULL|null|NaN|undefined)$/u.test(cell);

const OTHER_DIGITS = /[٠-٩۰-۹०-९０-９]/g;
const ZEROS = [0xff10, 0x966, 0x6f0, 0x660];
const NUMBERS: Record<string, RegExp> = {
  ".": /^(\d+|[1-9]\d{0,2}(?:[, '’]\d\d\d?)*[, '’]\d{3})(?:\.(\d+))?$/,
  ",": /^(\d+|[1-9]\d{0,2}(?:[. '’]\d{3})+)(?:,(\d+))?$/,
};

function read(cell: string, decimal: string): number {
  const parts = NUMBERS[decimal].exec(cell);
  return parts ? Number(`${parts[1].replace(/\D/g, "")}.${parts[2] ?? 0}`) : NaN;
}

/** A cell's number, or NaN. Unless `decimal` says otherwise, three digits after a lone mark are thousands. */
export function numberIn(cell: string, decimal?: string): number {
  // With more digits before an exponent, a spreadsheet may have rounded the number to show it.
  if (/^(\d+|\d(\.\d{1,3})?E\+\d\d?)$/.test(cell)) return Number(cell);
  if (!/^[\d٠-٩۰-۹०-९０-９]/.test(cell)) return NaN;
  const digit = (code: number) => String(code - ZEROS.find((zero) => code >= zero)!);
  const ascii = cell.replace(OTHER_DIGITS, (other) => digit(other.charCodeAt(0)));
  if (decimal) return read(ascii, decimal);
  const [point, comma] = [read(ascii, "."), read(ascii, ",")];
  return Number.isNaN(point) || comma > point ? comma : point;
}

export const isNumber = (cell: string) => !Number.isNaN(numberIn(cell));
export const hasFigures = (cell: string) => /[\d@]/.test(cell);

/** Whether something holds for more than half of the items. */
export function most<T>(items: T[], holds: (item: T) => boolean): boolean {
  let n = 0;
  for (let i = 0; 2 * n <= items.length && 2 * (i - n) < items.length; i++) n += +holds(items[i]);
  return 2 * n > items.length;
}

const AMOUNT = /^([-−(])?(?:[A-Z]{0,2}\p{Sc}|\p{L}{1,3}\.? )? ?(-)?(\d[\d.,'’ ]*?) ?(?:\p{Sc}|\p{L}{1,8}\.?)?\)?$/u;

/** For finding sums, this also reads a number with a sign, a currency or a unit. */
export function amountIn(cell: string, decimal?: string): number {
  const parts = AMOUNT.exec(cell);
  return numberIn(parts?.[3] ?? cell, decimal) * (parts?.[1] || parts?.[2] ? -1 : 1);
}

/** Whether a number such as 2.000 may as well be 2, in a file with this separator. */
export function isAmbiguous(cell: string, separator?: string): boolean {
  if (!/^[1-9]\d{0,2}[.,]\d{3}$/.test(cell)) return false;
  if (cell.includes(",")) return cell.endsWith("000") && separator !== ",";
  return cell.endsWith("000") || separator !== ";";
}
