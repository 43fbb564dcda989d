// A draw's ID: the minute at which it closes, and a hash of its terms. REGISTRY.md has the formats.
import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import type { Params } from "../beacon/genesis.js";
import { concat, hash, u32, view } from "../bytes.js";
import { malformed } from "../errors.js";
import { quote } from "../json.js";

export const ID_SIZE = 24;
export const MINUTE = 60_000;
/** How many blocks may hold a claim for an ID. */
export const WINDOW = 256;

/** Crockford's base 32, which leaves out the letters that are mistaken for digits. */
const ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const HASH_SIZE = 20;
const CHECK_BITS = 15n;

export const toLetters = (number: bigint, length: number) =>
  Array.from(number.toString(32).padStart(length, "0"), (digit) => ALPHABET[parseInt(digit, 32)]).join("");

export const fromLetters = (letters: string) =>
  [...letters].reduce((sum, letter) => 32n * sum + BigInt(ALPHABET.indexOf(letter)), 0n);

/** The digits that a typed text stands for. */
export function tidied(text: string): string {
  const upper = text.replace(/[- ]/g, "").replace(/[a-z]/g, (letter) => letter.toUpperCase());
  return upper.replaceAll("O", "0").replace(/[IL]/g, "1");
}

export const closingOf = (id: Uint8Array) => MINUTE * view(id).getUint32(0);

/** An ID as it is printed on a ticket. */
export function idText(id: Uint8Array): string {
  const checkBits = BigInt(view(hash("draw-id-check", id)).getUint16(0) >> 1);
  const letters = toLetters((bytesToNumberBE(id.subarray(4)) << CHECK_BITS) | checkBits, 35);
  const time = new Date(closingOf(id)).toISOString().slice(0, 16).replace(/[-:]/g, "").replace("T", "-");
  return [time, ...letters.match(/.{7}/g)!].join("-");
}

/** Reads an ID as a person may have typed it. A typing error is refused, since it would otherwise be shown as void. */
export function idBytes(text: string): Uint8Array {
  if (typeof text !== "string") throw new TypeError("a draw ID is a string");
  const tidy = tidied(text);
  const parts = /^(\d{4})(\d\d)(\d\d)(\d\d)(\d\d)([0-9A-TV-Z]{35})$/.exec(tidy);
  if (!parts) throw malformed(`${quote(text)} is not a draw ID, which is a date, a time and five groups of seven`);
  const [, year, month, day, hour, minute, letters] = parts;
  const closing = Date.parse(`${year}-${month}-${day}T${hour}:${minute}Z`);
  const id = concat(u32(closing / MINUTE), numberToBytesBE(fromLetters(letters) >> CHECK_BITS, HASH_SIZE));
  // Writing it out again tests the check characters, and also that the calendar has that day.
  if (idText(id).replaceAll("-", "") !== tidy) throw malformed("this draw ID has a typing error");
  return id;
}

/** The one way to write an ID, from any way to type it. */
export const parseId = (text: string): string => idText(idBytes(text));

/** A reader must have had the ID before this time. Later, the organiser could have chosen it for its result. */
export const closingTime = (id: string): Date => new Date(closingOf(idBytes(id)));

/** The first round that no member can know at the closing time, even with a fast clock. */
export function earliestAfter({ genesis }: Pick<Params, "genesis">, closing: number): number {
  const safe = closing + 2 * genesis.period_ms + 5000;
  return Math.max(1, Math.ceil((safe - genesis.genesis_unix_ms) / genesis.period_ms));
}

export const earliestRound = (params: Params, id: Uint8Array) => earliestAfter(params, closingOf(id));

/** The first block of an ID's window. */
export const firstHeight = (params: Params, id: Uint8Array) =>
  Math.ceil(earliestRound(params, id) / params.roundsPerBlock);
